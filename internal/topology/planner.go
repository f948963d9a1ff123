// Package topology decides which peer connections exist: whom a node dials and
// when, which of two connections to one peer it keeps, and which addresses it
// learns and passes on. Package tree decides what the connections carry.
//
// A Planner does no I/O, starts no goroutine, and takes the time and its random
// numbers as arguments, so package overlay and the simulator drive the same code.
// It is not safe for concurrent use, and its callbacks must not block or call it.
package topology

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// planInterval is the longest time between two calls of Plan, and twice the
// shortest time between two load reports on one link.
const planInterval = time.Second

// Config configures a Planner. Only Seeds, AdvertiseAddress and Logger are optional.
type Config struct {
	Name string
	Role identity.Role
	// Seeds are never forgotten.
	Seeds []string
	// AdvertiseAddress is where peers reach this node, or empty if it accepts no connection.
	AdvertiseAddress string
	// IsStatic keeps a link to every seed and dials nothing else.
	IsStatic bool
	// HasEarlierRun says that the node may have been offline for any time before its start.
	HasEarlierRun bool
	Random        *rand.Rand
	Logger        *slog.Logger
	// StartDial starts a dial, and returns a function that cancels it. The driver calls StartHandshake once
	// TCP has connected, and ends each dial, also a cancelled one, with FailDial or AddOutbound.
	StartDial func(*Dial) (cancel func())
	// Wake asks for a call of Plan.
	Wake func()
}

// Planner holds the links and known addresses of one node.
type Planner struct {
	config Config
	logger *slog.Logger
	// incarnation tells this process from earlier ones with the same name.
	incarnation uint32
	// alias is a host name and port by which peers have dialled this relay, or empty.
	alias string
	// isPaused refuses all dials and links.
	isPaused bool

	// links holds at most one link per peer name, oldest first. linksByName indexes it.
	links       []*Link
	linksByName map[string]*Link
	// linkSequence counts admitted links.
	linkSequence uint32
	book         addressBook
	dials        []*Dial

	// lastLinkTime and lastRelayTime are when the node last had any link and a
	// relay link. The start and a network change count as both.
	lastLinkTime, lastRelayTime time.Time
	// absenceStartTime is when the node last had a link to a relay. Reconnect keeps it, and with Config.HasEarlierRun it starts as zero.
	absenceStartTime time.Time
	// wakeTime is when Plan runs next, unless an event comes first.
	wakeTime time.Time

	offline  offlineSchedule
	relays   relaySchedule
	peers    peerSchedule
	refresh  refreshSchedule
	failures failureLog
}

// New returns a planner that dials nothing before Start.
func New(now time.Time, config Config) *Planner {
	p := &Planner{
		config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		incarnation: config.Random.Uint32(), linksByName: map[string]*Link{}, book: newAddressBook(config.Seeds),
		lastLinkTime: now, lastRelayTime: now, failures: failureLog{inbound: map[string]Failure{}},
		relays: relaySchedule{lossExpiryTimes: map[string]time.Time{}},
	}
	if !config.HasEarlierRun {
		p.absenceStartTime = now
	}
	p.peers = peerSchedule{nextRandomEdgeTime: now.Add(p.addJitter(mixingInterval)), leafTimes: map[string]time.Time{}}
	return p
}

// Start dials the seeds, the neighbours of the previous run and, on a relay,
// all remembered relays. It returns the number of these initial dials.
func (p *Planner) Start(now time.Time) (dialCount int) {
	for _, entry := range p.book.entries {
		if (entry.isSeed || entry.isNeighbour || p.isRelay()) && p.canDial(entry, now) {
			p.startDial(&Dial{Address: entry.address, ConnectTimeout: ConnectTimeout, IsInitial: true, entry: entry}, now)
		}
	}
	return len(p.dials)
}

// SetPaused closes all links and stops dialling, or resumes without any backoff.
func (p *Planner) SetPaused(now time.Time, isPaused bool) {
	if isPaused != p.isPaused {
		p.isPaused = isPaused
		p.Reconnect(now)
	}
}

// Reconnect replaces the links and dials, whose sockets may belong to a network that the
// node has left, and ends all backoff. A relay that is not paused keeps its inbound links.
func (p *Planner) Reconnect(now time.Time) {
	for _, dial := range p.dials {
		dial.abort()
	}
	for _, link := range p.links {
		if link.IsOutbound() || !p.isRelay() || p.isPaused {
			link.isCancelled = true
			link.closeOnPurpose()
		}
	}
	for _, entry := range p.book.entries {
		entry.clearFailure()
		entry.nextDialTime, entry.lastRequestTime, entry.hasTimedOut = time.Time{}, time.Time{}, false
	}
	p.lastLinkTime, p.lastRelayTime, p.relays.dialCount = now, now, 0
	p.config.Wake()
}

// Plan starts the dials and disconnects that turn the existing links into the
// required ones. It returns the latest time for its next call.
func (p *Planner) Plan(now time.Time) time.Time {
	p.wakeTime = now.Add(planInterval)
	for _, link := range p.links {
		if link.state == linkDisconnecting && p.isDue(link.closeTime, now) {
			link.driver.Close()
		}
	}
	links := p.listOpenLinks()
	if len(links.relays) > 0 {
		p.lastRelayTime, p.absenceStartTime = now, now
		p.book.removeExpired(now)
	}
	p.reportIsolation(len(links.relays)+len(links.tablets) > 0, now)
	p.updateOfflineSchedule(now)
	p.probeSilentLinks(now)
	switch {
	case p.config.IsStatic:
		p.planSeedLinks(links.relays, now)
	case p.isRelay():
		p.dialMatching(now, func(entry *addressEntry) bool { return entry.isSeed || entry.isRelay() })
		p.shedLoad(links, now)
		p.requestDials(links.tablets, now)
		p.refreshMembers(links, now)
	default:
		p.planRelayLinks(links.relays, now)
		p.planPeerLinks(links, now)
		p.refreshMembers(links, now)
	}
	p.reportStatus(links, now)
	return p.wakeTime
}

// IsWithoutRelay reports whether the node has had no relay link for so long that it should seek other peers.
func (p *Planner) IsWithoutRelay(now time.Time) bool {
	return now.Sub(p.lastRelayTime) >= relayGracePeriod
}

// isDue reports whether deadline has passed. If not, Plan will run by then.
func (p *Planner) isDue(deadline, now time.Time) bool {
	if deadline.After(now) && deadline.Before(p.wakeTime) {
		p.wakeTime = deadline
	}
	return !deadline.After(now)
}

func (p *Planner) isRelay() bool { return p.config.Role == identity.RoleRelay }

// linkSet holds the open links by peer role.
type linkSet struct{ relays, tablets []*Link }

func (p *Planner) listOpenLinks() (links linkSet) {
	for _, link := range p.links {
		switch {
		case link.state != linkOpen:
		case link.isRelay():
			links.relays = append(links.relays, link)
		default:
			links.tablets = append(links.tablets, link)
		}
	}
	return links
}

// findUpstreamRelay returns the relay link that this tablet's tree follows, or nil.
func (p *Planner) findUpstreamRelay() *Link {
	if index := slices.IndexFunc(p.links, p.isFollowing); index >= 0 {
		return p.links[index]
	}
	return nil
}

func (p *Planner) isFollowing(link *Link) bool {
	return !p.isRelay() && link.isRelay() && link.state == linkOpen && link.report.IsUpstream
}

// addJitter returns a random duration from half of duration up to duration.
func (p *Planner) addJitter(duration time.Duration) time.Duration {
	return duration/2 + time.Duration(p.config.Random.Int64N(int64(duration/2)))
}

// computeBackoff returns first, doubled attemptCount times, capped at limit, with jitter.
func (p *Planner) computeBackoff(first, limit time.Duration, attemptCount int) time.Duration {
	return p.addJitter(min(first<<min(attemptCount, 20), limit))
}

func shuffleSlice[T any](random *rand.Rand, values []T) {
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}

func countMatching[T any](values []T, match func(T) bool) (count int) {
	for _, value := range values {
		if match(value) {
			count++
		}
	}
	return count
}

// filterSlice returns the matching values in a new slice.
func filterSlice[T any](values []T, match func(T) bool) (matching []T) {
	for _, value := range values {
		if match(value) {
			matching = append(matching, value)
		}
	}
	return matching
}
