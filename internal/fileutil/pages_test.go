package fileutil

import (
	"bytes"
	"slices"
	"testing"
)

type recordingWriter struct {
	data []byte
	ends []int64
}

func (w *recordingWriter) WriteAt(data []byte, offset int64) (int, error) {
	w.ends = append(w.ends, offset+int64(len(data)))
	return copy(w.data[offset:], data), nil
}

func TestWriteByPageCrossesNoPageBoundary(t *testing.T) {
	const offset = PageBytes - 100
	writer, data := &recordingWriter{data: make([]byte, 3*PageBytes)}, bytes.Repeat([]byte("abcdefg"), 700)
	if err := WriteByPage(writer, data, offset); err != nil || !bytes.Equal(writer.data[offset:][:len(data)], data) {
		t.Fatalf("WriteByPage = %v, expected nil and the data at offset %d", err, offset)
	}
	if expected := []int64{PageBytes, 2 * PageBytes, offset + int64(len(data))}; !slices.Equal(writer.ends, expected) {
		t.Errorf("the writes end at %v, expected %v", writer.ends, expected)
	}
}
