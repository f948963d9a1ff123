package state

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Entry is one live version of a key, and the operation that wrote it.
type Entry struct {
	Version   block.Version
	Position  uint64
	Operation uint16
	Deleted   bool
}

// AppendValue appends the value of the version's key in keyspace.State.
func (e Entry) AppendValue(buffer []byte) []byte {
	operation := uint64(e.Operation) << 1
	if e.Deleted {
		operation |= 1
	}
	return codec.AppendUints(buffer, e.Position, operation)
}

func decodeEntry(versionKey, value []byte) Entry {
	reader := codec.NewReader(value)
	position, operation := reader.Uint(), reader.Uint()
	version := block.DecodeVersion(versionKey[len(versionKey)-block.VersionBytes:])
	return Entry{version, position, uint16(operation >> 1), operation&1 == 1}
}

// Content is what a version wrote. Its slices must not be modified.
type Content struct {
	Author, Value []byte
}

// AppendValue appends the value of the version's key in keyspace.Value.
func (c Content) AppendValue(buffer []byte) []byte {
	return append(codec.AppendBytes(buffer, c.Author), c.Value...)
}

func decodeContent(encoded []byte) Content {
	reader := codec.NewReader(encoded)
	return Content{Author: reader.Bytes(), Value: reader.Rest()}
}

// FindContent returns the content of a version if p wrote it. It decodes the values of p if necessary.
func FindContent(p *mergelog.Pack, entry Entry) (Content, bool) {
	if !p.Range().Contains(entry.Position) || p.DecodeValues() != nil {
		return Content{}, false
	}
	// A snapshot renumbers positions, so the version has to match too.
	written, hash := &p.Blocks[entry.Position-p.First], &p.Hashes()[entry.Position-p.First]
	if block.NewVersion(written.Time, hash) != entry.Version || int(entry.Operation) >= len(written.Operations) {
		return Content{}, false
	}
	return Content{Author: written.Author, Value: written.Operations[entry.Operation].Value}, true
}
