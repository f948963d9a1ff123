package syncer

import (
	"math/bits"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/tree"
)

// Live blocks are pushed at once after a pause, and otherwise batched for an
// interval, which shares the compression context, the TLS record and the fsync.
const (
	upstreamPushInterval = 10 * time.Millisecond
	relayPushInterval    = 40 * time.Millisecond
	tabletPushInterval   = 100 * time.Millisecond
	// distantPushInterval applies past distantRoundTrip, which means a cellular link. Fewer
	// packs save a tablet wake-ups and fsyncs, and compress better.
	distantPushInterval = 300 * time.Millisecond
	distantRoundTrip    = 50 * time.Millisecond
)

// Each push costs a system call, a TLS record and a wake-up per peer. So a relay with minFanOut relays as subscribers pushes to them
// once per fanOutPushInterval, while a push has minBatchBlocks. They time their own pushes by those, so the two waits do not add up.
const (
	minFanOut, minBatchBlocks = 16, 6
	fanOutPushInterval        = tabletPushInterval
)

const (
	// maxPacerBoundaries limits pacer.boundaries. A follower that is further behind gets backlog packs.
	maxPacerBoundaries = 1024
	// A push waits up to maxPushDelay while the packs of minCongestedSessions peers wait to be stored.
	minCongestedSessions = 8
	maxPushDelay         = 2 * time.Second
)

// pacerSet has a pacer for each class of peers. Replica.mutex guards it.
type pacerSet struct {
	upstream, relay, tablet, distant, metered pacer
	upstreamSample                            rateSample
	arrivals                                  arrivalClock
}

// arrivalClock follows the batches that a relay receives from its upstream.
type arrivalClock struct {
	// pendingEnd follows the last batch until that is visible, and is 0 otherwise.
	pendingEnd uint64
	// lastAt is when a batch last became visible, and period the time since the one before.
	lastAt time.Time
	period time.Duration
}

func (c *arrivalClock) recordMerge(positions store.Range) {
	if positions.Len() >= minBatchBlocks {
		c.pendingEnd = positions.End
	}
}

// computeShift returns what to add to the deadline of a push, so that it follows the batch that arrives nearest to that deadline.
func (c *arrivalClock) computeShift(now time.Time, visibleEnd uint64) time.Duration {
	hasArrived := c.pendingEnd != 0 && c.pendingEnd <= visibleEnd
	if hasArrived {
		c.pendingEnd, c.lastAt, c.period = 0, now, now.Sub(c.lastAt)
	}
	tolerance := min(max(c.period, 0), fanOutPushInterval) / 2
	switch {
	case c.period >= 2*fanOutPushInterval || now.Sub(c.lastAt).Abs() >= 3*tolerance:
		return 0 // The batches are rare, or the next one is overdue.
	case hasArrived:
		return -tolerance
	default:
		return tolerance
	}
}

func makePacerSet() pacerSet {
	return pacerSet{
		upstream: pacer{interval: upstreamPushInterval}, relay: pacer{interval: relayPushInterval},
		tablet: pacer{interval: tabletPushInterval}, distant: pacer{interval: distantPushInterval}, metered: pacer{interval: tree.MeteredInterval},
	}
}

// pacer releases live blocks to a class of peers at common boundaries, so that they can share packs.
type pacer struct {
	interval time.Duration
	// hasFanOut raises the interval to fanOutPushInterval.
	hasFanOut bool
	end       uint64
	// heads are those of the log up to end.
	heads []store.Head
	next  time.Time
	// isPostponed holds while the next push waits for uploads, and wasPostponed if the last one did.
	isPostponed, wasPostponed bool
	// boundaries are the ends of the latest pushes, ascending. droppedCount earlier ones precede them.
	boundaries   []uint64
	droppedCount uint
}

func (p *pacer) releaseBlocks(now time.Time, end uint64) {
	p.end, p.next = end, now.Add(p.interval)
	if p.hasFanOut {
		p.next = now.Add(max(p.interval, fanOutPushInterval))
	}
	p.isPostponed, p.wasPostponed = false, p.isPostponed
	p.boundaries = append(p.boundaries, end)
	if len(p.boundaries) > maxPacerBoundaries {
		p.boundaries, p.droppedCount = p.boundaries[1:], p.droppedCount+1
	}
}

// findSharedEnd returns where the next push to a follower at cursor ends, and whether it is late.
//
// When a relay is short of CPU time, each follower misses other pushes. A pack for each would multiply
// the relay's work, and keep it overloaded. So missed pushes go in aligned groups of a power of two,
// which are the same for all followers, and a block is compressed once per group size.
func (p *pacer) findSharedEnd(cursor uint64) (end uint64, isLagging bool) {
	if cursor >= p.end {
		return p.end, false
	}
	index, isBoundary := slices.BinarySearch(p.boundaries, cursor)
	missedCount := uint(len(p.boundaries) - 1 - index)
	if !isBoundary {
		return p.boundaries[index], missedCount > 0 || p.wasPostponed
	}
	groupSize := 1 << min(bits.Len(missedCount)-1, bits.TrailingZeros(p.droppedCount+uint(index)))
	return p.boundaries[index+groupSize], missedCount > 1 || p.wasPostponed
}

// isCongested reports whether received packs queue up. Commits run one at a time, and each would otherwise
// wake every sender and then wait behind all of them, so that an overloaded relay stores almost nothing.
func (r *Replica) isCongested() bool {
	return r.countSessions(func(s *Session) bool { return s.fetch.QueuedFragmentCount.Load() > 0 }) >= minCongestedSessions
}

func (r *Replica) getPacer(s *Session) *pacer {
	switch {
	case s == r.upstream:
		return &r.pacers.upstream
	case s.peer.IsRelay:
		return &r.pacers.relay
	case s.servesMeteredTablet():
		return &r.pacers.metered
	case !r.config.IsRelay || s.sender.MinRoundTrip() < distantRoundTrip:
		return &r.pacers.tablet
	default:
		return &r.pacers.distant
	}
}

func (r *Replica) countRelaySubscribers() int {
	return r.countSessions(func(s *Session) bool { return s.peer.IsRelay && s.fetch.Relation == RelationSubscriber })
}

// pushLive wakes the sessions that have new blocks to send, and returns the next deadline.
func (r *Replica) pushLive(now time.Time, view *store.View) time.Time {
	next, shift := r.nextCheck, r.pacers.arrivals.computeShift(now, view.End)
	for _, p := range []*pacer{&r.pacers.upstream, &r.pacers.relay, &r.pacers.tablet, &r.pacers.distant, &r.pacers.metered} {
		due := p.next
		if p == &r.pacers.tablet || p == &r.pacers.distant {
			due = due.Add(shift)
		} else if p == &r.pacers.metered && view.End >= p.end+maxMeteredBatchBlocks && now.Before(due) {
			due, p.next = now, now
		}
		switch {
		case p.end >= view.End:
		case !now.Before(due) && now.Sub(due) < maxPushDelay && p != &r.pacers.upstream && r.isCongested():
			p.isPostponed = true
		case !now.Before(due):
			p.hasFanOut = p == &r.pacers.relay && view.End-p.end >= minBatchBlocks && r.countRelaySubscribers() >= minFanOut
			p.heads = view.Heads
			p.releaseBlocks(now, view.End)
			for _, s := range r.sessions {
				if r.config.IsRelay && !s.peer.IsRelay && r.getPacer(s) == p && (s.isMetered() || s.isSparse(now) && s.sender.HasLiveBlocks(view.End)) {
					s.checkAnnouncement(now, true)
				}
				if r.getPacer(s) == p && s.sender.HasLiveBlocks(view.End) {
					s.sendProgress(now)
					s.driver.Wake()
				}
			}
		case due.Before(next) && slices.ContainsFunc(r.sessions, func(s *Session) bool { return r.getPacer(s) == p && s.sender.Status().IsActive }):
			next = due
		}
	}
	return next
}
