package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/syncer"
)

// contactWindow is how long after its first contact a node that catches up must also wait for other peers.
const contactWindow = 5 * time.Second

// contact is the history that a ready or recovering peer process had when it connected to a node that catches up, or became ready.
type contact struct {
	peer    *process
	at      time.Duration
	history *bitset.BitSet
	isReady bool
	// wasAnnounced says that the node has received an announcement of that state, at announcedAt.
	wasAnnounced bool
	announcedAt  time.Duration
}

// recordContact returns the contact with the peer of e in its current state, or nil if it needs none.
func (e *endpoint) recordContact() *contact {
	observed, peer := &e.process.node.observed, e.peer.process
	state := peer.replica.State()
	if !observed.isCatchingUp && observed.rollback == nil || state == syncer.StateJoining {
		return nil
	}
	added := &contact{peer: peer, at: e.link.world.now, history: peer.node.observed.visible, isReady: state == syncer.StateReady}
	for _, known := range observed.contacts {
		if known.peer == peer && known.isReady == added.isReady {
			return known
		}
	}
	observed.contacts = append(observed.contacts, added)
	return added
}

// checkReadiness runs after each tick, which is when a replica can become ready.
func (n *node) checkReadiness() {
	n.observeRecovery()
	observed, wasReady := &n.observed, n.observed.wasReady
	if observed.wasReady = n.isReady() && !n.isCopy; !observed.wasReady || wasReady {
		return
	}
	if observed.isCatchingUp {
		n.checkContacts()
		n.checkPreviousHistory()
	}
	if observed.rollback == nil {
		observed.isCatchingUp, observed.contacts, n.previousHistoryByHolder = false, nil, nil
	}
	for _, l := range n.links {
		if e := l.endpoints[1-l.getSide(n)]; e != nil && e.peer.process == n.process {
			e.recordContact()
		}
	}
}

// getRequiredHistory returns the part of a contact's history that n needs before it serves. That is all of it if the
// peer knows that n has served, unless n is a relay and the peer a tablet (I11). Otherwise it ends at the peer's gaps.
func (n *node) getRequiredHistory(c *contact) *bitset.BitSet {
	peer := c.peer.node
	isKnown := n.isRegistered && peer.diskNumber == 0 && !peer.observed.isDamaged
	if isKnown && (peer.isRelay || !n.isRelay) {
		return c.history
	}
	required := c.history.Clone()
	for _, b := range n.world.model.blocks {
		// The model does not know which blocks a damaged disk cannot read.
		if b.history.IntersectionCardinality(&peer.everWithheld) > 0 || peer.observed.isDamaged && b.index > 0 {
			required.Clear(b.index)
		}
	}
	return required
}

// checkContacts checks that an empty, restored or salvaged disk serves only after it has caught up with a ready
// peer, or with a recovering one if no ready peer has announced itself, and with every ready peer that is in reach.
func (n *node) checkContacts() {
	w, visible, contacts := n.world, n.observed.visible, n.observed.contacts
	needsReady := slices.ContainsFunc(contacts, func(c *contact) bool { return c.isReady && c.wasAnnounced })
	if !slices.ContainsFunc(contacts, func(c *contact) bool {
		return (c.isReady || !needsReady) && visible.IsSuperSet(n.getRequiredHistory(c))
	}) {
		w.failf("readiness: %s serves before it has caught up with a peer; %d contacts, needs a ready one: %v", n.name, len(contacts), needsReady)
		return
	}
	for _, l := range n.links {
		e := l.endpoints[l.getSide(n)]
		if e == nil || e.contact == nil || !e.announcements.hasReceived || !e.contact.isReady || e.contact.announcedAt > contacts[0].at+contactWindow {
			continue
		}
		if lacking := w.model.describeDifference(n.getRequiredHistory(e.contact), visible); lacking != "" {
			w.failf("readiness: %s serves, and lacks what %s had at first contact: %s", n.name, e.peer.process.node.name, lacking)
		}
	}
}
