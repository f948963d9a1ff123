package syncer

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// sharedCounters lets any relay report a tablet's rollback, since a restarted tablet seldom draws its last relays again.
// A relay tells the others the counter with which each tablet's session ended. They keep it in memory only. Replica.mutex guards it.
type sharedCounters struct {
	// byDevice has the last counter for each digest of a name.
	byDevice map[block.ID]wire.DeviceCounter
	unsent   []block.ID
}

// add reports whether any of counters was new. A later run may have a lower one, after a restore that lost writes.
func (c *sharedCounters) add(ids []block.ID, counters []wire.DeviceCounter) (isChanged bool) {
	for i, id := range ids {
		if known, found := c.byDevice[id]; (counters[i].End > known.End || counters[i].RunID != known.RunID) &&
			(found || len(c.byDevice) < maxRosterDevices) {
			c.byDevice[id], isChanged = counters[i], true
		}
	}
	return isChanged
}

// findGreater returns the shared counter of a device, or own if that is not less.
func (c *sharedCounters) findGreater(name string, own wire.DeviceCounter) wire.DeviceCounter {
	if shared := c.byDevice[digestName(name)]; shared.End > own.End {
		return shared
	}
	return own
}

// remove drops the counter of a device that has announced a newer one.
func (c *sharedCounters) remove(name string) { delete(c.byDevice, digestName(name)) }

func (s *Session) queueLastCounter() {
	c, latest, id := &s.replica.sharedCounters, &s.offer.latest, digestName(s.peer.Name)
	if len(s.replica.roster.relays) > 0 && !s.peer.IsRelay && latest.State == StateReady && len(c.unsent) < maxRosterDevices &&
		c.add([]block.ID{id}, []wire.DeviceCounter{{RunID: s.hello.RunID, End: latest.End}}) {
		c.unsent = append(c.unsent, id)
	}
}

// shareCounters sends one frame at most to each relay.
func (r *Replica) shareCounters() {
	c := &r.sharedCounters
	m := &wire.Counters{IDs: c.unsent[:min(len(c.unsent), wire.MaxDevicesPerFrame)]}
	c.unsent = c.unsent[len(m.IDs):]
	for _, id := range m.IDs {
		m.Counters = append(m.Counters, c.byDevice[id])
	}
	for _, s := range r.sessions {
		if len(m.IDs) > 0 && s.peer.IsRelay {
			s.queue(m)
		}
	}
}
