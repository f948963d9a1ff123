package readiness

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/defect"
)

// Progress says how much of a peer's target this replica has merged. A target is the peer's
// history at the moment of its answer. It is frozen, so that live writes cannot outrun it.
type Progress uint8

// The stages of a target.
const (
	ProgressUnanswered Progress = iota
	ProgressFetching
	// ProgressAmbiguous means that a hole may hide one of the heads, so that no lookup can find it. Later heads of the peer replace them.
	ProgressAmbiguous
	// ProgressUnreachable means that the peer itself can send the rest neither as blocks nor as state.
	ProgressUnreachable
	ProgressReached
)

// Peer describes a connection.
type Peer struct {
	Name    string
	IsRelay bool
	// ConnectionID differs for each connection of this run, and is not 0.
	ConnectionID uint64
	// HasAnnounced says that the remaining fields are set.
	HasAnnounced bool
	RunID, Epoch uint64
	State        State
	// IsProvisional is as in Answer.
	IsProvisional bool
	// IsFull says that the peer has no room for further blocks.
	IsFull bool
	// HeadsDigest changes with the peer's heads.
	HeadsDigest string
	// HasMark says that the peer remembers an earlier run of this device.
	HasMark bool
}

// Answer identifies the device that has named a target.
type Answer struct {
	Name    string
	IsRelay bool
	RunID   uint64
	State   State
	// IsProvisional says that the device is not ready, and may still receive blocks from ready peers that only it can reach.
	IsProvisional bool
	// IsDirect says that the request passed through no other device.
	IsDirect bool
	// UploadCutoff is 0 unless the device has yet to merge blocks that its tablets had announced. Only that run can interpret it.
	UploadCutoff uint64
	// HasMergedUploads says that the device has merged every upload before the UploadCutoff of its previous answer.
	HasMergedUploads bool
	// HasGatewayRestart says that a tablet has restarted while it was forwarding one of those uploads, at least InterruptedUploadTimeout ago.
	HasGatewayRestart bool
	// LacksMovedUploads says that the answer has interrupted uploads, and that this replica may lack history of a tablet in ListMovedUploaders.
	LacksMovedUploads bool
	// Uploader is the tablet with the oldest upload before UploadCutoff, at the time of the answer.
	Uploader string
	// Uptime is the age of the run, or 0 unless the device is a relay that has started within InterruptedUploadTimeout.
	Uptime time.Duration
}

type target struct {
	Answer
	progress Progress
	// isContact says that the peer was connected in time for the replica to wait for it. hasMark is as in Peer.
	isContact, hasMark bool
	// isLate says that the peer is a contact only because it remembers this device.
	isLate bool
	// isReadyContact says that the contact was ready when it was last connected.
	isReadyContact bool
	// lastSeen is when the peer was last connected. Update sets it if it is zero.
	lastSeen time.Time
	// asked is the peer at its last Update. If that called for a better target, a direct request has been sent.
	asked   Peer
	askedAt time.Time
	// isRouted says that the device has been asked through other devices.
	isRouted bool
	// repollAt is the earliest time for repollRelays, or zero unless an awaited upload has ended unmerged.
	repollAt time.Time
	// unansweredSince is zero unless the device is a required relay without an answer in this round, and any other relay has had one since then.
	unansweredSince time.Time
	// isFollowUp says that the current round asks the device only for the sake of repollState.movedUploaders.
	isFollowUp             bool
	unexplainedEndingCount int
	// hasLeft says that the device is a neighbour, and was absent at the last Update.
	hasLeft bool
	// hasStorageError is from the device's last answer, whether or not that was accepted.
	hasStorageError bool
}

// isNeighbour reports whether the device is a tablet that has connected, and remembers this one.
func (t *target) isNeighbour() bool { return t.hasMark && !t.IsRelay }

// makeAnswer returns the answer that the peer would give.
func (p Peer) makeAnswer() Answer {
	return Answer{Name: p.Name, IsRelay: p.IsRelay, RunID: p.RunID, State: p.State, IsProvisional: p.IsProvisional, IsDirect: true}
}

// isReplacedBy reports whether answer names a better target. Live writes alone never make
// it so. A new run of the peer may have another disk, without the old target.
func (t *target) isReplacedBy(answer Answer) bool {
	return t.progress == ProgressUnanswered || t.progress == ProgressAmbiguous || answer.RunID != t.RunID || answer.State > t.State ||
		answer.IsDirect && !t.IsDirect || t.IsProvisional && !answer.IsProvisional
}

// endsUploads reports whether answer includes the uploads that the target lacks.
func (t *target) endsUploads(answer Answer) bool {
	return t.UploadCutoff != 0 && answer.UploadCutoff == 0
}

// isCurrent reports whether the peer would not name a better target on its connection.
func (t *target) isCurrent() bool {
	return !t.asked.HasAnnounced || !t.isReplacedBy(t.asked.makeAnswer())
}

func (t *target) isFetching() bool {
	return t.progress == ProgressFetching || t.progress == ProgressAmbiguous
}

// isPassed reports whether the barrier needs nothing more from the device. A relay stands for its tablets only with a final answer.
func (t *target) isPassed() bool {
	return t.progress == ProgressReached && (!t.IsRelay || !t.IsProvisional) && t.UploadCutoff == 0 && t.repollAt.IsZero()
}

// isAbsent reports whether the peer has been disconnected for longer than a redial takes.
func (t *target) isAbsent(now time.Time) bool {
	absence := now.Sub(t.lastSeen)
	return absence >= absentPeerTimeout || t.progress == ProgressUnanswered && absence >= inboundTimeout
}

func (m *Machine) addTarget(name string, isRelay bool) *target {
	t := m.targetsByName[name]
	if t == nil {
		t = &target{Answer: Answer{Name: name, IsRelay: isRelay}}
		m.targets, m.targetsByName[name] = append(m.targets, t), t
	}
	return t
}

// updateContacts adds the peers that have data. A joining peer may have any part of the history, so it is no contact.
func (m *Machine) updateContacts(input Input) {
	now := input.Now
	if m.startedAt.IsZero() {
		m.startedAt, m.targetsByName, m.unreadyPeers = now, make(map[string]*target), make(map[string]bool)
		m.readyPeers, m.movedUploaders = make(map[string]bool), make(map[string]bool)
		m.RecordMembers(nil, m.table.ListTabletsAfter("", RelayCapacity), false)
	}
	for _, t := range m.targets {
		if t.lastSeen.IsZero() {
			t.lastSeen = now
		}
	}
	for _, peer := range input.Peers {
		// A final answer is void once a further ready peer has reached its device.
		if t := m.targetsByName[peer.Name]; t != nil && peer.IsProvisional && !t.asked.IsProvisional {
			t.IsProvisional = true
		}
		if peer.HasAnnounced && peer.State != StateReady {
			m.unreadyPeers[peer.Name] = true
			delete(m.readyPeers, peer.Name)
		}
		if !peer.HasAnnounced || peer.State == StateJoining {
			continue
		}
		if peer.State == StateReady {
			m.readyPeers[peer.Name] = true
		}
		if m.firstContactAt.IsZero() {
			m.firstContactAt = now
		}
		// A tablet that remembers this device always counts: those are finitely many, and each has one frozen target.
		if t := m.targetsByName[peer.Name]; t != nil && t.isContact || peer.HasMark && !peer.IsRelay || m.acceptsContact(now, peer) {
			if t = m.addTarget(peer.Name, peer.IsRelay); !t.isContact {
				t.isLate = !m.acceptsContact(now, peer)
			}
			t.isContact, t.isReadyContact, t.hasMark, t.lastSeen = true, peer.State == StateReady, t.hasMark || peer.HasMark, now
		}
	}
	maps.DeleteFunc(m.readyPeers, func(name string, _ bool) bool { return m.table.isRevoked(name) })
}

// acceptsContact freezes the contacts after contactTimeout, or new peers would postpone readiness for ever.
// A later peer still counts while no ready contact is present, and a relay while no ready relay is.
func (m *Machine) acceptsContact(now time.Time, peer Peer) bool {
	return now.Sub(m.firstContactAt) <= contactTimeout || !slices.ContainsFunc(m.targets, func(t *target) bool {
		return t.isReadyContact && !t.isAbsent(now) && (t.IsRelay || !peer.IsRelay)
	})
}

// recordConnections runs before Update changes updatedAt.
func (m *Machine) recordConnections(peers []Peer) {
	if m.connectedAfter == nil {
		m.connectedAfter = make(map[string]time.Time)
	}
	for _, peer := range peers {
		if _, found := m.connectedAfter[peer.Name]; !found {
			m.connectedAfter[peer.Name] = m.updatedAt
		}
	}
}

// AcceptsSharedHeads reports whether the target of an answer that AcceptsAnswer may omit the writes that were unsent onlineMilliseconds
// before it. That moment must be within this recovery, so that the device cannot have shown them. An ambiguous target needs the latest heads.
func (m *Machine) AcceptsSharedHeads(answer Answer, onlineMilliseconds uint64) bool {
	t, elapsed := m.targetsByName[answer.Name], m.connectedAfter[answer.Name].Sub(m.startedAt)
	return t.isLate && answer.IsDirect && t.progress != ProgressAmbiguous && onlineMilliseconds < uint64(max(0, elapsed.Milliseconds()))
}

// hasBarrier reports whether the device waits for more than its contacts.
func (m *Machine) hasBarrier() bool {
	hasTimedOut := defect.IsEnabled(defect.BarrierTimeout) && m.updatedAt.Sub(m.startedAt) > 5*time.Minute
	return m.HasServed() && !defect.IsEnabled(defect.NoBarrier) && !hasTimedOut
}

// listRequired returns the targets of the devices that may hold what this one has shown. A relay does not require its tablets:
// one of hundreds is always leaving with unsent writes, and one with a lost block must not block it (I11).
func (m *Machine) listRequired() (required []*target) {
	if !m.hasBarrier() {
		return nil
	}
	for _, name := range m.listRequiredRelays() {
		required = append(required, m.addTarget(name, true))
	}
	for _, t := range m.targets {
		if t.isNeighbour() && !m.table.owner.IsRelay && !m.table.isRevoked(t.Name) {
			required = append(required, t)
		}
	}
	return required
}

// listRequiredRelays returns the source relays if those are known. One that is revoked, has become a tablet or has lost its
// own disk no longer offers what it had, and any relay may have received that from it.
func (m *Machine) listRequiredRelays() []string {
	sources := m.config.Record.SourceRelays
	if m.knowsSourceRelays && !slices.ContainsFunc(sources, func(name string) bool {
		t := m.targetsByName[name]
		return m.table.isRevoked(name) || m.table.isTablet(name) || t != nil && t.progress != ProgressUnanswered && t.State != StateReady
	}) {
		return sources
	}
	return m.table.ListRelays()
}

// takeRequests asks each connected contact or required device once per connection and state, and for an ambiguous target once per change
// of its heads. The other required devices are asked periodically, also after an answer: one that has lost its disk names a new target.
func (m *Machine) takeRequests(input Input, required []*target) (requests Requests) {
	isConnected := make(map[*target]bool)
	for _, peer := range input.Peers {
		t := m.targetsByName[peer.Name]
		if t == nil || !peer.HasAnnounced || !t.isContact && !slices.Contains(required, t) {
			continue
		}
		if isConnected[t] = true; t.progress != ProgressAmbiguous {
			peer.HeadsDigest = ""
		}
		// A peer can be provisional for a moment between two announcements, so no further one follows such an answer.
		// Nor does the peer change when a routed answer, which ends its uploads, replaces its direct one.
		isStale := t.IsProvisional && !peer.IsProvisional || t.progress != ProgressUnanswered && !t.IsDirect
		isRetryDue := isStale && input.Now.Sub(t.askedAt) >= minRequestInterval
		if t.isReplacedBy(peer.makeAnswer()) && (t.asked != peer || isRetryDue) {
			requests.Direct, t.askedAt = append(requests.Direct, peer.Name), input.Now
		} else if t.hasAwaitedCutoff(required) && input.Now.Sub(t.askedAt) >= minRequestInterval {
			requests.Uploading, t.askedAt = append(requests.Uploading, peer.Name), input.Now
		}
		// The earlier requests may have been lost for want of this connection, so their backoff starts over.
		if soon := input.Now.Add(minRequestInterval); t.asked.ConnectionID != peer.ConnectionID && m.nextRequest.After(soon) {
			m.nextRequest, m.requestInterval = soon, minRequestInterval
		}
		t.asked = peer
	}
	for _, t := range required {
		if !isConnected[t] && !t.isPassed() {
			requests.Routed = append(requests.Routed, t.Name)
			requests.CrossesTablets = requests.CrossesTablets || !t.IsRelay && (!m.isLargeFleet() || len(m.table.relays) == 0)
		}
	}
	isNew := slices.ContainsFunc(required, func(t *target) bool { return !isConnected[t] && !t.isRouted })
	switch {
	case len(requests.Routed) == 0 || len(isConnected) == 0 || !isNew && len(requests.Direct) == 0 && input.Now.Before(m.nextRequest):
		return Requests{Direct: requests.Direct, Uploading: requests.Uploading}
	case isNew:
		m.requestInterval = minRequestInterval
	default:
		m.requestInterval = min(max(2*m.requestInterval, minRequestInterval), maxRequestInterval)
	}
	m.nextRequest = input.Now.Add(m.requestInterval)
	for _, t := range required {
		t.isRouted = t.isRouted || !isConnected[t]
	}
	return requests
}
