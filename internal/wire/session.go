package wire

import (
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/readiness"
)

// Limits of the messages in this file.
const (
	MaxAnnouncedHeads = 4
	MaxRouteLength    = 32
	// maxRouteCost keeps sums of costs far from an overflow.
	maxRouteCost = 256
)

// Keepalive is sent on a connection that is otherwise idle.
type Keepalive struct{ noFields }

// Ping requests a Pong with the same Number.
type Ping struct {
	Number uint64
	// TimeoutDoublings is how often the sender has doubled its silence timeouts. The receiver does the same.
	TimeoutDoublings uint8
	// IdleSeconds, if not 0, is the time until the sender's next Ping. Neither end sends a Keepalive until then.
	IdleSeconds uint64
}

func (m *Ping) listFields() []field {
	return []field{
		{1, "number", makeUint(&m.Number)},
		{2, "timeout-doublings", makeUint(&m.TimeoutDoublings)},
		{3, "idle-seconds", makeUint(&m.IdleSeconds)},
	}
}

// Pong answers a Ping.
type Pong struct{ Number uint64 }

func (m *Pong) listFields() []field { return []field{{1, "number", makeUint(&m.Number)}} }

// Announce summarizes the sender's durable merged history.
type Announce struct {
	// Digest covers all heads.
	Digest block.ID
	State  readiness.State
	// Epoch is as in readiness.Mark.
	Epoch uint64
	// End counts the merged blocks, as the sum of the context.
	End, UnreplicatedBlocks uint64
	HeadCount               uint64
	// SalvagedBlocks counts the sender's unreplicated writes that are not merged after a rebuild. End and UnreplicatedBlocks omit them.
	SalvagedBlocks uint64
	// Confirmed has, for writers with UnreplicatedBlocks, the count that those blocks follow. Check is not set.
	Confirmed []Count
	// Heads are the oldest and the newest heads.
	Heads []block.Ref
	// UnstoredBlocks counts the merged blocks that the sender has only as state.
	UnstoredBlocks uint64
	// StateDigest covers the live versions. It is 0 unless the connection is an edge of the tree, and the state has not changed for a while.
	StateDigest uint64
	// MergedBytes is the size of the blocks that the sender has merged in this run.
	MergedBytes uint64
	// BacklogBlockBytes is the mean stored size of the blocks that the receiver's last large fetch had yet to get, or 0.
	BacklogBlockBytes uint64
	// HasWaited says that the sender's last hole is recent, and replaces blocks that no peer delivered within a grace period.
	HasWaited bool
	// Only a relay is told OwnHealth.
	readiness.OwnHealth
	// IsFull says that the sender has no room for further blocks.
	IsFull bool
	// LeadsToRelay says that the sender is a tablet with a relay among its subscribers, or among theirs.
	LeadsToRelay bool
	// IsLate tells a metered tablet that the sender, a relay, may not be getting or storing all blocks.
	IsLate bool
}

func (m *Announce) listFields() []field {
	return []field{
		{1, "digest", makeID(&m.Digest)},
		{2, "state", makeBoundedUint(&m.State, readiness.StateReady)},
		{3, "end", makeUint(&m.End)},
		{4, "unreplicated", makeUint(&m.UnreplicatedBlocks)},
		{30, "confirmed", makeStructs(&m.Confirmed, MaxCountedWriters)},
		{31, "salvaged", makeUint(&m.SalvagedBlocks)},
		{5, "head-count", makeUint(&m.HeadCount)},
		{6, "heads", makeRefs(&m.Heads, MaxAnnouncedHeads)},
		{7, "epoch", makeUint(&m.Epoch)},
		{8, "merged-bytes", makeUint(&m.MergedBytes)},
		{29, "backlog-block-bytes", makeUint(&m.BacklogBlockBytes)},
		{9, "health", makeText(&m.Health)},
		{19, "blocked", makeBool(&m.IsBlocked)},
		{20, "unstored", makeUint(&m.UnstoredBlocks)},
		{21, "waited", makeBool(&m.HasWaited)},
		{24, "state-digest", makeUint(&m.StateDigest)},
		{25, "full", makeBool(&m.IsFull)},
		{10, "leads-to-relay", makeBool(&m.LeadsToRelay)},
		{14, "late", makeBool(&m.IsLate)},
		{11, "awaited-count", makeUint(&m.AwaitedCount)},
		{12, "first-awaited", makeText(&m.AwaitedNames[0])},
		{13, "second-awaited", makeText(&m.AwaitedNames[1])},
		{16, "third-awaited", makeText(&m.AwaitedNames[2])},
		{32, "attachment-bytes", makeUint(&m.UnreplicatedAttachmentBytes)},
	}
}

// Progress has the later values of two fields of the sender's last Announce. It only raises the sender's mark.
type Progress struct{ End, UnreplicatedBlocks uint64 }

func (m *Progress) listFields() []field {
	return []field{{1, "end", makeUint(&m.End)}, {2, "unreplicated", makeUint(&m.UnreplicatedBlocks)}}
}

// MaxAvoidedRelays limits Route.Avoided.
const MaxAvoidedRelays = 8

// Route is the sender's position in the spanning tree.
type Route struct {
	// IsSubscribed says that the receiver is the sender's upstream.
	IsSubscribed bool
	Cost         uint64
	// Path has the ranks of the nodes from the root to the sender.
	Path []uint64
	// Sequence is the root's sequence number. RequestedSequence, if not 0, asks for a route to RequestedRoot with at least that number.
	Sequence, RequestedRoot, RequestedSequence uint64
	// Avoided identifies the relays that the sender, a relay, has left for delivering late.
	Avoided []uint64
}

func (m *Route) listFields() []field {
	return []field{
		{1, "subscribed", makeBool(&m.IsSubscribed)},
		{2, "cost", makeBoundedUint(&m.Cost, maxRouteCost)},
		{3, "path", makeList(&m.Path, MaxRouteLength, makeUint[uint64])},
		{4, "sequence", makeUint(&m.Sequence)},
		{5, "requested-root", makeUint(&m.RequestedRoot)},
		{6, "requested-sequence", makeUint(&m.RequestedSequence)},
		{7, "avoided", makeList(&m.Avoided, MaxAvoidedRelays, makeUint[uint64])},
	}
}

func (m *Route) validate() error {
	if len(m.Path) == 0 {
		return fmt.Errorf("%w: route is empty", codec.ErrMalformed)
	}
	return nil
}
