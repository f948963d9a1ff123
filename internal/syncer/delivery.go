package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/tree"
)

// slowPeerDelay exceeds the age of a sound peer's latest announcement under load.
const slowPeerDelay = 2 * announceInterval

// endHistory has samples of countDeliveredBlocks, oldest first. Only the first is older than slowPeerDelay.
type endHistory []endSample

type endSample struct {
	at  time.Time
	end uint64
}

func (h *endHistory) addSample(now time.Time, end uint64) {
	for *h = append(*h, endSample{now, end}); len(*h) > 1 && now.Sub((*h)[1].at) >= slowPeerDelay; {
		*h = (*h)[1:]
	}
}

// countDeliveredBlocks omits a tablet's unreplicated writes. While its upstream fails, they would make each standby seem to be behind.
func (r *Replica) countDeliveredBlocks() uint64 {
	view := r.store.View()
	if r.config.IsRelay {
		return view.BlockCount
	}
	return view.BlockCount - min(view.BlockCount, view.Replication.UnreplicatedCount)
}

// isSlow reports whether the peer is a relay that has merged fewer blocks than this node had slowPeerDelay ago.
func (s *Session) isSlow() bool {
	history := s.replica.endHistory
	return s.peer.IsRelay && s.offer.hasAnnouncement && len(history) > 0 && s.offer.latest.End+tree.LagMarginBlocks < history[0].end
}

// describeDelivery returns what the tree needs to judge the peer as the upstream, or to judge the upstream by the peer.
func (s *Session) describeDelivery(now time.Time) tree.Delivery {
	phase, offer := s.fetch.Phase(), &s.fetch.Offer
	isLive := phase == schedule.PhaseFollowing || phase == schedule.PhaseStoppingFollow
	// A fetch from a standby restarts the upstream's stream, and a slow upstream is slow to resume it too.
	s.hasFollowed = s.fetch.Relation == RelationSource && (s.hasFollowed || isLive)
	isCaughtUp := isLive || s.hasFollowed && !offer.IsFarAhead
	delivery := tree.Delivery{
		IsStreamDrained: isCaughtUp && s.fetch.QueuedFragmentCount.Load() == 0 && !s.edge.IsMidFrame,
		LeadBlocks:      int64(s.offer.latest.End) - int64(s.replica.countDeliveredBlocks()), IsSlow: s.isSlow(),
		IsSparse:     s.isSparse(now),
		IsAnnouncing: now.Sub(s.offer.receivedAt) <= announceInterval+checkInterval,
	}
	if history := s.replica.endHistory; len(history) > 0 {
		mergedCount := int64(history[len(history)-1].end - history[0].end)
		delivery.HasMostWrites = delivery.LeadBlocks > mergedCount && mergedCount <= readiness.MaxInFlightBlocks
	}
	if offer.HasNewBlocks && !offer.FillsGap {
		delivery.OfferAge = now.Sub(offer.Since)
		if s.replica.isMetered { // The upstream's next batch may have those blocks.
			delivery.OfferAge = max(0, delivery.OfferAge-tree.MeteredInterval)
		}
	}
	return delivery
}
