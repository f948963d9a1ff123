package sim

import (
	"fmt"

	"github.com/norvane/dagkv/internal/block"
)

// The seeds from firstOpenGapSeed on run writeBesideOpenGap. In most random seeds a later change of the staged blocks hides a violation of I7.
const firstOpenGapSeed = 500_000_000

// configureOpenGap adds a relay and two tablets. No node serves state while it withholds a block.
func (s *scenario) configureOpenGap(uint64) (description string) {
	relay := s.addRandomNode(true)
	s.addRandomLink(s.addRandomNode(false), relay)
	s.addRandomLink(s.addRandomNode(false), relay)
	s.keyCount, s.withholdsState = 40, true
	return "a tablet writes while its relay lacks a block of another tablet"
}

// writeBesideOpenGap checks I7: a relay that has staged the child of a withheld block merges an unrelated block.
func (s *scenario) writeBesideOpenGap() {
	relay, withholder, writer := s.nodes[0], s.nodes[1], s.nodes[2]
	relay.observed.isCatchingUp = false
	relay.createDataset()
	for _, n := range s.nodes {
		n.start()
	}
	s.waitUntil("both tablets are ready", func() bool { return withholder.observed.wasReady && writer.observed.wasReady })
	// The link is down during the write, so that no push precedes setWithheld.
	uplink, firstIndex := withholder.links[0], len(s.model.blocks)
	uplink.isDown = true
	uplink.cut(false)
	if s.writeBlocks(withholder, 2, 100); s.err != nil {
		return
	}
	withheld := []block.Hash{s.model.blocks[firstIndex].Hash}
	withholder.setWithheld(withheld)
	uplink.isDown = false
	hasGap := func() bool { return relay.process.view.MissingCount > 0 && relay.process.view.StagedCount > 0 }
	s.waitUntil("the relay has staged the child of the withheld block", hasGap)
	s.writeBlocks(writer, 1, 100)
	s.runUntil(convergenceTimeout, func() error {
		if !hasGap() {
			return fmt.Errorf("the gap of %s has closed although block %x is withheld", relay.name, withheld[0][:3])
		}
		return s.compareUnaffected(s.model.findDescendants(withheld))
	})
}
