package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// A snapshot may count more blocks of an earlier writer of this device than the disk has. Either the disk is an older image, or it holds
// one branch of a fork. A sender that has pruned those blocks cannot tell, and the download then marks a fork. That makes every pruned
// node take a whole state, so the author first asks its other peers for the proof. It merges no state until the question is decided.

// continuationInquiry is one round of queries about the last block of an outbox entry. Replica.mutex guards it.
type continuationInquiry struct {
	openQueryCount int
	isProven       bool
}

// addContinuationProofs takes a sender's answer for refs, and sets the bit of each continuation that is proven otherwise.
// It returns false while an inquiry is open or a lookup fails, and the answer must then be ignored. It takes the mutex itself.
func (r *Replica) addContinuationProofs(refs []block.Ref, isContained []bool) (isDecided bool) {
	isDecided = true
	for i, ref := range refs {
		if isContained[i] || !ref.RequiresHash() {
			continue
		}
		// The successor may have merged since the contexts were compared.
		entry, found, err := r.store.FindOwnEntry(ref.Dot.Writer)
		if err != nil {
			return false
		}
		if isContained[i] = found && !r.store.NeedsProofByHash(entry); isContained[i] || !found {
			continue
		}
		inquiry := r.startContinuationInquiry(entry.Last)
		isContained[i], isDecided = inquiry.isProven, isDecided && (inquiry.isProven || inquiry.openQueryCount == 0)
	}
	return isDecided
}

// startContinuationInquiry asks every connected peer about last, once per process, and returns the state of that inquiry.
// Peers that connect later are not asked, so that changing connections cannot delay the download for ever. It takes the mutex itself.
func (r *Replica) startContinuationInquiry(last block.Ref) continuationInquiry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known := r.continuationInquiries[last]; known != nil {
		return *known
	}
	if r.continuationInquiries == nil {
		r.continuationInquiries = make(map[block.Ref]*continuationInquiry)
	}
	inquiry := &continuationInquiry{}
	r.continuationInquiries[last] = inquiry
	for _, s := range r.sessions {
		if s.hasFailed || !s.offer.hasAnnouncement {
			continue
		}
		inquiry.openQueryCount++
		query := &wire.Query{Predicate: wire.PredicateContinued, Refs: []block.Ref{last}, HopLimit: wire.MaxRouteLength}
		s.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
			inquiry.openQueryCount--
			inquiry.isProven = inquiry.isProven || answer.HoldsForAll()
		})).onClose = func() { inquiry.openQueryCount-- }
	}
	return *inquiry
}

// answerContinuation forwards the query upstream unless this node has the proof. A failed lookup is no proof.
func (s *Session) answerContinuation(query *wire.Query) {
	answer := query.Evaluate(func(last block.Ref) bool {
		isProven, _ := s.replica.store.HasSuccessorByHash(last)
		return isProven
	})
	if answer.HoldsForAll() {
		s.queueUnlocked(answer)
	} else {
		s.forwardQuery(query)
	}
}
