package readiness

import (
	"maps"
	"slices"
	"time"
)

// An upload that a device has stopped tracking may continue at any relay, also at one that has answered. So the wait for an upload
// ends only when it is merged, or when a whole round of answers has not met its tablet. Every other ending starts a further round.
// Only the tablets of the first round can cause any number, since in a large fleet some tablet is always leaving with unsent writes.

// maxUnexplainedEndings limits the rounds for a device that ends its cutoffs without naming the interrupted uploads.
// Every answer that passes through release 10de175 does that.
const maxUnexplainedEndings = 4

// maxLateAnswerRounds limits the rounds for relays that answer late, since over flaky links some relay does so in every round.
const maxLateAnswerRounds = 2

// maxOtherUploaderRounds limits the rounds for tablets outside movedUploaders, any of which may have forwarded or copied an awaited upload.
const maxOtherUploaderRounds = 4

// repollState is the part of recovery that follows uploads from one round to the next.
type repollState struct {
	// movedUploaders are the tablets whose awaited uploads have been interrupted.
	movedUploaders map[string]bool
	// hasUnnamedUploaders says that movedUploaders is incomplete, so that the next round counts as a first one.
	hasUnnamedUploaders bool
	// hasLateAnswer says that scheduleLateAnswerRepoll has scheduled the next round. lateAnswerRoundCount counts such rounds.
	hasLateAnswer        bool
	lateAnswerRoundCount int
	// hasOtherUploader says that a tablet outside movedUploaders has scheduled the next round. otherUploaderRoundCount counts such rounds.
	hasOtherUploader        bool
	otherUploaderRoundCount int
}

// ListMovedUploaders returns the tablets whose awaited uploads have been interrupted, in any order.
func (m *Machine) ListMovedUploaders() []string { return slices.Collect(maps.Keys(m.movedUploaders)) }

// scheduleRepoll sets t.repollAt if answer ends t.UploadCutoff without an awaited upload, or may omit an upload that has left the relay during this round.
func (m *Machine) scheduleRepoll(t *target, answer Answer, interruptedUploaders []string) {
	switch {
	case !t.unansweredSince.IsZero():
		// A relay reports an interrupted upload only in the same run, and for InterruptedUploadTimeout.
		if delay := m.updatedAt.Sub(t.unansweredSince); answer.Uptime != 0 && answer.Uptime <= delay {
			m.scheduleLateAnswerRepoll(t, m.updatedAt.Add(InterruptedUploadTimeout-answer.Uptime))
		} else if delay >= InterruptedUploadTimeout {
			m.scheduleLateAnswerRepoll(t, m.updatedAt)
		}
		t.unansweredSince = time.Time{}
	case t.UploadCutoff == 0 || !m.HasServed():
	case answer.RunID != t.RunID:
		// The new run knows of no upload until its tablets have reconnected.
		m.scheduleFullRepoll(t, m.updatedAt.Add(InterruptedUploadTimeout))
	case answer.UploadCutoff != 0 || answer.HasMergedUploads:
	case answer.HasGatewayRestart:
		m.scheduleFullRepoll(t, m.updatedAt)
	case len(interruptedUploaders) > 0:
		for _, name := range interruptedUploaders {
			if !t.isFollowUp || m.movedUploaders[name] {
				m.recordMovedUploader(t, name, m.updatedAt)
			} else if answer.LacksMovedUploads && m.otherUploaderRoundCount < maxOtherUploaderRounds {
				m.hasOtherUploader = true
				t.delayRepoll(m.updatedAt)
			}
		}
	case t.unexplainedEndingCount < maxUnexplainedEndings:
		t.unexplainedEndingCount++
		m.scheduleFullRepoll(t, m.updatedAt)
	}
}

func (m *Machine) scheduleFullRepoll(t *target, at time.Time) {
	m.hasUnnamedUploaders = true
	t.delayRepoll(at)
}

func (m *Machine) scheduleLateAnswerRepoll(t *target, at time.Time) {
	if m.lateAnswerRoundCount < maxLateAnswerRounds {
		m.hasLateAnswer = true
		m.scheduleFullRepoll(t, at)
	}
}

// recordUnansweredRelays sets target.unansweredSince, and schedules a round for the uploads to a relay that no longer has to answer.
func (m *Machine) recordUnansweredRelays(required []*target) {
	for _, t := range m.targets {
		if !t.unansweredSince.IsZero() && !slices.Contains(required, t) {
			m.scheduleLateAnswerRepoll(t, t.unansweredSince.Add(InterruptedUploadTimeout))
			t.unansweredSince = time.Time{}
		}
	}
	// Any relay becomes required, with the answer that it has given, if a source relay is lost.
	hasAnswer := slices.ContainsFunc(m.targets, func(t *target) bool { return t.IsRelay && t.progress != ProgressUnanswered })
	for _, t := range required {
		if hasAnswer && t.IsRelay && t.progress == ProgressUnanswered && t.unansweredSince.IsZero() {
			t.unansweredSince = m.updatedAt
		}
	}
}

func (m *Machine) recordMovedUploader(t *target, name string, at time.Time) {
	m.movedUploaders[name] = true
	t.delayRepoll(at)
}

func (t *target) delayRepoll(at time.Time) {
	if at.After(t.repollAt) {
		t.repollAt = at
	}
}

// recordDepartures schedules a round for the uploads to a device that need not answer again, and for those to this relay.
func (m *Machine) recordDepartures(now time.Time) {
	for _, t := range m.targets {
		hadLeft := t.hasLeft
		t.hasLeft = t.isNeighbour() && t.isAbsent(now)
		if t.hasLeft && !hadLeft && m.table.owner.IsRelay && t.progress != ProgressReached {
			m.recordMovedUploader(t, t.Name, t.lastSeen.Add(InterruptedUploadTimeout))
		}
		switch {
		case t.UploadCutoff == 0:
		case t.hasLeft:
			t.UploadCutoff = 0
			m.scheduleFullRepoll(t, now)
		case m.table.isRevoked(t.Name):
			t.UploadCutoff = 0
			m.scheduleFullRepoll(t, now.Add(InterruptedUploadTimeout))
		}
	}
}

// hasAwaitedCutoff reports whether the barrier waits for uploads to the device. A relay's neighbours are not required, and count while present.
func (t *target) hasAwaitedCutoff(required []*target) bool {
	return t.UploadCutoff != 0 && (t.isNeighbour() || slices.Contains(required, t))
}

// awaitsUploads reports whether a cutoff is open, or a further round is scheduled.
func (m *Machine) awaitsUploads(required []*target) bool {
	return m.hasBarrier() && slices.ContainsFunc(m.targets, func(t *target) bool { return t.hasAwaitedCutoff(required) || !t.repollAt.IsZero() })
}

// repollRelays voids the answers of the required relays, once the current round has ended and a target's repollAt is due.
func (m *Machine) repollRelays(required []*target) {
	if !m.hasBarrier() {
		return
	}
	m.recordDepartures(m.updatedAt)
	m.recordUnansweredRelays(required)
	if !slices.ContainsFunc(m.targets, func(t *target) bool { return !t.repollAt.IsZero() }) ||
		slices.ContainsFunc(m.targets, func(t *target) bool { return t.hasAwaitedCutoff(required) || t.repollAt.After(m.updatedAt) }) {
		return
	}
	m.generation++
	// The answers in flight from all other peers are void too, as if their connections had ended.
	for _, t := range m.targets {
		t.repollAt, t.unansweredSince, t.asked.ConnectionID = time.Time{}, time.Time{}, 0
	}
	for _, t := range required {
		if t.IsRelay {
			t.isFollowUp = !m.hasUnnamedUploaders && (t.isFollowUp || t.progress != ProgressUnanswered && !t.IsProvisional)
			t.Answer, t.progress, t.asked, t.isRouted = Answer{Name: t.Name, IsRelay: true}, ProgressUnanswered, Peer{}, false
		}
	}
	if m.hasLateAnswer {
		m.lateAnswerRoundCount++
	}
	if m.hasOtherUploader {
		m.otherUploaderRoundCount++
	}
	m.hasUnnamedUploaders, m.hasLateAnswer, m.hasOtherUploader = false, false, false
}
