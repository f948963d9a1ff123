package sim

import (
	"fmt"
	"time"
)

// The seeds from firstRecoveringRelaySeed on run joinRecoveringRelay. About one random seed in a thousand has its order of events.
const firstRecoveringRelaySeed = 2_000_000_000

// configureRecoveringRelay adds a relay, a tablet on a slow link, and a tablet that joins later.
func (s *scenario) configureRecoveringRelay(uint64) (description string) {
	relay, holder, joiner := s.addRandomNode(true), s.addRandomNode(false), s.addRandomNode(false)
	s.keyCount = 600
	s.addLink(holder, relay, 10*time.Millisecond, 16<<10)
	s.addRandomLink(joiner, relay)
	return "a new tablet joins a relay that is recovering from another tablet"
}

// joinRecoveringRelay restores the relay from an old backup. The new tablet starts while the other one uploads the later history.
func (s *scenario) joinRecoveringRelay() {
	relay, holder, joiner := s.nodes[0], s.nodes[1], s.nodes[2]
	relay.observed.isCatchingUp = false
	relay.createDataset()
	relay.start()
	holder.start()
	s.waitUntil("the first tablet is ready", func() bool { return holder.observed.wasReady })
	backup := s.takeBackup(relay)
	s.writeBlocks(holder, s.drawInt(2000, 3000), 100)
	s.waitUntil("the relay has the tablet's writes", func() bool { return relay.observed.visible.IsSuperSet(holder.observed.visible) })
	s.restoreDisk(relay, backup, true)
	s.waitUntil("the restored relay has restarted", func() bool { return relay.process != nil })
	joiner.start()
	s.waitUntil("the new tablet is ready", func() bool { return joiner.observed.wasReady })
}

// waitUntil fails the seed unless condition holds within convergenceTimeout.
func (s *scenario) waitUntil(description string, condition func() bool) {
	s.runUntil(convergenceTimeout, func() error {
		if condition() {
			return nil
		}
		return fmt.Errorf("expected that %s", description)
	})
}
