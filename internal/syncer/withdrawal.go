package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// A confirmation is void once its holder counts fewer blocks than it has confirmed, or is revoked. Another connected peer that has
// the blocks then becomes their holder, and otherwise they are unreplicated again. A lower count of any other peer is only lag.

// peerCount is a peer's count of one writer of this device.
type peerCount struct {
	store.ContextEntry
	peerName string
	isRelay  bool
}

// refutes reports whether c shows that the holder of confirmed, a confirmation of entry, has lost blocks.
// Earlier releases have saved no holder, so any peer of its role may be that one.
func (c peerCount) refutes(entry store.OutboxEntry, confirmed store.Confirmation) bool {
	isHolder := confirmed.Holder == c.peerName || confirmed.Holder == "" && c.isRelay == (confirmed.Count <= entry.Relay.Count)
	return isHolder && c.Writer == entry.GetWriter() && c.Count < min(confirmed.Count, entry.Last.Dot.Sequence)
}

// verifyCount returns entry with what count confirms.
func (r *Replica) verifyCount(entry store.OutboxEntry, count peerCount) (store.OutboxEntry, error) {
	if count.Count == 0 || r.isRevoked(count.peerName) {
		return entry, nil
	}
	confirmed, err := r.store.VerifyCount(entry, count.ContextEntry, count.isRelay)
	return confirmed.WithHolder(count.peerName, entry), err
}

// recordCounts keeps the peer's latest counts. Those that refute a confirmation outlast the session. It needs Replica.mutex.
func (s *Session) recordCounts(counts []peerCount) {
	r, outbox := s.replica, s.replica.store.GetLatestView().Replication.Outbox
	s.confirm.counts = counts
	for _, count := range counts {
		r.upload.refutations = slices.DeleteFunc(r.upload.refutations, func(earlier peerCount) bool {
			return earlier.peerName == count.peerName && earlier.Writer == count.Writer
		})
		if entry, _ := outbox.Find(count.Writer); count.refutes(entry, entry.Peer) || count.refutes(entry, entry.Relay) {
			r.upload.refutations = append(r.upload.refutations, count)
			r.requestMaintenance()
		}
	}
}

// findNewestConfirmed returns the index of the last entry with a confirmed block, or -1. Its holder has the blocks of the earlier entries too.
func findNewestConfirmed(outbox store.Outbox) int {
	for index, entry := range slices.Backward(outbox) {
		if entry.Peer.Count > 0 && entry.Last.ID != (block.ID{}) {
			return index
		}
	}
	return -1
}

// withdrawVoidConfirmations runs in Maintain, and takes the mutex itself. The next call retries a failure.
func (r *Replica) withdrawVoidConfirmations(now time.Time) error {
	r.mutex.Lock()
	refutations := slices.Clone(r.upload.refutations)
	r.mutex.Unlock()
	view := r.store.GetLatestView()
	newestIndex := findNewestConfirmed(view.Replication.Outbox)
	for index, entry := range view.Replication.Outbox {
		next := entry.Withdraw(func(confirmed store.Confirmation) bool {
			return index == newestIndex && confirmed.Holder != "" && r.isRevoked(confirmed.Holder) ||
				slices.ContainsFunc(refutations, func(count peerCount) bool { return count.refutes(entry, confirmed) })
		})
		// A count says nothing about a forked writer, and none could confirm a last block without an ID again.
		if next == entry || view.Forks.IsAmbiguous(entry.Last.Dot) || entry.Last.ID == (block.ID{}) || !entry.HasLastBlock && !r.isMerged(entry.Last) {
			continue
		}
		if err := r.replaceConfirmation(now, entry, next, refutations); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.upload.refutations = slices.DeleteFunc(r.upload.refutations, func(count peerCount) bool { return slices.Contains(refutations, count) })
	return nil
}

// replaceConfirmation saves next, a withdrawal of entry, with what refutations and the connected peers still confirm. It takes the mutex itself.
func (r *Replica) replaceConfirmation(now time.Time, entry, next store.OutboxEntry, refutations []peerCount) (err error) {
	var counts []peerCount
	r.mutex.Lock()
	for _, s := range r.sessions {
		counts = append(counts, s.confirm.counts...)
	}
	r.mutex.Unlock()
	for _, count := range append(counts, refutations...) {
		if err == nil && count.Writer == entry.GetWriter() {
			next, err = r.verifyCount(next, count)
		}
	}
	if err == nil {
		err = r.store.WithdrawConfirmation(entry, next)
	}
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A count that has arrived meanwhile was compared with the previous revision.
	for _, s := range r.sessions {
		s.confirm.retryAt = now
	}
	sendSignal(r.tickRequests)
	if next.Peer.Count < entry.Peer.Count {
		r.pruning, r.eraser.pruned = pruning{}, store.Prefix{}
		r.logger.Warn("the peer that confirmed local writes has lost them or is revoked; they are unreplicated again",
			"peer", entry.Peer.Holder, "count", entry.Peer.Count-next.Peer.Count)
	}
	return nil
}
