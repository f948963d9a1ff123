// Package causal defines the context, which names a replica's merged blocks without their history:
// for each writer, the number of its blocks. The index stores it, one key per writer.
package causal

import (
	"encoding/binary"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Entry is one writer of a context. A writer without blocks has a Count of 0.
type Entry struct {
	Writer block.Writer
	Count  uint64
	// Check is the start of the hash of block Count. Equal counts with different checks show a fork.
	Check uint32
	// Position is the log position at which the entry last changed. It is local to one replica.
	Position uint64
}

// NewEntry returns the entry whose last block has dot, a result of Forks.Resolve.
func NewEntry(dot block.Dot, hashPrefix, position uint64) Entry {
	return Entry{dot.Writer, dot.Sequence, uint32(hashPrefix >> 32), position}
}

// Covers reports whether the block with dot, whose writer is that of e, is among the counted ones.
func (e Entry) Covers(dot block.Dot, hashPrefix uint64) bool {
	return !dot.IsLegacy() && (dot.Sequence < e.Count || dot.Sequence == e.Count && e.Check == uint32(hashPrefix>>32))
}

// Space is a key space of the index that holds a context.
type Space string

const (
	// Merged counts all merged blocks.
	Merged Space = keyspace.Context
	// Unstored counts those that are no longer known by hash. Above it, a dot that is
	// counted and whose hash is unknown belongs to another branch of a forked writer.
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

// Forks lists the writers that have given one dot to two blocks, each with its last sequence number that
// is unambiguous. That takes a process that was cloned or reverted with its memory. The list is ordered
// by writer, and is replaced, never modified.
type Forks []block.Dot

// FindLimit returns the last unambiguous sequence number of writer.
func (f Forks) FindLimit(writer block.Writer) uint64 {
	if index, _ := slices.BinarySearchFunc(f, block.Dot{Writer: writer}, block.Dot.Compare); index < len(f) && f[index].Writer == writer {
		return f[index].Sequence
	}
	return block.MaxSequence
}

// IsAmbiguous reports whether another block may have dot too.
func (f Forks) IsAmbiguous(dot block.Dot) bool {
	return len(f) > 0 && dot.Sequence > f.FindLimit(dot.Writer)
}

// Resolve returns the dot under which a context counts a block. An ambiguous one becomes a writer of its own, named by its hash.
func (f Forks) Resolve(dot block.Dot, hashPrefix uint64) block.Dot {
	if f.IsAmbiguous(dot) {
		return block.Dot{Writer: block.NewSingleWriter(hashPrefix), Sequence: 1}
	}
	return dot
}

// Add returns f with fork, or with its lower limit.
func (f Forks) Add(fork block.Dot) Forks {
	forks := append(slices.Clone(f), fork)
	slices.SortFunc(forks, block.Dot.Compare)
	return slices.CompactFunc(forks, func(a, b block.Dot) bool { return a.Writer == b.Writer })
}

// Includes reports whether f has every fork of other, with the same limit or a lower one.
func (f Forks) Includes(other Forks) bool {
	return !slices.ContainsFunc(other, func(fork block.Dot) bool { return f.FindLimit(fork.Writer) > fork.Sequence })
}

// MakeMutation returns the mutation that stores f.
func (f Forks) MakeMutation() mergelog.Mutation {
	value := []byte{}
	for _, fork := range f {
		value = fork.Append(value)
	}
	return mergelog.Mutation{Key: keyspace.Forks, Value: value}
}

// ReadForks reads the value of Forks.MakeMutation.
func ReadForks(reader *codec.Reader) (forks Forks) {
	for reader.Len() > 0 {
		forks = append(forks, block.ReadDot(reader))
	}
	return forks
}
