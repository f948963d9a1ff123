package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/syncer"
)

// contactWindow is how long after its first contact a node that catches up must also wait for other peers.
const contactWindow = 5 * time.Second

// lostRelayTimeout is the documented wait for a relay that may hold more, plus the time for readiness to spread.
const lostRelayTimeout = 5*time.Minute + 30*time.Second

// awaitsLostRelays reports whether n is a relay that is not ready, and whose relay peers are all joining. It cannot know that no other relay exists.
func (n *node) awaitsLostRelays() bool {
	relayCount := 0
	for _, l := range n.links {
		if peer := l.ends[1-l.getSide(n)]; peer.isRelay {
			if relayCount++; peer.process.replica.State() != syncer.StateJoining {
				return false
			}
		}
	}
	return n.isRelay && !n.isReady() && relayCount > 0
}

// contact is the history of a ready or recovering peer process when a node that catches up could first learn of it.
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
	if !observed.isCatchingUp || state == syncer.StateJoining {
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

// recordAnnouncement runs after each message. The first announcement has the peer's state at the start of the connection.
func (e *endpoint) recordAnnouncement() {
	if e.contact == nil || e.hasAnnouncement {
		return
	}
	e.hasAnnouncement = slices.ContainsFunc(e.process.replica.Status(0).Peers, func(peer syncer.PeerStatus) bool {
		return peer.Name == e.peer.process.node.name && peer.HasAnnounced
	})
	if e.hasAnnouncement && !e.contact.wasAnnounced {
		e.contact.wasAnnounced, e.contact.announcedAt = true, e.link.world.now
	}
}

// checkReadiness runs after each tick, which is when a replica can become ready.
func (n *node) checkReadiness() {
	observed, wasReady := &n.observed, n.observed.wasReady
	if observed.wasReady = n.isReady() && !n.isCopy; !observed.wasReady || wasReady {
		return
	}
	if observed.isCatchingUp {
		n.checkContacts()
		n.checkShownBlocks()
	}
	observed.isCatchingUp, observed.contacts, n.shownByHolder = false, nil, nil
	for _, l := range n.links {
		if e := l.endpoints[1-l.getSide(n)]; e != nil && e.peer.process == n.process {
			e.recordContact()
		}
	}
}

// checkContacts checks that an empty, restored or salvaged disk serves only after it has caught up with a ready
// peer, or with a recovering one if no ready peer has announced itself, and with every ready peer that is in reach.
func (n *node) checkContacts() {
	w, visible, contacts := n.world, n.observed.visible, n.observed.contacts
	needsReady := slices.ContainsFunc(contacts, func(c *contact) bool { return c.isReady && c.wasAnnounced })
	if !slices.ContainsFunc(contacts, func(c *contact) bool { return (c.isReady || !needsReady) && visible.IsSuperSet(c.history) }) {
		w.failf("readiness: %s serves before it has caught up with a peer; %d contacts, needs a ready one: %v", n.name, len(contacts), needsReady)
		return
	}
	for _, l := range n.links {
		e := l.endpoints[l.getSide(n)]
		if e == nil || !e.hasAnnouncement || !e.contact.isReady || e.contact.announcedAt > contacts[0].at+contactWindow {
			continue
		}
		if lacking := w.model.describeDifference(e.contact.history, visible); lacking != "" {
			w.failf("readiness: %s serves, and lacks what %s had at first contact: %s", n.name, e.peer.process.node.name, lacking)
		}
	}
}
