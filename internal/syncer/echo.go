package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
)

// One rule keeps a block from being pushed to a peer that has it. A peer that sent the block, wrote it, or reported it
// as a gap has it for certain, and is skipped. If the block is part of a backlog, it may have entered the tree
// at several nodes, so it is claimed first on each stream that is not downstream of its origin. All else is pushed at once.
const (
	// minBacklogBlocks is twice a live pack at peak load.
	minBacklogBlocks      = 48
	minRelayBacklogBlocks = schedule.MinRelayBacklogBlocks
	// maxBacklogConnectionAge is how long a new connection between relays may bring the writes of another partition.
	maxBacklogConnectionAge = 10 * time.Second
	// burstWindow joins the live packs that a stalled cellular link delivers together.
	burstWindow = tabletPushInterval / 2
	// minOwnPause exceeds the time between two ticks of a running process, also of an idle one.
	minOwnPause = 2 * idleCheckInterval
)

// ownPause detects that this process has not run for a while. Its tablets have then sent their writes to another relay too.
type ownPause struct{ lastRunAt, endedAt time.Time }

// update records that the process runs at now, and reports whether it may still be reading what arrived during a pause.
func (p *ownPause) update(now time.Time) (hasJustEnded bool) {
	if !p.lastRunAt.IsZero() && now.Sub(p.lastRunAt) > minOwnPause {
		p.endedAt = now
	}
	if now.After(p.lastRunAt) {
		p.lastRunAt = now
	}
	return now.Sub(p.endedAt) < burstWindow
}

// deliveryCounter counts the blocks of other authors that a peer has delivered together, since start.
type deliveryCounter struct {
	start      time.Time
	blockCount int
}

// add continues the count if isContinued, and otherwise only within burstWindow.
func (c *deliveryCounter) add(now time.Time, blockCount int, isContinued bool) int {
	if !isContinued && now.Sub(c.start) > burstWindow {
		*c = deliveryCounter{start: now}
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
	if from == nil || from.deliversBacklog(merged) {
		for _, s := range r.sessions {
			if s != from && !s.lacksBlocksFrom(from) {
				s.sender.RequireClaim(merged.Range().End)
			}
		}
	}
	// A slow upstream has probably received these blocks before the peer left it, and has failed to pass them on.
	if from != nil && r.upstream != nil && from.edge.HasLeftUpstream() && from.fetch.Phase() == schedule.PhaseCatchingUp {
		r.upstream.sender.RequireClaim(merged.Range().End)
	}
	if from != nil {
		from.sender.AddEcho(merged.Range())
		from.recordDelivery(merged)
	}
	if from != nil && from == r.upstream && r.config.IsRelay {
		r.pacers.arrivals.recordMerge(merged.Range())
	}
	for i := range merged.Blocks {
		position := store.Range{First: merged.First + uint64(i), End: merged.First + uint64(i) + 1}
		// While a writer changes its upstream, its blocks arrive here by another path.
		// A writer that has lost them gets them with its next fetch, since the echo is dropped once it is skipped.
		// A repeated dot may be that of the writer's clone, and the writer would take its own block for that one.
		author := r.sessionsByName[string(merged.Blocks[i].Author)]
		if author != nil && author != from && !merged.HasRepeatedDot {
			author.sender.AddEcho(position)
		}
		if len(r.gaps.records) == 0 || r.gaps.records[merged.GetBlockLink(i).Ref()].attempts == 0 {
			continue
		}
		for _, s := range r.sessions {
			if s != from && s != author && slices.Contains(s.gaps.reported, merged.GetBlockLink(i).Ref()) {
				s.sender.AddEcho(position)
			}
		}
	}
}

// deliversBacklog counts a pack, and reports whether it came from outside the tree,
// after a pause of this relay, or with many other blocks that may have a second sender.
func (s *Session) deliversBacklog(merged *store.LogPack) bool {
	isNegotiated := s.fetch.Phase() == schedule.PhaseCatchingUp || s.fetch.HasClaims() || s.fetch.IsDeliveringBacklog()
	switch {
	case s.fetch.Relation == RelationStandby && s.fetch.IsExclusive():
		return true
	case s.fetch.Relation == RelationStandby && s.peer.IsRelay && !s.replica.config.IsRelay:
		return true // These come from a tablet's previous upstream, which also passes them to the new one.
	case s.fetch.IsUpload() && s.replica.ownPause.update(s.getLastReceived()):
		return true
	case !isNegotiated && s.replica.config.IsRelay:
		return false // A live pack between relays has any size.
	case s.fetch.IsBetweenRelays() && !s.isNewRelayConnection():
		return false // This stream has only restarted. Its claims would restart others, up to the root and down again.
	case s.replica.config.IsRelay && s.fetch.IsDeliveringBacklog():
		return true
	}
	minCount := minBacklogBlocks
	if s.replica.config.IsRelay {
		minCount = minRelayBacklogBlocks
	}
	foreignCount := 0
	for i := range merged.Blocks {
		// A relay's own writes have also reached its tablets, and its previous upstream.
		if s.fetch.IsBetweenRelays() || string(merged.Blocks[i].Author) != s.peer.Name {
			foreignCount++
		}
	}
	return s.deliveries.add(s.getLastReceived(), foreignCount, isNegotiated) >= minCount
}

// isNewRelayConnection reports whether the session is between relays, and may bring the writes of another partition.
func (s *Session) isNewRelayConnection() bool {
	return s.fetch.IsBetweenRelays() && s.getLastReceived().Sub(s.edge.GetConnectTime()) <= maxBacklogConnectionAge
}

// lacksBlocksFrom reports whether the peer cannot have what from delivers. A subscriber ends its stream itself before it fetches
// from a standby. So it lacks what comes from the upstream, and a relay's tablet also lacks what comes from anywhere else.
func (s *Session) lacksBlocksFrom(from *Session) bool {
	if mayBeSender := from == nil && s.gaps.hasStaged; mayBeSender || s.fetch.Relation != RelationSubscriber {
		return false
	}
	return from != nil && from == s.replica.upstream || s.fetch.IsUpload()
}

// reportStagedToUpstream restarts the fetch from the upstream, with the current tips, after this peer has left
// blocks staged. They cannot be pushed, so the upstream would get them by another path and send them here again.
// Relays push to each other without claims in both directions, so a relay restarts its subscribed relays too, but only for a backlog.
func (s *Session) reportStagedToUpstream() {
	r, minCount := s.replica, 1
	if r.config.IsRelay {
		minCount = minRelayBacklogBlocks
	}
	// Unlike the view, the tips include the blocks that are not yet durable.
	if s.gaps.unreportedStagedCount >= minCount && len(r.store.Tips().Staged) > 0 {
		for _, other := range r.sessions {
			if other != s && (other == r.upstream || other.isBetweenRelays() && other.fetch.Relation == RelationSubscriber) {
				other.fetch.MarkOutdated()
			}
		}
	}
	// A restart after each empty fetch would hold the lease whenever this peer's next claim arrives.
	s.gaps.unreportedStagedCount = 0
}
