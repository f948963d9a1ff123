// Package causal defines the context, which names a replica's merged blocks without their history:
// for each writer, the number of its blocks. The index stores it, one key per writer.
package causal

import (
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Entry is one writer of a context. A writer without blocks has a Count of 0.
type Entry struct {
	Writer block.Writer
	Count  uint64
	// Check is the start of the hash of block Count. It tells two blocks with that dot apart.
	Check uint32
	// Position is the log position at which the entry last changed. It is local to one replica.
	Position uint64
}

// NewEntry returns the entry whose last block has dot.
func NewEntry(dot block.Dot, hashPrefix, position uint64) Entry {
	return Entry{dot.Writer, dot.Sequence, uint32(hashPrefix >> 32), position}
}

// Covers reports whether e counts dot, which has its writer. After a clone, two blocks may have that dot.
func (e Entry) Covers(dot block.Dot) bool { return !dot.IsLegacy() && dot.Sequence <= e.Count }

// EndsWith reports whether the last counted block is the one with ref, by its hash.
func (e Entry) EndsWith(ref block.Ref) bool {
	return !ref.Dot.IsLegacy() && ref.Dot.Sequence == e.Count && e.Check == uint32(ref.ID.HashPrefix()>>32)
}

// EndsWithOtherBlock reports whether the last counted block has the dot of ref and another hash.
func (e Entry) EndsWithOtherBlock(ref block.Ref) bool {
	return e.Covers(ref.Dot) && ref.Dot.Sequence == e.Count && !e.EndsWith(ref)
}

// Space is a key space of the index that holds a context.
type Space string

const (
	// Merged counts all merged blocks.
	Merged Space = keyspace.Context
	// Unstored counts those that are no longer known by hash. Above it, a dot that is
	// counted and whose hash is unknown belongs to a clone of the writer, and its block can merge.
	Unstored Space = keyspace.UnstoredContext
)

// MakeKey returns the index key of writer.
func (s Space) MakeKey(writer block.Writer) string {
	var buffer [16]byte
	return string(binary.BigEndian.AppendUint64(append(buffer[:0], s...), uint64(writer)))
}

// MakeMutation returns the mutation that stores e.
func (s Space) MakeMutation(e Entry) mergelog.Mutation {
	value := binary.BigEndian.AppendUint32(make([]byte, 0, 16), e.Check)
	return mergelog.Mutation{Key: s.MakeKey(e.Writer), Value: codec.AppendUints(value, e.Count, e.Position)}
}

// ParseWriter returns the writer of a result of MakeKey.
func ParseWriter(key []byte) block.Writer {
	return block.Writer(binary.BigEndian.Uint64(key[len(key)-8:]))
}

// DecodeEntry decodes the value of writer's key, which is nil if there is none.
func DecodeEntry(writer block.Writer, value []byte) Entry {
	if len(value) < 4 {
		return Entry{Writer: writer}
	}
	reader := codec.NewReader(value[4:])
	return Entry{Writer: writer, Check: binary.BigEndian.Uint32(value), Count: reader.Uint(), Position: reader.Uint()}
}
