package store

import (
	"sync/atomic"
	"time"
)

// MaxPostponement is how long maintenance waits for a catch-up. It covers 12 hours of the fleet's peak at 20 Mbit/s.
const MaxPostponement = 2 * time.Minute

// postponement is a leaky bucket of the time for which maintenance has waited. It drains only while the node is current,
// so a node that stays behind, or keeps falling behind, still has at least half of its time for maintenance.
type postponement struct {
	isActive atomic.Bool
	// These belong to the caller of RecordCatchUp. wasBehind is the argument of its call at updatedAt.
	level     time.Duration
	updatedAt time.Time
	wasBehind bool
}

func (p *postponement) update(now time.Time, isBehind, hasSpace bool) (isActive bool) {
	if elapsed := max(0, now.Sub(p.updatedAt)); p.isActive.Load() {
		p.level += min(elapsed, MaxPostponement-p.level)
	} else if !p.wasBehind {
		p.level -= min(elapsed, p.level)
	}
	p.updatedAt, p.wasBehind, isActive = now, isBehind, isBehind && hasSpace && p.level < MaxPostponement
	p.isActive.Store(isActive)
	return isActive
}

// RecordCatchUp says whether the node is far behind its peers. The value copier, compactions and collections then wait, unless the disk is low.
// The rate of merges does not show the catch-up of a slow device, or one by state. The goroutine of FreeDeadBytes calls it, about once a second.
func (s *Store) RecordCatchUp(now time.Time, isBehind bool) {
	if s.background.postponement.update(now, isBehind, s.GetUnclaimedSpace().GetLevel() == SpaceAmple) {
		s.index.ExtendBurst()
	}
}

// IsMaintenancePostponed reports whether work that no limit makes urgent should wait for a catch-up. See RecordCatchUp.
func (s *Store) IsMaintenancePostponed() bool { return s.background.postponement.isActive.Load() }
