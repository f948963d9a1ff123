package archive

import (
	"io"

	"github.com/norvane/dagkv/internal/fileutil"
)

// Pages has replacements for the unreadable pages of one file, by offset. Each has fileutil.PageBytes bytes.
type Pages map[int64][]byte

// CopyIn copies the parts of data, which belongs at offset, that lie in one of p.
func (p Pages) CopyIn(data []byte, offset int64) {
	for start := offset - offset%fileutil.PageBytes; start < offset+int64(len(data)); start += fileutil.PageBytes {
		if page := p[start]; page != nil {
			copy(page[max(0, offset-start):], data[max(0, start-offset):])
		}
	}
}

// pageReader reads file one page at a time, and takes an unreadable page from replacements.
type pageReader struct {
	file         io.ReaderAt
	replacements Pages
	offset       int64
}

func (r *pageReader) Read(buffer []byte) (int, error) {
	start := r.offset - r.offset%fileutil.PageBytes
	buffer = buffer[:min(int64(len(buffer)), start+fileutil.PageBytes-r.offset)]
	count, err := r.file.ReadAt(buffer, r.offset)
	if page := r.replacements[start]; page != nil && fileutil.IsUnreadable(err) {
		count, err = copy(buffer, page[r.offset-start:]), nil
	}
	r.offset += int64(count)
	return count, err
}
