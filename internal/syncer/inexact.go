package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
)

// The delay between two rounds over all peers doubles between these.
const minInexactDelay, maxInexactDelay = time.Second, time.Hour

// inexactRound lets an inexact replica take state from each peer in turn, although it has their heads. An exact peer
// ends that, and inexact ones converge; see store.View.IsSuspect. Replica.mutex guards it.
type inexactRound struct {
	// snapshotCount is that of the view. A merge that has changed anything starts the rounds again.
	snapshotCount uint64
	askedNames    []string
	delay         time.Duration
	notBefore     time.Time
	// requestedName is the peer of the last request, and requestedStates the states at that time.
	requestedName   string
	requestedStates statePair
	// mergedStates has, by peer name, those of the last merge that was completed. A merge may outlast many connections.
	mergedStates map[string]statePair
}

// recordMerge follows the installation of a download from senderName.
func (round *inexactRound) recordMerge(senderName string) {
	if senderName != round.requestedName {
		return
	}
	if round.mergedStates == nil {
		round.mergedStates = make(map[string]statePair)
	}
	round.mergedStates[senderName] = round.requestedStates
}

// statePair names the states of this replica and of a peer. A merge that has changed nothing is not repeated until one of them changes.
type statePair struct {
	digest, peerDigest               block.ID
	snapshotCount, peerSnapshotCount uint64
}

func (s *Session) getStates(view *store.View) statePair {
	return statePair{view.Digest(), s.offer.latest.Digest, view.SnapshotCount, s.offer.latest.SnapshotCount}
}

// requestExactState starts the next state merge of the round, if one is due.
func (r *Replica) requestExactState(now time.Time) {
	c, view := &r.snapshotClient, r.store.View()
	round := &c.inexactRound
	if round.snapshotCount != view.SnapshotCount {
		// The peers need a moment to fetch what only this replica has.
		*round = inexactRound{snapshotCount: view.SnapshotCount, notBefore: now.Add(minInexactDelay)}
	}
	if !view.IsInexact || c.step != stepNone || now.Before(round.notBefore) {
		return
	}
	var best *Session
	for _, s := range r.sessions {
		// A merge during a catch-up would leave a hole for blocks that are on their way.
		isEligible := s.canSendSnapshot(now) && s.offer.hasAnnouncement && s.offer.latest.End > 0 && s.fetch.Phase() != schedule.PhaseCatchingUp &&
			s.getStates(view) != round.mergedStates[s.peer.Name]
		if isEligible && !slices.Contains(round.askedNames, s.peer.Name) && (best == nil || s.peer.IsRelay && !best.peer.IsRelay) {
			best = s
		}
	}
	switch {
	case best != nil:
		c.request(now, best.peer.Name)
		round.requestedName, round.requestedStates = best.peer.Name, best.getStates(view)
		c.isForExactness, round.askedNames, round.notBefore = true, append(round.askedNames, best.peer.Name), now.Add(minInexactDelay)
	case len(round.askedNames) > 0:
		round.delay = min(max(2*round.delay, minInexactDelay), maxInexactDelay)
		round.askedNames, round.notBefore = nil, now.Add(round.delay)
	}
}
