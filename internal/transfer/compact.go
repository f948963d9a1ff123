package transfer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// The edit jobs of a catch-up grow from the first to the largest, which reads its bases most cheaply.
	firstEditJobBlocks, maxEditJobBlocks, editJobGrowth = 256, 16384, 8
	// maxQueuedEditJobs run ahead of a catch-up, which a relay that has just started would otherwise limit to one core.
	maxQueuedEditJobs = 3
	// editPollTimeout is the longest that a step, and a live pack, waits for edits. A catch-up waits for up to maxEditPollCount steps.
	editPollTimeout  = 100 * time.Millisecond
	maxEditPollCount = 50
	// The blocks after a gap may be staged, and are then no bases. A peer reports that within gapReportDelay of receiving them.
	gapReportDelay = 3 * time.Second
)

// compactStream is what a Sender keeps across fetches to send compact packs.
type compactStream struct {
	// number names the connection in the editBudget. It is 0 until the first backlog.
	number             uint64
	choice             encodingChoice
	handshakeRoundTrip time.Duration
	// plainUntil follows a gap.
	plainUntil time.Time
	// untrainedBytes have been sent without the node's dictionary. It is sent once they equal its size, so a short connection never pays for it.
	untrainedBytes int
}

// editQueue has the jobs for a fetch's next pending blocks, in log order. The others run while the packs of the first are sent.
type editQueue struct {
	jobs      []*editJob
	jobSize   uint64
	pollCount int
	// isWarm says that a job of the largest size has finished.
	isWarm bool
}

// SetHandshakeRoundTrip gives a new sender an estimate of the round trip, until it has a sample.
func (d *Sender) SetHandshakeRoundTrip(roundTrip time.Duration) {
	d.compact.handshakeRoundTrip = roundTrip
}

// startPack starts a pack of the next pending positions, unless it must wait. It uses edits if deltas is not nil and they pay off.
func (d *Sender) startPack(now time.Time, deltas *wire.Deltas) error {
	f, choice := &d.fetch, &d.compact.choice
	pending, pendingCount := slices.Clone(f.packer.pending), countPositions(f.packer.pending)
	if f.plan != nil {
		pendingCount += f.plan.End() - min(f.plan.End(), f.cursor)
	}
	isLive, gain := choice.isLive(now, pendingCount), d.server.gains.getGain(now)
	var job *editJob
	roundTrip := cmp.Or(d.MinRoundTrip(), d.compact.handshakeRoundTrip)
	if deltas != nil && !now.Before(d.compact.plainUntil) && d.choosesEdits(isLive, &backlogState{now, roundTrip, d.getAckedBytes(), pendingCount, gain}) {
		var isWaiting bool
		if job, isWaiting = d.awaitEdits(now, isLive, gain.cost >= minJudgedCost); isWaiting {
			return nil
		}
	}
	// The pack ends with the job.
	end := pending[len(pending)-1].End
	if job != nil {
		end = min(end, job.positions.End)
		f.packer.pending = subtractRanges(pending, []store.Range{{First: end, End: math.MaxUint64}})
	}
	built, hasGaps, err := d.buildPack()
	if len(f.packer.pending) > 0 {
		end = f.packer.pending[0].First
	}
	f.packer.pending = subtractRanges(pending, []store.Range{{End: end}})
	if hasGaps {
		d.compact.plainUntil = now.Add(gapReportDelay + 2*roundTrip)
	}
	if err != nil || built.Pack == nil {
		return err
	}
	if job != nil && !hasGaps {
		d.current = d.encodeCompactPack(now, built.Pack, subtractRanges(pending, f.packer.pending), deltas.Dictionaries, isLive)
	}
	if d.current == nil {
		d.current = d.encodePack(built, f.request.Partials)
	}
	if isLive {
		choice.recordLivePack(built.Len())
	} else {
		choice.recordBacklogPack(countPlainBytes(built.Pack))
	}
	return nil
}

func (d *Sender) choosesEdits(isLive bool, state *backlogState) bool {
	stream, server, now := &d.compact, d.server, state.now
	if isLive {
		return (state.gain.paysForLive() || server.config.EditsAllLivePacks) && server.budget.allowsLivePack(now)
	}
	if stream.number == 0 {
		stream.number = server.senderCount.Add(1)
	}
	if server.budget.recordBacklog(now, stream.number, stream.choice.usesEdits(state)) {
		return true
	}
	stream.choice.startPlainPeriod(now)
	return false
}

func countPositions(ranges []store.Range) (count uint64) {
	for _, positions := range ranges {
		count += positions.Len()
	}
	return count
}

// awaitEdits returns the finished job of the next pending block, or nil if the pack goes without edits.
// looksAhead also starts the jobs after it.
func (d *Sender) awaitEdits(now time.Time, isLive, looksAhead bool) (job *editJob, isWaiting bool) {
	f, queue := &d.fetch, &d.fetch.edits
	if d.queueEditJobs(isLive, looksAhead); len(queue.jobs) == 0 {
		return nil, false
	}
	job = queue.jobs[0]
	select {
	case <-job.done:
		queue.pollCount, queue.isWarm = 0, queue.isWarm || job.positions.Len() >= maxEditJobBlocks
		return job, false
	default:
	}
	if queue.pollCount >= maxEditPollCount {
		return nil, false
	}
	select {
	case <-job.done:
		return job, false
	case <-time.After(editPollTimeout):
	}
	if job.isBulk && !queue.isWarm {
		d.compact.choice.restartPeriod(now)
	}
	if queue.pollCount++; job.isBulk && now.Sub(f.lastWorking) >= WorkingInterval {
		f.lastWorking = now
		d.host.Queue(&wire.Working{})
	}
	return nil, job.isBulk
}

func (d *Sender) queueEditJobs(isLive, looksAhead bool) {
	queue, pending := &d.fetch.edits, d.fetch.packer.pending
	first, end := pending[0].First, pending[len(pending)-1].End
	// A plan yields a few thousand blocks at a time, and a peer that lacks a long run of them probably lacks the rest.
	if plan := d.fetch.plan; plan != nil && (pending[len(pending)-1].Len() >= maxLiveBurstBlocks || len(queue.jobs) > 1) && !isLive {
		end = max(end, plan.End())
	}
	queue.jobs = slices.DeleteFunc(queue.jobs, func(job *editJob) bool { return job.positions.End <= first })
	if len(queue.jobs) > 0 && queue.jobs[0].positions.First > first {
		queue.jobs = nil
	}
	for len(queue.jobs) == 0 || looksAhead && len(queue.jobs) < maxQueuedEditJobs {
		if len(queue.jobs) > 0 {
			first = queue.jobs[len(queue.jobs)-1].positions.End
		}
		if first >= end {
			return
		}
		size := uint64(maxLiveBurstBlocks)
		if !isLive {
			queue.jobSize = min(max(editJobGrowth*queue.jobSize, firstEditJobBlocks), maxEditJobBlocks)
			size = queue.jobSize + (backlogAlignment-first%backlogAlignment)%backlogAlignment
		}
		job := d.server.startEditJob(store.Range{First: first, End: min(end, first+size)}, !isLive)
		if job == nil {
			return
		}
		queue.jobs = append(queue.jobs, job)
	}
}

// encodeCompactPack returns the compact form of p, which has the blocks at positions, or nil if that is no smaller.
func (d *Sender) encodeCompactPack(now time.Time, p *pack.Pack, positions []store.Range, heldDictionaries []block.ID, isLive bool) *outgoingPack {
	// Only a payload that every sender would produce can be resumed.
	if p.Len() == 1 && len(p.Payload) > FragmentBytes {
		return nil
	}
	stream, dictionary := &d.compact, d.server.edits.getDictionary()
	isHeld := dictionary != nil && (d.encoder.HasDictionary(dictionary) || slices.Contains(heldDictionaries, dictionary.ID))
	if dictionary != nil && !isHeld && stream.untrainedBytes < dictionary.WireSize() {
		dictionary = nil
	}
	compact, isNew := d.server.getCompactPack(now, p, positions, dictionary)
	if isNew && isLive {
		d.server.budget.recordLiveEncoding(p.Len())
	}
	if compact == nil {
		return nil
	}
	if stream.untrainedBytes += len(compact.Payload); dictionary != nil {
		stream.untrainedBytes = 0
	}
	d.reportPrunedParents(p)
	return newOutgoing(d.encoder.AppendCompactHeader(nil, p, compact, isHeld), compact.Payload, false, nil)
}

// getCompactPack encodes a range of the log once for all peers. It returns nil if p has no smaller form.
func (s *Server) getCompactPack(now time.Time, p *pack.Pack, positions []store.Range, dictionary *pack.Dictionary) (_ *pack.Compact, isNew bool) {
	if len(positions) > 1 {
		return s.buildCompactPack(now, p, positions, dictionary), true
	}
	key := packKey{positions: positions[0], isCompact: true, dictionaryID: cmp.Or(dictionary, new(pack.Dictionary)).ID}
	entry := s.cache.getEntry(key)
	entry.once.Do(func() {
		isNew = true
		if entry.compact = s.buildCompactPack(now, p, positions, dictionary); entry.compact != nil {
			s.cache.addSize(key, entry, len(entry.compact.Payload))
		}
	})
	return entry.compact, isNew
}

func (s *Server) buildCompactPack(now time.Time, p *pack.Pack, positions []store.Range, dictionary *pack.Dictionary) (compact *pack.Compact) {
	defer func() { s.gains.recordPack(now, p, compact) }()
	edits := s.edits.findEdits(p, positions)
	if edits == nil {
		return nil
	}
	edited := pack.NewEdited(p, edits)
	if edited == nil {
		return nil
	}
	span := store.Range{First: positions[0].First, End: positions[len(positions)-1].End}
	if samples := s.edits.addSample(edited, span, cmp.Or(s.config.DictionaryEditBytes, pack.DictionaryEditBytes)); samples != nil {
		s.runInBackground(func() { s.edits.trainDictionary(samples) })
	}
	s.compactCount.Add(1)
	if compact = edited.Encode(dictionary); compact != nil && len(compact.Payload) < countPlainBytes(p) {
		return compact
	}
	return nil
}
