package delta

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/workload"
)

const columnTestLimit = 1 << 24

func encodeColumns(revisions []revision, maxItemBytes int) ([]byte, error) {
	encoder := NewColumnEncoder(maxItemBytes)
	for _, r := range revisions {
		encoder.CodeEdit(r.edit, len(r.base) > 0, r.unixMilliseconds)
	}
	return encoder.Finish()
}

// checkColumnRoundTrip returns the encoded size.
func checkColumnRoundTrip(t testing.TB, revisions []revision) int {
	t.Helper()
	data, err := encodeColumns(revisions, columnTestLimit)
	requireNoError(t, err)
	decoder := NewColumnDecoder(data, columnTestLimit)
	var edit Edit
	for _, r := range revisions {
		if edit = decoder.CodeEdit(edit, len(r.base) > 0, r.unixMilliseconds); !bytes.Equal(edit, r.edit) {
			t.Fatalf("value %q: decoded the edit %q with error %v, expected %q", r.value, edit, decoder.Err(), r.edit)
		}
	}
	_, err = decoder.Finish()
	requireNoError(t, err)
	return len(data)
}

var unusualNumbers = []string{
	`[0,007,-0.000,1e100,999999999999999999,9999999999999999999,"A-0012","A-0013","0000"]`, "[\"line\nbreak\",\"\",\"\\n\"]", `{"x1":1,"x2":1,"x3":"xxxxxxxxxxxxxxxx"}`,
}

func TestColumnsRoundTripEveryValueOnEveryBase(t *testing.T) {
	var revisions []revision
	values := slices.Concat(unusualNumbers, unusualValues)
	for _, base := range values {
		for _, value := range values {
			revisions = append(revisions, revision{base: []byte(base), value: []byte(value)})
		}
	}
	checkColumnRoundTrip(t, computeEdits(revisions))
}

func TestColumnsRoundTripMutatedValues(t *testing.T) {
	// The mutations of member names exceed maxShapeCount and maxColumnCount.
	random := rand.New(rand.NewPCG(1, 2))
	revisions := listRevisions(workload.GenerateOrders(1, 1500, 300), 1000)
	for i := range revisions {
		r := &revisions[i]
		r.value = bytes.Clone(r.value)
		for range 20 {
			r.value[random.IntN(len(r.value))] = "abcdefgh019\",:[]{}\n\x00"[random.IntN(20)]
		}
	}
	checkColumnRoundTrip(t, computeEdits(revisions))
}

func TestColumnsCompressWholeValues(t *testing.T) {
	const valueCount = 900
	for name, test := range map[string]struct {
		writes   iter.Seq[workload.Write]
		maxBytes int
	}{
		"orders":      {workload.GenerateOrders(2, valueCount, 2*valueCount), 190},
		"indented":    {workload.GenerateIndentedOrders(3, valueCount, 2*valueCount), 190},
		"inventories": {workload.GenerateInventories(4, valueCount, valueCount), 65},
	} {
		mean := checkColumnRoundTrip(t, listRevisions(test.writes, valueCount)) / valueCount
		if t.Logf("%s: %d bytes per value", name, mean); mean > test.maxBytes {
			t.Errorf("%s: expected at most %d", name, test.maxBytes)
		}
	}
}

func TestColumnCodersEnforceTheSameLimit(t *testing.T) {
	revisions := computeEdits([]revision{{value: fmt.Appendf(nil, "[%s1]", bytes.Repeat([]byte(`"repeated",`), 1000))}})
	data, err := encodeColumns(revisions, columnTestLimit)
	requireNoError(t, err)
	for limit := 11000; limit < 13000; limit += 100 {
		_, encodingError := encodeColumns(revisions, limit)
		decoder := NewColumnDecoder(data, limit)
		decoder.CodeEdit(nil, false, 0)
		if _, err := decoder.Finish(); (err == nil) != (encodingError == nil) || errors.Is(err, codec.ErrMalformed) != (limit <= 12000) {
			t.Errorf("limit %d: the encoder returned %v and the decoder %v", limit, encodingError, err)
		}
	}
}

func FuzzColumnRoundTrip(f *testing.F) {
	for i, value := range slices.Concat(unusualNumbers, unusualValues[3:]) {
		f.Add([]byte(unusualValues[i]), []byte(value))
	}
	f.Fuzz(func(t *testing.T, base, value []byte) {
		checkColumnRoundTrip(t, computeEdits([]revision{{value: base}, {base: base, value: value}, {value: value}}))
	})
}

func FuzzColumnDecoder(f *testing.F) {
	for _, value := range slices.Concat(unusualNumbers, unusualValues) {
		data, _ := encodeColumns(computeEdits([]revision{{value: []byte(value)}}), columnTestLimit)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		const maxBytes = 4096
		decoder := NewColumnDecoder(data, maxBytes)
		// An instruction counts at least 1 byte, and takes at most 33 more than it counts.
		if edit := decoder.CodeEdit(nil, false, 0); len(edit) > 34*maxBytes {
			t.Errorf("decoded %d bytes with the limit %d", len(edit), maxBytes)
		}
		_, _ = decoder.Finish()
	})
}

func BenchmarkColumns(b *testing.B) {
	const valueCount = 900
	revisions := listRevisions(workload.GenerateOrders(1, valueCount, 2*valueCount), valueCount)
	data, _ := encodeColumns(revisions, columnTestLimit)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			_, _ = encodeColumns(revisions, columnTestLimit)
		}
		b.ReportMetric(float64(len(data))/valueCount, "B/value")
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*valueCount), "ns/value")
	})
	b.Run("decode", func(b *testing.B) {
		var edit Edit
		for b.Loop() {
			decoder := NewColumnDecoder(data, columnTestLimit)
			for _, r := range revisions {
				edit = decoder.CodeEdit(edit, false, r.unixMilliseconds)
			}
			_, err := decoder.Finish()
			requireNoError(b, err)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*valueCount), "ns/value")
	})
}
