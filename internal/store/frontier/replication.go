package frontier

import (
	"slices"

	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxUnreplicatedRanges limits Replication.Unreplicated. Past it the oldest two
// ranges are joined, and then include the other devices' blocks between them.
const maxUnreplicatedRanges = 4096

// Replication says how far peers have confirmed local writes. The log positions are derived from Outbox.
type Replication struct {
	Outbox Outbox
	// PeerEnd follows the last local write that some peer has merged durably.
	PeerEnd uint64
	// RelayEnd follows the last local write that a relay has merged durably.
	RelayEnd uint64
	// Unreplicated lists the local writes from PeerEnd on, in log order.
	Unreplicated []mergelog.Range
	// EarlierCount is the number of unreplicated local writes without an entry in Outbox. It is 0 unless hasEarlierWithdrawal.
	EarlierCount         uint64
	hasEarlierWithdrawal bool
	// evicted has the index mutations for the entries that the current record has removed from Outbox, and for changed holders. Frontier.Apply takes them.
	evicted []mergelog.Mutation
}

// CountPositions returns the length of the ranges in Unreplicated.
func (r *Replication) CountPositions() (count uint64) {
	for _, positions := range r.Unreplicated {
		count += positions.Len()
	}
	return count
}

// CountUnreplicated returns the number of local writes that no peer is known to hold.
func (r *Replication) CountUnreplicated() uint64 {
	count := r.CountPositions()
	// A joined range overstates the count. The sequence numbers limit it, unless an unconfirmed block has none.
	sequenceCount := r.EarlierCount
	for _, entry := range r.Outbox {
		if entry.IsConfirmed(false) {
			continue
		}
		if entry.GetWriter() == 0 {
			return count
		}
		sequenceCount += entry.Last.Dot.Sequence - entry.Peer.Count
	}
	if r.Outbox.HasWithdrawal() {
		return sequenceCount // The ranges omit the blocks that were pruned while they were confirmed.
	}
	return min(count, max(sequenceCount, 1))
}

// CountUnconfirmed is CountUnreplicated, but includes the salvaged writes that have no log position yet.
func (r *Replication) CountUnconfirmed() (count uint64) {
	count = r.EarlierCount
	for _, entry := range r.Outbox {
		count += entry.Last.Dot.Sequence - min(entry.Last.Dot.Sequence, entry.Peer.Count)
	}
	return max(count, r.CountUnreplicated())
}

// IsUnreplicated reports whether position holds a local write that no peer is known to hold.
func (r *Replication) IsUnreplicated(position uint64) bool {
	index := r.countRangesBefore(position + 1)
	return index > 0 && r.Unreplicated[index-1].Contains(position)
}

// FindLocalEnd returns the position after the last local write below end that
// is unreplicated, or else the position after the last replicated one, or 0.
func (r *Replication) FindLocalEnd(end uint64) uint64 {
	if index := r.countRangesBefore(end); index > 0 {
		return min(end, r.Unreplicated[index-1].End)
	}
	if r.PeerEnd <= end {
		return r.PeerEnd
	}
	return 0
}

func (r *Replication) countRangesBefore(end uint64) int {
	index, _ := slices.BinarySearchFunc(r.Unreplicated, end, func(positions mergelog.Range, end uint64) int {
		if positions.First < end {
			return -1
		}
		return 1
	})
	return index
}

// addUnreplicated copies the ranges, since earlier views share them.
func (r *Replication) addUnreplicated(positions mergelog.Range) {
	r.Unreplicated = joinOldestRanges(appendRange(slices.Clone(r.Unreplicated), positions))
}

// appendRange adds positions, which start at or after the last of ranges, and joins the two if no position is between them.
func appendRange(ranges []mergelog.Range, positions mergelog.Range) []mergelog.Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].First <= positions.First && positions.First <= ranges[last].End {
		ranges[last].End = max(ranges[last].End, positions.End)
		return ranges
	}
	return append(ranges, positions)
}

// joinOldestRanges applies maxUnreplicatedRanges, and may modify ranges.
func joinOldestRanges(ranges []mergelog.Range) []mergelog.Range {
	if excess := len(ranges) - maxUnreplicatedRanges; excess > 0 {
		ranges[excess].First = ranges[0].First
		return ranges[excess:]
	}
	return ranges
}

// advance raises both ends, and drops the unreplicated writes below peerEnd.
func (r *Replication) advance(peerEnd, relayEnd uint64) {
	r.RelayEnd = max(r.RelayEnd, relayEnd)
	if peerEnd <= r.PeerEnd {
		return
	}
	r.PeerEnd = peerEnd
	r.Unreplicated = slices.DeleteFunc(slices.Clone(r.Unreplicated), func(positions mergelog.Range) bool { return positions.End <= peerEnd })
	if len(r.Unreplicated) > 0 {
		r.Unreplicated[0].First = max(r.Unreplicated[0].First, peerEnd)
	}
}
