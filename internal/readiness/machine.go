package readiness

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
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
	Connections []Connection
	MergedCount uint64
	CheckHeads  HeadChecker
	// OwnBlocksOnPeers counts the device's own blocks that a connected peer has merged, and this replica has not.
	OwnBlocksOnPeers uint64
	// HasTriedSeeds says that each address known at the start has connected or failed.
	HasTriedSeeds bool
	// IsRestoringWrites says that the writes of a retired store may yet be merged without further blocks from peers.
	IsRestoringWrites bool
}

// Request has questions for devices that need not be connected. Their answers also have the rows of Selection.
type Request struct {
	Questions []Question
	Selection RowSelection
}

// Machine decides when a joining or recovering replica may serve data.
type Machine struct {
	config Config
	table  *Table
	phase  Phase
	// current has the state that peers and clients see, and saved the one on disk.
	current, saved Durable
	incarnationID  uint64
	// hasSaved is false until the first RecordSaved of a run that has not started ready.
	hasSaved bool
	// hasServed is set by MarkServed.
	hasServed bool
	// remembered is the highest mark of an earlier run.
	remembered Mark
	// shownHeads is Record.ShownHeads while nothing contradicts it. hasShownHeads says that they are merged.
	shownHeads    []block.Ref
	hasShownHeads bool
	tags          tagSource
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
	// startedAt and updatedAt are the times of the first and the last Update.
	startedAt, updatedAt time.Time
	// waitStartedAt is the time at which the last PhaseWaiting began.
	waitStartedAt time.Time
	catchUp       catchUp
	wait          wait
	// ownBlocksOnPeers is from the last Input.
	ownBlocksOnPeers uint64
}

func makeRecovery() recovery {
	return recovery{
		catchUp: catchUp{readyPeers: make(map[string]bool)},
		wait:    wait{statuses: make(map[string]deviceStatus), settled: make(map[Contact]bool)},
	}
}

// NewMachine returns the machine of the device that owns table.
func NewMachine(config Config, table *Table) *Machine {
	if config.StartCount == 0 {
		config.State = StateJoining
	}
	config.ForceReady = config.ForceReady && config.State != StateReady
	m := &Machine{config: config, table: table, current: config.Durable, saved: config.Durable, recovery: makeRecovery()}
	if config.State == StateReady {
		// A start in a recovery draws an incarnation, since the disk may be an image whose incarnation has served since.
		m.phase, m.incarnationID, m.hasSaved = PhaseReady, config.Record.IncarnationID, true
	} else if !table.owner.IsRelay {
		// A relay has lost the marks and rows of the fleet with its index.
		m.shownHeads = config.Record.ShownHeads
	}
	if m.incarnationID == 0 {
		m.DrawIncarnation()
	}
	m.ObserveMark(config.Record.Mark)
	m.ObserveMark(table.GetMark(table.owner.Name))
	return m
}

// DrawIncarnation makes the earlier sessions of this device those of a lost incarnation.
func (m *Machine) DrawIncarnation() {
	digest := computeDigest(codec.AppendUints(appendText(nil, m.table.owner.Name), m.config.RunID, m.config.Record.IncarnationID, m.incarnationID))
	m.incarnationID = max(1, uint64(uint32(digest)))
}

// GetIncarnationID returns the ID of the current incarnation.
func (m *Machine) GetIncarnationID() uint64 { return m.incarnationID }

// GetPhase returns the result of the last Update.
func (m *Machine) GetPhase() Phase { return m.phase }

// GetCurrent returns the state and the epoch to announce.
func (m *Machine) GetCurrent() Durable { return m.current }

// HasServed reports whether the device is known to have served data before.
func (m *Machine) HasServed() bool {
	return m.hasServed || !m.remembered.IsZero() || slices.ContainsFunc(m.table.rows.GetRows(m.table.owner.Name).Rows, func(row Row) bool { return row.HasServed })
}

// MarkServed makes HasServed hold without a mark or a row, for a device that knows it from another source.
func (m *Machine) MarkServed() { m.hasServed = true }

// ForceReady acts like Config.ForceReady from now on.
func (m *Machine) ForceReady() { m.config.ForceReady = m.config.ForceReady || m.phase != PhaseReady }

// GetShownHeads returns the value of Record.ShownHeads for a running device.
func (m *Machine) GetShownHeads() []block.Ref { return m.shownHeads }

// ListStrandedHeads returns the shown heads if the catch-up has not brought them, every relay is ready and has nothing further,
// and only tablets that do not answer are awaited. Otherwise it returns nil.
func (m *Machine) ListStrandedHeads() []block.Ref {
	if m.phase != PhaseWaiting || m.hasShownHeads || m.ownBlocksOnPeers > 0 || m.updatedAt.Sub(m.waitStartedAt) < contactTimeout || m.CountUnmergedHeads() > 0 {
		return nil
	}
	isPendingRelay := func(d *awaitedDevice) bool {
		return d.IsRelay && (d.progress != ProgressReached || d.State != StateReady)
	}
	if len(m.wait.listDevices(isPendingRelay)) > 0 || len(m.wait.listDevices(func(d *awaitedDevice) bool { return d.IsRelay })) == 0 {
		return nil
	}
	return m.shownHeads
}

// ReplaceShownHeads takes merged heads whose history has the effects of every block up to the result of ListStrandedHeads.
func (m *Machine) ReplaceShownHeads(heads []block.Ref) {
	if m.hasShownHeads = true; m.shownHeads != nil && limitHeads(heads) != nil {
		m.shownHeads = heads
	}
}

// ObserveMark takes a peer's mark of this device. If that proves a rollback, a ready machine starts to recover.
func (m *Machine) ObserveMark(mark Mark) {
	if mark.RunID == m.config.RunID || !mark.exceeds(m.remembered) {
		return
	}
	if m.phase == PhaseReady && mark.RunID == m.recoveredRunID && m.recoveryCount >= maxRecoveriesPerRun && mark.Epoch > m.current.Epoch {
		m.hasSharedName = true
		return
	}
	if m.remembered = mark; mark.comparePosition(m.config.Record.Mark) > 0 {
		m.shownHeads = nil // The record was rolled back too.
	}
	if own := m.table.byName[m.table.owner.Name]; m.table.mergeMark(own, mark) {
		m.table.recordChange(own)
	}
	if m.phase == PhaseReady && m.isRolledBack() && !m.config.ForceReady && !defect.IsEnabled(defect.NoRollbackCheck) {
		m.phase, m.current.State = PhaseContacting, StateRecovering
		m.DrawIncarnation()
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
		next.State, next.Epoch = StateReady, max(m.current.Epoch, m.remembered.Epoch, m.minEpoch)+1
	}
	return next, next != m.saved || !m.hasSaved || m.phase == PhaseSaving
}

// RecordSaved reports that a result of GetUnsaved is durable. It takes effect unless that result has changed since.
func (m *Machine) RecordSaved(saved Durable) {
	m.saved, m.hasSaved = saved, true
	if next, _ := m.GetUnsaved(); next == saved && saved.State == StateReady {
		if m.recoveredRunID != m.remembered.RunID {
			m.recoveredRunID, m.recoveryCount = m.remembered.RunID, 0
		}
		m.recoveryCount++
		m.phase, m.current, m.recovery, m.shownHeads = PhaseReady, saved, makeRecovery(), nil
	}
}

// findTarget returns nil unless the device name still owes an answer with tag.
func (m *Machine) findTarget(name string, tag uint64) *target {
	if d := m.wait.devices[name]; d != nil && d.Tag == tag {
		return &d.target
	}
	if s := m.catchUp.findSource(name); s != nil && s.Tag == tag {
		return &s.target
	}
	return nil
}

// AcceptsAnswer reports whether the question of answer is still valid.
func (m *Machine) AcceptsAnswer(answer Answer) bool {
	return m.findTarget(answer.Name, answer.Tag) != nil
}

// RecordAnswer takes an answer that AcceptsAnswer, after its rows have joined the table.
func (m *Machine) RecordAnswer(answer Answer, heads []block.Ref) {
	t := m.findTarget(answer.Name, answer.Tag)
	if e := m.table.byName[answer.Name]; e != nil {
		m.table.setRole(e, answer.IsRelay)
	}
	if answer.State != StateReady {
		delete(m.catchUp.readyPeers, answer.Name)
	}
	if d := m.wait.devices[answer.Name]; d != nil && t == &d.target {
		m.wait.recordStatus(answer)
		answer.IsRelay = d.IsRelay // The question stays the same.
	}
	if t.recordAnswer(answer, heads); m.phase > PhaseWaiting {
		m.phase = PhaseWaiting // A save in progress must not end the recovery.
	}
}

// RecordRelays takes the relays that an answer has named, and those that a relay has seen change into tablets. A device's own answer overrides that.
func (m *Machine) RecordRelays(relays, formerRelays []string) {
	for _, name := range relays {
		m.table.AddRelay(name)
	}
	for _, name := range formerRelays {
		_, hasAnswered := m.wait.statuses[name]
		if e := m.table.byName[name]; e != nil && name != m.table.owner.Name && !hasAnswered && m.catchUp.findSource(name) == nil {
			m.table.setRole(e, false)
		}
	}
}

// ListUnmergedHeads returns at most limit unmerged heads of each target.
func (m *Machine) ListUnmergedHeads(limit int) (heads []block.Ref) {
	for _, t := range m.listTargets() {
		heads = append(heads, t.unmerged[:min(len(t.unmerged), limit)]...)
	}
	return heads
}

// CountUnmergedHeads returns the total of all targets.
func (m *Machine) CountUnmergedHeads() (count int) {
	for _, t := range m.listTargets() {
		count += len(t.unmerged)
	}
	return count
}

func (m *Machine) listTargets() (targets []*target) {
	for _, s := range m.catchUp.sources {
		targets = append(targets, &s.target)
	}
	for _, name := range slices.Sorted(maps.Keys(m.wait.devices)) {
		targets = append(targets, &m.wait.devices[name].target)
	}
	return targets
}

// ListAwaited returns the relays and holders that delay readiness, sorted. While a source delivers, heads that are being fetched delay nothing.
func (m *Machine) ListAwaited() []string {
	if m.phase > PhaseAwaitingWrites || !m.needsWait() {
		return nil
	}
	isDelivering := slices.ContainsFunc(m.catchUp.sources, func(s *source) bool { return s.progress < ProgressUnreachable && !s.isAbsent(m.updatedAt) })
	return m.wait.listPending(m.phase == PhaseWaiting || !isDelivering)
}

// HasAnsweredUnready reports whether the last answer of the device name to this recovery came from a node that is not ready.
func (m *Machine) HasAnsweredUnready(name string) bool {
	status, hasAnswered := m.wait.statuses[name]
	return hasAnswered && !status.isReady
}

// CountBelowMark estimates how many blocks a replica with mergedCount lacks, of those that it is known to have shown and shared.
func (m *Machine) CountBelowMark(mergedCount uint64) uint64 {
	if m.phase == PhaseReady {
		return 0
	}
	return max(m.ownBlocksOnPeers, m.remembered.ReplicatedCount-min(m.remembered.ReplicatedCount, mergedCount))
}

// Update advances the machine. It returns the questions for connected sources, and the request for relays and holders.
func (m *Machine) Update(input Input) (sourceQuestions []Question, request Request) {
	if m.phase == PhaseReady {
		return nil, Request{}
	}
	if m.config.ForceReady && m.minEpoch == 0 {
		m.minEpoch = uint64(max(0, input.Now.Unix()))
	}
	if m.startedAt.IsZero() {
		m.startedAt = input.Now
	}
	m.updatedAt, m.ownBlocksOnPeers = input.Now, input.OwnBlocksOnPeers
	if m.shownHeads != nil && !m.hasShownHeads {
		_, progress := input.CheckHeads("", m.shownHeads)
		m.hasShownHeads = progress == ProgressReached
	}
	if sourceQuestions = m.catchUp.update(input, m.table.owner, &m.tags); m.needsWait() {
		m.wait.update(m.table, m.incarnationID, input.CheckHeads, &m.tags)
		request = m.wait.takeRequest(input, m.table.rows)
	}
	if m.phase != PhaseWaiting {
		m.waitStartedAt = input.Now
	}
	m.phase = m.computePhase(input)
	return sourceQuestions, request
}
