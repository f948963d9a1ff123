package topology

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/transport"
	"github.com/norvane/dagkv/internal/tree"
)

const (
	// ConnectTimeout covers three SYNs. A new dial then beats the kernel's backoff.
	ConnectTimeout = 5 * time.Second
	// maxConnectTimeoutDoublings limits the connect timeout of an extended dial to 80 s.
	maxConnectTimeoutDoublings = 4

	// The delay between two dials of an address doubles from firstRedialDelay to maxRedialDelay.
	maxRedialDelay   = tree.MaxRedialDelay
	firstRedialDelay = maxRedialDelay / 40
	// An address that has failed for longOutage is retried at slowRedialDelay,
	// provided that it is no seed and that the node has another link.
	longOutage      = 5 * time.Minute
	slowRedialDelay = 30 * time.Second

	// A link has worked if it lasted maxRedialDelay/2 or carried workingBytes. A
	// peer that accepts and then refuses, say for its dataset, reaches neither.
	workingBytes = 8 << 10

	// maxConcurrentDials bounds the dials after Start, and maxExtendedDials the extended ones among them.
	maxConcurrentDials = 64
	maxExtendedDials   = 4
	// seedFailureLimit is the number of failures of a seed after which its node's
	// other addresses are tried. The operator's choice of route comes first.
	seedFailureLimit = 3
)

// Dial is one attempt to connect to an address.
//
// After a timeout the next dial is extended: its ConnectTimeout doubles each time, so that a link with
// a round trip of many seconds connects. Ordinary dials go on beside it, since the kernel's backoff
// would otherwise delay the reconnect after an outage. An address has at most one dial of each kind.
type Dial struct {
	Address        string
	ConnectTimeout time.Duration
	// IsInitial marks the dials of Planner.Start.
	IsInitial bool

	entry       *addressEntry
	startTime   time.Time
	cancel      func()
	isCancelled bool
	// probedLink is set if the dial is a probe of that link's path.
	probedLink *Link
	// isSearch marks a tablet's dial of a relay for which any other relay would do.
	isSearch bool
	// isForLostRelay marks a dial of dialQueuedRelay, and isSpare one of dialSpareRelay.
	isForLostRelay, isSpare bool
	// briefTimeout, unless it is zero, is when the planner cancels a dial that has no TCP connection.
	briefTimeout time.Duration
	// handshakeDeadline is zero before StartHandshake.
	handshakeDeadline time.Time
}

func (d *Dial) abort() {
	d.isCancelled = true
	d.cancel()
}

func (d *Dial) isExtended() bool { return d.ConnectTimeout > ConnectTimeout }

func (p *Planner) canDial(entry *addressEntry, now time.Time) bool {
	if p.isPaused || entry.dial != nil || entry.isConnected || p.linksByName[entry.name] != nil && !entry.isShared ||
		p.isDeferredOffline(entry, now) || !p.isDue(entry.nextDialTime, now) {
		return false
	}
	if entry.extendedDial != nil && !p.isDue(entry.extendedDial.startTime.Add(ConnectTimeout), now) {
		return false
	}
	if entry.isSeed || entry.isShared || entry.name == "" {
		return true
	}
	failureLimit := seedFailureLimit
	if p.isLost(entry.name) { // Its seed is dialled only once per slowRedialDelay.
		failureLimit = 1
	}
	return entry.name != p.config.Name && !slices.ContainsFunc(p.book.seeds, func(seed *addressEntry) bool {
		return seed.name == entry.name && seed.failureCount < failureLimit
	})
}

// listDialable returns the matching entries that may be dialled now, in random order.
func (p *Planner) listDialable(now time.Time, match func(*addressEntry) bool) []*addressEntry {
	entries := filterSlice(p.book.entries, func(entry *addressEntry) bool { return match(entry) && p.canDial(entry, now) })
	shuffleSlice(p.config.Random, entries)
	return entries
}

func (p *Planner) dialMatching(now time.Time, match func(*addressEntry) bool) {
	for _, entry := range p.listDialable(now, match) {
		p.dialEntry(entry, now)
	}
}

// dialEntry requires canDial. It returns nil if maxConcurrentDials are running.
func (p *Planner) dialEntry(entry *addressEntry, now time.Time) *Dial {
	if len(p.dials) >= maxConcurrentDials {
		return nil
	}
	dial := &Dial{Address: entry.address, ConnectTimeout: ConnectTimeout, entry: entry}
	if entry.extendedDial == nil && countMatching(p.dials, (*Dial).isExtended) < maxExtendedDials {
		dial.ConnectTimeout <<= entry.timeoutDoublings
	}
	p.startDial(dial, now)
	p.isDue(now.Add(ConnectTimeout), now)
	return dial
}

func (p *Planner) startDial(dial *Dial, now time.Time) {
	dial.startTime, dial.entry.lastDialTime = now, now
	*dial.entry.getSlot(dial) = dial
	p.dials = append(p.dials, dial)
	dial.cancel = p.config.StartDial(dial)
}

func (p *Planner) removeDial(dial *Dial) {
	*dial.entry.getSlot(dial) = nil
	p.dials = slices.DeleteFunc(p.dials, func(other *Dial) bool { return other == dial })
	p.config.Wake()
}

// FailDial ends a dial that has not produced an authenticated connection.
func (p *Planner) FailDial(now time.Time, dial *Dial, err error) {
	p.removeDial(dial)
	entry := dial.entry
	if dial.isCancelled || entry.isConnected {
		return
	}
	entry.hasAccepted = !dial.handshakeDeadline.IsZero()
	if transport.IsTimeout(err) && dial.ConnectTimeout == ConnectTimeout<<entry.timeoutDoublings {
		entry.timeoutDoublings = min(entry.timeoutDoublings+1, maxConnectTimeoutDoublings)
	}
	p.recordDialFailure(entry, err, now)
	p.delayDial(entry, now)
	if busy, isBusy := errors.AsType[*transport.BusyError](err); isBusy && now.Add(busy.RetryDelay).After(entry.nextDialTime) {
		// The random tenth keeps the tablets that were refused together from returning together.
		entry.nextDialTime = now.Add(busy.RetryDelay + time.Duration(p.config.Random.Int64N(int64(busy.RetryDelay/10)+1)))
	}
}

// AddOutbound ends a dial with its authenticated connection. After an error the driver closes
// that connection. With ErrDuplicate the result is the link that the node has to peer already.
func (p *Planner) AddOutbound(now time.Time, dial *Dial, peer Peer, driver Driver) (*Link, error) {
	p.removeDial(dial)
	if dial.isCancelled {
		return nil, errCancelled
	}
	if dial.probedLink != nil && dial.entry.isConnected {
		finishProbe(dial)
		return nil, errProbe
	}
	entry := dial.entry
	entry.timeoutDoublings, entry.isVerified = 0, true
	if !entry.isConnected {
		p.book.setIdentity(entry, peer.Name, peer.Role)
	}
	link := &Link{peer: peer, driver: driver, entry: entry, startTime: now}
	err := p.admitLink(link, now)
	switch {
	case err == nil:
		entry.isConnected = true
		for _, other := range []*Dial{entry.dial, entry.extendedDial} {
			if other != nil {
				other.abort()
			}
		}
		return link, nil
	case errors.Is(err, ErrDuplicate) && entry.isShared: // The load balancer may choose another relay next time.
		entry.lastError = nil
		p.delayDial(entry, now)
		return p.linksByName[peer.Name], err
	case errors.Is(err, ErrDuplicate):
		entry.clearFailure()
		return p.linksByName[peer.Name], err
	case errors.Is(err, errSelfDial): // Relays may all be given the same seed list.
		entry.clearFailure()
		entry.nextDialTime = now.Add(slowRedialDelay)
	default:
		p.recordDialFailure(entry, err, now)
		p.delayDial(entry, now)
	}
	return nil, err
}

// scheduleRedial updates the entry of an outbound link that has ended with err.
func (p *Planner) scheduleRedial(link *Link, syncByteCount uint64, err error, now time.Time) {
	entry := link.entry
	entry.isConnected, entry.hasTimedOut = false, transport.IsTimeout(err)
	if link.report.MinRoundTrip > 0 {
		entry.roundTrip = link.report.MinRoundTrip
	}
	hasWorked := link.hasHello && (now.Sub(link.startTime) >= maxRedialDelay/2 || syncByteCount >= workingBytes)
	if hasWorked || link.state == linkDisconnecting {
		entry.clearFailure()
	} else {
		p.delayDial(entry, now)
	}
	isReplaced := link.state == linkDisconnecting && link.report.IsUnfit
	if hasWorked && entry.isRelay() && !isReplaced {
		p.relays.dialCount = 0
	}
	if err != nil {
		p.recordDialFailure(entry, err, now)
	}
}

// delayDial counts a failed attempt and sets the time of the next one. The backoff counts
// from lastDialTime, so a dial that has timed out is repeated at once.
func (p *Planner) delayDial(entry *addressEntry, now time.Time) {
	if entry.failureCount == 0 {
		entry.firstFailureTime = now
	}
	limit := maxRedialDelay
	if !entry.isSeed && len(p.links) > 0 && now.Sub(entry.firstFailureTime) > longOutage {
		limit = slowRedialDelay
	}
	entry.nextDialTime = entry.lastDialTime.Add(p.computeBackoff(firstRedialDelay, limit, entry.failureCount))
	entry.failureCount++
}

// countPendingDials counts the dials of matching addresses that will probably give a link soon: they started
// less than maxRedialDelay/2 ago, and either await only the peer's hello or follow no failure.
func (p *Planner) countPendingDials(now time.Time, match func(*addressEntry) bool) int {
	return countMatching(p.book.entries, func(entry *addressEntry) bool {
		link := p.linksByName[entry.name]
		isPending := entry.isConnected && link != nil && !link.hasHello || entry.dial != nil && entry.failureCount == 0 && !entry.hasTimedOut
		return isPending && match(entry) && !p.isDue(entry.lastDialTime.Add(maxRedialDelay/2), now)
	})
}
