package download

import (
	"math/bits"
	"time"

	"github.com/norvane/dagkv/internal/selection"
)

// Progress describes a download. It is zero without a target.
type Progress struct {
	// LocalBlockCount and TargetBlockCount are the merged blocks of the receiver and of the target.
	LocalBlockCount, TargetBlockCount uint64
	SavedBytes                        int64
	// Fraction is the sender's estimate of the part that has arrived, or 0 if it has sent none. LaterBytes of SavedBytes have followed it.
	Fraction   float64
	LaterBytes int64
	// TailBytes has the size of the target's newest 1, 2, 4 and more blocks, as far as the sender stores them.
	TailBytes []uint64
}

func (p Progress) estimateRemainingBytes() float64 {
	if p.Fraction == 0 || p.SavedBytes <= p.LaterBytes {
		return selection.UnknownBytes
	}
	return max(0, float64(p.SavedBytes-p.LaterBytes)/p.Fraction-float64(p.SavedBytes))
}

// estimateMissingBytes returns the size of the target's blocks that a peer with blockCount lacks, taking those to be the newest.
// Without TailBytes for them, it is their share of the whole download.
func (p Progress) estimateMissingBytes(blockCount uint64) float64 {
	if blockCount >= p.TargetBlockCount {
		return 0
	}
	missingCount := p.TargetBlockCount - blockCount
	if index := bits.Len64(missingCount); index < len(p.TailBytes) {
		share := float64(missingCount)/float64(uint64(1)<<(index-1)) - 1
		return (1-share)*float64(p.TailBytes[index-1]) + share*float64(p.TailBytes[index])
	}
	backlogCount := max(missingCount, p.TargetBlockCount-min(p.TargetBlockCount, p.LocalBlockCount))
	return (float64(p.SavedBytes) + p.estimateRemainingBytes()) * float64(missingCount) / float64(backlogCount)
}

// estimateMissingBytes is 0 unless peer would continue an optional snapshot. A state that is needed to cross a hole has other blocks in their place.
func (c *Client) estimateMissingBytes(now time.Time, peer Peer) float64 {
	if !c.host.HasTarget() || c.purpose != PurposeCatchUp || !peer.OffersOptionalState(now) || peer.IsStateNeeded(now) {
		return 0
	}
	return c.host.GetProgress().estimateMissingBytes(peer.GetBlockCount())
}

// preferTargetHolder replaces a candidate whose older keys would replace the saved ones with a peer that has the target, unless ReviewSender has chosen it.
// It waits up to SenderReturnTimeout for such a peer, or for the candidate's announcement. The results are those of chooseSender.
func (c *Client) preferTargetHolder(now time.Time, candidate Peer) (sender Peer, isAwaited bool) {
	if c.estimateMissingBytes(now, candidate) == 0 || candidate.GetName() == c.chosenName {
		return candidate, false
	}
	if candidate.GetBlockCount() > 0 {
		hasTarget := func(peer Peer) bool {
			return peer.OffersOptionalState(now) && peer.GetBlockCount() >= c.host.GetProgress().TargetBlockCount
		}
		if holder := c.findPreferredPeer(hasTarget); holder != nil {
			return holder, false
		}
	}
	if c.deferredSince.IsZero() {
		c.deferredSince = now
	}
	if now.Sub(c.deferredSince) < SenderReturnTimeout {
		return nil, true
	}
	return candidate, false
}
