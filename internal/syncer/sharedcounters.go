package syncer

import "github.com/norvane/dagkv/internal/block"

// sharedCounters lets any relay report a tablet's rollback, since a restarted tablet seldom draws its last relays again.
// A relay tells the others the counter with which each tablet's session ended. They keep it in memory only. Replica.mutex guards it.
type sharedCounters struct {
	// byDevice has the last counter for each digest of a name.
	byDevice map[block.ID]deviceCounter
	unsent   []block.ID
}

// add reports whether any of counters was new. A later run may have a lower one, after a restore that lost writes.
func (c *sharedCounters) add(ids []block.ID, counters []deviceCounter) (isChanged bool) {
	for i, id := range ids {
		if known, found := c.byDevice[id]; (counters[i].end > known.end || counters[i].runID != known.runID) &&
			(found || len(c.byDevice) < maxRosterDevices) {
			c.byDevice[id], isChanged = counters[i], true
		}
	}
	return isChanged
}

// findGreater returns the shared counter of a device, or own if that is not less.
func (c *sharedCounters) findGreater(name string, own deviceCounter) deviceCounter {
	if shared := c.byDevice[digestName(name)]; shared.end > own.end {
		return shared
	}
	return own
}

// remove drops the counter of a device that has announced a newer one.
func (c *sharedCounters) remove(name string) { delete(c.byDevice, digestName(name)) }

func (s *Session) queueLastCounter() {
	c, latest, id := &s.replica.sharedCounters, &s.offer.latest, digestName(s.peer.Name)
	if len(s.replica.roster.relays) > 0 && !s.peer.IsRelay && latest.state == StateReady && len(c.unsent) < maxRosterDevices &&
		c.add([]block.ID{id}, []deviceCounter{{s.hello.runID, latest.end}}) {
		c.unsent = append(c.unsent, id)
	}
}

// shareCounters sends one frame at most to each relay.
func (r *Replica) shareCounters() {
	c := &r.sharedCounters
	m := &Message{kind: kindCounters, ids: c.unsent[:min(len(c.unsent), maxDevicesPerFrame)]}
	c.unsent = c.unsent[len(m.ids):]
	for _, id := range m.ids {
		m.counters = append(m.counters, c.byDevice[id])
	}
	for _, s := range r.sessions {
		if len(m.ids) > 0 && s.peer.IsRelay {
			s.queue(m)
		}
	}
}
