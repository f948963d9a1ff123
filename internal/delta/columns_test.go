package delta

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/workload"
)

const columnTestLimit = 1 << 24

func encodeColumns(revisions []revision, maxItemBytes int) ([]byte, error) {
	return encodeRevisions(NewColumnEncoder(maxItemBytes), revisions).Finish()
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
	checkRoundTrip(t, nil, nil, computeEdits(revisions))
}

func TestColumnsCompressWholeValues(t *testing.T) {
	const valueCount = 900
	for name, test := range map[string]struct {
		writes   iter.Seq[workload.Write]
		maxBytes int
	}{
		"orders":      {workload.GenerateOrders(2, valueCount, 2*valueCount), 180},
		"indented":    {workload.GenerateIndentedOrders(3, valueCount, 2*valueCount), 180},
		"inventories": {workload.GenerateInventories(4, valueCount, valueCount), 65},
	} {
		revisions := listRevisions(test.writes, valueCount)
		data, err := encodeColumns(revisions, columnTestLimit)
		requireNoError(t, err)
		_, err = checkDecoding(t, NewColumnDecoder(data, columnTestLimit), revisions).Finish()
		requireNoError(t, err)
		mean := len(data) / valueCount
		if t.Logf("%s: %d bytes per value", name, mean); mean > test.maxBytes {
			t.Errorf("%s: expected at most %d", name, test.maxBytes)
		}
	}
}

func TestColumnCodersEnforceTheSameLimit(t *testing.T) {
	revisions := computeEdits([]revision{{value: fmt.Appendf(nil, "[%s1]", bytes.Repeat([]byte(`"repeated",`), 1000))}})
	data, err := encodeColumns(revisions, columnTestLimit)
	requireNoError(t, err)
	for limit := 13050; limit < 15000; limit += 100 {
		_, encodingError := encodeColumns(revisions, limit)
		decoder := NewColumnDecoder(data, limit)
		decoder.CodeEdit(nil, false, 0)
		if _, err := decoder.Finish(); (err == nil) != (encodingError == nil) || errors.Is(err, codec.ErrMalformed) != (limit < 14000) {
			t.Errorf("limit %d: the encoder returned %v and the decoder %v", limit, encodingError, err)
		}
	}
}

func TestModelOfManyFramesIsBounded(t *testing.T) {
	encoder := NewColumnEncoder(columnTestLimit)
	var decoder *ColumnCoder
	for frameIndex := range 30 {
		var revisions []revision
		for index := range 500 {
			revisions = append(revisions, revision{value: fmt.Appendf(nil, `{"%0250d":"aB%0200d"}`, 500*frameIndex+index, 500*frameIndex+index)})
		}
		frame, err := encodeRevisions(encoder, computeEdits(revisions)).FinishFrame()
		if requireNoError(t, err); decoder == nil {
			decoder = NewColumnDecoder(frame, columnTestLimit)
		} else {
			decoder.StartFrame(frame)
		}
		_, err = checkDecoding(t, decoder, revisions).FinishFrame()
		requireNoError(t, err)
	}
	size := 0
	for index := range decoder.columns {
		size += len(decoder.columns[index].added.data)
	}
	if size > maxKnownBytes {
		t.Errorf("the decoder holds %d bytes of texts, limit %d", size, maxKnownBytes)
	}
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
