package transfer

import (
	"maps"
	"sync"
	"time"
)

// A compact pack costs a relay twenty times the CPU time of another, and peers that upload or lag share few packs. So a node
// limits its encoding, and sends the other packs as they are stored. A storm of reconnections then costs what it does without edits.
const (
	// nodeLiveBlocksPerSecond, about a fifth of a core, covers the shared packs at peak load, and those of 200 tablets that write.
	nodeLiveBlocksPerSecond = 2500
	// A connection holds a lease for its backlog until backlogLeaseDuration after its last step.
	backlogLeaseDuration = 2 * time.Second
	coresPerBacklogLease = 2
	// No pack uses edits until stormHoldTime after minStormBacklogs connections have had a backlog. A storm has lulls, and jobs that start in one are wasted.
	minStormBacklogs, stormHoldTime = 16, 10 * time.Second
)

// leakyBucket is an amount of work that drains at a rate.
type leakyBucket struct {
	level     float64
	drainedAt time.Time
}

func (b *leakyBucket) getLevel(now time.Time, ratePerSecond float64) float64 {
	b.level, b.drainedAt = max(0, b.level-ratePerSecond*max(0, now.Sub(b.drainedAt).Seconds())), now
	return b.level
}

// editBudget is safe for concurrent use.
type editBudget struct {
	maxLeaseCount int

	mutex      sync.Mutex
	liveBlocks leakyBucket
	lastStorm  time.Time
	// backlogs and leases have the time of each connection's last step with a backlog. The second has those that use edits.
	backlogs, leases map[uint64]time.Time
}

func (b *editBudget) allowsLivePack(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.liveBlocks.getLevel(now, nodeLiveBlocksPerSecond) < nodeLiveBlocksPerSecond && !b.isInStorm(now)
}

func (b *editBudget) isInStorm(now time.Time) bool { return now.Sub(b.lastStorm).Abs() < stormHoldTime }

func (b *editBudget) recordLiveEncoding(blockCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.liveBlocks.level += float64(blockCount)
}

func (b *editBudget) removeExpired(now time.Time) {
	isExpired := func(_ uint64, at time.Time) bool { return now.Sub(at).Abs() > backlogLeaseDuration }
	maps.DeleteFunc(b.backlogs, isExpired)
	maps.DeleteFunc(b.leases, isExpired)
}

// recordBacklog counts a step of a connection with a backlog, and reports whether it prefers edits and may use them.
func (b *editBudget) recordBacklog(now time.Time, connection uint64, prefersEdits bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.removeExpired(now); b.backlogs == nil {
		b.backlogs, b.leases = make(map[uint64]time.Time), make(map[uint64]time.Time)
	}
	if _, isCounted := b.backlogs[connection]; isCounted || len(b.backlogs) < minStormBacklogs {
		b.backlogs[connection] = now
	}
	if len(b.backlogs) >= minStormBacklogs {
		b.lastStorm = now
	}
	delete(b.leases, connection)
	if !prefersEdits || b.isInStorm(now) || len(b.leases) >= b.maxLeaseCount {
		return false
	}
	b.leases[connection] = now
	return true
}
