package mergelog

import (
	"github.com/norvane/dagkv/internal/codec"
)

// Location is where a pack of the merge log is on disk.
type Location struct {
	Positions       Range
	File            FileID
	Offset          int64
	HeaderEnd, Size int
	// CopyOffset is where the same file has a copy of the record, or 0.
	CopyOffset int64
	// RawSize is the uncompressed payload size. AppendValue omits it.
	RawSize int
}

// AppendValue appends the encoding of l.
func (l Location) AppendValue(buffer []byte) []byte {
	return codec.AppendUints(buffer, uint64(l.File.Kind),
		l.File.Number, l.Positions.First, l.Positions.End, uint64(l.Offset), uint64(l.HeaderEnd), uint64(l.Size), uint64(l.CopyOffset))
}

// DecodeLocation decodes a result of AppendValue.
func DecodeLocation(value []byte) (Location, error) {
	reader := codec.NewReader(value)
	var l Location
	l.File.Kind, l.File.Number = FileKind(reader.Count(int(RepairFile))), reader.Uint()
	l.Positions = Range{First: reader.Uint(), End: reader.Uint()}
	l.Offset, l.HeaderEnd, l.Size = int64(reader.Uint()), reader.Count(maxFrameBytes), reader.Count(maxFrameBytes)
	if reader.Len() > 0 { // Format 1 ends here.
		l.CopyOffset = int64(reader.Uint())
	}
	return l, reader.Finish()
}

func makeLocation(record *Record, file FileID, offset int64, encoded frame) Location {
	at := Location{File: file, Offset: offset, HeaderEnd: int(encoded.getHeaderEnd()), Size: len(encoded)}
	if record.Merged != nil {
		at.Positions, at.RawSize = record.Merged.Range(), record.Merged.RawSize()
	}
	return at
}
