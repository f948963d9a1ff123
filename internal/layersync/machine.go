package layersync

import (
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/download"
)

// stallTimeout is how long relays may be connected without sending a byte that the plan needs.
const stallTimeout = backoff.MaxConvergenceDelay

var retryPolicy = backoff.Policy{Min: time.Second, Max: download.MaxRetryDelay}

// Conditions are what the node knows of its sessions.
type Conditions struct {
	// MayStart allows a plan to become active, and MayContinue to remain so.
	MayStart, MayContinue bool
	// HasRelay says that a relay is connected, and HasSender that it is the one that has offered the plan.
	HasRelay, HasSender bool
	// IsDrained says that no peer's block can merge and no other state is being installed, as long as the fetches stay paused.
	IsDrained bool
	// HasUndecided says that the store waits for a peer's verdict on a version. IsDrained is then false.
	HasUndecided bool
	// IsCurrent says that the node has the blocks of its upstream, and HasOtherState that it has saved a part of a download by key ranges.
	IsCurrent, HasOtherState bool
	// TabletLead is the number of blocks that a connected tablet can supply, or 0 unless those are most of what the relay can.
	TabletLead uint64
}

// Status describes a catch-up by layers.
type Status struct {
	HasPlan bool
	// SenderName has offered the plan. It is empty after a restart.
	SenderName string
	// SavedBytes are durable. They may be those of a plan that has failed, since a later offer can have the same files.
	SavedBytes int64
	// HasFiles says that there is a plan, or that the files of one that has ended remain.
	HasFiles bool
	// ReceivedBytes of TotalBytes are stored. Both include the models.
	ReceivedBytes, TotalBytes int64
	// IsActive says that a relay continues the plan, or is awaited. IsInstalling says that all files have arrived.
	IsActive, IsInstalling bool
	// IsTryingTablets says that the plan is suspended for the blocks of a tablet, which may be faster.
	IsTryingTablets bool
}

type phase uint8

const (
	phaseNone phase = iota
	// phaseFetchingStart has a plan, whose fetch still brings the blocks up to its first layer. It ends with that fetch.
	phaseFetchingStart
	// phaseMerging pauses the fetches while the plan is active.
	phaseMerging
)

// progress is what the files and the values of a plan have reached.
type progress struct {
	savedBytes, receivedBytes, totalBytes int64
	// eventCount grows with each byte that arrives, and with each step of the merge.
	eventCount int64
	// awaitsRelay says that a file or a value is incomplete, and isRefused that all connected relays have refused a file.
	isComplete, awaitsRelay, isRefused bool
	// hasArrivals says that a relay has sent a byte of a file since the plan began.
	hasArrivals bool
}

// machine decides when a plan runs, pauses and ends. It takes the time as an argument, and does no I/O.
type machine struct {
	phase      phase
	senderName string
	conditions Conditions
	isActive   bool
	// isTruncated says that the plan has lost its last layers.
	isTruncated bool
	progress    progress
	// progressAt is the last change of progress.eventCount. Relays have since been connected for stallDuration, up to updatedAt.
	progressAt, updatedAt  time.Time
	startedAt, nextOfferAt time.Time
	stallDuration          time.Duration
	// failures delay the next offer, or the next attempt with a plan that the local disk has interrupted.
	failures backoff.Backoff
	// savedBytes are those of the saved plan, which need not be the current one.
	savedBytes int64
	hasFiles   bool
	// isExpired says that an erasure has ended since the plan began, so its files may have values that no other file has any more.
	isExpired bool
	trial     trial
}

func (m *machine) acceptsOffer(now time.Time) bool {
	return m.phase == phaseNone && m.failures.IsDue(now) && !now.Before(m.nextOfferAt)
}

// recordInstallation lets the next fetch take blocks after a whole plan that was offered a moment ago.
// The fleet has written little meanwhile, so one hole is enough.
func (m *machine) recordInstallation(now time.Time) {
	if m.failures.Reset(); m.senderName != "" && !m.isTruncated && now.Sub(m.startedAt) < stallTimeout {
		m.nextOfferAt = now.Add(download.SenderReturnTimeout)
	}
}

// start takes the offer of senderName at phaseFetchingStart, or a saved plan at phaseMerging.
func (m *machine) start(now time.Time, first phase, senderName string) {
	*m = machine{phase: first, senderName: senderName, isActive: true, startedAt: now, progressAt: now, updatedAt: now, failures: m.failures, savedBytes: m.savedBytes, hasFiles: true}
}

// update reports whether the worker has something new to act on.
func (m *machine) update(now time.Time, conditions Conditions) (hasChanged bool) {
	if m.pausesFetches() && conditions.HasRelay && m.progress.awaitsRelay {
		m.stallDuration += max(0, min(now.Sub(m.updatedAt), time.Second)) // A longer gap is a pause of this node.
	}
	isSuspended := m.trial.update(now, m.progress, m.pausesFetches() && conditions.HasRelay && m.progress.awaitsRelay, conditions.TabletLead)
	// Without a relay, a wait as long as that for the sender of any other state precedes the blocks of other tablets.
	isActive := m.phase != phaseNone && !isSuspended && conditions.MayContinue && (m.isActive || conditions.MayStart) && m.failures.IsDue(now) &&
		(conditions.HasRelay || now.Sub(m.progressAt) < download.SenderReturnTimeout || m.isActive && !m.progress.awaitsRelay && !conditions.HasUndecided)
	hasChanged = isActive != m.isActive || isActive && conditions.IsDrained && !m.conditions.IsDrained
	m.conditions, m.isActive, m.updatedAt = conditions, isActive, now
	return hasChanged
}

func (m *machine) pausesFetches() bool { return m.isActive && m.phase == phaseMerging }

func (m *machine) recordProgress(now time.Time, next progress) {
	if next.eventCount != m.progress.eventCount {
		m.progressAt, m.stallDuration = now, 0
	}
	next.hasArrivals = next.hasArrivals || m.progress.hasArrivals
	m.progress = next
}

// isUnavailable reports whether the node should take blocks or key ranges instead. Only a refusal by another relay than the sender is waited out.
func (m *machine) isUnavailable(now time.Time) bool {
	isRefused := m.progress.isRefused && m.conditions.HasRelay && (m.conditions.HasSender || now.Sub(m.progressAt) >= download.SenderReturnTimeout)
	return m.isActive && (isRefused || m.stallDuration >= stallTimeout)
}

// isAbandoned reports whether the files should go. Those of a plan that has ended go once the node has taken the state in another way.
func (m *machine) isAbandoned(now time.Time, timeout time.Duration, hasMergedSinceStart bool) bool {
	isReplaced := m.phase == phaseNone && (m.conditions.HasOtherState || m.conditions.IsCurrent && hasMergedSinceStart)
	return isReplaced || !m.isActive && (m.isExpired || m.conditions.IsCurrent && now.Sub(m.progressAt) > timeout)
}

// recordFailure lets the fetches go on, and delays the next attempt.
func (m *machine) recordFailure(now time.Time) {
	m.failures.RecordFailure(now, retryPolicy)
	m.isActive, m.progressAt, m.stallDuration = false, m.failures.GetDeadline(), 0
}

func (m *machine) end() {
	*m = machine{nextOfferAt: m.nextOfferAt, progressAt: m.progressAt, failures: m.failures, savedBytes: m.savedBytes, hasFiles: m.hasFiles, isExpired: m.isExpired}
}

func (m *machine) getStatus() Status {
	return Status{
		m.phase != phaseNone, m.senderName, m.savedBytes, m.hasFiles,
		m.progress.receivedBytes, m.progress.totalBytes, m.isActive, m.isActive && m.progress.isComplete, !m.trial.periodStart.IsZero(),
	}
}
