package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// registrationTime lets the relays tell each other of every device, and save that.
	registrationTime = 10 * time.Second
	// longPartitionTime exceeds every timeout of the protocol.
	longPartitionTime = 20 * time.Minute
)

// registerDevices runs the fleet without faults until every relay knows every device.
func (s *scenario) registerDevices() {
	for _, n := range s.nodes {
		n.start()
	}
	s.runUntil(convergenceTimeout, s.compareReplicas)
	s.runFor(registrationTime)
	for _, n := range s.nodes {
		n.isRegistered = true
	}
	if slices.ContainsFunc(s.faults, func(f fault) bool { return !f.isStallFree }) {
		s.schedule(s.drawDuration(0, 4*time.Second), s.moveAcrossPartition)
	}
}

// recordPreviousHistory runs before the disk of n is replaced, and records what it has shown that each other relay holds.
func (s *scenario) recordPreviousHistory(n *node) {
	// A tablet that reaches only a neighbour may serve what that one has.
	isCovered := s.registersDevices && (n.isRelay || !slices.ContainsFunc(n.links, func(l *link) bool { return !l.ends[1-l.getSide(n)].isRelay }))
	if n.previousHistoryByHolder == nil {
		n.previousHistoryByHolder = make(map[*node]*bitset.BitSet)
	}
	n.previousHistoryByReceiver = n.observed.historyByReceiver
	for _, other := range s.nodes {
		if delete(other.previousHistoryByHolder, n); isCovered && other.isRelay && other != n && n.observed.wasReady {
			n.previousHistoryByHolder[other] = n.observed.visible.Intersection(other.observed.visible)
		}
	}
}

// observeMark takes a frame that p has received.
func (p *process) observeMark(frame []byte) {
	if frame[0] != wire.GetKind(&wire.Hello{}) && frame[0] != wire.GetKind(&wire.Mark{}) {
		return
	}
	m, _ := wire.Decode(frame) // The session has decoded it.
	if hello, isHello := m.(*wire.Hello); isHello {
		m = &hello.Mark
	}
	if mark, isMark := m.(*wire.Mark); isMark && !mark.IsZero() && mark.RunID != p.runID {
		p.isRemembered = true
	}
}

// checkPreviousHistory checks that a replaced disk serves all that it had shown, unless every relay with it has lost it too.
// The empty disk of a clone, whose name was never registered, counts as a new device unless a peer remembers that name.
// A process that the previous disk has announced itself to must remember it, whether or not it sends a mark.
func (n *node) checkPreviousHistory() {
	w := n.world
	hasMetPreviousDisk := func(c *contact) bool { return c.wasAnnounced && n.previousHistoryByReceiver[c.peer] != nil }
	if !n.isRegistered && !n.process.isRemembered && !slices.ContainsFunc(n.observed.contacts, hasMetPreviousDisk) {
		return
	}
	for _, holder := range w.nodes {
		if shown := n.previousHistoryByHolder[holder]; shown != nil && !holder.observed.isDamaged {
			lacking := w.model.describeDifference(shown.Difference(n.findMiscountedBlocks()), n.observed.visible)
			if lacking != "" && !n.isUnawareOfClone(holder) {
				w.failf("barrier: %s serves without what its old disk showed and %s holds: %s", n.name, holder.name, lacking)
			}
		}
	}
}

// isUnawareOfClone reports whether a clone has kept n from learning of the relay holder. Either holder is a clone that
// neither n nor a relay that it has met lists, or n has met only clones of holder, which cannot tell a clone from a new name.
// A process that holder has announced itself to counts as listing it, whatever its device table has.
func (n *node) isUnawareOfClone(holder *node) bool {
	listsHolder := func(other *node) bool {
		if holder.observed.historyByReceiver[other.process] != nil {
			return true
		}
		return other.process != nil && slices.ContainsFunc(other.process.replica.ListFleet(other.process.getTime()), func(device readiness.Device) bool {
			return device.Name == holder.name
		})
	}
	var relays []*node
	for _, c := range n.observed.contacts {
		if c.wasAnnounced && c.peer.node.isRelay {
			relays = append(relays, c.peer.node)
		}
	}
	hasOnlyClones := len(relays) > 0 && !slices.ContainsFunc(relays, func(relay *node) bool { return !slices.Contains(relay.clonedFrom, holder) })
	return (len(holder.clonedFrom) > 0 || hasOnlyClones) && !listsHolder(n) && !slices.ContainsFunc(relays, listsHolder)
}

// moveAcrossPartition cuts two nodes off from the others. One of them then restarts with an empty disk on the other side.
func (s *scenario) moveAcrossPartition() {
	shared := s.drawLink()
	n, holder := shared.ends[0], shared.ends[1]
	setBlocked := func(isBlocked bool, links ...*link) {
		for _, l := range links {
			l.setBlocked(0, isBlocked)
			l.setBlocked(1, isBlocked)
		}
	}
	setBlocked(true, slices.Concat(n.links, holder.links)...)
	setBlocked(false, shared)
	// A clone may add a link to holder before the disk is replaced.
	s.undos = append(s.undos, func() { setBlocked(false, slices.Concat(n.links, holder.links)...) })
	s.schedule(s.drawDuration(0, 5*time.Second), func() {
		if s.replaceDisk(n, vfs.NewCrashableMem()) {
			setBlocked(false, n.links...)
			setBlocked(true, holder.links...)
			s.isolated = n
		}
	})
}

// extendPartition checks I13: while the holder of what a wiped disk had shown is unreachable, no timeout lets that disk serve.
func (s *scenario) extendPartition() {
	if s.isolated == nil || !s.isolated.observed.isCatchingUp {
		return
	}
	s.counts[countLongPartition]++
	for end := s.now + longPartitionTime; s.now < end && s.isolated.observed.isCatchingUp && s.err == nil; {
		s.runFor(time.Second)
	}
}
