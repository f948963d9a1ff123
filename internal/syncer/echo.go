package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// minBurstBlocks is twice a live pack at peak load. Among equal peers, such a backlog
	// follows a stall or a partition, and often enters the tree at several nodes at once.
	minBurstBlocks = 48
	// minBacklogBlocks is half a second of peak load, more than a tablet carries to its standby when its relay dies.
	minBacklogBlocks        = 128
	maxBacklogConnectionAge = 10 * time.Second
	// burstWindow joins the live packs that a stalled link delivers together.
	burstWindow = tabletPushInterval / 2
)

// deliveryCounters estimate whether a peer's blocks have also reached other peers.
type deliveryCounters struct {
	burst burstCounter
	// foreignBlockCount counts the merged blocks of the current catch-up that the peer did not write.
	foreignBlockCount int
}

// burstCounter counts the blocks that a peer has delivered since start.
type burstCounter struct {
	start      time.Time
	blockCount int
}

func (c *burstCounter) add(now time.Time, blockCount int) int {
	if now.Sub(c.start) > burstWindow {
		*c = burstCounter{start: now}
	}
	c.blockCount += blockCount
	return c.blockCount
}

// recordMerge is the store's merge hook. It notes which peers have the new blocks, or may have them.
// origin is the session that delivered them, or else they were staged or imported.
func (r *Replica) recordMerge(merged *store.LogPack, origin any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	from, _ := origin.(*Session)
	if r.mayHaveOtherPaths(from, merged) {
		for _, s := range r.sessions {
			if s != from && !s.lacksBlocksFrom(from) {
				s.sender.RequireDiscovery(merged.Range().End)
			}
		}
	}
	r.requireDiscoveryOfGapReporters(merged, from)
	if from != nil {
		from.sender.AddEcho(merged.Range())
	}
	// While a writer changes its upstream, its blocks arrive here by another path, and are echo too.
	// A writer that has lost them gets them with its next fetch, since the echo is dropped once it is skipped.
	for i := range merged.Blocks {
		author := r.sessionsByName[string(merged.Blocks[i].Author)]
		if author != nil && author != from {
			author.sender.AddEcho(store.Range{First: merged.First + uint64(i), End: merged.First + uint64(i) + 1})
		}
	}
}

// requireDiscoveryOfGapReporters keeps a block that fills a gap from being pushed to the other peers that have it and could not read it.
func (r *Replica) requireDiscoveryOfGapReporters(merged *store.LogPack, from *Session) {
	fillsGap := false
	for i := 0; i < merged.Len() && len(r.gaps.records) > 0; i++ {
		fillsGap = fillsGap || r.gaps.records[merged.GetBlockLink(i).Ref()].attempts > 0
	}
	if !fillsGap {
		return
	}
	for _, s := range r.sessions {
		if s != from && len(s.gaps.reported) > 0 {
			s.sender.RequireDiscovery(merged.Range().End)
		}
	}
}

// mayHaveOtherPaths counts a delivery, and reports whether other peers may have received its blocks from elsewhere.
func (r *Replica) mayHaveOtherPaths(from *Session, merged *store.LogPack) bool {
	switch {
	case from == nil:
		return true
	case r.config.IsRelay:
		// A relay pushes a tree edge's catch-up without discovery. Each stream that it ended would
		// cause a catch-up at its peer, which would end more streams, up to the root and down again.
		return from.fetch.IsExclusive() && from.fetch.Relation == RelationStandby || from.deliversBacklog(merged)
	default:
		return from.fetch.IsExclusive() || from.deliveries.burst.add(from.getLastReceived(), merged.Len()) >= minBurstBlocks
	}
}

// deliversBacklog counts the blocks of other authors in a catch-up, and reports whether they are the writes of another partition.
// Several peers bring those, each to its own relay. A catch-up on an old connection between relays is only a restarted stream.
func (s *Session) deliversBacklog(merged *store.LogPack) bool {
	if s.fetch.Phase() != schedule.PhaseCatchingUp || s.peer.IsRelay && s.getLastReceived().Sub(s.edge.GetConnectTime()) > maxBacklogConnectionAge {
		return false
	}
	for i := range merged.Blocks {
		if string(merged.Blocks[i].Author) != s.peer.Name {
			s.deliveries.foreignBlockCount++
		}
	}
	return s.deliveries.foreignBlockCount >= minBacklogBlocks
}

// lacksBlocksFrom reports whether the peer cannot have what from delivers. A subscriber ends its stream itself before it fetches
// from a standby. So it lacks what comes from the upstream, and a relay's tablet also lacks what comes from anywhere else.
func (s *Session) lacksBlocksFrom(from *Session) bool {
	if mayBeSender := from == nil && s.gaps.hasStaged; mayBeSender || s.fetch.Relation != RelationSubscriber {
		return false
	}
	return from != nil && from == s.replica.upstream || s.fetch.IsUpload()
}

// reportStagedToUpstream restarts a tablet's fetch from its upstream, with the current tips, after this peer has left
// blocks staged. They cannot be pushed, so the upstream would get them by another path and send them here again.
func (s *Session) reportStagedToUpstream() {
	if r := s.replica; !r.config.IsRelay && s.gaps.hasUnreportedStaging && r.upstream != nil && r.upstream != s && r.store.View().StagedCount > 0 {
		r.upstream.fetch.MarkOutdated()
	}
	// A restart after each empty fetch would hold the lease whenever this peer's next claim arrives.
	s.gaps.hasUnreportedStaging = false
}
