package valuemodel

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/workload"
)

// fixtureRecord is a record of the fixture's model, with what it decodes to.
type fixtureRecord struct {
	Sample
	record []byte
	isEdit bool
}

// writeFixture trains one model on all shapes, and encodes a few values of each.
func writeFixture(t testing.TB, path string) {
	var training, encoded []Sample
	for _, shape := range [][]Sample{
		generateOrders(1, 200), generateDocuments(t, 1, 100), generateReadings(1, 100),
		collectSamples(workload.GenerateIndentedOrders(1, 200, 100)), collectSamples(workload.GenerateInventories(1, 300, 100)),
	} {
		training, encoded = append(training, shape...), append(encoded, shape[len(shape)/2:][:12]...)
	}
	padding, random := `{"padding":[`+strings.Repeat(`"",`, 200), rand.New(rand.NewPCG(1, 1))
	for index, sample := range listUnusualSamples() {
		if index%(len(unusualValues)+1) == 1 {
			encoded = append(encoded, sample, Sample{sample.Context, []byte(padding + string(sample.Value)), []byte(padding + string(sample.Base))})
		}
	}
	for _, sample := range encoded[:24] {
		encoded = append(encoded, Sample{sample.Context, sample.Value, mutateBytes(random, sample.Value)})
	}
	m := trainModel(training)
	content := codec.AppendBytes(nil, m.Marshal())
	for _, sample := range encoded {
		edit, isEdit := m.AppendEdit(nil, sample.Context, sample.Value, sample.Base)
		content = codec.AppendBool(codec.AppendUints(content, sample.Time), isEdit)
		for _, part := range [][]byte{sample.Key, sample.Value, sample.Base, m.AppendRecord(nil, sample.Context, sample.Value), edit} {
			content = codec.AppendBytes(content, part)
		}
	}
	requireNoError(t, os.WriteFile(path, appendFallback(nil, content), 0o644))
}

// readFixture writes the fixture of a new format version, and fails until that is committed. A fixture never changes.
func readFixture(t testing.TB) (m *Model, records []fixtureRecord) {
	path := fmt.Sprintf("testdata/format%d", formatVersion)
	compressed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		writeFixture(t, path)
	}
	requireNoError(t, err)
	content, err := decodeFallback(nil, compressed)
	requireNoError(t, err)
	reader := codec.NewReader(content)
	m, err = Parse(reader.Bytes())
	requireNoError(t, err)
	for reader.Len() > 0 {
		milliseconds, isEdit := reader.Uint(), reader.Bool()
		sample := Sample{Context{reader.Bytes(), milliseconds}, reader.Bytes(), reader.Bytes()}
		records = append(records, fixtureRecord{sample, reader.Bytes(), false}, fixtureRecord{sample, reader.Bytes(), isEdit})
	}
	requireNoError(t, reader.Finish())
	return m, records
}

func (r *fixtureRecord) decodeWith(m *Model) ([]byte, error) {
	if r.isEdit {
		return m.DecodeEdit(nil, r.Context, r.record, r.Base)
	}
	return m.DecodeRecord(nil, r.Context, r.record)
}

// Tablets store records. If this fails, restore the decoder, or add a format version beside this one.
func TestFixtureDecodes(t *testing.T) {
	m, records := readFixture(t)
	for index, stored := range records {
		if decoded, err := stored.decodeWith(m); err != nil || !bytes.Equal(decoded, stored.Value) {
			t.Errorf("record %d decodes to %q, %v; expected %q", index, decoded, err, stored.Value)
		}
	}
	if len(records) < 200 {
		t.Errorf("the fixture has only %d records", len(records))
	}
}

// requireBoundedResult decodes a record that may be damaged.
func requireBoundedResult(t testing.TB, m *Model, damaged *fixtureRecord) {
	decoded, err := damaged.decodeWith(m)
	if err != nil && (len(decoded) > 0 || !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrWrongBase)) || len(decoded) > max(MaxValueBytes, len(damaged.record)) {
		t.Fatalf("the record %x decodes to %d bytes, %v", damaged.record, len(decoded), err)
	}
}

func TestDamagedRecordsHaveBoundedResults(t *testing.T) {
	m, records := readFixture(t)
	random := rand.New(rand.NewPCG(5, 5))
	for index := range 5000 {
		damaged := records[index%len(records)]
		damaged.record = mutateBytes(random, damaged.record)
		requireBoundedResult(t, m, &damaged)
	}
}

// With a model whose likeliest symbols repeat, a record of one byte would never end.
func TestEndlessRecordsAreRejected(t *testing.T) {
	endless := []byte("[" + strings.Repeat("null,", 500) + "null]")
	m := trainModel(repeatForKeys(Sample{Value: endless, Base: []byte("[null]")}))
	for _, base := range [][]byte{[]byte("[null]"), slices.Concat([]byte(`["`), make([]byte, 1<<20), []byte(`"]`))} {
		for first := byte(2); first < 4; first++ {
			if _, err := m.DecodeRecord(nil, Context{}, []byte{first}); !errors.Is(err, ErrMalformed) {
				t.Errorf("DecodeRecord returned %v; expected ErrMalformed", err)
			}
			if _, err := m.DecodeEdit(nil, Context{}, []byte{first}, base); !errors.Is(err, ErrWrongBase) {
				t.Errorf("DecodeEdit returned %v; expected ErrWrongBase", err)
			}
		}
	}
}

// expandColumns returns the model without compression, so that a mutation reaches the parser.
func expandColumns(t testing.TB, m *Model) (columns [columnCount][]byte) {
	reader := codec.NewReader(m.Marshal()[1:])
	for index := range columns {
		column, err := decodeFallback(nil, reader.Bytes())
		requireNoError(t, err)
		columns[index] = column
	}
	return columns
}

func joinColumns(columns [columnCount][]byte) []byte {
	encoded := []byte{formatVersion}
	for _, column := range columns {
		encoded = codec.AppendBytes(encoded, append([]byte{fallbackMarker, 0}, column...))
	}
	return encoded
}

// requireUsableModel reports whether encoded is a model, with which values must then round-trip.
func requireUsableModel(t testing.TB, encoded []byte, records []fixtureRecord) bool {
	m, err := Parse(encoded)
	if err != nil && !errors.Is(err, ErrMalformed) {
		t.Fatalf("Parse returned %v; expected ErrMalformed", err)
	}
	for index := 0; index < len(records) && err == nil; index += 23 {
		requireBoundedResult(t, m, &records[index])
		requireRoundTrip(t, m, records[index].Sample)
	}
	return err == nil
}

func TestDamagedModelsAreRejectedOrUsable(t *testing.T) {
	m, records := readFixture(t)
	random, original, usableCount := rand.New(rand.NewPCG(6, 6)), expandColumns(t, m), 0
	for index := range 700 {
		columns := original
		columns[index%columnCount] = mutateBytes(random, columns[index%columnCount])
		usableCount += int(convertToBit(requireUsableModel(t, joinColumns(columns), records)))
	}
	if usableCount == 0 {
		t.Error("no damaged model was accepted, so none was used")
	}
	encoded := m.Marshal()
	for _, invalid := range [][]byte{nil, encoded[:len(encoded)-1], append(bytes.Clone(encoded), 0), append([]byte{formatVersion + 1}, encoded[1:]...)} {
		if requireUsableModel(t, invalid, records) {
			t.Errorf("a model of %d bytes instead of %d was accepted", len(invalid), len(encoded))
		}
	}
}

func FuzzDecode(f *testing.F) {
	m, records := readFixture(f)
	for _, stored := range records {
		f.Add(stored.Key, stored.Time, stored.record, stored.Base, stored.isEdit)
	}
	f.Fuzz(func(t *testing.T, key []byte, milliseconds uint64, record, base []byte, isEdit bool) {
		damaged := &fixtureRecord{Sample{Context{key, milliseconds}, nil, base}, record, isEdit}
		requireBoundedResult(t, m, damaged)
		requireBoundedResult(t, GetUntrained(), damaged)
	})
}

func FuzzRoundTrip(f *testing.F) {
	m, records := readFixture(f)
	for pair := range slices.Chunk(records, 2) {
		f.Add(pair[0].Key, pair[0].Time, pair[0].Value, pair[0].Base)
	}
	f.Fuzz(func(t *testing.T, key []byte, milliseconds uint64, value, base []byte) {
		sample := Sample{Context{key, milliseconds}, value, base}
		requireRoundTrip(t, m, sample)
		requireRoundTrip(t, GetUntrained(), sample)
		// Training is slow, and would dominate the time.
		if len(value)+len(base) < 500 {
			requireRoundTrip(t, trainModel(repeatForKeys(sample)), sample)
		}
	})
}

func FuzzParse(f *testing.F) {
	_, records := readFixture(f)
	f.Add(GetUntrained().Marshal())
	f.Add(joinColumns(expandColumns(f, trainModel(generateReadings(1, 50)))))
	f.Fuzz(func(t *testing.T, encoded []byte) { requireUsableModel(t, encoded, records) })
}
