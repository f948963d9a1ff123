package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/wire"
)

// A replaced disk may have shown blocks from any relay. A relay therefore names its heads to a known
// device only after a barrier: it asks every other relay for its heads, and waits until it has merged them.

// barrierTimeout is how long a lost relay, or one that does not serve its heads, delays a replaced disk.
// Without a limit, one closed depot would stop every restore in the fleet. See journal/replaced-disks.md.
const barrierTimeout = 5 * time.Minute

// barrierState is guarded by Replica.mutex. One barrier runs at a time, for all devices that asked before it started.
type barrierState struct {
	startedCount, completedCount uint64
	// waiters outlive their sessions, since a connection can be shorter than a barrier.
	waiters map[string]barrierWaiter
}

// barrierWaiter is one run of a device, which needs the barrier of that number or a later one.
type barrierWaiter struct {
	runID, number uint64
	since         time.Time
}

type barrierSession struct {
	// isWaiting says that the peer's request for heads is unanswered.
	isWaiting bool
	// asked receives the heads of the peer, a relay.
	asked *syncTarget
}

func (s *Session) handleHeadsRequest(now time.Time) {
	r, b := s.replica, &s.replica.barrier
	if !r.isKnownDevice(s.peer.Name) || defect.IsEnabled(defect.NoBarrier) {
		s.sendHeads()
		return
	}
	s.queue(&wire.NeedsRelay{})
	if waiter, found := b.waiters[s.peer.Name]; !found || waiter.runID != s.hello.RunID {
		b.waiters[s.peer.Name] = barrierWaiter{s.hello.RunID, b.startedCount + 1, now}
	}
	s.barrier.isWaiting = true
	r.updateBarrier(now)
}

// requestBarrierHeads asks the peer for a new target of relay, unless it must first answer an earlier request.
func (s *Session) requestBarrierHeads(relay *rosterRelay) {
	if s.barrier.asked == nil {
		relay.target = &syncTarget{runID: s.hello.RunID}
		s.barrier.asked = relay.target
		s.queue(&wire.BarrierRequest{})
	}
}

func (s *Session) handleBarrierHeads(m *wire.BarrierHeads) error {
	asked := s.barrier.asked
	if m.IsLast {
		s.barrier.asked = nil
	}
	return asked.addHeads(m.IDs, m.IsLast)
}

func (b *barrierState) isReleased(now time.Time, waiter barrierWaiter) bool {
	return waiter.number <= b.completedCount || now.Sub(waiter.since) >= barrierTimeout
}

func (b *barrierState) isNeeded(now time.Time) bool {
	for _, waiter := range b.waiters {
		if !b.isReleased(now, waiter) {
			return true
		}
	}
	return false
}

// updateBarrier advances the barrier, and answers the devices that it has released.
func (r *Replica) updateBarrier(now time.Time) {
	b := &r.barrier
	for b.isNeeded(now) {
		b.startedCount = b.completedCount + 1
		if !r.collectRelayHeads() {
			break
		}
		b.completedCount++
		for _, relay := range r.roster.relays {
			relay.target = nil
		}
	}
	for _, s := range r.sessions {
		if s.barrier.isWaiting && b.isReleased(now, b.waiters[s.peer.Name]) {
			s.barrier.isWaiting = false
			s.sendHeads()
		}
	}
}

// collectRelayHeads asks the relays that have not answered in this barrier, and reports whether the heads of all are merged.
func (r *Replica) collectRelayHeads() (isComplete bool) {
	isComplete = true
	for _, relay := range r.roster.relays {
		target, s := relay.target, r.sessionsByName[relay.name]
		if target.isReached(r.store) {
			continue
		}
		isComplete = false
		if s != nil && s.hasHello && (target == nil || !target.isComplete || target.runID != s.hello.RunID) {
			s.requestBarrierHeads(relay)
		}
	}
	return isComplete
}

// dropBarrierWaiter forgets a device that has announced that it is ready. A late announcement must not release it.
func (s *Session) dropBarrierWaiter(now time.Time) {
	if b := &s.replica.barrier; b.isReleased(now, b.waiters[s.peer.Name]) {
		delete(b.waiters, s.peer.Name)
	}
}
