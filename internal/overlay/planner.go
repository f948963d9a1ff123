package overlay

import (
	"time"
)

const (
	// planInterval is the longest time between two planning passes.
	planInterval = time.Second
	// statusInterval is the shortest time between two load reports on one link.
	statusInterval = 500 * time.Millisecond
	// renewalCheckInterval applies to links that stay open; each new link is checked too.
	renewalCheckInterval = 24 * time.Hour
)

// plannerState is what one planning pass leaves for the next.
type plannerState struct {
	// source is the relay that a tablet follows, or nil.
	source *Link
	// lastRelayTime is when a relay link was last seen, or the start time.
	lastRelayTime time.Time

	// relayDialCount counts a tablet's dials since it last had enough relays.
	relayDialCount    int
	lastRelayDialTime time.Time
	// rebalanceCreditTime implements the token bucket in receiveRebalance.
	rebalanceCreditTime time.Time
	// These are the times since which a relay has had too many followers and standbys, or zero.
	followerExcessTime, standbyExcessTime time.Time

	nextPeerDialTime   time.Time
	nextRandomEdgeTime time.Time
	randomEdgeCount    int

	refreshCount         int
	nextRefreshTime      time.Time
	nextRenewalCheckTime time.Time

	// wakeTime is when the next pass runs, unless an event comes first.
	wakeTime time.Time
}

func newPlannerState(now time.Time) plannerState {
	return plannerState{
		lastRelayTime:        now,
		nextRandomEdgeTime:   now.Add(addJitter(mixingInterval)),
		nextRenewalCheckTime: now.Add(renewalCheckInterval),
	}
}

// isDue reports whether deadline has passed. If not, a pass will run by then.
func (s *plannerState) isDue(deadline, now time.Time) bool {
	if !deadline.After(now) {
		return true
	}
	if deadline.Before(s.wakeTime) {
		s.wakeTime = deadline
	}
	return false
}

// linkSet holds the confirmed, open links by peer role.
type linkSet struct{ relays, tablets []*Link }

func (o *Overlay) listLinks() linkSet {
	var links linkSet
	for _, link := range o.links {
		switch {
		case !link.confirmed || !link.isOpen():
		case link.isRelay():
			links.relays = append(links.relays, link)
		default:
			links.tablets = append(links.tablets, link)
		}
	}
	return links
}

// runPlanner compares the existing links with the required ones after every
// event, and starts the dials and goodbyes that close the difference.
func (o *Overlay) runPlanner() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var reportedSource *Link
	for {
		select {
		case <-o.planSignal:
		case <-timer.C:
		case <-o.ctx.Done():
		}
		if o.ctx.Err() != nil {
			return
		}
		o.mutex.Lock()
		o.planLinks(time.Now())
		source := o.planner.source
		timer.Reset(time.Until(o.planner.wakeTime))
		o.mutex.Unlock()
		if source != reportedSource && o.config.PreferSource != nil {
			name := ""
			if source != nil {
				name = source.PeerName()
			}
			o.config.PreferSource(name)
		}
		reportedSource = source
	}
}

func (o *Overlay) planLinks(now time.Time) {
	state := &o.planner
	state.wakeTime = now.Add(planInterval)
	links := o.listLinks()
	if len(links.relays) > 0 {
		state.lastRelayTime = now
	}
	if !o.isRelay() {
		o.chooseSource(links.relays, now)
	}
	switch {
	case o.config.DisableDiscovery:
		o.dialMatching(now, func(entry *addressEntry) bool { return entry.seed })
	case o.isRelay():
		o.dialMatching(now, func(entry *addressEntry) bool { return entry.seed || entry.isRelay() })
		o.shedLoad(links, now)
	default:
		o.planRelayLinks(links.relays, now)
		o.planPeerLinks(links, now)
	}
	if !o.config.DisableDiscovery {
		o.refreshMembers(links, now)
	}
	if o.isRelay() && now.After(state.nextRenewalCheckTime) {
		state.nextRenewalCheckTime = now.Add(renewalCheckInterval)
		for _, link := range links.tablets {
			o.enqueueMessage(link, kindRenewal)
		}
	}
	o.reportStatus(links, now)
	o.reportIsolation(len(links.relays)+len(links.tablets), now)
	if len(links.relays) > 0 {
		o.book.removeExpired(now)
	}
	if o.book.changed {
		sendSignal(o.saveSignal)
	}
}

func computeStatus(links linkSet) status {
	own := status{tabletCount: uint16(len(links.tablets)), hasRelay: len(links.relays) > 0}
	for _, link := range links.tablets {
		if link.status.following {
			own.followerCount++
		}
	}
	return own
}

// takeStatus returns the status for link's peer, and records it as sent.
func (o *Overlay) takeStatus(link *Link) status {
	own := computeStatus(o.listLinks())
	own.following = link == o.planner.source
	link.outbox.sentStatus, link.outbox.statusTime = own, time.Now()
	return own
}

// reportStatus sends changes only, and loads only between nodes of one role:
// a tablet reads relay loads from member lists.
func (o *Overlay) reportStatus(links linkSet, now time.Time) {
	own := computeStatus(links)
	sameRole := links.relays
	if !o.isRelay() {
		sameRole = links.tablets
		for _, link := range links.relays {
			if link.outbox.sentStatus.following != (link == o.planner.source) {
				o.enqueueMessage(link, kindStatus)
			}
		}
	}
	for _, link := range sameRole {
		if link.outbox.sentStatus != own && o.planner.isDue(link.outbox.statusTime.Add(statusInterval), now) {
			o.enqueueMessage(link, kindStatus)
		}
	}
}
