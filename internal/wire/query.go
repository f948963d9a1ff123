package wire

import (
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
)

// Limits of the messages in this file.
const (
	MaxQueryCount  = 1024
	MaxRepairIDs   = 128
	MaxRepairBytes = 64 << 10
)

// Predicate says what a Query asks of each block.
type Predicate uint8

const (
	// PredicateStored is discovery, asked by the sender of a fetch.
	PredicateStored Predicate = iota
	// PredicateClaim also reserves the blocks that are not stored for that sender.
	PredicateClaim
	// PredicateReadable is asked by a receiver, to learn whether two peers offer the same history.
	PredicateReadable
	// PredicateMerged asks a relay whether it has durably merged the blocks.
	PredicateMerged
	// PredicateSnapshot asks whether the open snapshot contains them.
	PredicateSnapshot
	// PredicateOrphans is PredicateMerged, asked about salvaged blocks.
	PredicateOrphans
)

func (p Predicate) String() string {
	return getEnumName(p, "stored", "claim", "readable", "merged", "snapshot", "orphans")
}

// Query asks whether Predicate holds for each of IDs.
type Query struct {
	Predicate Predicate
	IDs       []block.ID
}

func (m *Query) listFields() []field {
	return []field{{1, "predicate", makeUint(&m.Predicate)}, {2, "ids", makeIDs(&m.IDs, MaxQueryCount)}}
}

// Answer has one of Bits for each ID of a Query, unless IsRefused.
type Answer struct {
	Predicate Predicate
	IsRefused bool
	Bits      []bool
}

func (m *Answer) listFields() []field {
	return []field{{1, "predicate", makeUint(&m.Predicate)}, {2, "refused", makeBool(&m.IsRefused)}, {3, "bits", makeBits(&m.Bits, MaxQueryCount)}}
}

// Probe lists the blocks that the sender waits for. It replaces the previous list.
type Probe struct{ IDs []block.ID }

func (m *Probe) listFields() []field { return []field{{1, "ids", makeIDs(&m.IDs, MaxGapCount)}} }

// Readable lists the blocks of a Probe that the sender can now read.
type Readable struct{ IDs []block.ID }

func (m *Readable) listFields() []field { return []field{{1, "ids", makeIDs(&m.IDs, MaxGapCount)}} }

// Confirm requests Confirmed once the receiver has durably merged the one block of IDs.
type Confirm struct{ IDs []block.ID }

func (m *Confirm) listFields() []field { return []field{{1, "ids", makeIDs(&m.IDs, 1)}} }

// Confirmed answers Confirm.
type Confirmed struct{ noFields }

// RelayQuery is forwarded upstream to the first relay.
type RelayQuery struct {
	HopCount uint64
	IDs      []block.ID
}

func (m *RelayQuery) listFields() []field {
	return []field{{1, "hops", makeUint(&m.HopCount)}, {2, "ids", makeIDs(&m.IDs, MaxGapCount)}}
}

// Relayed lists the blocks of a RelayQuery that the relay has saved.
type Relayed struct {
	HopCount uint64
	IDs      []block.ID
}

func (m *Relayed) listFields() []field {
	return []field{{1, "hops", makeUint(&m.HopCount)}, {2, "ids", makeIDs(&m.IDs, MaxGapCount)}}
}

// RepairRequest asks for SizeLimit bytes from Offset of the canonical encodings of IDs.
type RepairRequest struct {
	IDs               []block.ID
	Offset, SizeLimit int
}

func (m *RepairRequest) listFields() []field {
	return []field{
		{1, "ids", makeIDs(&m.IDs, MaxRepairIDs)},
		{2, "offset", makeBoundedUint(&m.Offset, block.MaxEncodedBytes+binary.MaxVarintLen32)},
		{3, "size-limit", makeBoundedUint(&m.SizeLimit, MaxRepairBytes)},
	}
}

// RepairData answers RepairRequest. Data is empty if the first block cannot be read.
type RepairData struct {
	Offset, SizeLimit int
	Data              []byte
}

func (m *RepairData) listFields() []field {
	return []field{
		{1, "offset", makeBoundedUint(&m.Offset, block.MaxEncodedBytes+binary.MaxVarintLen32)},
		{2, "size-limit", makeBoundedUint(&m.SizeLimit, MaxRepairBytes)},
		{3, "data", makeBytes(&m.Data)},
	}
}
