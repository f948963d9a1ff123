package syncer

import (
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

// A refutation takes effect once it is saved in a file of its own. Its withdrawal reaches the log later, and on a full disk not at all.

// GetReplication returns the store's view, and its Replication without the refuted confirmations.
func (r *Replica) GetReplication() (*store.View, *store.Replication) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view := r.store.View()
	return view, r.applyRefutations(view)
}

// applyRefutations returns the Replication of view after the pending withdrawals. It needs Replica.mutex.
// Its Unreplicated ranges omit the withdrawn writes, since only a scan of the log finds their positions.
func (r *Replica) applyRefutations(view *store.View) *store.Replication {
	refutations := r.upload.refutations
	if len(refutations) == 0 {
		return &view.Replication
	}
	replication, counts := view.Replication, append(r.listPeerCounts(), refutations...)
	replication.Outbox = slices.Clone(replication.Outbox)
	for index, entry := range replication.Outbox {
		next := withdrawRefuted(entry, refutations)
		if next == entry || !entry.HasLastBlock {
			continue
		}
		for _, count := range counts {
			// Without a read, only the last block can be verified. A refutation is a part of what was verified earlier.
			isVerified := slices.Contains(refutations, count) || count.EndsWith(entry.Last)
			if count.Writer == entry.GetWriter() && isVerified && !r.isRevoked(count.peerName) {
				next = next.Confirm(store.Confirmation{Count: count.Count}, count.isRelay).WithHolder(count.peerName, next)
			}
		}
		if replication.Outbox[index] = next; !next.IsConfirmed(false) && next.Peer.Count < entry.Peer.Count {
			replication.PeerEnd = min(replication.PeerEnd, max(entry.Positions.First, next.Peer.End))
		}
	}
	return &replication
}

// findPrunableEnd returns a log position below which a peer holds every local write. It takes the mutex itself.
func (r *Replica) findPrunableEnd() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view, end := r.store.View(), uint64(math.MaxUint64)
	if unreplicated := view.Replication.Unreplicated; len(unreplicated) > 0 {
		end = unreplicated[0].First
		if r.dropUnsavedConfirmations(nil); len(r.upload.unsaved) > 0 {
			end = max(end, view.Replication.Outbox.Join(r.upload.unsaved...).FindConfirmedEnd(false))
		}
	}
	if pending := r.applyRefutations(view); pending.CountUnreplicated() > view.Replication.CountUnreplicated() {
		return min(end, pending.PeerEnd)
	}
	return end
}

// dropUnsavedConfirmations removes those that one of counts refutes, whose holder is revoked, or that add nothing to the outbox. It needs Replica.mutex.
func (r *Replica) dropUnsavedConfirmations(counts []peerCount) {
	outbox := r.store.View().Replication.Outbox
	r.upload.unsaved = slices.DeleteFunc(r.upload.unsaved, func(entry store.OutboxEntry) bool {
		known, found := outbox.Find(entry.GetWriter())
		return !found || known.Join(entry).Peer == known.Peer || r.hasRevokedHolder(entry.Peer) ||
			slices.ContainsFunc(counts, func(count peerCount) bool { return count.refutes(entry, entry.Peer) })
	})
}

// listPresumedCounts returns a count of 0 for the peer's earlier confirmations if counts shows that it has no block of the newest confirmed writer.
// The peer's real counts replace them, but take a round trip that a disconnect or a kill can prevent. It takes the mutex itself.
func (s *Session) listPresumedCounts(counts []peerCount) (presumed []peerCount) {
	r := s.replica
	if !slices.ContainsFunc(counts, func(count peerCount) bool { return count.Count == 0 }) {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view, known := r.store.GetLatestView(), slices.Concat(counts, r.listPeerCounts())
	outbox := r.applyRefutations(view).Outbox
	index := outbox.FindNewestConfirmed()
	if index < 0 || !containsWriter(counts, outbox[index].GetWriter()) {
		return nil
	}
	for ; index >= 0; index = outbox[:index].FindNewestConfirmed() {
		zero := peerCount{store.ContextEntry{Writer: outbox[index].GetWriter()}, s.peer.Name, s.peer.IsRelay}
		// A peer with one block of a writer has all blocks of the earlier ones.
		isHeld := slices.ContainsFunc(known, func(count peerCount) bool { return count.Writer == zero.Writer && count.Count > 0 })
		if isHeld || withdrawRefuted(outbox[index], []peerCount{zero}).Peer.Count > 0 {
			break
		}
		if !containsWriter(counts, zero.Writer) && outbox[index].Positions.End != 1 { // Every peer has the genesis block.
			presumed = append(presumed, zero)
		}
	}
	return presumed
}

// listNewRefutations returns those of counts that withdraw a confirmation of view.
func listNewRefutations(view *store.View, counts []peerCount) []peerCount {
	return slices.DeleteFunc(slices.Clone(counts), func(count peerCount) bool {
		entry, _ := view.Replication.Outbox.Find(count.Writer)
		return withdrawRefuted(entry, []peerCount{count}) == entry
	})
}

// saveRefutations durably stores the pending refutations and added. It needs Replica.refutationFileMutex, and takes Replica.mutex itself.
func (r *Replica) saveRefutations(added []peerCount) error {
	r.mutex.Lock()
	refutations := slices.Clone(r.upload.refutations)
	r.mutex.Unlock()
	for _, count := range added {
		if !slices.Contains(refutations, count) {
			refutations = append(refutations, count)
		}
	}
	return r.store.SaveRefutations(encodeRefutations(refutations))
}

// savePendingRefutations takes both mutexes itself.
func (r *Replica) savePendingRefutations() error {
	r.refutationFileMutex.Lock()
	defer r.refutationFileMutex.Unlock()
	return r.saveRefutations(nil)
}

func encodeRefutations(refutations []peerCount) (content []byte) {
	for _, count := range refutations {
		content = codec.AppendUints(content, uint64(count.Writer), count.Count, uint64(count.Check))
		content = codec.AppendBool(codec.AppendBytes(content, []byte(count.peerName)), count.isRelay)
	}
	return content
}

// loadRefutations returns those of the last run. If the disk has refused them, it returns a count of 0 for every holder, which any peer's count corrects.
func loadRefutations(replicaStore *store.Store) (refutations []peerCount) {
	content, isLost := replicaStore.GetRefutations()
	if !isLost {
		return decodeRefutations(content)
	}
	for _, entry := range replicaStore.View().Replication.Outbox {
		if entry.Positions.End == 1 {
			continue // Every peer has the genesis block.
		}
		count := store.ContextEntry{Writer: entry.GetWriter()}
		if entry.Relay.Count > 0 {
			refutations = append(refutations, peerCount{count, entry.Relay.Holder, true})
		}
		if entry.Peer.Count > 0 && (entry.Relay.Count == 0 || entry.Peer.Holder != entry.Relay.Holder) {
			refutations = append(refutations, peerCount{count, entry.Peer.Holder, false})
		}
	}
	return refutations
}

func decodeRefutations(content []byte) (refutations []peerCount) {
	for reader := codec.NewReader(content); reader.Len() > 0; {
		entry := store.ContextEntry{Writer: block.Writer(reader.Uint()), Count: reader.Uint(), Check: uint32(reader.Uint())}
		count := peerCount{entry, string(reader.Bytes()), reader.Bool()}
		if reader.Err() != nil {
			break
		}
		refutations = append(refutations, count)
	}
	return refutations
}
