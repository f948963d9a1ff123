package delta

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/workload"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type revision struct {
	base, value      []byte
	edit             Edit
	unixMilliseconds uint64
}

// listRevisions returns the last count writes, each with the previous value of its key.
func listRevisions(writes iter.Seq[workload.Write], count int) (revisions []revision) {
	values := make(map[string][]byte)
	for write := range writes {
		if !write.IsConcurrent && !write.IsDelete {
			revisions = append(revisions, revision{base: values[write.Key], value: write.Value, unixMilliseconds: uint64(write.UnixMilliseconds)})
			values[write.Key] = write.Value
		}
	}
	return computeEdits(revisions[len(revisions)-count:])
}

func computeEdits(revisions []revision) []revision {
	var differ Differ
	for i := range revisions {
		revisions[i].edit = differ.AppendEdit(nil, revisions[i].base, revisions[i].value)
	}
	return revisions
}

func encodeRevisions(coder *ColumnCoder, revisions []revision) *ColumnCoder {
	for _, r := range revisions {
		coder.CodeEdit(r.edit, len(r.base) > 0, r.unixMilliseconds)
	}
	return coder
}

func checkDecoding(t testing.TB, coder *ColumnCoder, revisions []revision) *ColumnCoder {
	t.Helper()
	var differ Differ
	for _, r := range revisions {
		value, err := differ.AppendValue(nil, r.base, coder.CodeEdit(nil, len(r.base) > 0, r.unixMilliseconds), len(r.value))
		if err != nil || !bytes.Equal(value, r.value) {
			t.Fatalf("base %q: decoded %q with error %v, expected %q", r.base, value, errors.Join(err, coder.Err()), r.value)
		}
	}
	return coder
}

// checkRoundTrip returns the encoded size.
func checkRoundTrip(t testing.TB, encoding, decoding *Dictionary, revisions []revision) int {
	t.Helper()
	data, err := encodeRevisions(encoding.NewEncoder(columnTestLimit), revisions).Finish()
	requireNoError(t, err)
	_, err = checkDecoding(t, decoding.NewDecoder(data, columnTestLimit), revisions).Finish()
	requireNoError(t, err)
	return len(data)
}

// trainDictionaries returns the dictionaries of a sender and of its receiver.
func trainDictionaries(t testing.TB, revisions []revision) (encoding, decoding *Dictionary) {
	t.Helper()
	encoding, data, err := encodeRevisions((*Dictionary)(nil).NewEncoder(columnTestLimit), revisions).FinishTraining()
	requireNoError(t, err)
	decoding, _, err = checkDecoding(t, NewColumnDecoder(data, columnTestLimit), revisions).FinishTraining()
	requireNoError(t, err)
	return encoding, decoding
}

var unusualValues = []string{
	"", "{", "{}", "[]", "[[],{}]", " [1, 2 ,3]\n", `{"a":1}`, `{"a":1}x`, `{"a" : "b\"", "c":"\\"}`, `{"a":"`, `{"a":"\`, "plain", "\x00\x01\x02\x01",
	"{\"\x00\":\"\x01\xff\"}", `["2026-02-30T10:00:00Z","2026-03-02T06:00:60Z","0001-01-01T00:00:00Z","9999-12-31T23:59:59.999999+01:00"]`,
	`["2026-03-02 06:00:00","2026-03-02T06:00:00.12Z","1970-01-01T00:00:00.000Z"]`, `[1772431200000,1772431200,1772431200.5,0772431200,-177243120]`,
	`["0123456789abcdef","0123456789ABCDEF","123e4567-e89b-42d3-a456-426614174000","123e4567-e89b-42d3-a456-42661417400g"]`,
	`{"text":"` + strings.Repeat("long ", 20) + `"}`, `{"text":"` + strings.Repeat("long ", 20) + `longer"}`, strings.Repeat("[", 300) + "1",
	`[0,007,-0.000,1e100,999999999999999999,9999999999999999999,"A-0012","A-0013","0000"]`, "[\"line\nbreak\",\"\",\"\\n\"]",
	`{"x1":1,"x2":1,"x3":"xxxxxxxxxxxxxxxx"}`, `[" two  spaces , 1 22 é ","a1b2c3d4e5f6a7b8c9 1111111 00000000000000000000007 deadbeef0"]`,
	"ends with a space ", " ", `["QUJDZGVmR0hJamtsTU5PcHFyU1RV"]`,
}

func TestEveryValueRoundTripsOnEveryBase(t *testing.T) {
	var revisions []revision
	for _, base := range unusualValues {
		for _, value := range unusualValues {
			revisions = append(revisions, revision{base: []byte(base), value: []byte(value)})
		}
	}
	checkRoundTrip(t, nil, nil, computeEdits(revisions))
	encoding, decoding := trainDictionaries(t, revisions[:len(unusualValues)/2])
	checkRoundTrip(t, encoding, decoding, revisions)
}

func TestMutatedValuesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	revisions := listRevisions(workload.GenerateOrders(1, 1500, 300), 1000)
	for i := range revisions {
		r := &revisions[i]
		for range random.IntN(4) {
			start, source := random.IntN(len(r.value)), unusualValues[random.IntN(len(unusualValues))]
			r.value = slices.Concat(r.value[:start], []byte(source), r.value[min(start+random.IntN(400), len(r.value)-1):])
		}
	}
	checkRoundTrip(t, nil, nil, computeEdits(revisions))
}

func TestSeparatorsPastTheTableRoundTrip(t *testing.T) {
	value := []byte("{")
	for index := range maxShapeCount + 100 {
		value = append(value, `"`+workload.FormatKey(index)+`":1,`...)
	}
	revisions := computeEdits([]revision{{value: value}, {value: value}})
	encoding, decoding := trainDictionaries(t, revisions)
	checkRoundTrip(t, encoding, decoding, revisions)
}

func TestTextsPastTheLimitOfAColumnRoundTrip(t *testing.T) {
	var revisions []revision
	for index := range maxKnownTextCount + 100 {
		revisions = append(revisions, revision{value: fmt.Appendf(nil, `["%c%c"]`, 0x4e00+index/300, 0x4e00+index%300)})
	}
	checkRoundTrip(t, nil, nil, computeEdits(append(revisions, revisions[maxKnownTextCount-10:]...)))
}

func TestEditsAreSmall(t *testing.T) {
	const trainingCount, packSize, packCount = 4000, 25, 40
	for name, test := range map[string]struct {
		writes   iter.Seq[workload.Write]
		maxBytes float64
	}{
		"orders":      {workload.GenerateOrders(2, 10000, 4000), 23},
		"indented":    {workload.GenerateIndentedOrders(3, 10000, 4000), 23.5},
		"inventories": {workload.GenerateInventories(4, 6000, 500), 36},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			revisions := listRevisions(test.writes, trainingCount+packSize*packCount)
			encoding, decoding := trainDictionaries(t, revisions[:trainingCount])
			size := 0
			for batch := range slices.Chunk(revisions[trainingCount:], packSize) {
				size += checkRoundTrip(t, encoding, decoding, batch)
			}
			mean := float64(size) / (packSize * packCount)
			if t.Logf("%.1f bytes per value", mean); mean > test.maxBytes {
				t.Errorf("expected at most %.0f", test.maxBytes)
			}
		})
	}
}

func TestDecoderBoundsItsOutput(t *testing.T) {
	revisions := computeEdits([]revision{{value: bytes.Repeat([]byte("a"), 10000)}})
	data, err := encodeRevisions(NewColumnEncoder(columnTestLimit), revisions).Finish()
	requireNoError(t, err)
	decoder := NewColumnDecoder(data, 5000)
	edit := decoder.CodeEdit(nil, false, 0)
	if _, err := decoder.Finish(); !errors.Is(err, codec.ErrMalformed) || len(edit) > 5000 {
		t.Errorf("decoded %d bytes with error %v, expected ErrMalformed within 5000", len(edit), err)
	}
	if _, err := new(Differ).AppendValue(nil, nil, revisions[0].edit, 9999); !errors.Is(err, ErrWrongBase) {
		t.Errorf("error %v, expected ErrWrongBase", err)
	}
}

func FuzzRoundTrip(f *testing.F) {
	for i, value := range unusualValues[1:] {
		f.Add([]byte(unusualValues[i]), []byte(value))
	}
	f.Fuzz(func(t *testing.T, base, value []byte) {
		revisions := computeEdits([]revision{{value: base}, {base: base, value: value}, {value: value}})
		encoding, decoding := trainDictionaries(t, revisions[:2])
		checkRoundTrip(t, encoding, decoding, revisions)
	})
}

func FuzzDecoder(f *testing.F) {
	for _, value := range unusualValues {
		data, _ := encodeRevisions(NewColumnEncoder(columnTestLimit), computeEdits([]revision{{base: []byte(unusualValues[4]), value: []byte(value)}})).Finish()
		f.Add([]byte(unusualValues[4]), data)
		data, _ = encodeColumns(computeEdits([]revision{{value: []byte(value)}}), columnTestLimit)
		f.Add([]byte{}, data)
	}
	f.Fuzz(func(t *testing.T, base, data []byte) {
		const maxBytes = 4096
		decoder := NewColumnDecoder(data, maxBytes)
		edit := decoder.CodeEdit(nil, len(base) > 0, 0)
		_, _ = decoder.Finish()
		for _, applied := range []Edit{edit, data} {
			if value, _ := new(Differ).AppendValue(nil, base, applied, maxBytes); len(value) > maxBytes || len(edit) > 2*maxBytes {
				t.Errorf("an edit of %d bytes gave %d, limit %d", len(edit), len(value), maxBytes)
			}
		}
	})
}

func BenchmarkOrders(b *testing.B) {
	const trainingCount, packSize = 4096, 75
	revisions := listRevisions(workload.GenerateOrders(1, 30000, 15000), trainingCount+100*packSize)
	dictionary, _ := trainDictionaries(b, revisions[:trainingCount])
	revisions = revisions[trainingCount:]
	b.Run("diff", func(b *testing.B) {
		for b.Loop() {
			computeEdits(revisions)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(revisions)), "ns/value")
	})
	for name, dictionary := range map[string]*Dictionary{"untrained": nil, "trained": dictionary} {
		b.Run(name, func(b *testing.B) {
			size := 0
			for b.Loop() {
				for batch := range slices.Chunk(revisions, packSize) {
					data, _ := encodeRevisions(dictionary.NewEncoder(columnTestLimit), batch).Finish()
					size += len(data)
				}
			}
			b.ReportMetric(float64(size)/float64(b.N*len(revisions)), "B/value")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(revisions)), "ns/value")
		})
	}
}
