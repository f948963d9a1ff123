package layerfile

import (
	"bytes"
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

type bufferSpool struct{ bytes.Buffer }

func (s *bufferSpool) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(s.Bytes()).ReadAt(buffer, offset)
}

func TestSmallRecordSharesNoPageWithALargeOne(t *testing.T) {
	writer := NewWriter(Header{Heads: []block.Link{{}}}, new(bufferSpool))
	for index, size := range []int{10, 1 << 20} {
		version := Version{Version: block.Version{Time: 1, HashPrefix: 1}, Dot: block.Dot{Writer: 1, Sequence: 1}, Record: make([]byte, size)}
		if err := writer.Add(&Key{Key: []byte{'a' + byte(index)}, Versions: []Version{version}}, nil); err != nil {
			t.Fatal(err)
		}
	}
	var output bytes.Buffer
	if err := writer.Finish(&output); err != nil {
		t.Fatal(err)
	}
	file, err := Open(bytes.NewReader(output.Bytes()), int64(output.Len()))
	if err != nil {
		t.Fatal(err)
	}
	cursor := file.NewCursor()
	if _, version, err := cursor.ReadVersion(cursor.GetLocation()); err != nil || len(version.Record) != 10 || cursor.CountBufferBytes() > maxSharedRecordBytes {
		t.Errorf("ReadVersion has the error %v and keeps %d bytes, expected the small record and at most %d", err, cursor.CountBufferBytes(), maxSharedRecordBytes)
	}
}
