package wire

import (
	"fmt"
	"math"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

// Limits of the messages in this file.
const (
	MaxHaveCount       = 256
	MaxMissingCount    = 1024
	MaxGapCount        = 256
	MaxPartialCount    = 4
	MaxDictionaryCount = 16
	MaxValueRefs       = 1024
	MaxRepairIDs       = 128
)

// Fetch requests the blocks that its sender lacks. The peer replies with packs, Gaps and
// queries, then CaughtUp and live packs if Follow is set, and last End. A connection has
// at most one fetch in each direction, so those messages do not name it.
type Fetch struct {
	// IsExclusive says that no other catch-up is running, so blocks need no claim.
	IsExclusive bool
	Follow      bool
	// Have are stored blocks. If IsComplete, every stored block is one of them or their ancestor.
	IsComplete bool
	Have       []block.ID
	// HeadDigests, if set, are the result of dag.DigestHeads for merged heads that Have lists only in part.
	HeadDigests []block.ID
	// Missing are the parents of stored blocks that are not stored.
	Missing  []block.Ref
	Partials []Partial
	// AcceptsSnapshot allows EndSnapshot.
	AcceptsSnapshot bool
	// MaxLayerBytes, unless it is 0, allows a LayerOffer whose files have up to that size. Models start the IDs of the value models that need no download.
	MaxLayerBytes int64
	Models        []block.ID
	// DropsDotless says that the requester has a hole, and would drop the blocks of format 1.
	DropsDotless bool
}

func (m *Fetch) listFields() []field {
	return []field{
		{1, "exclusive", makeBool(&m.IsExclusive)},
		{2, "follow", makeBool(&m.Follow)},
		{3, "complete", makeBool(&m.IsComplete)},
		{4, "have", makeIDs(&m.Have, MaxHaveCount)},
		{5, "missing", makeRefs(&m.Missing, MaxMissingCount)},
		{6, "partials", makeStructs(&m.Partials, MaxPartialCount)},
		{9, "accepts-snapshot", makeBool(&m.AcceptsSnapshot)},
		{11, "head-digests", makeIDs(&m.HeadDigests, MaxHaveCount)},
		{15, "drops-dotless", makeBool(&m.DropsDotless)},
		{16, "max-layer-bytes", makeBoundedUint(&m.MaxLayerBytes, MaxFileOffset)},
		{17, "models", makeIDs(&m.Models, MaxModelCount)},
	}
}

// Partial says that the first Size bytes of the payload with Digest have already arrived.
type Partial struct {
	Digest block.ID
	Size   int
}

func (p *Partial) listFields() []field {
	return []field{{1, "digest", makeID(&p.Digest)}, {2, "size", makeBoundedUint(&p.Size, MaxPayloadBytes)}}
}

// Deltas says, until the next one, whether its sender accepts compact packs, and which dictionaries it holds for them.
type Deltas struct {
	IsAccepted   bool
	Dictionaries []block.ID
}

func (m *Deltas) listFields() []field {
	return []field{{1, "accepted", makeBool(&m.IsAccepted)}, {2, "dictionaries", makeIDs(&m.Dictionaries, MaxDictionaryCount)}}
}

// ValueRequest asks for the whole values of operations whose bases its sender lacks. The peer replies with Values.
// PackNumber is the number of compact packs that precede the first of theirs on the connection. That pack has not been reported in a Credit.
type ValueRequest struct {
	PackNumber uint64
	Refs       []ValueRef
}

func (m *ValueRequest) listFields() []field {
	return []field{{1, "pack", makeUint(&m.PackNumber)}, {2, "refs", makeStructs(&m.Refs, MaxValueRefs)}}
}

// ValueRef is a pack.MissingValue of the compact pack that is PackOffset after that of ValueRequest.PackNumber.
type ValueRef struct{ PackOffset, BlockIndex, OperationIndex, Selector int }

func (r *ValueRef) listFields() []field {
	return []field{
		{1, "block", makeBoundedUint(&r.BlockIndex, pack.MaxBlocks-1)},
		{2, "operation", makeBoundedUint(&r.OperationIndex, pack.MaxOperations-1)},
		{3, "selector", makeBoundedUint(&r.Selector, math.MaxUint16)},
		{4, "pack-offset", makeBoundedUint(&r.PackOffset, math.MaxUint16)},
	}
}

// Values has the first values of a ValueRequest, from pack.EncodeWholeValues. It has none if the first cannot be read.
type Values struct{ Section []byte }

func (m *Values) listFields() []field { return []field{{1, "section", makeBytes(&m.Section)}} }

// Stop asks the peer to send End after the current pack.
type Stop struct{ noFields }

// Credit reports that ByteCount more bytes of PackStart and Fragment frames have been consumed.
type Credit struct{ ByteCount uint64 }

func (m *Credit) listFields() []field { return []field{{1, "bytes", makeUint(&m.ByteCount)}} }

// Gaps lists blocks that the fetch skips because they cannot be read.
type Gaps struct {
	Refs []block.Ref
	// IsPruned says instead that they are heads of the hole at which the fetch ends.
	IsPruned bool
}

func (m *Gaps) listFields() []field {
	return []field{{1, "refs", makeRefs(&m.Refs, MaxGapCount)}, {2, "pruned", makeBool(&m.IsPruned)}}
}

// Working says that the fetch is delayed by its sender's work, and has not stalled.
type Working struct{ noFields }

// CaughtUp says that only live packs follow.
type CaughtUp struct{ noFields }

// EndReason says why a fetch ended. A receiver treats an unknown one as EndFailed.
type EndReason uint8

const (
	// EndDone follows the last block, or Stop.
	EndDone EndReason = iota
	// EndDeferred means that the remaining blocks need an exclusive fetch or a claim.
	EndDeferred
	// EndFailed means that the sender could not read its index.
	EndFailed
	// EndSnapshot means that a snapshot costs less than the remaining blocks.
	EndSnapshot
	// EndPruned means that the receiver lacks blocks which the sender has only as state.
	EndPruned
	// EndLayers follows the blocks up to the first layer of a LayerOffer.
	EndLayers
)

func (r EndReason) String() string {
	return getEnumName(r, "done", "deferred", "failed", "snapshot", "pruned", "layers")
}

func getEnumName[T ~uint8](value T, names ...string) string {
	if int(value) < len(names) {
		return names[value]
	}
	return fmt.Sprint(uint8(value))
}

// End is the last message of a fetch.
type End struct{ Reason EndReason }

func (m *End) listFields() []field { return []field{{1, "reason", makeUint(&m.Reason)}} }

// Pruned tells the receiver about blocks that it knows without a dot, and cannot look up if they are in a hole.
type Pruned struct {
	// Refs are blocks that the receiver has asked about by ID alone.
	Refs []block.Ref
	// Witness has heads whose history includes each of Refs. A peer may omit it for those with a dot.
	Witness []block.Ref
}

func (m *Pruned) listFields() []field {
	return []field{{2, "refs", makeRefs(&m.Refs, MaxGapCount)}, {3, "witness", makeRefs(&m.Witness, MaxMissingCount)}}
}

// Repair is a fetch by ID, of blocks that the sender has merged and cannot read. IDs are in topological
// order. The peer replies with one pack of the first of them, marked IsRepair, or else with RepairRefused.
type Repair struct {
	IDs      []block.ID
	Partials []Partial
}

func (m *Repair) listFields() []field {
	return []field{{1, "ids", makeIDs(&m.IDs, MaxRepairIDs)}, {2, "partials", makeStructs(&m.Partials, MaxPartialCount)}}
}

// RepairRefused says that the first block of a Repair cannot be read.
type RepairRefused struct{ noFields }
