package readiness

import (
	"slices"
	"time"
)

// An upload that a device has stopped tracking may continue at any relay, also at one that has answered.
// So the barrier ends only with a round of answers in which every awaited upload was merged.

// maxRepollCount limits the rounds that disconnected tablets cause, since in a large fleet one is always leaving with unsent writes.
const maxRepollCount = 4

// scheduleRepoll sets t.repollAt if answer ends t.UploadCutoff without the uploads.
func (m *Machine) scheduleRepoll(t *target, answer Answer) {
	switch {
	case t.UploadCutoff == 0:
	case answer.RunID != t.RunID:
		// The new run knows of no upload until its tablets have reconnected.
		t.repollAt = m.updatedAt.Add(InterruptedUploadTimeout)
	case answer.UploadCutoff == 0 && !answer.HasMergedUploads && t.repollAt.IsZero() && m.repollCount < maxRepollCount:
		t.repollAt = m.updatedAt
	}
}

// repollRelays voids the answers of the required relays, once the current round has ended and a target's repollAt is due.
func (m *Machine) repollRelays(required []*target) {
	if !slices.ContainsFunc(required, func(t *target) bool { return !t.repollAt.IsZero() }) ||
		slices.ContainsFunc(required, func(t *target) bool { return t.UploadCutoff != 0 || t.repollAt.After(m.updatedAt) }) {
		return
	}
	m.generation++
	m.repollCount++
	// The answers in flight from all other peers are void too, as if their connections had ended.
	for _, t := range m.targets {
		t.asked.ConnectionID = 0
	}
	for _, t := range required {
		if t.repollAt = (time.Time{}); t.IsRelay {
			t.Answer, t.progress, t.asked, t.isRouted = Answer{Name: t.Name, IsRelay: true}, ProgressUnanswered, Peer{}, false
		}
	}
}
