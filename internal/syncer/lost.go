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
	// relayContactLifetime is how long a node counts as in reach of a relay after it has left that relay's tree. It outlasts a reconnect.
	relayContactLifetime = 10 * time.Second
	// offerGracePeriod is how long local writes stay invisible while a peer offers their missing ancestor and does not deliver it.
	offerGracePeriod = unreadableGracePeriod + 2*deliveryTimeout
	// unofferedGracePeriod is how long a missing block that no peer offers counts as a fault.
	unofferedGracePeriod = 10 * time.Minute
)

// refusal is the first and the last time at which every connected peer refused the repair of a pack.
type refusal struct {
	firstAt, lastAt time.Time
	// neededCount is the fewest blocks that the repair has lacked. A repair that starts over and gets the same blocks again has made no progress.
	neededCount int
	// canRecover says that the node was in a relay's tree within relayContactLifetime of the last time, or knew no relay.
	canRecover bool
}

func (f refusal) isFinal() bool { return f.lastAt.Sub(f.firstAt) >= refusalGracePeriod }

// recordRefusal runs in Maintain, under the mutex. It reports whether the refusal of the current repair is neither its first nor its final one.
func (r *Replica) recordRefusal(now time.Time) (isRepeated bool) {
	c := &r.repair
	damaged := c.current.Positions
	record, found := c.refusals[damaged]
	if !found || len(c.current.Needed) < record.neededCount {
		record.firstAt, record.neededCount = now, len(c.current.Needed)
	}
	record.lastAt = now
	_, knowsRelay := r.devices.table.FindOtherRelay()
	record.canRecover = now.Sub(c.relayReachedAt) < relayContactLifetime || !knowsRelay
	if c.refusals == nil {
		c.refusals = make(map[store.Range]refusal)
	}
	c.refusals[damaged] = record
	return found && !record.isFinal()
}

// abandonRepairs does one step of giving up a damaged pack that no peer has, and reports whether there is more.
func (r *Replica) abandonRepairs(damage []store.Range) (more bool, err error) {
	c := &r.repair
	maps.DeleteFunc(c.refusals, func(positions store.Range, _ refusal) bool { return !slices.Contains(damage, positions) })
	for _, damaged := range damage {
		record := c.refusals[damaged]
		if !record.isFinal() {
			continue
		}
		more, err := r.store.AbandonRepair(damaged)
		if !more {
			delete(c.refusals, damaged)
		}
		// A rebuilt tablet serves nothing until it has heard from the relays.
		if errors.Is(err, store.ErrEffectLost) && record.canRecover {
			err = r.store.RebuildWithout(damaged, err)
		}
		return more && err == nil, err
	}
	return false, nil
}

// hasCaughtUpWithRelays reports whether view has all that the relays have. It needs Replica.mutex.
func (r *Replica) hasCaughtUpWithRelays(view *store.View) bool {
	phase := r.readiness.machine.GetPhase()
	// A node that was forced to be ready has skipped the barrier.
	return phase == readiness.PhaseRestoringWrites || phase == readiness.PhaseReady && slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return (s.peer.IsRelay || r.config.IsRelay) && s.offer.hasAnnouncement && s.hasMergedLatest(view)
	})
}

// settleOutbox reports whether every intact local write is visible, and every destroyed one reported.
// Once the node has all that the relays have, it gives up the blocks that the other local writes wait for.
func (r *Replica) settleOutbox(now time.Time) (isSettled bool, err error) {
	o := &r.orphans
	r.mutex.Lock()
	view, phase := r.store.View(), r.readiness.machine.GetPhase()
	hasCaughtUp := r.hasCaughtUpWithRelays(view)
	_, knowsRelay := r.devices.table.FindOtherRelay()
	isDownloading, isOffered := r.isDownloading(), slices.ContainsFunc(r.sessions, (*Session).mayHaveMissingBlock)
	r.mutex.Unlock()
	if !hasCaughtUp || view.IsSweeping {
		return false, nil
	}
	if o.caughtUpAt.IsZero() {
		o.caughtUpAt = now
	}
	if isDownloading || isOffered && now.Sub(o.caughtUpAt) < offerGracePeriod {
		loss, err := r.store.AssessLoss()
		return err == nil && loss == store.Loss{}, err
	}
	err = r.store.CarryOrphans(phase == readiness.PhaseRestoringWrites && knowsRelay && !isOffered)
	// A count that arrived while its block was an orphan has confirmed nothing, and a truncated writer gets no later one.
	if !slices.Equal(view.Replication.Outbox, r.store.View().Replication.Outbox) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.repeatConfirmationRequests(now)
	}
	return err == nil, err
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
