package valuemodel

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/workload"
)

// BenchmarkOrders uses a model of the full size, and keys that it was not trained on.
func BenchmarkOrders(b *testing.B) {
	const keyCount = MaxSampleCount * 5 / 4
	training, heldOut := splitSamples(collectSamples(workload.GenerateOrders(1, 2*keyCount, keyCount*9/10)))
	m := trainModel(training)
	b.Run("Train", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(trainModel(training).Marshal())), "B/model")
		}
	})
	edits, wholeValues := slices.DeleteFunc(slices.Clone(heldOut), func(sample Sample) bool { return sample.Base == nil }), heldOut
	for index := range wholeValues {
		wholeValues[index].Base = nil
	}
	random := rand.New(rand.NewPCG(1, 1))
	runCoders(b, "Whole", m, wholeValues)
	runCoders(b, "Edit", m, edits)
	runCoders(b, "Untrained", GetUntrained(), wholeValues)
	runCoders(b, "Random", m, []Sample{{Value: generateRandomBytes(random, 1<<10), Base: generateRandomBytes(random, 1<<10)}})
	runCoders(b, "RandomMiB", m, []Sample{{Value: generateRandomBytes(random, 1<<20), Base: generateRandomBytes(random, 1<<20)}})
}

func runCoders(b *testing.B, name string, m *Model, samples []Sample) {
	encode := func(buffer []byte, sample *Sample) ([]byte, bool) {
		if sample.Base == nil {
			return m.AppendRecord(buffer, sample.Context, sample.Value), false
		}
		return m.AppendEdit(buffer, sample.Context, sample.Value, sample.Base)
	}
	records, isEdit, totalSize := make([][]byte, len(samples)), make([]bool, len(samples)), 0
	for index := range samples {
		records[index], isEdit[index] = encode(nil, &samples[index])
		totalSize += len(records[index])
	}
	var buffer []byte
	b.Run("Encode"+name, func(b *testing.B) {
		for index := 0; b.Loop(); index = (index + 1) % len(samples) {
			buffer, _ = encode(buffer[:0], &samples[index])
		}
		b.ReportMetric(float64(totalSize)/float64(len(samples)), "B/record")
	})
	b.Run("Decode"+name, func(b *testing.B) {
		var err error
		for index := 0; b.Loop() && err == nil; index = (index + 1) % len(samples) {
			if isEdit[index] {
				buffer, err = m.DecodeEdit(buffer[:0], samples[index].Context, records[index], samples[index].Base)
			} else {
				buffer, err = m.DecodeRecord(buffer[:0], samples[index].Context, records[index])
			}
		}
		requireNoError(b, err)
	})
}
