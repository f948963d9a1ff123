package syncer

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// maxQueriedHeads keeps a query small on a short connection.
const maxQueriedHeads = 128

// CopyCheck proves that a connected peer has merged every block that this replica had at NewCopyCheck, whoever wrote it, and needs none of them again.
// It uses no saved confirmation, since the peer that gave one may have been wiped, restored or revoked since.
type CopyCheck struct {
	replica *Replica
	heads   []block.Ref
	// unmerged are blocks that are not merged here, so no head proves them.
	unmerged []block.Ref
	// Replica.mutex guards the fields of each proof.
	proofs map[*Session]*copyProof
	// relayNames are the relays that have been connected at a RecordRelays.
	relayNames []string
	// relayCount, unless it is 0, is that of RequireRelays.
	relayCount int
}

// copyProof is the progress of a CopyCheck on one session.
type copyProof struct {
	// unconfirmed are the heads that the peer is not known to have merged.
	unconfirmed []block.Ref
	// unconfirmedUnmerged is the same for CopyCheck.unmerged.
	unconfirmedUnmerged []block.Ref
	// isComplete needs an answer even if unconfirmed is empty, since an idle connection may be half open.
	isQueryOpen, isComplete bool
	// After a denial, the next query is due at retryAt, or once the peer announces another digest than deniedDigest.
	retryAt      time.Time
	deniedDigest block.ID
	// asksForSecondRelay says that the peer has all blocks, and is now asked whether another relay has them too.
	asksForSecondRelay bool
	// lacksBlocks says that the last answer has named a block that the peer has not merged.
	lacksBlocks bool
}

// NewCopyCheck returns a check of the current heads and of unmerged. It needs no cancellation.
func (r *Replica) NewCopyCheck(unmerged ...block.Ref) *CopyCheck {
	check := &CopyCheck{replica: r}
	check.Restart(unmerged...)
	return check
}

// Restart makes c a check of the current heads and of unmerged. It keeps the relays that c has seen.
func (c *CopyCheck) Restart(unmerged ...block.Ref) {
	c.heads, c.unmerged, c.proofs = store.ListRefs(c.replica.store.View().Heads), unmerged, make(map[*Session]*copyProof)
}

// Repeat discards the answers, so that the peers are asked about the same blocks again.
func (c *CopyCheck) Repeat() { c.proofs = make(map[*Session]*copyProof) }

// RequireRelays makes the proof need the copies of relayCount ready relays that are not leaving, which is at most 2.
// The second may be connected to this node or to the first. With 0, a tablet counts until a relay has been connected.
func (c *CopyCheck) RequireRelays(relayCount int) { c.relayCount = relayCount }

// isStayingRelay reports whether the peer is a ready relay that will keep the dataset.
func (s *Session) isStayingRelay() bool {
	isStaying := s.replica.config.IsStayingRelay
	return s.peer.IsRelay && !s.hasFailed && s.isPeerReady() && (isStaying == nil || isStaying(s.peer.Name))
}

// RecordRelays adds the connected relays to those that c has seen. Poll does so too.
func (c *CopyCheck) RecordRelays() {
	r := c.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.sessions {
		if s.peer.IsRelay && !s.hasFailed && !slices.Contains(c.relayNames, s.peer.Name) {
			c.relayNames = append(c.relayNames, s.peer.Name)
		}
	}
}

// Poll sends the queries that are due, and reports whether the proof is complete. Call it after each tick.
// Once a relay has been connected only a relay counts, until it is revoked, since the operator may retire the other tablets of a site too.
func (c *CopyCheck) Poll(now time.Time) bool {
	c.RecordRelays()
	c.replica.mutex.Lock()
	defer c.replica.mutex.Unlock()
	return c.advanceProofs(now)
}

// advanceProofs is Poll under Replica.mutex.
func (c *CopyCheck) advanceProofs(now time.Time) bool {
	r := c.replica
	maps.DeleteFunc(c.proofs, func(s *Session, _ *copyProof) bool { return s.hasFailed })
	isUsable := func(s *Session) bool {
		return !s.hasFailed && !r.isRevoked(s.peer.Name) && (c.relayCount == 0 || s.isStayingRelay())
	}
	hasRelay := slices.ContainsFunc(c.relayNames, func(name string) bool { return !r.isRevoked(name) })
	view, confirmingName := r.store.View(), ""
	for _, s := range r.sessions {
		// Heads prove their ancestors only if no count has covered a clone's block.
		if !isUsable(s) || hasRelay && !s.peer.IsRelay || !s.offer.hasAnnouncement || s.hasOtherState(view) {
			delete(c.proofs, s)
			continue
		}
		proof := c.proofs[s]
		if proof == nil {
			proof = &copyProof{unconfirmed: c.heads, unconfirmedUnmerged: c.unmerged}
			c.proofs[s] = proof
		}
		if proof.isComplete || proof.asksForSecondRelay {
			if c.relayCount < 2 || proof.isComplete && proof.asksForSecondRelay || confirmingName != "" && confirmingName != s.peer.Name {
				return true
			}
			if confirmingName = s.peer.Name; !proof.asksForSecondRelay {
				*proof = copyProof{unconfirmed: c.heads, unconfirmedUnmerged: c.unmerged, asksForSecondRelay: true}
			}
		}
		s.requestCopyProof(now, view, proof)
	}
	return false
}

func (r *Replica) isRevoked(name string) bool {
	return r.config.IsRevoked != nil && r.config.IsRevoked(name)
}

// requestCopyProof asks about the newest of proof.unconfirmed, which the peer is the most likely to lack.
func (s *Session) requestCopyProof(now time.Time, view *store.View, proof *copyProof) {
	r, digest := s.replica, s.offer.latest.Digest
	if proof.isQueryOpen || len(s.queries.open) >= maxOpenQueries || digest == proof.deniedDigest && now.Before(proof.retryAt) {
		return
	}
	if digest == view.Digest() && !proof.asksForSecondRelay {
		proof.unconfirmed = nil
	}
	asked := &proof.unconfirmed
	if len(proof.unconfirmed) == 0 {
		asked = &proof.unconfirmedUnmerged
	}
	first := max(0, len(*asked)-maxQueriedHeads)
	proof.isQueryOpen = true
	query := &wire.Query{Predicate: wire.PredicateMerged, Refs: (*asked)[first:]}
	if proof.asksForSecondRelay {
		query.Predicate = wire.PredicateOnTwoRelays
	}
	s.sendQuery(query, r.makeLockedHandler(func(now time.Time, answer *wire.Answer) {
		proof.isQueryOpen, proof.lacksBlocks = false, slices.Contains(answer.Bits, false) && len(answer.UnknownBits) == 0
		if answer.HoldsForAll() && !answer.NeedsBlocks {
			*asked = (*asked)[:first]
			proof.isComplete = len(proof.unconfirmed)+len(proof.unconfirmedUnmerged) == 0
			sendSignal(r.tickRequests)
			return
		}
		proof.retryAt, proof.deniedDigest = now.Add(confirmationRetryDelay), digest
		if answer.IsRefused && proof.asksForSecondRelay && r.isMetered {
			s.secondRelayRefusedAt = now // A relay that predates the predicate always refuses, so the tablet must ask a standby itself.
		}
		if slices.Contains(answer.UnknownBits, true) {
			// A hole of the peer may have a head without a name. The current heads prove it too, and a new one has a dot.
			proof.unconfirmed = store.ListRefs(r.store.View().Heads)
		}
	}))
}

// needsMergedBlocks reports whether the peer may have the only intact copy of blocks that this node has merged.
// A tablet keeps no history, so only a relay is told of a fill, and only until it has refused the missing blocks.
func (s *Session) needsMergedBlocks() bool {
	r := s.replica
	if r.store.CountDamaged()+r.store.CountDamagedLayers() > 0 || r.store.HasDamagedIndex() {
		return true
	}
	return s.peer.IsRelay && r.keepsAllHistory() &&
		slices.ContainsFunc(r.store.ListIncompleteFills(), func(fill store.Fill) bool { return len(s.listUnrefused(fill.Missing)) > 0 })
}
