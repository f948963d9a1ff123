package sim

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// The seeds from firstFalseCountSeed on run mergeStateWithFalseCount. Under one random seed in 400 has its order of events.
const firstFalseCountSeed = 750_000_000

// configureFalseCount adds a pruning relay, a tablet, and an author that reaches only that tablet.
func (s *scenario) configureFalseCount(uint64) (description string) {
	relay, holder, author := s.addRandomNode(true), s.addRandomNode(false), s.addRandomNode(false)
	for _, n := range s.nodes {
		n.snapshotMinBytes, n.retentionBytes, n.retentionAge = 1, 0, 0
	}
	s.keyCount, s.withholdsState, relay.retentionBytes = 600, true, 30_000
	s.addRandomLink(holder, relay)
	s.addRandomLink(author, holder)
	return "a tablet takes the state of a relay that counts and lacks a write"
}

// mergeStateWithFalseCount checks that the tablet keeps the author's last write, which a forged block makes the relay count.
func (s *scenario) mergeStateWithFalseCount() {
	relay, holder, author := s.nodes[0], s.nodes[1], s.nodes[2]
	relay.observed.isCatchingUp = false
	relay.createDataset()
	for _, n := range s.nodes {
		n.start()
	}
	s.waitUntil("both tablets are ready", func() bool { return holder.observed.wasReady && author.observed.wasReady })
	s.writeBlocks(author, 1, 100)
	s.runUntil(convergenceTimeout, s.compareReplicas)
	disconnect := func(l *link) {
		l.isDown = true
		l.cut(false)
		s.undos = append(s.undos, func() { l.isDown = false })
	}
	if disconnect(s.links[0]); s.err != nil {
		return
	}
	dot := getPrivateField[block.Link](author.process.store, "lastLocal").Dot
	dot.Sequence += 50
	s.forgeBlock(relay, dot)
	s.writeBlocks(relay, 2000, 100)
	// Each overwrite adds a millisecond to the time of a key, and the author's versions must win.
	writeTime := s.now + time.Second
	s.waitUntil("the clock has passed the relay's versions", func() bool { return s.now >= writeTime })
	firstIndex := len(s.model.blocks)
	s.writeBlocks(author, 1, 100)
	s.waitUntil("the tablet has the author's write", func() bool { return holder.observed.visible.IsSuperSet(author.observed.visible) })
	if disconnect(s.links[1]); s.err != nil {
		return
	}
	holder.setWithheld([]block.Hash{s.model.blocks[firstIndex].Hash})
	snapshotCount := holder.process.view.SnapshotCount
	s.links[0].isDown = false
	if s.waitUntil("the tablet has the relay's state", func() bool { return holder.process.view.SnapshotCount > snapshotCount }); s.err == nil {
		holder.checkAll()
	}
	holder.setWithheld(nil)
}
