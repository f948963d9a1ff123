package syncer

import (
	"errors"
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

func (c peerCount) refutesEntry(entry store.OutboxEntry) bool {
	return c.refutes(entry, entry.Peer) || c.refutes(entry, entry.Relay)
}

func containsWriter(counts []peerCount, writer block.Writer) bool {
	return slices.ContainsFunc(counts, func(count peerCount) bool { return count.Writer == writer })
}

// verifyCount returns entry with what count confirms.
func (r *Replica) verifyCount(entry store.OutboxEntry, count peerCount) (store.OutboxEntry, error) {
	if count.Count == 0 || r.isRevoked(count.peerName) {
		return entry, nil
	}
	confirmed, err := r.store.VerifyCount(entry, count.ContextEntry, count.isRelay)
	return confirmed.WithHolder(count.peerName, entry), err
}

// recordCounts keeps the peer's latest count of each writer. Those of counts and presumed that refute a confirmation outlast the session. It needs Replica.mutex.
func (s *Session) recordCounts(counts, presumed []peerCount) {
	r, outbox := s.replica, s.replica.store.GetLatestView().Replication.Outbox
	// A pending withdrawal may rely on the count of a writer that is no longer listed.
	s.confirm.counts = append(slices.DeleteFunc(s.confirm.counts, func(earlier peerCount) bool {
		_, found := outbox.Find(earlier.Writer)
		return !found || containsWriter(counts, earlier.Writer)
	}), counts...)
	counts = slices.Concat(counts, presumed)
	r.dropUnsavedConfirmations(counts)
	for _, count := range counts {
		if entry, _ := outbox.Find(count.Writer); r.updateRefutation(entry, count) {
			r.requestMaintenance()
		}
	}
}

// updateRefutation replaces the peer's earlier refutation of entry, and reports whether count is one. It needs Replica.mutex.
func (r *Replica) updateRefutation(entry store.OutboxEntry, count peerCount) bool {
	r.upload.refutations = slices.DeleteFunc(r.upload.refutations, func(earlier peerCount) bool {
		return earlier.peerName == count.peerName && earlier.Writer == count.Writer
	})
	isRefutation := count.refutesEntry(entry)
	if isRefutation {
		r.upload.refutations = append(r.upload.refutations, count)
	}
	return isRefutation
}

// awaitsHolderCount reports whether a relay's request must wait for its count of the newest writer that it has confirmed.
// The announcement of a withdrawal would otherwise queue behind the upload, and the fleet view would show no unreplicated write meanwhile.
func (s *Session) awaitsHolderCount() bool {
	r := s.replica
	if !s.peer.IsRelay || s.lag.firstReceivedAt.IsZero() || !s.sender.Status().IsActive {
		return false
	}
	outbox := r.applyRefutations(r.store.View()).Outbox
	index := outbox.FindNewestConfirmed()
	if index < 0 {
		return false
	}
	writer := outbox[index].GetWriter()
	isHolder := peerCount{store.ContextEntry{Writer: writer}, s.peer.Name, true}.refutesEntry(outbox[index])
	return isHolder && !containsWriter(s.confirm.counts, writer)
}

// adoptConfirmations makes the peer of count the holder of the confirmations without one that count covers: of its writer, and of the earlier ones.
// A revocation could not withdraw them otherwise. The peer's next count retries a failure.
func (r *Replica) adoptConfirmations(count peerCount) {
	view := r.store.View()
	outbox := view.Replication.Outbox
	index := slices.IndexFunc(outbox, func(entry store.OutboxEntry) bool { return entry.GetWriter() == count.Writer })
	if count.Count == 0 || r.isRevoked(count.peerName) {
		return
	}
	for _, entry := range outbox[:index+1] {
		heldCount := entry.Last.Dot.Sequence
		if entry.GetWriter() == count.Writer {
			heldCount = count.Count
		}
		if adopted := entry.WithDefaultHolder(count.peerName, count.isRelay, heldCount); adopted != entry && r.store.SaveConfirmation(adopted) != nil {
			return
		}
	}
}

func (r *Replica) hasRevokedHolder(confirmed store.Confirmation) bool {
	return confirmed.Holder != "" && r.isRevoked(confirmed.Holder)
}

// refuteRevokedHolders takes a count of 0 for each revoked holder of the newest confirmation. It needs Replica.mutex.
func (r *Replica) refuteRevokedHolders(view *store.View) {
	outbox := r.applyRefutations(view).Outbox
	if index := outbox.FindNewestConfirmed(); index >= 0 {
		entry := outbox[index]
		for _, confirmed := range []store.Confirmation{entry.Peer, entry.Relay} {
			if r.hasRevokedHolder(confirmed) {
				r.updateRefutation(view.Replication.Outbox[index], peerCount{store.ContextEntry{Writer: entry.GetWriter()}, confirmed.Holder, confirmed.Holder == entry.Relay.Holder})
			}
		}
	}
}

// withdrawRefuted returns the next revision of entry without its refuted confirmations, or entry if none can be withdrawn.
func withdrawRefuted(entry store.OutboxEntry, refutations []peerCount) store.OutboxEntry {
	// No count could confirm a last block without an ID again.
	if entry.Last.ID == (block.ID{}) {
		return entry
	}
	return entry.Withdraw(func(confirmed store.Confirmation) bool {
		return slices.ContainsFunc(refutations, func(count peerCount) bool { return count.refutes(entry, confirmed) })
	})
}

// withdrawVoidConfirmations runs in Maintain, and takes the mutex itself. The next call, or the next start, retries a failure.
func (r *Replica) withdrawVoidConfirmations(now time.Time) error {
	r.mutex.Lock()
	view := r.store.GetLatestView()
	r.refuteRevokedHolders(view)
	refutations := slices.Clone(r.upload.refutations)
	r.mutex.Unlock()
	for _, entry := range view.Replication.Outbox {
		next := withdrawRefuted(entry, refutations)
		if next == entry || !entry.HasLastBlock && !r.isMerged(entry.Last) {
			continue
		}
		if err := r.replaceConfirmation(now, entry, next, refutations); err != nil {
			return errors.Join(err, r.savePendingRefutations())
		}
	}
	r.mutex.Lock()
	r.upload.refutations = slices.DeleteFunc(r.upload.refutations, func(count peerCount) bool { return slices.Contains(refutations, count) })
	r.mutex.Unlock()
	err := errors.Join(r.savePendingRefutations(), r.store.WithdrawEarlierWrites(), r.saveEvictedWriters())
	if r.State() == StateReady {
		err = errors.Join(err, r.store.MigrateConfirmation())
	}
	return err
}

// saveEvictedWriters runs in Maintain. It reads the store's files only after the writers of the outbox have changed.
func (r *Replica) saveEvictedWriters() error {
	outbox := r.store.View().Replication.Outbox
	if slices.EqualFunc(outbox, r.lastEvictionOutbox, func(a, b store.OutboxEntry) bool { return a.GetWriter() == b.GetWriter() }) {
		return nil
	}
	err := r.store.SaveEvictedWriters()
	if err == nil {
		r.lastEvictionOutbox = outbox
	}
	return err
}

// listPeerCounts returns the latest counts of the connected peers. It needs Replica.mutex.
func (r *Replica) listPeerCounts() (counts []peerCount) {
	for _, s := range r.sessions {
		counts = append(counts, s.confirm.counts...)
	}
	return counts
}

// replaceConfirmation saves next, a withdrawal of entry, with what refutations and the connected peers still confirm. It takes the mutex itself.
func (r *Replica) replaceConfirmation(now time.Time, entry, next store.OutboxEntry, refutations []peerCount) (err error) {
	r.mutex.Lock()
	counts := r.listPeerCounts()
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
	r.repeatConfirmationRequests(now)
	if next.Peer.Count < entry.Peer.Count {
		r.pruning, r.eraser.pruned = pruning{}, store.Prefix{}
		r.logger.Warn("the peer that confirmed local writes has lost them or is revoked; they are unreplicated again",
			"peer", entry.Peer.Holder, "count", entry.Peer.Count-next.Peer.Count)
	}
	return nil
}
