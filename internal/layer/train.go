package layer

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/valuemodel"
)

const (
	// A model is trained on about trainingKeyCount keys of the whole state, and on the edits of editedKeyCount recent ones.
	trainingKeyCount, editedKeyCount = 120_000, 20_000
	// One in testDivisor keys is kept out of the training, and compares the result with the current model.
	testDivisor = 16
	// A new model replaces the current one if it saves 1/minGainDivisor of either the whole values or the edits.
	minGainDivisor = 32
	// recentBlockCount is the end of the log whose keys are recent.
	recentBlockCount = 1 << 17
	// maxSampleBytes excludes the values that a model cannot help.
	maxSampleBytes = 64 << 10
	// The second training follows the first by firstTrainingCuts, since that has seen no edit. The intervals then grow.
	firstTrainingCuts, trainingGrowth, maxTrainingCuts = 4, 4, 256
)

// trainedKeys limits the keys on which the datasets of a process train at once. Each takes about 5 kB of memory.
var trainedKeys = semaphore.NewWeighted(2 * trainingKeyCount)

// sampler draws the values of a pinned state, and the edits of the layers before it.
type sampler struct {
	pin    *store.Pin
	layers []*openLayer
	// keyCount and recentCount are set by countKeys.
	keyCount, recentCount int
	// err is the first failure, which ends every scan.
	err error
}

// visitKeys calls visit with the winner of each key that has a value, until that returns false.
func (s *sampler) visitKeys(ctx context.Context, visit func(scanner *store.Scanner, key []byte, winner store.Entry, isRecent bool) bool) {
	scanner, err := s.pin.NewScanner(nil)
	if s.err = cmp.Or(s.err, err); err != nil {
		return
	}
	defer scanner.Close()
	for s.err == nil {
		key, entries, err := scanner.Next()
		if s.err = cmp.Or(err, ctx.Err()); key == nil || s.err != nil {
			return
		}
		if !entries[0].Deleted && !visit(scanner, key, entries[0], entries[0].Position+recentBlockCount >= s.pin.View.End) {
			return
		}
	}
}

func (s *sampler) countKeys(ctx context.Context) {
	s.visitKeys(ctx, func(_ *store.Scanner, _ []byte, _ store.Entry, isRecent bool) bool {
		if s.keyCount++; isRecent {
			s.recentCount++
		}
		return true
	})
}

// drawSamples yields the values of keys of the whole state, and the edits of recent ones. isTest selects the keys that no training sees.
func (s *sampler) drawSamples(ctx context.Context, isTest bool) iter.Seq[valuemodel.Sample] {
	return func(yield func(valuemodel.Sample) bool) {
		var values valueReader
		if s.err == nil {
			values.stack, s.err = newStack(s.layers)
		}
		s.visitKeys(ctx, func(scanner *store.Scanner, key []byte, winner store.Entry, isRecent bool) bool {
			hash := xxhash.Sum64(key)
			isDrawn := hash%uint64(s.keyCount) < trainingKeyCount
			if isRecent = isRecent && hash%uint64(s.recentCount) < editedKeyCount; !isDrawn && !isRecent || (hash>>32%testDivisor == 0) != isTest {
				return true
			}
			var content store.Content
			if content, s.err = scanner.ReadContent(winner); s.err != nil || len(content.Value) > maxSampleBytes {
				return true
			}
			if isDrawn && !yield(valuemodel.Sample{Context: valuemodel.Context{Key: key, Time: winner.Version.Time}, Value: content.Value}) {
				return false
			}
			var edits []valuemodel.Sample
			if isRecent {
				edits, s.err = readEdits(&values, key)
			}
			return !slices.ContainsFunc(edits, func(edit valuemodel.Sample) bool { return !yield(edit) })
		})
	}
}

// readEdits returns the newest change of key in the layers, and one that spans all those layers which have a base for it.
func readEdits(values *valueReader, key []byte) (edits []valuemodel.Sample, err error) {
	var newest valuemodel.Sample
	state, err := values.find(key, len(values.stack))
	for ; err == nil && len(state.Versions) > 0 && !state.Versions[len(state.Versions)-1].IsDeleted; state, err = values.find(key, state.index) {
		value, err := values.readValue(state, len(state.Versions)-1)
		if err != nil {
			return nil, err
		}
		if newest.Key == nil {
			newest = valuemodel.Sample{Context: valuemodel.Context{Key: key, Time: state.GetGreatest().Time}, Value: value}
		} else if len(value) > 0 {
			newest.Base = value
			edits = append(edits[:min(1, len(edits))], newest)
		}
	}
	return edits, err
}

// isTrainingDue reports whether a training lies between two cuts, whose ages count from the first cut.
func isTrainingDue(previousAge, age uint64) bool {
	for due := uint64(firstTrainingCuts); due < maxTrainingCuts; due *= trainingGrowth {
		if previousAge < due && due <= age {
			return true
		}
	}
	return previousAge/maxTrainingCuts != age/maxTrainingCuts
}

// trainModel returns a model for the pinned state, or nil if it is not enough of a gain over current, which may be nil.
func trainModel(ctx context.Context, pin *store.Pin, layers []*openLayer, current *valuemodel.Model) (*valuemodel.Model, error) {
	s := &sampler{pin: pin, layers: layers}
	s.countKeys(ctx)
	weight := int64(min(s.keyCount, trainingKeyCount))
	if err := trainedKeys.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer trainedKeys.Release(weight)
	model := valuemodel.Train(s.drawSamples(ctx, false), s.keyCount)
	if current == nil {
		return model, s.err
	}
	// These have the bytes of the current model and of the new one.
	var wholeBytes, editBytes [2]int
	var record []byte
	for sample := range s.drawSamples(ctx, true) {
		for i, candidate := range []*valuemodel.Model{current, model} {
			if sample.Base == nil {
				record = candidate.AppendRecord(record[:0], sample.Context, sample.Value)
				wholeBytes[i] += len(record)
			} else {
				record, _ = candidate.AppendEdit(record[:0], sample.Context, sample.Value, sample.Base)
				editBytes[i] += len(record)
			}
		}
	}
	isGain := func(sizes [2]int) bool { return sizes[0]-sizes[1] > sizes[0]/minGainDivisor }
	if wholeBytes[1]+editBytes[1] >= wholeBytes[0]+editBytes[0] || !isGain(wholeBytes) && !isGain(editBytes) {
		model = nil
	}
	return model, s.err
}
