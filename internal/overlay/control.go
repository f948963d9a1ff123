package overlay

import (
	"errors"
	"math/bits"
	"time"

	"github.com/norvane/dagkv/internal/transport"
)

// goodbyeTimeout is how long a peer has to close a link after a goodbye.
const goodbyeTimeout = 2 * time.Second

// outbox records which control messages a link owes its peer. Their content is
// built when they are sent, so a stalled peer costs constant memory.
type outbox struct {
	// pendingKinds has one bit per messageKind, pendingBuckets one per revocation bucket.
	pendingKinds   uint16
	pendingBuckets uint64
	// helloSent holds back all other messages. flushing means that a goroutine is sending.
	helloSent, flushing bool
	sentStatus          status
	statusTime          time.Time
}

func (o *Overlay) sendHello(link *Link) error {
	o.mutex.Lock()
	first := message{kind: kindHello, status: o.takeStatus(link), hello: hello{
		incarnation:      o.incarnation,
		sequence:         link.sequence,
		revocationDigest: o.revocations.Digest(),
		static:           o.config.DisableDiscovery,
		address:          o.advertiseAddress,
	}}
	o.mutex.Unlock()
	if err := link.conn.Send(transport.LaneControl, encodeMessage(first)); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	link.outbox.helloSent = true
	o.startFlush(link)
	return nil
}

func (o *Overlay) enqueueMessage(link *Link, kind messageKind) {
	link.outbox.pendingKinds |= 1 << kind
	o.startFlush(link)
}

// startFlush may add to o.group during Close: a link in o.links has a goroutine in the group.
func (o *Overlay) startFlush(link *Link) {
	box := &link.outbox
	if box.helloSent && !box.flushing && box.pendingKinds != 0 && o.links[link.PeerName()] == link {
		box.flushing = true
		o.group.Go(func() { o.flushOutbox(link) })
	}
}

// flushOutbox leaves a write error to the sync layer, which first reads what has arrived.
func (o *Overlay) flushOutbox(link *Link) {
	for {
		o.mutex.Lock()
		box := &link.outbox
		if box.pendingKinds == 0 {
			box.flushing = false
			o.mutex.Unlock()
			return
		}
		next := message{kind: messageKind(bits.TrailingZeros16(box.pendingKinds))}
		box.pendingKinds &^= 1 << next.kind
		bucket := bits.TrailingZeros64(box.pendingBuckets)
		switch next.kind {
		case kindStatus:
			next.status = o.takeStatus(link)
		case kindMembers:
			next.status, next.members = o.takeStatus(link), o.listMembers(link)
		case kindRevocations:
			if box.pendingBuckets &^= 1 << bucket; box.pendingBuckets != 0 {
				box.pendingKinds |= 1 << kindRevocations
			}
		default:
		}
		o.mutex.Unlock()
		if link.conn.Send(transport.LaneControl, o.buildFrames(link, next, bucket)...) != nil {
			return
		}
	}
}

// buildFrames completes the messages that need no overlay state, and encodes next.
func (o *Overlay) buildFrames(link *Link, next message, bucket int) [][]byte {
	switch next.kind {
	case kindRevocations:
		return o.encodeRevocationBucket(bucket)
	case kindRevocationSummary:
		next.summary = o.revocations.Summary()
	case kindRenewal:
		if next.renewal = o.issueRenewal(link); next.renewal == nil {
			return nil
		}
	default:
	}
	return [][]byte{encodeMessage(next)}
}

// handleControlFrame runs on the goroutine that calls Link.Receive.
func (o *Overlay) handleControlFrame(link *Link, frame []byte) error {
	received, err := decodeMessage(frame)
	if err != nil {
		return err
	}
	switch received.kind {
	case kindRevocations:
		return o.receiveRevocations(link, received.revocations)
	case kindRenewal:
		o.receiveRenewal(link, received.renewal)
		return nil
	default:
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return o.applyMessage(link, received, time.Now())
	}
}

func (o *Overlay) applyMessage(link *Link, received message, now time.Time) error {
	if link.confirmed == (received.kind == kindHello) {
		return errors.New("the peer's control frames must start with exactly one hello")
	}
	switch received.kind {
	case kindHello:
		o.confirmLink(link, received)
	case kindRevocationSummary:
		o.enqueueRevocations(link, o.revocations.Summary().Diff(received.summary))
	case kindStatus:
		if received.status.hasRelay && !link.status.hasRelay && !link.isRelay() && !o.isRelay() && o.planner.source == nil {
			o.enqueueMessage(link, kindMemberRequest) // A neighbour has found a relay.
		}
		link.status = received.status
		if o.isRelay() {
			return nil // Loads can wait for the planner's next tick.
		}
	case kindMemberRequest:
		o.enqueueMessage(link, kindMembers)
	case kindMembers:
		link.status = received.status
		o.receiveMembers(link, received.members, now)
	case kindRebalance:
		o.receiveRebalance(link, now)
	case kindGoodbye:
		o.markRetired(link, now)
		_ = link.Close()
	default:
	}
	sendSignal(o.planSignal)
	return nil
}

// retireLink ends a link that the node no longer needs.
func (o *Overlay) retireLink(link *Link, now time.Time) {
	o.markRetired(link, now)
	o.enqueueMessage(link, kindGoodbye)
	time.AfterFunc(goodbyeTimeout, func() { _ = link.Close() })
}

func (o *Overlay) markRetired(link *Link, now time.Time) {
	link.retired = true
	for _, entry := range o.book.entries {
		if entry.name == link.PeerName() {
			o.book.setKeep(entry, false)
			// A relay stays available at once, in case the remaining ones fail.
			if !link.isRelay() {
				entry.nextDialTime = now.Add(retiredRedialDelay)
			}
		}
	}
}
