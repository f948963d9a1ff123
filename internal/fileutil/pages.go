package fileutil

import "io"

// WriteByPage writes data at offset, with one call for each page. It is for space that small synced writes will overwrite.
// Linux caches a larger write in one folio, and then counts the whole folio as written for each change in it. Some file systems also write it whole.
func WriteByPage(file io.WriterAt, data []byte, offset int64) error {
	for len(data) > 0 {
		size := min(len(data), int(PageBytes-offset%PageBytes))
		if _, err := file.WriteAt(data[:size], offset); err != nil {
			return err
		}
		data, offset = data[size:], offset+int64(size)
	}
	return nil
}
