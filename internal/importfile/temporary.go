package importfile

import (
	"bufio"
	"fmt"
	"os"
)

const writeBufferBytes = 256 << 10

// temporaryFile is written at its end, and read at any offset.
type temporaryFile struct {
	file      *os.File
	writer    *bufio.Writer
	sizeBytes int64
	hasName   bool
}

func createTemporaryFile() (*temporaryFile, error) {
	file, err := os.CreateTemp("", "dagkv-import-")
	if err != nil {
		return nil, describeWriteError(err)
	}
	// Without a name, the file does not outlast a killed process. Windows cannot remove an open file.
	return &temporaryFile{file: file, writer: bufio.NewWriterSize(file, writeBufferBytes), hasName: os.Remove(file.Name()) != nil}, nil
}

func describeWriteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot write the converted file: %w; set TMPDIR to a directory with more room", err)
}

func (f *temporaryFile) append(data []byte) (offset int64, err error) {
	offset, f.sizeBytes = f.sizeBytes, f.sizeBytes+int64(len(data))
	_, err = f.writer.Write(data)
	return offset, describeWriteError(err)
}

func (f *temporaryFile) flush() error { return describeWriteError(f.writer.Flush()) }

func (f *temporaryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.flush(); err != nil {
		return 0, err
	}
	return f.file.ReadAt(buffer, offset)
}

// remove ignores errors, since the content is no longer needed.
func (f *temporaryFile) remove() {
	if _ = f.file.Close(); f.hasName {
		_ = os.Remove(f.file.Name())
	}
}
