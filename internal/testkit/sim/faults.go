package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

const day = 24 * time.Hour

// fault is one kind of disturbance. inject applies it once, to random nodes or links.
type fault struct {
	name   string
	inject func(*scenario)
	// isStallFree says that the fault never stalls an open stream, so no fetch overlaps with its replacement.
	isStallFree bool
	// maxCount, if set, limits the injections in one simulation.
	maxCount int
}

var faults = []fault{
	{name: "cut", isStallFree: true, inject: func(s *scenario) { s.drawLink().cut(false) }},
	{name: "link down", isStallFree: true, inject: (*scenario).takeLinkDown},
	{name: "offline", isStallFree: true, maxCount: 3, inject: (*scenario).takeOffline},
	{name: "byte limit", isStallFree: true, inject: (*scenario).limitBytes},
	{name: "relay change", isStallFree: true, inject: (*scenario).changeRelay},
	{name: "kill", isStallFree: true, inject: func(s *scenario) { s.crashNode(crashKill) }},
	{name: "power loss", isStallFree: true, inject: func(s *scenario) { s.crashNode(crashPowerLoss) }},
	{name: "wrong clock", isStallFree: true, inject: (*scenario).shiftClock},
	{name: "burst", isStallFree: true, maxCount: 3, inject: func(s *scenario) { s.writeBlocks(s.drawNode(), drawElement(s.world, 100, 400, 1500), 100) }},
	{name: "large block", isStallFree: true, maxCount: 3, inject: func(s *scenario) { s.writeBlocks(s.drawNode(), 1, drawElement(s.world, 20<<10, 200<<10)) }},
	{name: "withheld block", isStallFree: true, inject: (*scenario).withholdBlocks},
	{name: "many heads", maxCount: 2, inject: func(s *scenario) { s.addSiblings(s.drawNode()) }},
	{name: "silent cut", inject: func(s *scenario) { s.drawLink().cut(true) }},
	{name: "one-way partition", inject: (*scenario).blockOneWay},
	{name: "partition", inject: (*scenario).partitionNodes},
	{name: "slow link", inject: (*scenario).slowLink},
	{name: "pause", inject: func(s *scenario) { s.drawNode().setPause(s.drawFaultDuration()) }},
	{name: "disk errors", inject: (*scenario).failDisk},
	{name: "full disk", maxCount: 2, inject: (*scenario).fillDisk},
	{name: "corrupted log", maxCount: 6, inject: (*scenario).corruptLog},
	{name: "corrupted log before a restart", maxCount: 3, inject: func(s *scenario) { s.corruptLog(); s.killDamagedNode() }},
	{name: "both copies", maxCount: 2, inject: (*scenario).destroyWrite},
	{name: "corrupted index", maxCount: 1, inject: (*scenario).corruptIndex},
	{name: "corrupted table", maxCount: 2, inject: (*scenario).corruptTable},
	{name: "corrupted value cache", inject: (*scenario).corruptValueCache},
	{name: "corrupted download", inject: (*scenario).corruptDownload},
	{name: "corrupted segments", inject: (*scenario).corruptSegments},
	{name: "read errors", maxCount: 3, inject: (*scenario).failReads},
	{name: "wiped disk", maxCount: 2, inject: func(s *scenario) { s.replaceDisk(s.drawNode(), vfs.NewCrashableMem()) }},
	{name: "restored disk", maxCount: 2, inject: (*scenario).backUpAndRestore},
	{name: "disk image", maxCount: 1, inject: (*scenario).rollBack},
	{name: "all relay disks", maxCount: 1, inject: (*scenario).replaceAllRelays},
	{name: "machine snapshot", maxCount: 1, inject: (*scenario).revertMachine},
	{name: "machine clone", maxCount: 1, inject: (*scenario).cloneMachine},
	{name: "inflated context", maxCount: 1, inject: (*scenario).inflateContext},
}

func (s *scenario) drawNode() *node { return drawElement(s.world, s.nodes...) }
func (s *scenario) drawLink() *link { return drawElement(s.world, s.links...) }

func (w *world) drawFaultDuration() time.Duration {
	return w.drawDuration(0, drawElement(w, 300*time.Millisecond, 3*time.Second, 15*time.Second))
}

// undoLater runs undo after a random time, or when the faults end.
func (s *scenario) undoLater(undo func()) {
	isDone := false
	undoOnce := func() {
		if !isDone {
			isDone = true
			undo()
		}
	}
	s.undos = append(s.undos, undoOnce)
	s.schedule(s.drawFaultDuration(), undoOnce)
}

func (s *scenario) takeLinkDown() {
	l := s.drawLink()
	l.isDown = true
	l.cut(false)
	s.undoLater(func() { l.isDown = false })
}

// takeOffline has a node write weeks behind the others, for long enough that they prune the parents of those writes.
func (s *scenario) takeOffline() {
	n := s.drawNode()
	setDown := func(isDown bool) {
		for _, l := range n.links {
			if l.isDown = isDown; isDown {
				l.cut(false)
			}
		}
	}
	setDown(true)
	n.setClockOffset(-21 * day)
	s.writeBlocks(n, s.drawInt(1, 20), 100)
	s.writeBlocks(s.drawNode(), 600, 20)
	s.undos = append(s.undos, func() { setDown(false) })
	s.schedule(s.drawDuration(3*time.Second, 20*time.Second), func() { setDown(false) })
}

func (s *scenario) limitBytes() {
	l := s.drawLink()
	l.byteLimit = drawElement(s.world, 500, 5000, minConnectionBytes)
	s.undoLater(func() { l.byteLimit = s.permanentByteLimit })
}

func (s *scenario) changeRelay() {
	l := s.drawLink()
	if n := l.ends[0]; !n.isRelay {
		n.preferredSource = l.ends[1].name
	}
}

// crashNode crashes a node now or at one of its next disk operations, and sometimes again while it starts.
func (s *scenario) crashNode(kind crashKind) {
	n := s.drawNode()
	p := n.process
	if p == nil {
		return
	}
	n.restartDelay = s.drawFaultDuration()
	if s.drawBool(0.3) {
		n.startCrashCountdown = s.drawInt(1, 40)
	}
	if s.drawBool(0.3) {
		n.crashNow(kind)
	} else {
		p.faults.crashKind, p.faults.crashCountdown = kind, s.drawInt(1, drawElement(s.world, 4, 30, 100))
		// crashTrigger directs some crashes into the rare steps that change several files.
		p.faults.crashTrigger = drawElement(s.world, "", "", "", "checkpoint", ".pack", "transfers/", "snapshot-state", "prune")
	}
}

func (s *scenario) shiftClock() {
	s.drawNode().setClockOffset(drawElement(s.world, -100*365*day, -21*day, -time.Minute, 0, time.Second, 21*day, 100*365*day))
}

// withholdBlocks makes recent or old blocks unreadable, on one node or on all.
func (s *scenario) withholdBlocks() {
	blocks := s.model.blocks
	var hashes []block.Hash
	for range drawElement(s.world, 1, 1, 2, 20) {
		age := s.random.IntN(min(len(blocks), drawElement(s.world, 1, 10, len(blocks))))
		hashes = append(hashes, blocks[len(blocks)-1-age].Hash)
	}
	nodes := s.nodes
	if s.drawBool(0.5) {
		nodes = []*node{s.drawNode()}
	}
	for _, n := range nodes {
		n.setWithheld(slices.Concat(n.withheld, hashes))
	}
	if s.drawBool(0.7) {
		s.undoLater(func() {
			for _, n := range nodes {
				n.setWithheld(slices.DeleteFunc(slices.Clone(n.withheld), func(hash block.Hash) bool { return slices.Contains(hashes, hash) }))
			}
		})
	}
}

func (n *node) setWithheld(hashes []block.Hash) {
	n.world.logf("%s: withholds %d blocks", n.name, len(hashes))
	for _, hash := range hashes {
		n.everWithheld.Set(n.world.model.byHash[hash].index)
	}
	if n.withheld = hashes; n.process != nil {
		n.process.applyWithheld()
	}
}

func (p *process) applyWithheld() {
	if p.node.world.withholdsState {
		p.replica.SetFaults(p.node.withheld, false)
	} else {
		p.replica.SetLostBlocks(p.node.withheld)
	}
}

func (s *scenario) blockOneWay() {
	l, side := s.drawLink(), s.drawInt(0, 1)
	l.setBlocked(side, true)
	s.undoLater(func() { l.setBlocked(side, false) })
}

func (s *scenario) partitionNodes() {
	sides := s.random.Uint64()
	crossing := slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return sides>>l.ends[0].index&1 == sides>>l.ends[1].index&1 })
	setBlocked := func(isBlocked bool) {
		for _, l := range crossing {
			l.setBlocked(0, isBlocked)
			l.setBlocked(1, isBlocked)
		}
	}
	setBlocked(true)
	s.undoLater(func() { setBlocked(false) })
}

func (s *scenario) slowLink() {
	const slowBytesPerSecond = 8 << 10
	l := s.drawLink()
	if rate, delay := l.bytesPerSecond, l.delay; rate != slowBytesPerSecond {
		l.bytesPerSecond, l.delay = slowBytesPerSecond, s.drawDuration(delay, time.Second)
		s.undoLater(func() {
			// Queued frames keep the arrival times of the slow link, so a connection with over a second of them is cut.
			if l.bytesPerSecond, l.delay = rate, delay; slices.ContainsFunc(l.endpoints[:], func(e *endpoint) bool {
				return e != nil && e.busyUntil > s.now+time.Second
			}) {
				l.cut(false)
			}
		})
	}
}

func (s *scenario) failDisk() {
	n := s.drawNode()
	n.diskErrorRate = drawElement(s.world, 0.02, 0.2, 1)
	s.undoLater(func() { n.diskErrorRate = 0 })
}

func (n *node) setClockOffset(offset time.Duration) {
	n.clockOffset, n.minClockOffset = offset, min(n.minClockOffset, offset)
}
