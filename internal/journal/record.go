package journal

import (
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

const (
	recordName       = "journal"
	recordSpareBytes = 1 << 10
)

// Run is the blocks that this device has written under one writer.
type Run struct {
	// Last is the newest of them.
	Last block.Ref
	// Base is the number of the block before the first.
	Base uint64
	// CarriedEnd, unless it is 0, is the number of a later block whose confirmation stands for that of the run.
	// Carriers precede that block for those of the run that a count cannot confirm.
	CarriedEnd uint64
	// Originals describes the first blocks of the run, if those are carriers of the device's writes of format 1.
	Originals Originals
}

// Originals names the last of those writes, which descends from the others, by one of its versions.
type Originals struct {
	CarrierCount uint64
	Key          string
	Version      block.Version
}

// GetWriter returns the writer of the blocks.
func (r Run) GetWriter() block.Writer { return r.Last.Dot.Writer }

// GetEnd returns the number of Last.
func (r Run) GetEnd() uint64 { return r.Base + r.Last.Dot.Sequence }

// Loss reports damage that has cost writes. Both counts are of the worst event since the last ClearLoss.
type Loss struct {
	// LostCount is a lower bound of the blocks that no peer in reach had.
	LostCount uint64
	// ReissuedCount is how many later local writes were written again.
	ReissuedCount uint64
}

// record is the content of the control file. The segments that it does not list may extend its runs.
type record struct {
	// runs is ordered oldest first, and omits all but the last keptRunCount of the removed ones.
	runs []Run
	// removedEnd is the highest number that Trim has removed.
	removedEnd uint64
	segments   []*segment
	loss       Loss
	// heldIDs are the segments that were unreadable when a run was carried. No confirmation covers their unread blocks.
	heldIDs []uint64
}

func (r *record) encode() []byte {
	content := codec.AppendUints(nil, r.loss.LostCount, r.loss.ReissuedCount, r.removedEnd, uint64(len(r.runs)))
	for _, run := range r.runs {
		content = codec.AppendUints(run.Last.Dot.Append(append(content, run.Last.ID[:]...)), run.Base, run.CarriedEnd, run.Originals.CarrierCount)
		if originals := run.Originals; originals.CarrierCount > 0 {
			content = codec.AppendBytes(codec.AppendUints(content, originals.Version.Time, originals.Version.HashPrefix), []byte(originals.Key))
		}
	}
	for _, id := range r.heldIDs {
		content = codec.AppendUints(content, 0, id) // No segment has the ID 0.
	}
	for _, listed := range r.segments {
		if listed.isOpen || listed.needsRewrite {
			continue
		}
		content = codec.AppendUints(content, listed.id, uint64(len(listed.spans)))
		for _, span := range listed.spans {
			content = codec.AppendUints(content, uint64(span.Writer), span.First, span.Last)
		}
	}
	return content
}

func decodeRecord(content []byte) (r record, err error) {
	if len(content) == 0 {
		return r, nil
	}
	reader := codec.NewReader(content)
	r.loss, r.removedEnd = Loss{reader.Uint(), reader.Uint()}, reader.Uint()
	for range reader.Count(reader.Len()) {
		var run Run
		reader.Fill(run.Last.ID[:])
		run.Last.Dot, run.Base, run.CarriedEnd = block.ReadDot(reader), reader.Uint(), reader.Uint()
		if count := reader.Uint(); count > 0 {
			run.Originals = Originals{CarrierCount: count, Version: block.Version{Time: reader.Uint(), HashPrefix: reader.Uint()}, Key: string(reader.Bytes())}
		}
		r.runs = append(r.runs, run)
	}
	for reader.Len() > 0 && reader.Err() == nil {
		listed := &segment{id: reader.Uint()}
		if listed.id == 0 {
			r.heldIDs = append(r.heldIDs, reader.Uint())
			continue
		}
		for range reader.Count(reader.Len()) {
			listed.spans = append(listed.spans, Span{block.Writer(reader.Uint()), reader.Uint(), reader.Uint()})
		}
		r.segments = append(r.segments, listed)
	}
	return r, reader.Finish()
}

// findRun returns the index of the run of writer, or -1.
func (r *record) findRun(writer block.Writer) int {
	for index, run := range slices.Backward(r.runs) {
		if run.GetWriter() == writer {
			return index
		}
	}
	return -1
}

// findRunOfNumber returns the index of the run with the block number, or else of the nearest one. It is -1 without a run.
func (r *record) findRunOfNumber(number uint64) int {
	index, _ := slices.BinarySearchFunc(r.runs, number, func(run Run, number uint64) int {
		if run.GetEnd() < number {
			return -1
		}
		return 1
	})
	return min(index, len(r.runs)-1)
}

// findNumber returns the number of the last block up to dot in its run, or 0 if there is no such run.
func (r *record) findNumber(dot block.Dot) uint64 {
	index := r.findRun(dot.Writer)
	if index < 0 {
		return 0
	}
	return min(r.runs[index].Base+dot.Sequence, r.runs[index].GetEnd())
}

func (r *record) getLastNumber() uint64 {
	if len(r.runs) == 0 {
		return 0
	}
	return r.runs[len(r.runs)-1].GetEnd()
}

// extendRun makes last the last block, if it continues the last run or starts another.
func (r *record) extendRun(last block.Ref) {
	switch index := r.findRun(last.Dot.Writer); {
	case index < 0:
		r.runs = append(r.runs, Run{Last: last, Base: r.getLastNumber()})
	case index == len(r.runs)-1 && last.Dot.Sequence > r.runs[index].Last.Dot.Sequence:
		r.runs[index].Last = last
	}
}

func (j *Journal) encodeRecord() []byte {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.encode()
}

// saveRecord needs fileMutex.
func (j *Journal) saveRecord() error {
	content := j.encodeRecord()
	if j.recordFile.IsSaved(content) {
		return nil
	}
	return j.recordFile.Save(content)
}

// changeRecord durably applies change. It applies undo if that fails.
func (j *Journal) changeRecord(change, undo func()) error {
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	apply := func(function func()) {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		function()
		j.updateProgress()
	}
	apply(change)
	err := j.saveRecord()
	if err != nil {
		apply(undo)
	}
	return err
}

// SetOriginals sets Run.Originals of writer. It is durable after the next Save.
func (j *Journal) SetOriginals(writer block.Writer, originals Originals) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if index := j.findRun(writer); index >= 0 {
		j.runs[index].Originals = originals
	}
}

// ListRuns returns the runs, oldest first. It omits old ones that peers have confirmed.
func (j *Journal) ListRuns() []Run {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return slices.Clone(j.runs)
}

// FindRun returns the run of writer, if ListRuns has it.
func (j *Journal) FindRun(writer block.Writer) (run Run, found bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if index := j.findRun(writer); index >= 0 {
		return j.runs[index], true
	}
	return Run{}, false
}

// IsOwn reports whether dot is in one of ListRuns.
func (j *Journal) IsOwn(dot block.Dot) bool {
	run, _ := j.FindRun(dot.Writer)
	return !dot.IsLegacy() && dot.Sequence <= run.Last.Dot.Sequence
}

// Extend enters the blocks of a writer up to last, which another source shows that this device has written. ListMissing has them until a Restore.
func (j *Journal) Extend(last block.Ref) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.extendRun(last)
	j.updateProgress()
}

// MarkCarried durably makes the confirmation of the last block stand for that of the run of writer.
// The caller has added carriers for the blocks of the run that need one, and then a block of a later run.
func (j *Journal) MarkCarried(writer block.Writer) error {
	if err := j.Sync(); err != nil {
		return err
	}
	var index int
	var previous uint64
	set := func(end uint64) {
		if index >= 0 && index < len(j.runs)-1 {
			previous, j.runs[index].CarriedEnd = j.runs[index].CarriedEnd, end
			j.revision++
		}
	}
	err := j.changeRecord(func() { index = j.findRun(writer); set(j.getLastNumber()); j.holdUnreadableSegments() }, func() { set(previous) })
	if run, found := j.FindRun(writer); err == nil && found && run.CarriedEnd == 0 {
		return fmt.Errorf("no block follows the run of writer %x", uint64(writer))
	}
	return err
}

// GetLoss returns the zero value if there is no loss to acknowledge.
func (j *Journal) GetLoss() Loss {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.loss
}

// RecordLoss durably raises each count to that of loss, so that a step which a crash repeats counts once.
func (j *Journal) RecordLoss(loss Loss) error {
	return j.changeLoss(func(previous Loss) Loss {
		return Loss{max(loss.LostCount, previous.LostCount), max(loss.ReissuedCount, previous.ReissuedCount)}
	})
}

// ClearLoss durably ends the report of GetLoss.
func (j *Journal) ClearLoss() error { return j.changeLoss(func(Loss) Loss { return Loss{} }) }

func (j *Journal) changeLoss(change func(Loss) Loss) error {
	var previous Loss
	return j.changeRecord(func() { previous, j.loss = j.loss, change(j.loss) }, func() { j.loss = previous })
}
