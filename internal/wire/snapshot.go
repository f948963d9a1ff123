package wire

import (
	"github.com/norvane/dagkv/internal/block"
)

// MaxPreferredHeads limits the lists of SnapshotOpen.
const MaxPreferredHeads = 32

// SnapshotOpen asks the peer to pin a view. The reply is a chunk that describes it, the target, or else SnapshotResumed or SnapshotRefused.
type SnapshotOpen struct {
	// End counts the sender's merged blocks.
	End uint64
	// Digest names the target of the sender's unfinished download, and Heads are some heads of that target.
	// The download is cheapest to continue with the same view, and otherwise with one that contains it.
	Digest   block.ID
	Heads    []block.Ref
	Partials []Partial
	// NeedsTarget asks for the target even if it is the one that Digest names.
	NeedsTarget bool
	// MaxBytes, unless 0, is what fits on the sender's disk. The peer refuses if it estimates a larger download.
	MaxBytes uint64
	// Gaps, if any, are the unreadable blocks that the state would replace. The peer refuses if it can read them all by now.
	Gaps []block.Ref
	// IsVerification says that the sender has merged the peer's blocks, and needs only a recent view that contains Heads.
	IsVerification bool
}

func (m *SnapshotOpen) listFields() []field {
	return []field{
		{1, "end", makeUint(&m.End)},
		{2, "digest", makeID(&m.Digest)},
		{3, "heads", makeRefs(&m.Heads, MaxPreferredHeads)},
		{4, "partials", makeStructs(&m.Partials, MaxPartialCount)},
		{5, "needs-target", makeBool(&m.NeedsTarget)},
		{8, "gaps", makeRefs(&m.Gaps, MaxPreferredHeads)},
		{9, "max-bytes", makeUint(&m.MaxBytes)},
		{11, "verification", makeBool(&m.IsVerification)},
	}
}

// SnapshotRequest asks for chunks of the open snapshot. Request is a result of snapshot.Request.Encode.
type SnapshotRequest struct {
	Request  []byte
	Partials []Partial
}

func (m *SnapshotRequest) listFields() []field {
	return []field{{1, "request", makeBytes(&m.Request)}, {2, "partials", makeStructs(&m.Partials, MaxPartialCount)}}
}

// SnapshotResumed says that the open snapshot is the one that SnapshotOpen named.
type SnapshotResumed struct{ noFields }

// MaxPermille is the SnapshotProgress of a complete download.
const MaxPermille = 1000

// MaxTailCount limits SnapshotProgress.TailBytes.
const MaxTailCount = 17

// SnapshotProgress estimates the part of the sender's state that precedes its next chunk. It affects only the status and the choice of a sender.
type SnapshotProgress struct {
	Permille uint64
	// TailBytes has the stored size of the target's newest 1, 2, 4 and more blocks. Only the first message after a SnapshotOpen has it.
	TailBytes []uint64
}

func (m *SnapshotProgress) listFields() []field {
	return []field{{1, "permille", makeBoundedUint(&m.Permille, MaxPermille)}, {2, "tail-bytes", makeList(&m.TailBytes, MaxTailCount, makeUint)}}
}

// SnapshotRefused replaces the target or the remaining chunks of a request. No snapshot is open afterwards.
type SnapshotRefused struct{ noFields }

// SnapshotClose releases the open snapshot.
type SnapshotClose struct{ noFields }

// VerifyRequest says that the sender may have versions that the receiver counts and lacks. The receiver then verifies its state with the sender.
type VerifyRequest struct{ noFields }

// MaxLostVersions limits LostVersions.Hashes.
const MaxLostVersions = 1024

// LostVersions precedes a LayerOffer and the reply to a SnapshotOpen, repeatedly if necessary. It has the hashes of versions that damage has removed from a state, and that no purge explains.
type LostVersions struct {
	Hashes []uint64
	// Digest identifies the sender's ascending list up to the last of Hashes. No peer repeats that prefix after a Hello with it.
	Digest uint64
}

func (m *LostVersions) listFields() []field {
	return []field{{1, "hashes", makeList(&m.Hashes, MaxLostVersions, makeUint[uint64])}, {2, "digest", makeUint(&m.Digest)}}
}
