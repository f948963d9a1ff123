package syncer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

const (
	// refusalGracePeriod is how long every peer must refuse a repair before it is given up. It outlasts a relay's restart.
	refusalGracePeriod = 20 * time.Second
	// relayContactLifetime is how long a node counts as in reach of a relay after it has left that relay's tree. It outlasts a reconnect.
	relayContactLifetime = 10 * time.Second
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
			r.store.RebuildWithout(err)
			err = nil
		}
		return more && err == nil, err
	}
	return false, nil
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
	r.abandonedCount.Store(uint64(len(abandoned)))
}
