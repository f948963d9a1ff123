// Package mergelog reads and writes the files of the merge log: the merged blocks in merge order, as checksummed records.
// The log is also the WAL. Segments receive new records, and a checkpoint may rewrite them as one pack file.
package mergelog

import (
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/pack"
)

// Errors that callers tell apart.
var (
	// ErrStorage is a failed write or fsync. Nothing acknowledged is lost, and a later write may succeed.
	ErrStorage = errors.New("storage failure")
	// ErrNotWritten marks a failure of Writer.Write after which no replay finds the record.
	ErrNotWritten = errors.New("the record is not written")
	// ErrDamaged is stored data that fails its checksum or cannot be read.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrPruned is a read of history that this replica no longer holds.
	ErrPruned = errors.New("history is pruned")
)

// DamageError reports log positions that cannot be read. It matches ErrDamaged.
type DamageError struct {
	Positions Range
	Cause     error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("%v: log positions %d to %d: %v", ErrDamaged, e.Positions.First, e.Positions.End-1, e.Cause)
}

// Unwrap returns ErrDamaged and the cause.
func (e *DamageError) Unwrap() []error { return []error{ErrDamaged, e.Cause} }

// HoleError reports log positions whose blocks are merged and not stored. It matches ErrPruned.
type HoleError struct{ Positions Range }

func (e *HoleError) Error() string {
	return fmt.Sprintf("%v: log positions %d to %d", ErrPruned, e.Positions.First, e.Positions.End-1)
}

// Unwrap returns ErrPruned.
func (e *HoleError) Unwrap() error { return ErrPruned }

// FindUnreadable returns the positions of a HoleError or a DamageError.
func FindUnreadable(err error) (Range, bool) {
	if hole, isHole := errors.AsType[*HoleError](err); isHole {
		return hole.Positions, true
	}
	if damage, isDamage := errors.AsType[*DamageError](err); isDamage {
		return damage.Positions, true
	}
	return Range{}, false
}

// Range is the log positions from First up to but excluding End.
type Range struct{ First, End uint64 }

// Len returns the number of positions in r.
func (r Range) Len() uint64 { return r.End - r.First }

// Contains reports whether position is in r.
func (r Range) Contains(position uint64) bool { return r.First <= position && position < r.End }

// Pack is a pack with its position in the merge log.
type Pack struct {
	*pack.Pack
	// First is the log position of the first block.
	First uint64
	// ExternalPositions are the log positions of the pack's externals.
	ExternalPositions []uint64
	// HasRepeatedDot is set only during its commit. It says that the context has already counted the dot of a block, as after a clone.
	HasRepeatedDot bool
}

// Range returns the log positions of the blocks.
func (p *Pack) Range() Range { return Range{First: p.First, End: p.First + uint64(p.Len())} }

// GetPosition returns the log position of a table index.
func (p *Pack) GetPosition(tableIndex uint16) uint64 {
	if int(tableIndex) < p.ExternalCount {
		return p.ExternalPositions[tableIndex]
	}
	return p.First + uint64(int(tableIndex)-p.ExternalCount)
}

// Mutation sets an index key, or deletes it if Value is nil.
type Mutation struct {
	Key   string
	Value []byte
}

// Record is the unit of atomicity: blocks to merge, and every other change that goes with them.
type Record struct {
	// Merged is nil if the record has only mutations.
	Merged *Pack
	// IsLocal says that this device wrote the blocks of Merged.
	IsLocal bool
	// PrecedesJournal says that a store format without a journal has written the record for local blocks, which a salvage may have merged again.
	PrecedesJournal bool
	Mutations       []Mutation
	// DamagedPack has the hashes and dots of a repacked record whose payload is damaged. Only a RecordScanner sets it.
	DamagedPack *Pack
}
