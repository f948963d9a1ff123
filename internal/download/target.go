package download

import "time"

// TargetComparison compares the block count that a peer has announced with that of the saved target.
type TargetComparison uint8

const (
	// TargetNotCompared is the result for a peer from which the node takes no optional snapshot now.
	TargetNotCompared TargetComparison = iota
	// TargetUnknown precedes the peer's first announcement.
	TargetUnknown
	// TargetMissing says that the peer has fewer blocks than the target, as after a restore from a backup.
	TargetMissing
	// TargetNear is TargetMissing by at most MaxNearTargetBlocks.
	TargetNear
	// TargetReached says that the peer has at least as many blocks, and so probably has the target.
	TargetReached
)

// MaxNearTargetBlocks is about a second of the fleet's peak, by which a relay may lag without a fault.
const MaxNearTargetBlocks = 256

// preferTargetHolder replaces a candidate that lacks the target, and whose older keys would replace the saved ones, with a peer that has it.
// It waits up to SenderReturnTimeout for such a peer, or for the candidate's announcement. The results are those of chooseSender.
// It keeps a choice of ReviewSender that is near the target, since the slow sender may be the only peer that has the target.
func (c *Client) preferTargetHolder(now time.Time, candidate Peer) (sender Peer, isAwaited bool) {
	if !c.host.HasTarget() || c.purpose != PurposeCatchUp || candidate.IsStateNeeded(now) {
		return candidate, false
	}
	switch comparison := candidate.CompareWithTarget(now); comparison {
	case TargetNotCompared, TargetReached:
		return candidate, false
	case TargetMissing, TargetNear:
		if comparison == TargetNear && candidate.GetName() == c.meter.chosenName {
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
