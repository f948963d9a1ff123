package schedule

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// A stream between relays waits for a tablet's upload only briefly, and only if that has the same blocks. Then both run.
const (
	// uploadPriorityTimeout limits that wait.
	uploadPriorityTimeout = 500 * time.Millisecond
	// minFastUploadRate, in bytes per second, extends it to timeSlice. Such an upload has megabytes in flight, which a Stop does not recall.
	minFastUploadRate = 1 << 20
)

// hasPriority reports whether another relay still waits for the blocks of this upload.
func (p *Peer) hasPriority(now time.Time) bool {
	age := now.Sub(p.fetch.reservedAt)
	return age < uploadPriorityTimeout || age < timeSlice && p.computeRate(now) >= minFastUploadRate
}

// maySupersede reports whether peer may claim blocks that owner is delivering. The last progress of peer is that claim's query.
func maySupersede(peer, owner *Peer) bool {
	return peer.isBetweenRelays && owner.isUpload && peer.replacedBy != owner && !owner.hasPriority(peer.fetch.lastProgress)
}

// CheckExclusiveUpload is CheckClaim for the blocks of an upload under the lease, which are known only by their writers.
func (s *Scheduler) CheckExclusiveUpload(peer *Peer, ref block.Ref) bool {
	owner := s.lease.owner
	if owner == nil || owner == peer || maySupersede(peer, owner) ||
		!slices.ContainsFunc(owner.fetch.finalBlocks, func(final block.Ref) bool { return isSameOrEarlier(ref, final) }) {
		return true
	}
	peer.fetch.hasClaimConflict = true
	return false
}

// isSameOrEarlier reports whether ref is other, or an earlier block of the same writer.
func isSameOrEarlier(ref, other block.Ref) bool {
	return ref.ID == other.ID || !ref.Dot.IsLegacy() && ref.Dot.Writer == other.Dot.Writer && ref.Dot.Sequence < other.Dot.Sequence
}

// RecordFinalBlocks takes the heads or the claimed blocks of a backlog, and keeps the last one of each writer.
// It ignores a fetch that is no upload.
func (p *Peer) RecordFinalBlocks(refs []block.Ref) {
	if !p.isUpload {
		return
	}
	f, hasFinalBlock := &p.fetch, make(map[block.Writer]bool)
	f.finalBlocks, f.isSuperseded = nil, false
	for _, ref := range slices.Backward(refs) {
		// An exclusive fetch lists only heads, and those in format 1 have no writer.
		if f.isExclusive || !hasFinalBlock[ref.Dot.Writer] {
			f.finalBlocks, hasFinalBlock[ref.Dot.Writer] = append(f.finalBlocks, ref), true
		}
	}
}

// SupersedeUploads takes the blockCount blocks that peer has delivered. If peer is another relay, an upload whose
// remaining final blocks they are, or follow, becomes redundant. A claim does not count, since peer may be slower than the upload.
func (s *Scheduler) SupersedeUploads(peer *Peer, blockCount int, getRef func(index int) block.Ref) {
	uploads := s.peers
	if !peer.isBetweenRelays {
		uploads = []*Peer{peer}
	}
	for _, upload := range uploads {
		for f, index := &upload.fetch, 0; index < blockCount && len(f.finalBlocks) > 0; index++ {
			ref := getRef(index)
			f.finalBlocks = slices.DeleteFunc(f.finalBlocks, func(final block.Ref) bool { return isSameOrEarlier(final, ref) })
			f.isSuperseded = peer.isBetweenRelays && len(f.finalBlocks) == 0
		}
	}
}
