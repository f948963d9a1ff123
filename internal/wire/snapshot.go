package wire

import (
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// MaxSnapshotHeads limits the heads of a snapshot, its base and a horizon.
const MaxSnapshotHeads = 1024

// SnapshotOpen follows a fetch that ended with EndSnapshot. It requests a SnapshotTarget that contains RequiredHeads.
type SnapshotOpen struct {
	IsResumed     bool
	RequiredHeads []block.ID
}

func (m *SnapshotOpen) listFields() []field {
	return []field{{1, "resumed", makeBool(&m.IsResumed)}, {2, "required", makeIDs(&m.RequiredHeads, MaxQueryCount)}}
}

// SnapshotTarget describes the open snapshot. Without Heads it is a refusal.
type SnapshotTarget struct {
	Genesis    block.Hash
	BlockCount uint64
	Heads      []block.Hash
}

func (m *SnapshotTarget) listFields() []field {
	return []field{
		{1, "genesis", makeHash(&m.Genesis)},
		{2, "blocks", makeUint(&m.BlockCount)},
		{3, "heads", makeList(&m.Heads, MaxSnapshotHeads, makeHash)},
	}
}

func (m *SnapshotTarget) validate() error {
	if uint64(len(m.Heads)) > m.BlockCount {
		return fmt.Errorf("%w: %d heads of %d blocks", codec.ErrMalformed, len(m.Heads), m.BlockCount)
	}
	return nil
}

// SnapshotRange requests the chunks of the keys in (After, Through], as a difference to the state at the heads Base.
type SnapshotRange struct {
	After, Through []byte
	Base           []block.ID
	Partials       []Partial
}

func (m *SnapshotRange) listFields() []field {
	return []field{
		{1, "after", makeBytes(&m.After)},
		{2, "through", makeBytes(&m.Through)},
		{3, "base", makeIDs(&m.Base, MaxSnapshotHeads)},
		{4, "partials", makeStructs(&m.Partials, MaxPartialCount)},
	}
}
