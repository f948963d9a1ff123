package syncer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

// A node needs a peer's state if it lacks blocks that the peer has merged and cannot send. The merge leaves
// a hole, for which this node's own peers then need state. So it first gives other peers time to deliver the blocks.
const (
	// blockGracePeriod outlasts a failover in the tree.
	blockGracePeriod = 5 * time.Second
	// unreadableGracePeriod is longer, since the peer may be repairing the block.
	unreadableGracePeriod = time.Minute
	// stateNeedLifetime forgets a need that no fetch has confirmed.
	stateNeedLifetime = 10 * time.Minute
	// tabletSenderTimeout is how long a download from a tablet may delay the state of a relay.
	tabletSenderTimeout = 10 * time.Second
)

// stateNeeds has, by peer name, the fetches in a row that ended at a hole. It outlives a session. Replica.mutex guards it.
type stateNeeds map[string]stateNeed

type stateNeed struct {
	firstAt, lastAt time.Time
	// refs are heads of the peer that were new at firstAt. The need ends once they are merged.
	refs []block.Ref
}

var errSenderReplaced = errors.New("the download continues from a relay")

// recordFetchResult takes the end of a catch-up.
func (s *Session) recordFetchResult(now time.Time, reason wire.EndReason) {
	r := s.replica
	switch {
	case reason == wire.EndSnapshot && s.acceptsSnapshot(now):
		r.snapshotClient.request(now, s.peer.Name)
	case reason == wire.EndPruned || s.legacy.hasUnplaced:
		need, found := r.stateNeeds[s.peer.Name]
		if !found {
			need = stateNeed{firstAt: now, refs: s.listNewHeads(&s.offer.latest)}
		}
		need.lastAt = now
		r.stateNeeds[s.peer.Name] = need
		if age := now.Sub(need.firstAt); !s.expectsBlocksElsewhere(now, age) {
			s.preemptTabletSender(now, age)
			r.snapshotClient.request(now, s.peer.Name)
		}
	case reason == wire.EndDone:
		delete(r.stateNeeds, s.peer.Name)
	}
}

// preemptTabletSender ends a download from a tablet, which may take any time, once this relay's state has been needed
// for tabletSenderTimeout. All later blocks of this relay wait for that merge. The chunks are kept for it.
func (s *Session) preemptTabletSender(now time.Time, needAge time.Duration) {
	c := &s.replica.snapshotClient
	if c.step.awaitsReply() && s.peer.IsRelay && !c.session.peer.IsRelay && needAge >= tabletSenderTimeout && s.canSendSnapshot(now) {
		c.session.abort(errSenderReplaced) // Its chunks may be in flight.
		s.replica.leaveSender()
	}
}

// requestOverdueState acts as soon as a need has outlasted the wait for other peers. The next fetch would find that seconds later, on each hop.
func (r *Replica) requestOverdueState(now time.Time) {
	maps.DeleteFunc(r.stateNeeds, func(_ string, need stateNeed) bool {
		return now.Sub(need.lastAt) > stateNeedLifetime || len(need.refs) > 0 && r.areMerged(need.refs)
	})
	for _, s := range r.sessions {
		need, found := r.stateNeeds[s.peer.Name]
		switch {
		case !found || len(s.offer.newRefs) == 0 || now.Sub(need.lastAt) >= 2*blockGracePeriod || s.expectsBlocksElsewhere(now, now.Sub(need.firstAt)):
		case s.fetch.Relation == RelationStandby:
			r.snapshotClient.request(now, s.peer.Name)
		case r.snapshotClient.step == stepNone && s.canSendSnapshot(now):
			// The hole's blocks may have arrived, while only this peer has the rest. Its fetch tells, and needs no anti-entropy delay.
			s.fetch.DelayUntil(now)
		}
	}
}

// expectsBlocksElsewhere reports whether another peer may yet deliver the blocks that this one has had only as state for age.
func (s *Session) expectsBlocksElsewhere(now time.Time, age time.Duration) bool {
	r, view := s.replica, s.replica.store.View()
	keepsHistory := r.config.IsRelay || r.config.SnapshotMinBytes == 0
	return age < blockGracePeriod && keepsHistory || slices.ContainsFunc(r.sessions, func(other *Session) bool {
		if _, isNeeded := r.stateNeeds[other.peer.Name]; isNeeded || other == s || other.hasFailed {
			return false
		}
		if age < blockGracePeriod {
			return other.peer.IsRelay || !other.offer.hasAnnouncement || !other.hasMergedLatest(view)
		}
		// A peer that cannot send a missing block either delivers only blocks that stay staged.
		if len(other.offer.newRefs) == 0 || len(other.gaps.reported) > 0 || other.gaps.crossing.isInHole {
			return false
		}
		lastDelivery := max(other.fetch.GetLastDelivery().Sub(now), other.edge.GetConnectTime().Sub(now))
		return other.offer.latest.End > view.End+maxUpstreamLagBlocks && -lastDelivery < schedule.StopTimeout
	})
}

// crossingQuestion identifies a question about missing blocks. The answer can change only with one of its fields.
type crossingQuestion struct {
	refs          []block.Ref
	unstoredCount uint64
	isOpen        bool
	// isInHole is the answer: the peer has one of refs in a hole.
	isInHole bool
}

// crossGaps requests state from a peer that has merged a block which staged blocks wait for, and cannot send it.
// A fetch does not reveal that need, since the staged blocks hide the peer's hole from its plan.
func (r *Replica) crossGaps(now time.Time) {
	r.requestOverdueState(now)
	var overdue, old []block.Ref
	if view := r.store.View(); view.MissingCount > 0 && !view.IsSweeping {
		for _, missing := range r.store.Tips().Missing {
			if now.Sub(missing.Since).Abs() >= blockGracePeriod && len(overdue) < wire.MaxGapCount {
				overdue = append(overdue, missing.Ref())
			}
			if now.Sub(missing.Since).Abs() >= unreadableGracePeriod && len(old) < wire.MaxGapCount {
				old = append(old, missing.Ref())
			}
		}
	}
	if slices.ContainsFunc(r.sessions, func(s *Session) bool { return len(s.gaps.readable) > 0 }) {
		return
	}
	for _, s := range r.sessions {
		s.askAboutOldGaps(old)
		isUnreadable := slices.ContainsFunc(s.gaps.reported, func(ref block.Ref) bool {
			record, found := r.gaps.records[ref]
			return found && now.Sub(record.since) >= unreadableGracePeriod && !defect.IsEnabled(defect.NoGapCrossing)
		})
		if (s.hasInHole(overdue) || isUnreadable) && s.canSendSnapshot(now) && !s.expectsBlocksElsewhere(now, blockGracePeriod) {
			r.snapshotClient.request(now, s.peer.Name)
		}
	}
}

// askAboutOldGaps causes one fetch in a session that has had none, if the peer has merged one of refs.
// Only a fetch reports an unreadable block, and a standby whose heads are all staged here gets no other.
func (s *Session) askAboutOldGaps(refs []block.Ref) {
	if len(refs) == 0 || s.gaps.hasAskedAboutOldGaps || !s.offer.hasAnnouncement || !s.fetch.StartedAt().IsZero() {
		return
	}
	s.gaps.hasAskedAboutOldGaps = true
	s.sendQuery(&wire.Query{Predicate: wire.PredicateMerged, Refs: refs}, s.replica.makeLockedHandler(func(now time.Time, answer *wire.Answer) {
		if merged := answer.SelectRefs(refs); len(merged) > 0 && s.fetch.StartedAt().IsZero() {
			s.recordReadable(now, merged)
		}
	}))
}

// mayCrossGaps reports whether the peer's state may yet replace a block that another peer cannot read. It is false after a refusal.
func (s *Session) mayCrossGaps(now time.Time) bool {
	r, question := s.replica, &s.gaps.crossing
	if s.offer.latest.UnstoredBlocks == 0 || s.snapshot.refusals.delay > 0 || !s.canSendSnapshot(now) {
		return false
	}
	if need, found := r.stateNeeds[s.peer.Name]; found && now.Sub(need.lastAt) < 2*blockGracePeriod || r.snapshotClient.session == s {
		return true
	}
	return r.store.View().MissingCount > 0 && (len(question.refs) == 0 || question.isOpen || question.isInHole || s.hasUnrecognizedGap())
}

// hasUnrecognizedGap infers what the peer cannot answer for a format 1 block behind its legacy horizon. It has
// merged a missing block if heads that it has announced are staged here, and it has not reported one as unreadable.
func (s *Session) hasUnrecognizedGap() bool {
	r := s.replica
	if len(s.gaps.reported) > 0 || len(s.lag.unmerged) == 0 || !slices.ContainsFunc(s.gaps.crossing.refs, func(ref block.Ref) bool { return ref.Dot.IsLegacy() }) {
		return false
	}
	heads := s.lag.unmerged[0].Heads
	return !r.areMerged(heads) && !slices.ContainsFunc(heads, func(ref block.Ref) bool { return !r.isStored(ref) })
}

// hasInHole reports whether the peer is known to have one of refs in a hole, and asks it if that is unknown.
func (s *Session) hasInHole(refs []block.Ref) bool {
	question, unstoredCount := &s.gaps.crossing, s.offer.latest.UnstoredBlocks
	if len(refs) == 0 || unstoredCount == 0 || question.isOpen {
		return false
	}
	if question.unstoredCount == unstoredCount && slices.Equal(question.refs, refs) {
		return question.isInHole || s.hasUnrecognizedGap()
	}
	*question = crossingQuestion{refs: refs, unstoredCount: unstoredCount, isOpen: true}
	s.sendQuery(&wire.Query{Predicate: wire.PredicateInHole, Refs: refs}, s.replica.makeLockedHandler(func(now time.Time, answer *wire.Answer) {
		question.isOpen, question.isInHole = false, slices.Contains(answer.Bits, true)
		s.replica.crossGaps(now)
	}))
	return false
}
