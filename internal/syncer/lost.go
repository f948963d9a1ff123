package syncer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// refusalGracePeriod is how long every peer must refuse a repair before it is given up. It outlasts a relay's restart.
	refusalGracePeriod = 20 * time.Second
	// unofferedGracePeriod is how long a missing block that no peer offers counts as a fault.
	unofferedGracePeriod = 10 * time.Minute
)

// refusal is the first and the last time at which every connected peer refused the repair of a pack.
type refusal struct {
	firstAt, lastAt time.Time
	// reachesRelay says that the node was in a relay's tree at the last time.
	reachesRelay bool
}

// recordRefusal runs in Maintain, under the mutex.
func (r *Replica) recordRefusal(now time.Time, damaged store.Range) {
	c := &r.repair
	record, found := c.refusals[damaged]
	if !found {
		record.firstAt = now
	}
	record.lastAt = now
	record.reachesRelay = r.tree.ReachesRelay()
	if c.refusals == nil {
		c.refusals = make(map[store.Range]refusal)
	}
	c.refusals[damaged] = record
}

// abandonRepairs does one step of giving up a damaged pack that no peer has, and reports whether there is more.
func (r *Replica) abandonRepairs(damage []store.Range) (more bool, err error) {
	c := &r.repair
	maps.DeleteFunc(c.refusals, func(positions store.Range, _ refusal) bool { return !slices.Contains(damage, positions) })
	for _, damaged := range damage {
		record := c.refusals[damaged]
		if record.lastAt.Sub(record.firstAt) < refusalGracePeriod {
			continue
		}
		more, err := r.store.AbandonRepair(damaged)
		if !more {
			delete(c.refusals, damaged)
		}
		// A rebuilt tablet serves nothing until it has heard from the relays.
		if errors.Is(err, store.ErrEffectLost) && record.reachesRelay {
			err = r.store.RebuildWithout(damaged, err)
		}
		return more, err
	}
	return false, nil
}

// settleStagedOrphans reissues the local orphans once the node has all that the relays have, and reports whether it has.
func (r *Replica) settleStagedOrphans() (isSettled bool, err error) {
	r.mutex.Lock()
	view, phase := r.store.View(), r.readiness.machine.GetPhase()
	r.orphans.hasPassedBarrier = r.orphans.hasPassedBarrier || phase == readiness.PhaseRestoringWrites
	// A node that was forced to be ready has skipped the barrier.
	hasCaughtUp := phase == readiness.PhaseRestoringWrites || phase == readiness.PhaseReady && slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return (s.peer.IsRelay || r.config.IsRelay || r.orphans.hasPassedBarrier) && s.offer.hasAnnouncement && s.hasMergedLatest(view)
	})
	isOffered := r.snapshotClient.step != stepNone || slices.ContainsFunc(r.sessions, (*Session).mayHaveMissingBlock)
	r.mutex.Unlock()
	if !hasCaughtUp || view.IsSweeping {
		return false, nil
	}
	if !isOffered {
		err = r.store.ReissueOrphans()
	}
	return err == nil, err
}

// mayHaveMissingBlock also holds for a block that the peer cannot read, since its state has the effect.
func (s *Session) mayHaveMissingBlock() bool {
	return len(s.gaps.reported)+len(s.gaps.readable) > 0 || s.gaps.crossing.isInHole
}

// updateAbandonedCount counts the missing blocks that have waited long, and that no connected peer has. It takes the mutex itself.
func (r *Replica) updateAbandonedCount(now time.Time) {
	r.mutex.Lock()
	isOffered := slices.ContainsFunc(r.sessions, (*Session).mayHaveMissingBlock)
	r.mutex.Unlock()
	var abandoned []store.MissingBlock
	if !isOffered && r.store.View().MissingCount > 0 {
		abandoned = slices.DeleteFunc(r.store.Tips().Missing, func(entry store.MissingBlock) bool { return now.Sub(entry.Since) < unofferedGracePeriod })
	}
	r.orphans.abandonedCount.Store(uint64(len(abandoned)))
}
