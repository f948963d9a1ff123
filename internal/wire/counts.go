package wire

import (
	"math"

	"github.com/norvane/dagkv/internal/block"
)

// MaxCountedWriters limits the writers of a CountRequest and of Counts.
const MaxCountedWriters = 16

// CountRequest names writers of the sender. The receiver announces their Counts at once, and then whenever they change.
type CountRequest struct {
	Writers []block.Writer
	// IsUrgent asks for each change without a delay. Otherwise the receiver announces at most once a second.
	IsUrgent bool
}

func (m *CountRequest) listFields() []field {
	return []field{{1, "writers", makeList(&m.Writers, MaxCountedWriters, makeUint[block.Writer])}, {2, "urgent", makeBool(&m.IsUrgent)}}
}

// Counts announces how many blocks of the writers of the last CountRequest the sender has merged durably.
type Counts struct {
	Entries []Count
	// PurgeTimeLimit is that of the sender's purges, or 0 if it knows every block by its hash. It takes an older version that it counts and lacks for purged.
	PurgeTimeLimit uint64
}

func (m *Counts) listFields() []field {
	return []field{{1, "entries", makeStructs(&m.Entries, MaxCountedWriters)}, {2, "purge-time-limit", makeUint(&m.PurgeTimeLimit)}}
}

// Count names the last merged block of a writer. Check is the first four bytes of its hash.
type Count struct {
	Last  block.Dot
	Check uint64
}

func (m *Count) listFields() []field {
	return []field{
		{1, "writer", makeUint(&m.Last.Writer)},
		{2, "count", makeBoundedUint(&m.Last.Sequence, block.MaxSequence)},
		{3, "check", makeBoundedUint(&m.Check, math.MaxUint32)},
	}
}
