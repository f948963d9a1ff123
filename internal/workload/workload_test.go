package workload

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
)

func TestValuesAreJSONSkewedToSmallSizes(t *testing.T) {
	generator, meter := NewGenerator(1, 2_000_000), NewFloorMeter()
	const writeCount = 50_000
	var sizes []int
	for range writeCount {
		key, value := generator.GenerateWrite()
		if len(key) != 29 || len(value) < MinValueBytes || len(value) > MaxValueBytes || !json.Valid(value) {
			t.Fatalf("invalid write: key %q, %d-byte value %s", key, len(value), value)
		}
		sizes = append(sizes, len(value))
		meter.AddWrite(key, value)
	}
	slices.Sort(sizes)
	if median, maximum := sizes[writeCount/2], sizes[writeCount-1]; median > 320 || maximum < 1800 {
		t.Errorf("median size %d and maximum %d, expected at most 320 and at least 1800", median, maximum)
	}
	t.Logf("%d raw and %d floor bytes per write", meter.RawBytes()/writeCount, meter.FloorBytes()/writeCount)
	if ratio := meter.RawBytes() / meter.FloorBytes(); ratio < 3 || ratio > 6 {
		t.Errorf("compression ratio %d, expected 3 to 6", ratio)
	}
}

func TestKeyChoiceIsSkewed(t *testing.T) {
	generator, counts := NewGenerator(1, 100_000), make([]int, 100_000)
	for range 100_000 {
		counts[generator.ChooseKeyIndex()]++
	}
	if maximum := slices.Max(counts); maximum < 1000 || maximum > 4000 {
		t.Fatalf("the busiest key has %d of 100000 choices, expected 1000 to 4000", maximum)
	}
}

func TestGenerateWritesCreatesEveryKeyOnce(t *testing.T) {
	writes := slices.Collect(GenerateWrites(1, 5000, 700))
	created := map[string]bool{}
	for _, write := range writes {
		if write.Overwrite != created[write.Key] {
			t.Fatalf("key %s has Overwrite = %v", write.Key, write.Overwrite)
		}
		created[write.Key] = true
	}
	if len(writes) != 5000 || len(created) != 700 {
		t.Fatalf("%d writes of %d keys, expected 5000 of 700", len(writes), len(created))
	}
	if !reflect.DeepEqual(writes, slices.Collect(GenerateWrites(1, 5000, 700))) {
		t.Error("equal seeds gave different writes")
	}
	if reflect.DeepEqual(writes, slices.Collect(GenerateWrites(2, 5000, 700))) {
		t.Error("different seeds gave equal writes")
	}
}

func BenchmarkGenerateWrite(b *testing.B) {
	generator := NewGenerator(1, 2_000_000)
	for b.Loop() {
		generator.GenerateWrite()
	}
}

func TestStateDigestDetectsSwappedValues(t *testing.T) {
	computeDigest := func(pairs ...string) (digest StateDigest) {
		for pair := range slices.Chunk(pairs, 2) {
			digest.AddHash(HashRecord(pair[0], []byte(pair[1])))
		}
		return digest
	}
	if computeDigest("a", "1", "b", "2") != computeDigest("b", "2", "a", "1") {
		t.Error("the digest depends on record order")
	}
	if computeDigest("a", "1", "b", "2") == computeDigest("a", "2", "b", "1") {
		t.Error("the digest ignores which key has which value")
	}
}
