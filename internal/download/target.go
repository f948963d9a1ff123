package download

import (
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// TargetComparison compares the block count that a peer has announced with that of the saved target.
type TargetComparison uint8

const (
	// TargetNotCompared is the result for a peer from which the node takes no optional snapshot now.
	TargetNotCompared TargetComparison = iota
	// TargetUnknown precedes the peer's first announcement.
	TargetUnknown
	// TargetMissing says that the peer has fewer blocks than the target, as after a restore from a backup.
	TargetMissing
	// TargetPartial is TargetMissing by a part of the backlog that is small against the remaining part of the download.
	TargetPartial
	// TargetNear is TargetMissing by at most MaxNearTargetBlocks.
	TargetNear
	// TargetReached says that the peer has at least as many blocks, and so probably has the target.
	TargetReached
)

// isTrialConditional reports whether a peer may replace only a sender that is late, and only if it is clearly faster.
func (c TargetComparison) isTrialConditional() bool { return c == TargetPartial || c == TargetNear }

// MaxNearTargetBlocks is about a second of the fleet's peak, by which a relay may lag without a fault.
const MaxNearTargetBlocks = 256

// minRemainderRatio is the factor by which the remaining part of a download must exceed the part of its backlog that a TargetPartial peer lacks.
const minRemainderRatio = 4

// Progress describes a download with a target.
type Progress struct {
	// LocalBlockCount and TargetBlockCount are the merged blocks of the receiver and of the target.
	LocalBlockCount, TargetBlockCount uint64
	SavedBytes                        int64
	// Fraction is the sender's estimate of the part that has arrived, or 0 if it has sent none.
	Fraction float64
}

// CompareBlockCount returns the comparison for a peer that has announced blockCount.
func (p Progress) CompareBlockCount(blockCount uint64) TargetComparison {
	if blockCount >= p.TargetBlockCount {
		return TargetReached
	}
	missingCount, backlogCount := p.TargetBlockCount-blockCount, float64(p.TargetBlockCount)-float64(p.LocalBlockCount)
	switch {
	case missingCount <= MaxNearTargetBlocks:
		return TargetNear
	case p.Fraction > 0 && minRemainderRatio*float64(missingCount) <= (1-p.Fraction)*backlogCount:
		return TargetPartial
	default:
		return TargetMissing
	}
}

// maxRemainingTime lets a download end within backoff.ConvergenceTime after its first slice, with one slice of slack.
const maxRemainingTime = backoff.ConvergenceTime - 2*SenderSlice

// isLate reports whether the remaining bytes may take maxRemainingTime at rate, in bytes per second. It holds without an estimate.
func (p Progress) isLate(rate float64) bool {
	return float64(p.SavedBytes)*(1-p.Fraction) >= p.Fraction*rate*maxRemainingTime.Seconds()
}

// allowsTrial reports whether a download at rate may move to a peer with comparison.
// The few blocks that a TargetPartial peer lacks may rewrite every key, so the saved part must be small against the remaining one.
func (p Progress) allowsTrial(comparison TargetComparison, rate float64) bool {
	if comparison == TargetMissing || comparison == TargetPartial && minRemainderRatio*p.Fraction > 1-p.Fraction {
		return false
	}
	return !comparison.isTrialConditional() || p.isLate(rate)
}

// compareCandidate returns TargetNotCompared unless candidate would continue an optional snapshot.
func (c *Client) compareCandidate(now time.Time, candidate Peer) TargetComparison {
	if !c.host.HasTarget() || c.purpose != PurposeCatchUp || candidate.IsStateNeeded(now) {
		return TargetNotCompared
	}
	return candidate.CompareWithTarget(now)
}

// preferTargetHolder replaces a candidate that lacks the target, and whose older keys would replace the saved ones, with a peer that has it.
// It waits up to SenderReturnTimeout for such a peer, or for the candidate's announcement. The results are those of chooseSender.
// It keeps a choice of ReviewSender that has most of the target, since the slow sender may be the only peer that has the target.
func (c *Client) preferTargetHolder(now time.Time, candidate Peer) (sender Peer, isAwaited bool) {
	switch comparison := c.compareCandidate(now, candidate); comparison {
	case TargetNotCompared, TargetReached:
		return candidate, false
	case TargetMissing, TargetPartial, TargetNear:
		if comparison != TargetMissing && candidate.GetName() == c.meter.chosenName {
			return candidate, false
		}
		if holder := c.findPreferredPeer(func(peer Peer) bool { return peer.CompareWithTarget(now) == TargetReached }); holder != nil {
			return holder, false
		}
	case TargetUnknown:
	}
	if c.deferredSince.IsZero() {
		c.deferredSince = now
	}
	if now.Sub(c.deferredSince) < SenderReturnTimeout {
		return nil, true
	}
	return candidate, false
}
