package valuemodel

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/workload"
)

// collectSamples returns the last value of each key, with the previous one as its base.
func collectSamples(writes iter.Seq[workload.Write]) (samples []Sample) {
	indexes := make(map[string]int)
	for write := range writes {
		if write.IsDelete {
			continue
		}
		sample := Sample{Context: Context{[]byte(write.Key), uint64(write.UnixMilliseconds)}, Value: write.Value}
		if index, isKnown := indexes[write.Key]; isKnown {
			sample.Base = samples[index].Value
			samples[index] = sample
		} else {
			indexes[write.Key], samples = len(samples), append(samples, sample)
		}
	}
	return samples
}

func generateOrders(seed uint64, keyCount int) []Sample {
	return collectSamples(workload.GenerateOrders(seed, 2*keyCount, keyCount*9/10))
}

// generateDocuments applies each edit of an order as a patch, so that the values have stamps.
func generateDocuments(t testing.TB, seed uint64, keyCount int) []Sample {
	type writer struct {
		key    string
		author int
	}
	stored, lastDots := make(map[string]workload.Write), make(map[writer]document.Dot)
	return collectSamples(func(yield func(workload.Write) bool) {
		for write := range workload.GenerateOrders(seed, 6*keyCount, keyCount/2) {
			if previous, isKnown := stored[write.Key]; isKnown && !write.IsDelete {
				var edited document.Document
				requireNoError(t, edited.Parse(previous.Value, uint64(previous.UnixMilliseconds)))
				patch, err := document.ParsePatch(document.PatchOptions{Object: write.Value, IsWhole: true, Previous: edited.EncodeObject()})
				requireNoError(t, err)
				dot := edited.NextDot(lastDots[writer{write.Key, write.AuthorIndex}], write.UnixMilliseconds)
				_, err = edited.Apply(patch, dot, false)
				requireNoError(t, err)
				write.Value, err = edited.EncodeStored(MaxValueBytes)
				requireNoError(t, err)
				lastDots[writer{write.Key, write.AuthorIndex}] = dot
			}
			if !write.IsDelete {
				stored[write.Key] = write
			}
			if !yield(write) {
				return
			}
		}
	})
}

// generateReadings returns flat values with floats, base64 and the key's identifier.
func generateReadings(seed uint64, keyCount int) (samples []Sample) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range keyCount {
		identifier, milliseconds := fmt.Sprintf("%016x", random.Uint64()), uint64(int64(workload.StartUnixMilliseconds)+int64(1000*index))
		format := func(sequence int) []byte {
			return fmt.Appendf(nil, `{"sensor": %q, "sequence": %d, "seen": %d, "celsius": %v, "levels": [%d, %d], "ok": %t, "nonce": %q}`, identifier, sequence,
				milliseconds/1000, 20+random.NormFloat64(), random.IntN(256), -random.IntN(16), random.IntN(50) > 0, base64.StdEncoding.EncodeToString(generateRandomBytes(random, 16)))
		}
		sequence := random.IntN(100_000)
		samples = append(samples, Sample{Context{[]byte("sensor:" + identifier), milliseconds}, format(sequence + 1), format(sequence)})
	}
	return samples
}

func generateRandomBytes(random *rand.Rand, size int) []byte {
	content := make([]byte, size)
	for index := range content {
		content[index] = byte(random.Uint32())
	}
	return content
}

// splitSamples holds out every fifth key.
func splitSamples(samples []Sample) (training, heldOut []Sample) {
	for index, sample := range samples {
		if index%5 == 0 {
			heldOut = append(heldOut, sample)
		} else {
			training = append(training, sample)
		}
	}
	return training, heldOut
}

func trainModel(samples []Sample) *Model { return Train(slices.Values(samples), len(samples)) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireRoundTrip returns the sizes of sample's whole record and of its record with the base.
func requireRoundTrip(t testing.TB, m *Model, sample Sample) (wholeSize, editSize int) {
	t.Helper()
	const prefix = "prefix"
	whole := m.AppendRecord([]byte(prefix), sample.Context, sample.Value)
	edit, isEdit := m.AppendEdit([]byte(prefix), sample.Context, sample.Value, sample.Base)
	for index, record := range [][]byte{whole, edit} {
		record, hasPrefix := bytes.CutPrefix(record, []byte(prefix))
		if !hasPrefix || len(record) == 0 || len(record) > len(sample.Value)+2 {
			t.Fatalf("record %d of %d bytes: hasPrefix = %t, size = %d", index, len(sample.Value), hasPrefix, len(record))
		}
		decoded, err := m.DecodeRecord([]byte(prefix), sample.Context, record)
		if index == 1 && isEdit {
			decoded, err = m.DecodeEdit([]byte(prefix), sample.Context, record, sample.Base)
		}
		if err != nil || string(decoded) != prefix+string(sample.Value) {
			t.Fatalf("record %d (isEdit = %t) of %.300q with base %.300q decodes to %.300q, %v", index, isEdit, sample.Value, sample.Base, decoded, err)
		}
	}
	return len(whole) - len(prefix), len(edit) - len(prefix)
}

// measureSizes returns the mean sizes of the whole records, and of the records of the samples with a base.
func measureSizes(t testing.TB, m *Model, samples []Sample) (wholeSize, editSize float64) {
	t.Helper()
	editCount := 0
	for _, sample := range samples {
		whole, edit := requireRoundTrip(t, m, sample)
		if wholeSize += float64(whole); sample.Base != nil {
			editSize, editCount = editSize+float64(edit), editCount+1
		}
	}
	return wholeSize / float64(len(samples)), editSize / float64(max(editCount, 1))
}
