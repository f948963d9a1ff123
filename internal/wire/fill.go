package wire

import "github.com/norvane/dagkv/internal/block"

// MaxFillIDs limits the IDs of a Fill.
const MaxFillIDs = 256

// Fill asks for blocks that its sender will store without merging them. The reply is one pack, marked IsFill,
// of the newest among IDs and their ancestors that the peer can read, or else FillRefused.
type Fill struct {
	IDs []block.ID
	// MaxBlocks limits the pack. It estimates how many of those blocks the sender lacks.
	MaxBlocks uint64
	Partials  []Partial
}

func (m *Fill) listFields() []field {
	return []field{
		{1, "ids", makeIDs(&m.IDs, MaxFillIDs)},
		{2, "max-blocks", makeUint(&m.MaxBlocks)},
		{3, "partials", makeStructs(&m.Partials, MaxPartialCount)},
	}
}

// FillRefused says that none of the IDs of a Fill can be read. They need not be asked for again before a FillAvailable.
type FillRefused struct{ noFields }

// FillAvailable says that a block of a refused Fill can be read now. It voids all earlier refusals.
type FillAvailable struct{ noFields }
