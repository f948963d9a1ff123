package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// valueCopier copies values from the log into the index, in key order.
//
// A merge records only where a value is in the log, which keeps values off the
// catch-up path. The copy follows later, and makes scans sequential.
type valueCopier struct {
	mutex sync.Mutex
	// end is the log position up to which values are copied.
	end atomic.Uint64
	// firstSkipped is the first log position that could not be read; see skipped.go. It is past end if that run then failed.
	firstSkipped atomic.Uint64
	// pendingBytes estimates the uncompressed size of the log from end on.
	pendingBytes atomic.Int64
	// urgentBytes is the part of pendingBytes that the cache lacks, plus a run for each EndCopyDelay.
	urgentBytes atomic.Int64
	// bulkStart is the log position from which the copy is not delayed, so that few values have been superseded.
	bulkStart atomic.Uint64
	live      liveSet
	// deletions samples the versions that the uncopied blocks delete.
	deletions deletionSample
	// deletedBytes is the result of GetDeletedBytes.
	deletedBytes atomic.Int64
	// mergerCount is 1 while an installation of layers is open, and installCount counts the calls of InstallValues.
	mergerCount, installCount int
	// run keeps its buffers until no copy is due.
	run valueRun
}

// valueRun is the changes of one run, in log order.
type valueRun struct {
	changes []valueChange
	// data holds each change's key, followed by its encoded Content.
	data []byte
	// deletions are the indexes of the changes that remove a value without replacing it.
	deletions []uint32
	// hasCarrier says that the index may already have a version that the run writes.
	hasCarrier bool
}

// valueChange writes a version's content, or removes it if contentSize is 0. With deadContentSize it only cancels that removal.
type valueChange struct {
	version                      block.Version
	offset, keySize, contentSize uint32
}

const deadContentSize = math.MaxUint32

// bytesPerValueChange is the memory of a valueChange and of its sort elements.
const bytesPerValueChange = 52

func (r *valueRun) getSize() int { return len(r.data) + len(r.changes)*bytesPerValueChange }

func (r *valueRun) getKey(index uint32) []byte {
	return r.data[r.changes[index].offset:][:r.changes[index].keySize]
}

// addBlock leaves out the content of each operation that live, which may be nil, knows to be superseded.
func (r *valueRun) addBlock(content *block.Block, hash *block.Hash, position uint64, live *liveSet, outcomes CarryOutcomes) {
	r.hasCarrier = r.hasCarrier || content.IsCarrier() || len(outcomes) > 0
	for i := range content.Operations {
		operation, offset := &content.Operations[i], len(r.data)
		r.data = append(r.data, operation.Key...)
		keySize, contentSize := uint32(len(operation.Key)), uint32(deadContentSize)
		if !live.isDead(position, i) {
			r.data = Content{Author: content.Author, Value: operation.Value}.AppendValue(r.data)
			contentSize = uint32(len(r.data)-offset) - keySize
		}
		if !operation.Purged && outcomes.Get(i) != OutcomeObsolete {
			r.changes = append(r.changes, valueChange{content.GetVersion(i, hash), uint32(offset), keySize, contentSize})
		}
		for _, superseded := range operation.Supersedes {
			if operation.Deleted {
				r.deletions = append(r.deletions, uint32(len(r.changes)))
			}
			r.changes = append(r.changes, valueChange{superseded, uint32(offset), keySize, 0})
		}
	}
}

// writeTo calls isLive only for a version that has merged after its removal. It does not remove a version for which isRetained holds,
// which it calls in key order.
func (r *valueRun) writeTo(run *index.Run, isLive, isRetained func(key []byte, version block.Version) bool) {
	var key []byte
	var changes []valueChange
	for order := sortByKey(0, len(r.changes), r.getKey); len(order) > 0; {
		userKey := r.getKey(order[0])
		for changes = changes[:0]; len(order) > 0 && bytes.Equal(r.getKey(order[0]), userKey); order = order[1:] {
			changes = append(changes, r.changes[order[0]])
		}
		// The removal of a version sorts before its write, and cancels it.
		slices.SortFunc(changes, func(a, b valueChange) int {
			return cmp.Or(a.version.Compare(b.version), cmp.Compare(a.contentSize, b.contentSize))
		})
		for rest := changes; len(rest) > 0; {
			first, count := rest[0], 1
			for count < len(rest) && rest[count].version == first.version {
				count++
			}
			// Most versions are superseded before their turn. The index then has no value to remove, or to keep.
			if count == 2 && first.contentSize == 0 && rest[1].contentSize == deadContentSize && !r.hasCarrier {
				rest = rest[count:]
				continue
			}
			isKept := first.contentSize == 0 && isRetained(userKey, first.version)
			// A version that has merged after its removal is live until a digest scan, if a checkpoint has separated the two.
			if last := rest[count-1]; isKept || first.contentSize == 0 && last.contentSize > 0 && first.offset < last.offset && isLive(userKey, last.version) {
				first = last
			}
			key = keyspace.AppendVersionKey(key[:0], keyspace.Value, userKey, first.version)
			if first.contentSize > 0 && first.contentSize != deadContentSize {
				run.Put(key, r.data[first.offset+first.keySize:][:first.contentSize])
			} else if !isKept && (rest[count-1].contentSize == 0 || first.contentSize == 0 && r.hasCarrier) {
				run.Put(key, nil)
			}
			rest = rest[count:]
		}
	}
}

// mayBeLive is true after a failed read.
func (d *DB) mayBeLive(key []byte, version block.Version) bool {
	live, err := d.FindVersions(key)
	return err != nil || slices.ContainsFunc(live, func(entry Entry) bool { return entry.Version == version })
}

// GetCopiedEnd returns the log position up to which values are copied.
func (d *DB) GetCopiedEnd() uint64 { return d.values.end.Load() }

// GetPendingBytes estimates the uncompressed size of the log from GetCopiedEnd on.
func (d *DB) GetPendingBytes() int64 { return d.values.pendingBytes.Load() }

// InstallValues calls commit while the copier waits. commit ingests run, and changes the state without a block.
// The log then grows from previousEnd to end by a hole, which a copier that has reached previousEnd skips.
func (d *DB) InstallValues(run *index.Run, previousEnd, end uint64, commit func(publishCopiedEnd func()) error) error {
	d.values.mutex.Lock()
	defer d.values.mutex.Unlock()
	if copiedEnd := d.values.end.Load(); copiedEnd < previousEnd {
		end = copiedEnd
	}
	run.Put([]byte(keyspace.ValueEnd), encodeValueEnd(end, d.values.firstSkipped.Load()))
	if err := d.offerValues(); err != nil {
		return err
	}
	d.values.live = liveSet{}
	d.values.installCount++
	return commit(func() { d.values.end.Store(end) })
}

// LoadCopiedEnd reads the position of the value copier from the index.
func (d *DB) LoadCopiedEnd() error {
	value, err := d.index.Get([]byte(keyspace.ValueEnd))
	reader := codec.NewReader(value)
	d.values.end.Store(reader.Uint())
	d.values.firstSkipped.Store(reader.Uint() - 1)
	d.values.bulkStart.Store(noBulkPosition)
	// The size of the backlog is unknown until the copier has reached its end.
	d.values.pendingBytes.Store(int64(d.options.ValueRunBytes))
	return err
}

// CopyValues copies one run of values.
func (d *DB) CopyValues() error {
	d.values.mutex.Lock()
	defer d.values.mutex.Unlock()
	start, viewEnd := d.values.end.Load(), d.options.GetVisibleEnd()
	end := d.findCopyLimit(start)
	if start >= end {
		return nil
	}
	defer d.releaseCopyBuffers()
	position, err := d.collectValueChanges(start, end)
	if err != nil {
		return fmt.Errorf("copy values from log position %d: %w", start, err)
	}
	deletedBytes := d.estimateDeletedBytes(&d.values.run)
	run := d.index.NewRun("values")
	retained := d.newRetainedValues(start)
	d.values.run.writeTo(run, d.mayBeLive, retained.contains)
	retained.close()
	run.Put([]byte(keyspace.ValueEnd), encodeValueEnd(position, d.values.firstSkipped.Load()))
	if err := run.Commit(); err != nil {
		return err
	}
	d.setValueEnd(position)
	d.values.deletedBytes.Add(deletedBytes)
	if position >= viewEnd {
		d.values.pendingBytes.Store(0)
		d.values.urgentBytes.Store(0)
		d.values.bulkStart.Store(noBulkPosition)
	}
	d.values.deletions.dropBelow(position)
	return nil
}

func (d *DB) releaseCopyBuffers() {
	if !d.IsCopyDue(0) {
		d.values.run = valueRun{}
	}
}

// collectValueChanges reads packs from start until the run is full, and returns the position that it reached.
func (d *DB) collectValueChanges(start, end uint64) (position uint64, err error) {
	const typicalBlockBytes = 400
	run, expectedBytes := &d.values.run, int(min((end-start)*typicalBlockBytes, uint64(d.options.ValueRunBytes)))
	run.changes, run.data = slices.Grow(run.changes[:0], expectedBytes/typicalBlockBytes), slices.Grow(run.data[:0], expectedBytes)
	run.deletions, run.hasCarrier = run.deletions[:0], false
	scannedBytes := 0
	for position = start; position < end && max(run.getSize(), scannedBytes/maxScannedRuns) < d.options.ValueRunBytes; {
		live := d.prepareLiveSet(position)
		source, err := d.log.ReadPack(position, mergelog.DecodePayload)
		if hole, isHole := errors.AsType[*mergelog.HoleError](err); isHole {
			position = hole.Positions.End
			continue
		}
		if damage, isDamage := errors.AsType[*mergelog.DamageError](err); isDamage {
			d.values.firstSkipped.Store(min(position, d.values.firstSkipped.Load()))
			d.options.OnSkip()
			position = min(end, damage.Positions.End)
			continue
		}
		if err != nil {
			return 0, err
		}
		packEnd := min(end, source.Range().End)
		if err := d.addPackValues(source, mergelog.Range{First: position, End: packEnd}, live); err != nil {
			return 0, err
		}
		position, scannedBytes = packEnd, scannedBytes+source.RawSize()
	}
	return position, nil
}

func (d *DB) addPackValues(source *mergelog.Pack, positions mergelog.Range, live *liveSet) error {
	release, err := source.DecodeTemporarily()
	defer release()
	for position := positions.First; position < positions.End && err == nil; position++ {
		content := &source.Blocks[position-source.First]
		var outcomes CarryOutcomes
		if outcomes, err = d.ReadCarryOutcomes(content, position); err == nil {
			d.values.run.addBlock(content, &source.Hashes()[position-source.First], position, live, outcomes)
		}
	}
	return err
}
