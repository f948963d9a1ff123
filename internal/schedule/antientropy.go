package schedule

import (
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

// getAntiEntropyDelay returns how long the tree may take to deliver what standby has.
func (s *Scheduler) getAntiEntropyDelay(standby *Peer) time.Duration {
	if standby.isRelay != s.isRelay {
		return CrossRoleAntiEntropyDelay
	}
	return max(AntiEntropyDelay, time.Duration(standby.CellularHopCount)*hopDelay)
}

// defersToTree reports whether peer is a standby whose offer the tree will probably still deliver.
func (s *Scheduler) defersToTree(now time.Time, peer *Peer) bool {
	return peer.Relation == tree.RelationStandby && (peer.SharesRoot || peer.IsSlow) && !peer.Offer.FillsGap &&
		now.Sub(s.lastTreeProgress) < treeProgressTimeout &&
		min(now.Sub(peer.Offer.Since)+peer.Offer.PriorAge, now.Sub(s.nextAntiEntropy)) < BusyTreeAntiEntropyDelay
}

// defersUpload reports whether peer is a tablet whose blocks of other authors are probably in the
// backlog that the tree is delivering. They would arrive twice, here and at the root.
func (s *Scheduler) defersUpload(now time.Time, peer *Peer) bool {
	return s.isBehindTree && peer.isUpload && !peer.Offer.FillsGap &&
		min(now.Sub(peer.Offer.Since), now.Sub(peer.fetch.startedAt)) < BusyTreeAntiEntropyDelay
}

// isAntiEntropyDue reports whether the tree has failed to deliver the offer of a standby. upstream may be nil.
func (s *Scheduler) isAntiEntropyDue(now time.Time, standby, upstream *Peer) bool {
	age, delay := now.Sub(standby.Offer.Since), s.getAntiEntropyDelay(standby)
	switch {
	case standby.IsSilent, s.defersToTree(now, standby):
		return false
	case !standby.Offer.FillsGap && (age < delay || now.Before(s.nextAntiEntropy)):
		return false
	case age >= max(maxAntiEntropyDelay, 2*delay), upstream == nil:
		return true
	default:
		return s.lacksOffer(now, upstream, standby)
	}
}

// lacksOffer reports whether asked has said within comparisonLifetime that it lacks
// the offer of subject. Without such a recent answer, it requests one.
func (s *Scheduler) lacksOffer(now time.Time, asked, subject *Peer) bool {
	if last := &subject.fetch.comparison; last.asked == asked && now.Sub(last.at) < comparisonLifetime {
		return !last.hasBlocks
	}
	if asked.comparisonSubject == nil {
		asked.comparisonSubject = subject
		s.actions = append(s.actions, Action{Kind: ActionCompareOffer, Peer: asked, Subject: subject})
	}
	return false
}

// RecordComparison takes the peer's answer to ActionCompareOffer.
func (p *Peer) RecordComparison(now time.Time, hasBlocks bool) {
	subject := p.comparisonSubject
	if subject == nil {
		return
	}
	subject.fetch.comparison, p.comparisonSubject = comparison{p, hasBlocks, now}, nil
	// The long drain of a trial would now delay other history.
	if !hasBlocks && p.fetch.drainDeadline.Sub(now) > DrainTimeout {
		p.fetch.drainDeadline = now.Add(DrainTimeout)
	}
}
