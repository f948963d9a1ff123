package readiness

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/defect"
)

// These timeouts bound only the wait for optional peers: those that are not known to hold anything that this device
// has shown. The waits for required devices and for the remembered block count have no timeout (I13).
const (
	// inboundTimeout is how long peers get to dial a node that was down.
	inboundTimeout = 2500 * time.Millisecond
	// contactTimeout ends the wait for a seed that neither connects nor fails, and then freezes the set of contacts.
	contactTimeout = 5 * time.Second
	// absentPeerTimeout drops the target of an optional peer that has disconnected.
	absentPeerTimeout = 15 * time.Second
	// InterruptedUploadTimeout is how long a node's answers wait for a tablet that has disconnected during an upload.
	InterruptedUploadTimeout = absentPeerTimeout
)

const (
	// A request through other devices may be lost, so it is repeated at an interval that doubles between these.
	minRequestInterval, maxRequestInterval = time.Second, 15 * time.Second
	// MaxPolledTablets is the most tablets that an answer names, and that a device asks at one time whether they have its missing blocks.
	MaxPolledTablets = 32
)

// maxRecoveriesPerRun is how often the marks of one other run can prove a rollback. A run that has ended raises
// no epoch, so one that outranks each recovery belongs to another running device with this name.
const maxRecoveriesPerRun = 2

// Durable is the part of a Machine that survives a restart.
type Durable struct {
	State State
	Epoch uint64
}

// Config configures a Machine.
type Config struct {
	Durable
	// Record is as it was at the start of this run.
	Record Record
	RunID  uint64
	// StartCount is the number of merged blocks at the start of this run.
	StartCount uint64
	// ExpectsInbound makes the machine wait for peers that dial this node.
	ExpectsInbound bool
	// ForceReady skips every wait, unless State is StateReady: an option that was left set must not hide a later rollback.
	ForceReady bool
}

// Input is what the replica knows at one moment.
type Input struct {
	Now         time.Time
	Peers       []Peer
	MergedCount uint64
	// UnmergedHeadCount counts the heads of a discarded state, and the own blocks on peers, that are not merged again. No other block makes up for those.
	UnmergedHeadCount uint64
	// HasTriedSeeds says that each address known at the start has connected or failed.
	HasTriedSeeds bool
	// IsRestoringWrites says that salvaged local writes may yet be merged without further blocks from peers.
	IsRestoringWrites bool
}

// Requests lists the devices to ask for their targets.
type Requests struct {
	// Direct are connected, and Routed are not.
	Direct, Routed []string
	// Uploading are connected, and are to answer once the uploads before their Answer.UploadCutoff have ended.
	Uploading []string
	// CrossesTablets says that the request for Routed must also reach the tablets that are connected to no relay.
	CrossesTablets bool
	// Page may be nil.
	Page *PageRequest
}

// Machine decides when a joining or recovering replica may serve data.
type Machine struct {
	config Config
	table  *Table
	phase  Phase
	// current has the state that peers and clients see, and saved the one on disk.
	current, saved Durable
	// remembered is the highest mark of an earlier run.
	remembered Mark
	// knowsSourceRelays says that Config.Record has survived all that the device is recovering from.
	knowsSourceRelays bool
	// generation increases whenever the answers to earlier requests become void.
	generation uint64
	// minEpoch is the Unix time of a forced start. That has heard no peer, and the clock exceeds the epochs that they remember.
	minEpoch uint64
	// recoveryCount counts the consecutive recoveries of this run from marks of the run recoveredRunID.
	recoveredRunID uint64
	recoveryCount  int
	// hasSharedName says that the run recoveredRunID is not an earlier one, but that of another running device.
	hasSharedName bool
	recovery
}

// recovery is the state of one catch-up.
type recovery struct {
	targets       []*target
	targetsByName map[string]*target
	// Update sets startedAt if it is zero. firstContactAt is zero without a contact.
	startedAt, firstContactAt time.Time
	// unreadyPeers have announced another state than StateReady, so they may become ready with this device's history alone.
	unreadyPeers map[string]bool
	// readyPeers were ready when they were last heard from, and are not revoked. One of them makes the targets of recovering peers insufficient.
	readyPeers map[string]bool
	// connectedAfter has, for each peer, the time of the last Update before its first connection, or the zero time.
	connectedAfter map[string]time.Time
	// isFinal says that the last Update found nothing left to receive from ready peers.
	isFinal         bool
	nextRequest     time.Time
	requestInterval time.Duration
	// unmergedHeadCount is from the last Input.
	unmergedHeadCount uint64
	// awaited is the result of ListAwaited.
	awaited []string
	// updatedAt is the time of the last Update.
	updatedAt time.Time
	repollState
	tabletPoll
}

// NewMachine returns the machine of the device that owns table.
func NewMachine(config Config, table *Table) *Machine {
	if config.StartCount == 0 {
		config.State = StateJoining
	}
	config.ForceReady = config.ForceReady && config.State != StateReady
	m := &Machine{config: config, table: table, current: config.Durable, saved: config.Durable}
	if config.State == StateReady {
		m.phase = PhaseReady
	}
	m.knowsSourceRelays = config.Record.IsComplete && config.State != StateReady
	m.ObserveMark(config.Record.Mark)
	m.ObserveMark(table.GetMark(table.owner.Name))
	return m
}

// GetPhase returns the result of the last Update.
func (m *Machine) GetPhase() Phase { return m.phase }

// GetCurrent returns the state and the epoch to announce.
func (m *Machine) GetCurrent() Durable { return m.current }

// IsProvisional returns the value of Answer.IsProvisional for this device.
func (m *Machine) IsProvisional() bool {
	return m.phase != PhaseReady && !m.isFinal && !defect.IsEnabled(defect.NoProvisionalAnswer)
}

// HasServed reports whether the device is known to have served data before.
func (m *Machine) HasServed() bool { return !m.remembered.IsZero() }

// ForceReady acts like Config.ForceReady from now on.
func (m *Machine) ForceReady() { m.config.ForceReady = m.config.ForceReady || m.phase != PhaseReady }

// KnowsSourceRelays returns the value of Record.IsComplete.
func (m *Machine) KnowsSourceRelays() bool { return m.phase == PhaseReady || m.knowsSourceRelays }

// GetRequestID identifies the requests whose answers are valid. An answer to another run may predate the loss of the disk.
func (m *Machine) GetRequestID() uint64 { return m.config.RunID + m.generation }

// ObserveMark takes a peer's mark of this device. If that proves a rollback, a ready machine starts to recover.
func (m *Machine) ObserveMark(mark Mark) {
	if mark.RunID == m.config.RunID || !mark.exceeds(m.remembered) {
		return
	}
	if m.phase == PhaseReady && mark.RunID == m.recoveredRunID && m.recoveryCount >= maxRecoveriesPerRun && mark.Epoch > m.current.Epoch {
		m.hasSharedName = true
		return
	}
	// The mark of a later run than the record's shows that the record was rolled back too.
	m.remembered, m.knowsSourceRelays = mark, m.knowsSourceRelays && mark.RunID == m.config.Record.Mark.RunID
	if own := m.table.byName[m.table.owner.Name]; m.table.mergeMark(own, mark) {
		m.table.recordChange(own)
	}
	if m.phase == PhaseReady && m.isRolledBack() && !m.config.ForceReady && !defect.IsEnabled(defect.NoRollbackCheck) {
		m.phase, m.current.State = PhaseContacting, StateRecovering
		m.generation++
	}
}

// HasSharedName reports whether the marks have shown that another running device has this one's name.
func (m *Machine) HasSharedName() bool { return m.hasSharedName }

func (m *Machine) isRolledBack() bool {
	return m.remembered.ProvesRollback(Mark{Epoch: m.current.Epoch, MergedCount: m.config.StartCount, RunID: m.config.RunID})
}

// GetUnsaved returns the state to make durable, and whether RecordSaved must be called with it.
func (m *Machine) GetUnsaved() (Durable, bool) {
	next := m.current
	if m.phase == PhaseSaving || m.phase == PhaseReady && m.config.ForceReady && m.isRolledBack() {
		next = Durable{StateReady, max(m.current.Epoch, m.remembered.Epoch, m.minEpoch) + 1}
	}
	return next, next != m.saved || m.phase == PhaseSaving
}

// RecordSaved reports that a result of GetUnsaved is durable. It takes effect unless that result has changed since.
func (m *Machine) RecordSaved(saved Durable) {
	m.saved = saved
	if next, _ := m.GetUnsaved(); next == saved && saved.State == StateReady {
		if m.recoveredRunID != m.remembered.RunID {
			m.recoveredRunID, m.recoveryCount = m.remembered.RunID, 0
		}
		m.recoveryCount++
		m.phase, m.current, m.recovery, m.knowsSourceRelays = PhaseReady, saved, recovery{}, false
	}
}

// AcceptsAnswer reports whether answer would become the target of its device.
func (m *Machine) AcceptsAnswer(answer Answer) bool {
	t := m.targetsByName[answer.Name]
	return t != nil && (t.isReplacedBy(answer) || t.endsUploads(answer))
}

// RecordAnswer makes an answer that AcceptsAnswer the target of its device.
// interruptedUploaders are the tablets that keep answer.HasMergedUploads from being set, if the device has named them.
func (m *Machine) RecordAnswer(answer Answer, interruptedUploaders ...string) {
	t := m.targetsByName[answer.Name]
	m.scheduleRepoll(t, answer, interruptedUploaders)
	// The first final answer of a run fixes the uploads to wait for, so that later ones cannot postpone readiness.
	if t.progress != ProgressUnanswered && t.RunID == answer.RunID && !t.IsProvisional {
		answer.UploadCutoff = min(answer.UploadCutoff, t.UploadCutoff)
	}
	t.Answer, t.progress = answer, ProgressFetching
	if e := m.table.byName[answer.Name]; e != nil {
		m.table.setRole(e, answer.IsRelay)
	}
	if answer.State != StateReady {
		delete(m.readyPeers, answer.Name)
	}
	if !answer.IsRelay {
		m.RecordMembers(nil, []string{answer.Name}, false)
	}
}

// GetTarget returns the answer of a device of Requests, and its progress. Before an answer, RunID is 0.
func (m *Machine) GetTarget(name string) (Answer, Progress) {
	if t := m.targetsByName[name]; t != nil {
		return t.Answer, t.progress
	}
	return Answer{}, ProgressUnanswered
}

// RecordFormerRelays takes the devices that a relay has seen change into tablets. A device's own answer overrides that.
func (m *Machine) RecordFormerRelays(names []string) {
	for _, name := range names {
		if t, e := m.targetsByName[name], m.table.byName[name]; e != nil && name != m.table.owner.Name && (t == nil || t.progress == ProgressUnanswered && !t.isContact) {
			if m.table.setRole(e, false); t != nil {
				t.IsRelay = false
			}
		}
	}
}

// RecordProgress reports the progress of the target that name has answered with.
func (m *Machine) RecordProgress(name string, progress Progress) {
	if t := m.targetsByName[name]; t != nil && t.progress != ProgressUnanswered {
		t.progress = progress
	}
}

// ListAwaited returns the required devices that delay readiness, sorted.
func (m *Machine) ListAwaited() []string { return slices.Clone(m.awaited) }

// GetAwaitedUploaders maps each device of ListAwaited that has an UploadCutoff to its Answer.Uploader. It is nil without one.
func (m *Machine) GetAwaitedUploaders() (uploaders map[string]string) {
	for _, name := range m.awaited {
		if t := m.targetsByName[name]; t.UploadCutoff != 0 {
			if uploaders == nil {
				uploaders = make(map[string]string)
			}
			uploaders[name] = t.Uploader
		}
	}
	return uploaders
}

// RecordStorageError takes from any answer of the device name whether failing commits keep its UploadCutoff open.
func (m *Machine) RecordStorageError(name string, hasStorageError bool) {
	if t := m.targetsByName[name]; t != nil {
		t.hasStorageError = hasStorageError
	}
}

// ListFailingRelays returns the devices of GetAwaitedUploaders whose last answer has reported a storage error.
func (m *Machine) ListFailingRelays() (names []string) {
	for _, name := range m.awaited {
		if t := m.targetsByName[name]; t.UploadCutoff != 0 && t.hasStorageError {
			names = append(names, name)
		}
	}
	return names
}

// CountBelowMark estimates how many blocks a replica with mergedCount lacks, of those that it is known to have shown and shared.
func (m *Machine) CountBelowMark(mergedCount uint64) uint64 {
	if m.phase == PhaseReady {
		return 0
	}
	return max(m.unmergedHeadCount, m.remembered.ReplicatedCount-min(m.remembered.ReplicatedCount, mergedCount))
}

// Update advances the machine, and returns the requests to send.
func (m *Machine) Update(input Input) Requests {
	if m.phase == PhaseReady {
		return Requests{}
	}
	if m.config.ForceReady && m.minEpoch == 0 {
		m.minEpoch = uint64(max(0, input.Now.Unix()))
	}
	m.recordConnections(input.Peers)
	m.updatedAt, m.unmergedHeadCount = input.Now, input.UnmergedHeadCount
	m.updateContacts(input)
	required := m.listRequired()
	m.repollRelays(required)
	m.phase = m.computePhase(input, required)
	m.isFinal = m.phase > PhaseContacting && m.hasSettledReadyContacts(input.Now)
	// While the contacts deliver, the targets that are being fetched delay nothing.
	m.awaited = nil
	for _, t := range required {
		if !t.isPassed() && (!t.isFetching() || m.phase > PhaseCatchingUp || t.isContact && t.isAbsent(input.Now)) {
			m.awaited = append(m.awaited, t.Name)
		}
	}
	for _, t := range m.targets {
		if m.table.owner.IsRelay && m.phase == PhaseBarrier && t.isNeighbour() && t.UploadCutoff != 0 {
			m.awaited = append(m.awaited, t.Name)
		}
	}
	if m.phase == PhaseBelowMark && !m.hasUnnamedTablets {
		for _, name := range m.updatePolled() {
			required, m.awaited = append(required, m.addTarget(name, false)), append(m.awaited, name)
		}
	}
	slices.Sort(m.awaited)
	requests := m.takeRequests(input, required)
	if m.phase == PhaseBelowMark {
		requests.Page = m.takePageRequest(input.Now)
	}
	return requests
}
