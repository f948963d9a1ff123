package overlay

import (
	"errors"
	"os"
	"time"
)

const (
	// connectTimeout covers three SYNs. A new dial then beats the kernel's backoff.
	connectTimeout = 5 * time.Second

	firstRedialDelay = 50 * time.Millisecond
	maxRedialDelay   = 2 * time.Second
	// An address that has failed for longOutage is retried at slowRedialDelay,
	// provided that it is no seed and that the node has another link.
	longOutage      = 5 * time.Minute
	slowRedialDelay = 30 * time.Second
	// retiredRedialDelay follows a goodbye, or a dial that reached this node itself.
	retiredRedialDelay = 10 * time.Second

	// A link has worked if it lasted workingDuration or carried workingBytes. A
	// peer that accepts and then refuses, say for its dataset, reaches neither.
	workingDuration = time.Second
	workingBytes    = 8 << 10

	// maxConcurrentDials bounds the dials after start-up.
	maxConcurrentDials = 64
	// seedFailureLimit is the number of failures of a seed after which its node's
	// other addresses are tried. The operator's choice of route comes first.
	seedFailureLimit = 3
)

// dialInitialAddresses dials the seeds, the neighbours of the previous run
// and, on a relay, all remembered relays.
func (o *Overlay) dialInitialAddresses(now time.Time) {
	for _, entry := range o.book.entries {
		if entry.seed || (entry.keep || o.isRelay()) && o.canDial(entry, now) {
			o.untriedCount++
			o.startDial(entry, now, true)
		}
	}
	if o.untriedCount == 0 {
		close(o.seedsTried)
	}
}

func (o *Overlay) markTried() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.untriedCount--; o.untriedCount == 0 {
		close(o.seedsTried)
	}
}

func (o *Overlay) canDial(entry *addressEntry, now time.Time) bool {
	if entry.dialing || entry.connected || o.links[entry.name] != nil || !o.planner.isDue(entry.nextDialTime, now) {
		return false
	}
	if entry.seed || entry.name == "" {
		return true
	}
	for _, seed := range o.book.seeds {
		if seed.name == entry.name && seed.failureCount < seedFailureLimit {
			return false
		}
	}
	return entry.name != o.config.Credentials.Name
}

// listDialable returns the matching entries that may be dialled now, in random order.
func (o *Overlay) listDialable(now time.Time, match func(*addressEntry) bool) []*addressEntry {
	return o.book.listShuffled(func(entry *addressEntry) bool { return match(entry) && o.canDial(entry, now) })
}

func (o *Overlay) dialMatching(now time.Time, match func(*addressEntry) bool) {
	for _, entry := range o.listDialable(now, match) {
		o.dialEntry(entry, now)
	}
}

func (o *Overlay) dialEntry(entry *addressEntry, now time.Time) {
	if o.dialCount < maxConcurrentDials {
		o.startDial(entry, now, false)
	}
}

func (o *Overlay) startDial(entry *addressEntry, now time.Time, initial bool) {
	entry.dialing, entry.dialTime = true, now
	o.dialCount++
	o.group.Go(func() {
		link, admitted := o.connectEntry(entry)
		sendSignal(o.planSignal)
		if initial {
			o.group.Go(func() {
				if link != nil {
					<-link.served
				}
				o.markTried()
			})
		}
		if admitted {
			o.serveLink(link)
		}
	})
}

// connectEntry dials entry. It returns the link to the node at that address, if
// there is one, and whether that link is the new connection.
func (o *Overlay) connectEntry(entry *addressEntry) (link *Link, admitted bool) {
	conn, err := o.endpoint.Dial(o.ctx, entry.address, connectTimeout)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	entry.dialing = false
	o.dialCount--
	if err == nil {
		o.book.setIdentity(entry, conn.Peer.Name, conn.Peer.Role)
		link = o.newLink(conn, entry)
		if err = o.admitLink(link); err == nil {
			entry.connected = true
			return link, true
		}
		_ = link.Close()
	}
	switch {
	case errors.Is(err, errDuplicate):
		entry.clearFailure()
		return o.links[entry.name], false
	case errors.Is(err, errSelfDial): // Relays may all be given the same seed list.
		entry.clearFailure()
		entry.nextDialTime = time.Now().Add(slowRedialDelay)
	default:
		o.recordDialFailure(entry, err)
		o.delayDial(entry, time.Now())
	}
	return nil, false
}

// scheduleRedial updates the entry of an outbound link that has ended with err.
func (o *Overlay) scheduleRedial(link *Link, err error, now time.Time) {
	entry := link.entry
	entry.connected, entry.hasTimedOut = false, errors.Is(err, os.ErrDeadlineExceeded)
	if roundTrip := link.getRoundTrip(); roundTrip > 0 {
		entry.roundTrip = roundTrip
	}
	worked := link.confirmed && (now.Sub(link.startTime) >= workingDuration || link.syncByteCount.Load() >= workingBytes)
	if worked || link.retired {
		entry.clearFailure()
	} else {
		o.delayDial(entry, now)
	}
	if worked && entry.isRelay() {
		o.planner.relayDialCount = 0
	}
	if err != nil {
		o.recordDialFailure(entry, err)
	}
}

// delayDial counts a failed attempt and sets the time of the next one. The backoff counts from
// the start of the attempt, so the dials that an outage kept waiting are repeated as soon as it ends.
func (o *Overlay) delayDial(entry *addressEntry, now time.Time) {
	if entry.failureCount == 0 {
		entry.firstFailureTime = now
	}
	limit := maxRedialDelay
	if !entry.seed && len(o.links) > 0 && now.Sub(entry.firstFailureTime) > longOutage {
		limit = slowRedialDelay
	}
	entry.nextDialTime = entry.dialTime.Add(computeBackoff(firstRedialDelay, limit, entry.failureCount))
	entry.failureCount++
}
