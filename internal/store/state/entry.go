package state

import (
	"bytes"
	"math"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// InstalledOperation is the Entry.Operation of a version that a state merge installed. No block has that many operations.
const InstalledOperation = math.MaxUint16

// Entry is one live version of a key, and the operation that wrote it.
type Entry struct {
	Version block.Version
	// Dot is that of the block that brought the version. If that is a carrier, Origin is the dot of the original.
	Dot, Origin block.Dot
	Position    uint64
	Operation   uint16
	Deleted     bool
	// Purged, which implies Deleted, makes the entry the marker of a purge. It has no content, and no read shows it.
	Purged bool
	// Reference locates the content of an installed version in layer files, unless it is empty or void.
	Reference layerset.Reference
}

// purgedBit follows Entry.Deleted and Entry.Operation in one number. referenceBit says that a Reference follows that number.
const purgedBit, referenceBit = 1 << 17, 1 << 18

// IsInstalled reports whether a state merge brought the version. Its content is then in the index or in layer files, and Position is the Stamp of a hole.
func (e Entry) IsInstalled() bool { return e.Operation == InstalledOperation }

// AppendValue appends the value of the version's key in keyspace.State.
func (e Entry) AppendValue(buffer []byte) []byte {
	operation := uint64(e.Operation) << 1
	if e.Deleted {
		operation |= 1
	}
	if e.Purged {
		operation |= purgedBit
	}
	if e.Reference == "" {
		buffer = codec.AppendUints(buffer, e.Position, operation)
	} else {
		buffer = append(codec.AppendUints(buffer, e.Position, operation|referenceBit, uint64(len(e.Reference))), e.Reference...)
	}
	if e.Dot.IsLegacy() {
		return buffer
	}
	if buffer = e.Dot.Append(buffer); e.Origin.IsLegacy() {
		return buffer
	}
	return e.Origin.Append(buffer)
}

// DecodeEntry reverses AppendValue for the version of versionKey.
func DecodeEntry(versionKey, value []byte) Entry {
	reader := codec.NewReader(value)
	position, operation := reader.Uint(), reader.Uint()
	version := block.DecodeVersion(versionKey[len(versionKey)-block.VersionBytes:])
	var reference layerset.Reference
	if operation&referenceBit != 0 {
		reference = layerset.Reference(reader.Bytes())
	}
	return Entry{version, block.ReadDot(reader), block.ReadDot(reader), position, uint16(operation >> 1), operation&1 == 1, operation&purgedBit != 0, reference}
}

// MakeBase returns what an edit of e keeps of it.
func (e Entry) MakeBase() layerset.Base {
	return layerset.Base{Version: e.Version, Position: e.Position, Operation: e.Operation}
}

func makeBaseEntry(base layerset.Base) Entry {
	return Entry{Version: base.Version, Position: base.Position, Operation: base.Operation}
}

// Content is what a version wrote. Its slices must not be modified.
type Content struct {
	Author, Value []byte
}

// AppendValue appends the value of the version's key in keyspace.Value.
func (c Content) AppendValue(buffer []byte) []byte {
	return append(codec.AppendBytes(buffer, c.Author), c.Value...)
}

// fetchedPrefix precedes a value of PutValues, whose version may never get an entry. It is an overlong varint, so no other value starts with it.
var fetchedPrefix = []byte{0x80, 0}

// DecodeContent reverses Content.AppendValue.
func DecodeContent(encoded []byte) Content {
	reader := codec.NewReader(bytes.TrimPrefix(encoded, fetchedPrefix))
	return Content{Author: reader.Bytes(), Value: reader.Rest()}
}

// FindContent returns the content of a version if p wrote it. It decodes the values of p if necessary.
func FindContent(p *mergelog.Pack, entry Entry) (Content, bool) {
	if !p.Range().Contains(entry.Position) || p.DecodeValues() != nil {
		return Content{}, false
	}
	written, hash := &p.Blocks[entry.Position-p.First], &p.Hashes()[entry.Position-p.First]
	if int(entry.Operation) >= len(written.Operations) || written.GetVersion(int(entry.Operation), hash) != entry.Version {
		return Content{}, false
	}
	return Content{Author: written.Author, Value: written.Operations[entry.Operation].Value}, true
}
