package sim

import (
	"fmt"
	"time"
)

// The next billion seeds from firstDownloadSeed run pruneDuringDownloads. Random faults almost never give its order of events.
const firstDownloadSeed = 1_000_000_000

// configureDownloads adds two relays and a pruning tablet. The links are relay to relay, and then the tablet to each relay.
func (s *scenario) configureDownloads(uint64) (description string) {
	first, second, tablet := s.addRandomNode(true), s.addRandomNode(true), s.addRandomNode(false)
	for _, n := range s.nodes {
		n.snapshotMinBytes = 1
	}
	s.keyCount, tablet.retentionBytes, tablet.storeOptions.MemtableEntries = 600, int64(s.drawInt(30_000, 60_000)), 150
	s.addRandomLink(second, first)
	s.addLink(tablet, first, 10*time.Millisecond, 16<<10)
	s.addRandomLink(tablet, second)
	return fmt.Sprintf("writes and prunes during downloads, with a retention of %d bytes", tablet.retentionBytes)
}

// pruneDuringDownloads partitions the relays. The tablet writes and prunes while it downloads the state of the first,
// and then takes the state of the second, which has those writes and none of the first relay's.
func (s *scenario) pruneDuringDownloads() {
	first, second, tablet := s.nodes[0], s.nodes[1], s.nodes[2]
	firstLink, secondLink := s.links[1], s.links[2]
	first.observed.isCatchingUp = false
	first.createDataset()
	for _, n := range s.nodes {
		n.start()
	}
	s.runUntil(convergenceTimeout, s.compareReplicas)
	setDown := func(l *link, isDown bool) {
		if l.isDown = isDown; isDown {
			l.cut(false)
		}
	}
	for _, l := range s.links {
		setDown(l, true)
		s.undos = append(s.undos, func() { setDown(l, false) })
	}
	hasBlocksOf := func(n, other *node) func() bool {
		return func() bool { return n.observed.visible.IsSuperSet(other.observed.visible) }
	}

	s.writeBlocks(first, s.drawInt(3000, 4000), 1000)
	setDown(firstLink, false)
	s.waitUntil("the tablet has the first keys of a snapshot", func() bool { return tablet.process.replica.Status(0).SnapshotBytes > 4<<10 })
	setDown(secondLink, false)
	s.writeBlocks(tablet, s.drawInt(400, 700), 100)
	s.waitUntil("the second relay has the tablet's writes", hasBlocksOf(second, tablet))
	setDown(secondLink, true)
	s.waitUntil("the tablet has the first relay's writes", hasBlocksOf(tablet, first))
	setDown(firstLink, true)

	s.writeBlocks(second, s.drawInt(3000, 4000), 100)
	setDown(secondLink, false)
	s.waitUntil("the tablet has the second relay's writes", hasBlocksOf(tablet, second))
	if s.err == nil {
		tablet.checkAll()
	}
}
