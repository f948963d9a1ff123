package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A replica that is not ready asks devices for their heads, and tells the readiness machine when it has merged them.

// maxPendingHeads limits the unmerged heads of all targets. Past it a routed answer is dropped.
const maxPendingHeads = 4 * wire.MaxTargetHeads

// maxDelayedAnswers limits the answers that wait for an fsync. The origin repeats a question that is dropped.
const maxDelayedAnswers = 4096

// partialAnswer has the parts of an answer that have arrived.
type partialAnswer struct {
	readiness.Answer
	partCount, nextPart int
	heads               []block.Ref
}

// checkHeads is a readiness.HeadChecker.
func (r *Replica) checkHeads(now time.Time, name string, heads []block.Ref) ([]block.Ref, readiness.Progress) {
	for len(heads) > 0 && r.isMerged(heads[0]) {
		heads = heads[1:]
	}
	if len(heads) == 0 {
		return nil, readiness.ProgressReached
	}
	if s := r.sessionsByName[name]; s != nil && s.isBlockedByGap(now, heads, r.readiness.machine.HasServed()) {
		return heads, readiness.ProgressUnreachable
	}
	if r.isMergeUnknown(heads[0]) || r.store.MayHideClonedBlock(heads[0]) {
		return heads, readiness.ProgressAmbiguous
	}
	return heads, readiness.ProgressFetching
}

// requestHeads sends the results of readiness.Machine.Update.
func (r *Replica) requestHeads(sourceQuestions []readiness.Question, request readiness.Request) {
	m := wire.HeadsRequest{RunID: r.config.RunID, RelayDigest: r.devices.table.GetRelayDigest(), HeadDigest: r.store.View().Digest()}
	for _, question := range sourceQuestions {
		s := r.sessionsByName[question.Name]
		if s.exchangesDevices() {
			// A relay without the marks of its peer would take a wiped tablet for a new one. The answer follows the differing records.
			s.sendSummary(false)
		}
		m.Questions = []readiness.Question{question}
		s.queue(&m)
	}
	m.Selection = request.Selection
	var routed []readiness.Question
	for _, question := range request.Questions {
		if s := r.sessionsByName[question.Name]; s != nil && s.hasAnnounced() {
			m.Questions = []readiness.Question{question}
			s.queueForwarded(&m)
		} else {
			routed = append(routed, question)
		}
	}
	for m.Questions = range slices.Chunk(routed, wire.MaxQuestions) {
		r.routeRequest(&m)
	}
}

// answerQuestion may stay silent, since the origin of a recovery repeats its questions for as long as it waits.
func (s *Session) answerQuestion(request *wire.HeadsRequest, question readiness.Question) {
	r, machine := s.replica, s.replica.readiness.machine
	isRecovery := len(request.Selection.NameHashes) > 0
	if !isRecovery && len(s.device.pendingSlots) > 0 {
		s.device.deferredRequest = request
		return
	}
	if isRecovery && (machine.GetPhase() == readiness.PhaseContacting || s.device.deferredRequest != nil) {
		return // The tablets that dial this node may yet bring rows, or the peer lacks the device table.
	}
	if !isRecovery {
		s.sendHeads(request, question, r.store.View(), false)
		return
	}
	// A block that the origin has shown may be committed here, and not yet durable.
	isRestoringWrites, generation := r.isRestoringWrites.Load() && r.State() != StateReady, r.store.View().Generation
	if len(r.rows.commits.tasks) < maxDelayedAnswers {
		r.rows.commits.add(r.store, func(view *store.View) {
			if view.Generation == generation && slices.Contains(r.sessions, s) {
				s.sendHeads(request, question, view, isRestoringWrites)
			}
		})
	}
}

// sendHeads answers question with view, unless the origin has that answer.
func (s *Session) sendHeads(request *wire.HeadsRequest, question readiness.Question, view *store.View, isRestoringWrites bool) {
	r, machine := s.replica, s.replica.readiness.machine
	current, table := machine.GetCurrent(), r.devices.table
	rows := table.GetRowSet().ListSelected(request.Selection)
	isAnswered := question.AnsweredRunID == r.config.RunID && question.AnsweredState == current.State
	hasLaterHeads := question.AmbiguousDigest != block.ID{} && question.AmbiguousDigest != view.Digest()
	if question.AmbiguousDigest == view.Digest() && view.HasDotless() {
		r.readiness.ambiguousDigest = question.AmbiguousDigest
		r.requestMaintenance()
	}
	if isAnswered && !hasLaterHeads && len(rows) == 0 {
		return
	}
	heads := question.FindSavedHeads(&r.record.current)
	digest, incarnationID := view.Digest(), machine.GetIncarnationID()
	if r.hasIncompleteHeads() {
		incarnationID = ^incarnationID // No entry names this one, so the origin waits as for a holder that has lost its disk.
	}
	if heads == nil || incarnationID != r.record.current.IncarnationID {
		heads = store.ListRefs(view.Heads)
	} else {
		digest = heads[0].ID // This equals no digest, so that the current heads replace ambiguous saved ones.
	}
	// Hundreds of heads would fill a short connection, although the origin has merged them.
	if digest == request.HeadDigest {
		heads = nil
	}
	var parts []wire.Heads
	for _, m := range wire.SplitRows(rows) {
		parts = append(parts, wire.Heads{Rows: m.Devices})
	}
	for chunk := range slices.Chunk(heads, wire.MaxHeadsPerFrame) {
		parts = append(parts, wire.Heads{Refs: chunk})
	}
	var relays, formerRelays []string
	if request.RelayDigest != table.GetRelayDigest() {
		relays, formerRelays = table.ListAwaitableRelays(), table.ListFormerRelays()
	}
	if len(parts) == 0 || len(relays)+len(formerRelays) > wire.MaxQuestions {
		parts = append(parts, wire.Heads{})
	}
	parts[len(parts)-1].Relays, parts[len(parts)-1].FormerRelays = relays, formerRelays
	for index := range parts {
		part := &parts[index]
		part.OriginRunID, part.Path, part.Part, part.PartCount = request.RunID, request.Path, index, len(parts)
		part.Answer = readiness.Answer{
			Name: r.config.Name, IsRelay: r.config.IsRelay, Tag: question.Tag,
			RunID: r.config.RunID, IncarnationID: incarnationID, State: current.State, IsRestoringWrites: isRestoringWrites, Digest: digest,
		}
		if len(request.Selection.NameHashes) > 0 {
			s.queueForwarded(part)
		} else {
			s.queue(part)
		}
	}
}

func (s *Session) handleHeads(m *wire.Heads) {
	r, d := s.replica, &s.replica.readiness
	if r.forwardAnswer(m) || m.OriginRunID != r.config.RunID || !d.machine.AcceptsAnswer(m.Answer) {
		return
	}
	for _, rows := range m.Rows {
		if r.joinRows(rows) != nil {
			return // The question stays unanswered.
		}
	}
	if !m.IsRelay {
		m.FormerRelays = nil
	}
	d.machine.RecordRelays(m.Relays, m.FormerRelays)
	if !r.config.IsRelay {
		r.sendChangedRows()
	}
	if m.Name != s.peer.Name && d.machine.CountUnmergedHeads() > maxPendingHeads {
		return
	}
	if heads, isComplete := d.addPart(m); isComplete {
		d.machine.RecordAnswer(m.Answer, heads)
		sendSignal(r.tickRequests)
	}
}

// addPart returns the heads once m completes its answer. It ignores a part that does not follow the previous one.
func (d *readinessDriver) addPart(m *wire.Heads) (heads []block.Ref, isComplete bool) {
	if d.partial == nil {
		d.partial = make(map[uint64]*partialAnswer)
	}
	if m.Part == 0 {
		d.partial[m.Tag] = &partialAnswer{Answer: m.Answer, partCount: m.PartCount}
	}
	answer := d.partial[m.Tag]
	if answer == nil || answer.Answer != m.Answer || answer.partCount != m.PartCount || answer.nextPart != m.Part || len(answer.heads) > wire.MaxTargetHeads {
		return nil, false
	}
	if answer.heads, answer.nextPart = append(answer.heads, m.Refs...), m.Part+1; answer.nextPart < m.PartCount {
		return nil, false
	}
	delete(d.partial, m.Tag)
	return answer.heads, true
}
