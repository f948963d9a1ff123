package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/store"
)

const (
	// maxEchoRanges limits sendControl.echo.
	maxEchoRanges = 1024
	// minBurstBlocks is twice a live pack at peak load. Among equal peers, such a backlog
	// follows a stall or a partition, and often enters the tree at several nodes at once.
	minBurstBlocks = 48
	// burstWindow joins the live packs that a stalled link delivers together.
	burstWindow = tabletPushInterval / 2
)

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
func (r *Replica) recordMerge(merged *store.LogPack, source any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	from, _ := source.(*Session)
	if from == nil || from.fetch.isBulk || !r.config.IsRelay && from.burst.add(from.getLastReceived(), merged.Len()) >= minBurstBlocks {
		for _, s := range r.sessions {
			// A subscriber ends its stream itself before it fetches from a standby. So it lacks what
			// comes from the source, and a relay's tablet also lacks what comes from anywhere else.
			mayBeSender := from == nil && s.gaps.hasStaged
			isLacking := s.fetch.relation == RelationSubscriber && !mayBeSender && (from != nil && from == r.parent || r.scheduler.isUpload(&s.fetch))
			// A relay passes on what a tree edge brings. One restart would cause the next, up to the root and down again.
			isTreeTraffic := r.config.IsRelay && from != nil && from.fetch.relation != RelationStandby
			if s != from && !isLacking && !isTreeTraffic {
				s.send.suspectEnd = merged.Range().End
			}
		}
	}
	if from != nil {
		from.send.addEcho(merged.Range())
	}
	// While a writer changes its source, its blocks arrive here by another path. Should it
	// have lost them, it finds them missing and fetches again, when they are no longer listed.
	for i := range merged.Blocks {
		author := r.sessionsByName[string(merged.Blocks[i].Author)]
		if author != nil && author != from {
			author.send.addEcho(store.Range{First: merged.First + uint64(i), End: merged.First + uint64(i) + 1})
		}
	}
}

func (c *sendControl) addEcho(positions store.Range) {
	if last := len(c.echo) - 1; last >= 0 && c.echo[last].End == positions.First {
		c.echo[last].End = positions.End
	} else if c.echo = append(c.echo, positions); len(c.echo) > maxEchoRanges {
		c.suspectEnd, c.echo = max(c.suspectEnd, c.echo[0].End), c.echo[1:]
	}
}

// reportStagedToSource restarts a tablet's fetch from its source, with the current tips, after this peer has left
// blocks staged. They cannot be pushed, so the source would get them by another path and send them here again.
func (s *Session) reportStagedToSource() {
	if r := s.replica; !r.config.IsRelay && s.gaps.hasStaged && r.parent != nil && r.parent != s && r.store.View().StagedCount > 0 {
		r.parent.fetch.predatesStaging = true
	}
}
