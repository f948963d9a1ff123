package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/cockroachdb/pebble/v2/vfs"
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
	for _, other := range s.nodes {
		if delete(other.previousHistoryByHolder, n); isCovered && other.isRelay && other != n && n.observed.wasReady {
			n.previousHistoryByHolder[other] = n.observed.visible.Intersection(other.observed.visible)
		}
	}
}

// checkPreviousHistory checks that a replaced disk serves all that it had shown, unless every relay with it has lost it too.
func (n *node) checkPreviousHistory() {
	w := n.world
	for _, holder := range w.nodes {
		if shown := n.previousHistoryByHolder[holder]; shown != nil && !holder.observed.isDamaged {
			if lacking := w.model.describeDifference(shown, n.observed.visible); lacking != "" {
				w.failf("barrier: %s serves without what its old disk showed and %s holds: %s", n.name, holder.name, lacking)
			}
		}
	}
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
