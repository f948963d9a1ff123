package valuemodel

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/norvane/dagkv/internal/workload"
)

// getOrders returns a model for a small depot, and orders that it was not trained on.
var getOrders = sync.OnceValues(func() (*Model, []Sample) {
	training, heldOut := splitSamples(generateOrders(21, 3000))
	return trainModel(training), heldOut
})

// unusualValues have spellings that a number, a time or a word must not normalise.
var unusualValues = []string{
	"", " ", "{", "}", "[]", "{}", `"`, `{"a`, `{"a":`, `{"a":"`, `{"a":"\`, "plain words, not JSON.", "\x00", "\xff\xfe", "[\"\x00\x00a\"]", `12`, ` [1] `, "[1,2]\n\n",
	`[0,-0,-0.0,0.0,00,01,1.,.5,1.50,-1.5,1e5,1E-7,+1,-,0.000000000000000001,999999999999999999,-999999999999999999,9999999999999999999,0.1234567890123456789]`,
	`{"lat":51.5,"lat":51.50,"lat":52,"lat":999999999999999999,"lat":0.00000000000000001,"lat":-3.123456}`,
	`[1000000000,1999999999,1772431200000,1772431200,177243120,"1772431200"]`,
	`["2026-03-02T06:00:00Z","2026-03-02T06:00:00.120Z","2026-03-02T06:00:00.12Z","2026-03-02T06:00:00.123456789+01:00","2026-03-02 06:00:00","2026-03-02 00:00:00.000Z"]`,
	`["1970-01-01T00:00:00Z","1969-12-31T23:59:59Z","9999-12-31T23:59:59.999Z","2026-02-30T06:00:00Z","2026-03-02T24:00:00Z","2026-03-02T06:00:00`,
	`["2001-01-01T00:00:01Z","2011-01-01T00:00:01Z","2021-01-01T00:00:01Z","2031-01-01T00:00:01Z","2041-01-01T00:00:01Z","2051-01-01T00:00:01Z","2021-01-01T00:00:01Z"]`,
	`["0f8fad5b-d9cb-469f-a165-70867728950e","0F8FAD5B-D9CB-469F-A165-70867728950E","g-0000000000000000000000a1","Q1rFBAwP","aB3+/9zQx1Y=","aB3-_9zQx1Y7"]`,
	`["0000000000000000000000000042","42 0042 x42","wo-0000000042","a wo-0000000042","Zyxwv Qwert","zyxwv.qwert@x","Zyxwv Qwert","  a  b ","Größe größe → 数据"]`,
	`{"a":{},"b":[],"c":[[[]],[{}]],"a":null , "d" : true,"\"":false}`,
}

// listUnusualSamples returns each unusual value with each as its base.
func listUnusualSamples() (samples []Sample) {
	contexts := []Context{{}, {[]byte("orders/wo-0000000042"), workload.StartUnixMilliseconds}, {[]byte("99999999999999999999999"), math.MaxUint64}}
	for _, value := range unusualValues {
		for _, base := range unusualValues {
			samples = append(samples, Sample{contexts[len(samples)%len(contexts)], []byte(value), []byte(base)})
		}
	}
	return samples
}

// repeatForKeys gives each sample to enough keys for a model to learn it.
func repeatForKeys(samples ...Sample) (repeated []Sample) {
	for index := range 2 * minKeyCount {
		for _, sample := range samples {
			sample.Key = fmt.Appendf(nil, "%d/%s", index, samples[0].Key)
			repeated = append(repeated, sample)
		}
	}
	return repeated
}

func TestUnusualValuesRoundTrip(t *testing.T) {
	samples := listUnusualSamples()
	orderModel, _ := getOrders()
	for _, m := range []*Model{GetUntrained(), orderModel, trainModel(repeatForKeys(samples...))} {
		for _, sample := range samples {
			requireRoundTrip(t, m, sample)
			// A long common prefix makes the edit and the model win against the fallback.
			padding := `{"padding":[` + strings.Repeat(`"",`, 200)
			sample.Value, sample.Base = []byte(padding+string(sample.Value)), []byte(padding+string(sample.Base))
			requireRoundTrip(t, m, sample)
		}
	}
}

// mutateBytes deletes, copies or changes a few ranges.
func mutateBytes(random *rand.Rand, original []byte) []byte {
	mutated := bytes.Clone(original)
	for count := 1 + random.IntN(4); count > 0 && len(mutated) > 0; count-- {
		start := random.IntN(len(mutated))
		end := start + random.IntN(min(len(mutated)-start, 1<<random.IntN(9))+1)
		switch random.IntN(4) {
		case 0:
			mutated = slices.Delete(mutated, start, end)
		case 1:
			mutated = slices.Insert(mutated, random.IntN(len(mutated)), bytes.Clone(mutated[start:end])...)
		case 2:
			mutated[start] = `{}[]",:\ 0-.e`[random.IntN(13)]
		default:
			mutated[start] = byte(random.Uint32())
		}
	}
	return mutated
}

func TestMutatedValuesRoundTrip(t *testing.T) {
	m, samples := getOrders()
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 1000 {
		sample := samples[index%len(samples)]
		if sample.Base = mutateBytes(random, sample.Value); index%2 == 0 {
			sample.Value = mutateBytes(random, sample.Value)
		}
		requireRoundTrip(t, []*Model{m, m, GetUntrained()}[index%3], sample)
	}
}

// The limits are about 5% above the sizes. Without a model, whole values take 150 to 900 bytes.
func TestSizesOfShapes(t *testing.T) {
	const seed, keyCount = 22, 2500
	for _, shape := range []struct {
		name                        string
		samples                     []Sample
		maxWhole, maxEdit, maxModel float64
	}{
		{"orders", generateOrders(seed, keyCount), 136, 13.4, 15_000},
		{"indented", collectSamples(workload.GenerateIndentedOrders(seed, 2*keyCount, keyCount)), 140, 14.3, 16_000},
		{"documents", generateDocuments(t, seed, keyCount/2), 198, 21.1, 13_000},
		{"inventories", collectSamples(workload.GenerateInventories(seed, 2*keyCount, keyCount)), 66, 21.5, 5500},
		{"rewrites", collectSamples(workload.GenerateWrites(seed, 2*keyCount, keyCount)), 22, 18.3, 5500},
		{"readings", generateReadings(seed, keyCount), 29, 29.6, 900},
	} {
		training, heldOut := splitSamples(shape.samples)
		m := trainModel(training)
		if wholeSize, editSize := measureSizes(t, m, heldOut); wholeSize > shape.maxWhole || editSize > shape.maxEdit || float64(len(m.Marshal())) > shape.maxModel {
			t.Errorf("%s: whole values take %.1f bytes, edits %.1f and the model %d; expected at most %v, %v and %v",
				shape.name, wholeSize, editSize, len(m.Marshal()), shape.maxWhole, shape.maxEdit, shape.maxModel)
		}
	}
}

func TestLargeAndRandomValues(t *testing.T) {
	m, samples := getOrders()
	random := rand.New(rand.NewPCG(2, 2))
	randomBytes, array := generateRandomBytes(random, 1<<20), []byte("[")
	for len(array) < 4*maxModelledBytes {
		array = fmt.Appendf(array, "%d,", random.IntN(1000))
	}
	encoded := []byte(`{"photo":"` + base64.StdEncoding.EncodeToString(randomBytes[:600_000]) + `","count":1}`)
	for name, test := range map[string]struct {
		value                     []byte
		maxWholeSize, maxEditSize int
	}{
		"random":         {randomBytes, 1<<20 + 2, 60},
		"small random":   {randomBytes[:1000], 1002, 60},
		"zeros":          {make([]byte, 1<<20), 500, 60},
		"base64":         {encoded, 610_000, 60},
		"numbers":        {array, 125_000, 60},
		"repeated":       {bytes.Repeat(samples[0].Value, 20), 1500, 60},
		"long separator": {slices.Concat([]byte("[1,2"), bytes.Repeat([]byte(" "), 1<<20), []byte("3]")), 500, 500},
	} {
		// The base lacks a byte near the end.
		sample := Sample{Value: test.value, Base: slices.Delete(bytes.Clone(test.value), len(test.value)-2, len(test.value)-1)}
		if wholeSize, editSize := requireRoundTrip(t, m, sample); wholeSize > test.maxWholeSize || editSize > test.maxEditSize {
			t.Errorf("%s: the value takes %d bytes and its edit %d; expected at most %d and %d", name, wholeSize, editSize, test.maxWholeSize, test.maxEditSize)
		}
	}
	requireRoundTrip(t, m, Sample{Value: randomBytes, Base: randomBytes[1<<19:]})
	for _, size := range []int{MaxValueBytes, MaxValueBytes + 1} {
		if wholeSize, _ := requireRoundTrip(t, m, Sample{Value: make([]byte, size)}); wholeSize < size != (size == MaxValueBytes) {
			t.Errorf("%d zeros take %d bytes; expected compression only up to MaxValueBytes", size, wholeSize)
		}
	}
}

func TestEditRejectsAnotherBase(t *testing.T) {
	m, samples := getOrders()
	random, rejectedCount := rand.New(rand.NewPCG(3, 3)), 0
	for index, sample := range samples {
		record, isEdit := m.AppendEdit(nil, sample.Context, sample.Value, sample.Base)
		if !isEdit {
			continue
		}
		for _, base := range [][]byte{nil, sample.Value, samples[(index+1)%len(samples)].Value, mutateBytes(random, sample.Base)} {
			// A base that differs only in what the edit replaces may give the right value.
			if decoded, err := m.DecodeEdit(nil, sample.Context, record, base); errors.Is(err, ErrWrongBase) && len(decoded) == 0 {
				rejectedCount++
			} else if err != nil || !bytes.Equal(decoded, sample.Value) {
				t.Fatalf("the base %q gives %q, %v; expected ErrWrongBase", base, decoded, err)
			}
		}
	}
	if rejectedCount < len(samples) {
		t.Errorf("only %d bases were rejected for %d samples", rejectedCount, len(samples))
	}
}

// Whatever a model learns from the keys with a secret shows in the size of that secret's record, compared with a similar secret's.
func TestModelLearnsOnlyWhatSixteenKeysHave(t *testing.T) {
	format := func(word string, number int) []byte {
		return fmt.Appendf(nil, `{"name":"%s","note":"ask for %s at the gate today","%s":1,"pin":%d}`, word, word, word, number)
	}
	for _, keyCount := range []int{minKeyCount - 1, 2 * minKeyCount} {
		var samples []Sample
		for index := range 500 {
			samples = append(samples, Sample{Context: Context{Key: fmt.Appendf(nil, "other%dx", index)}, Value: format("Bob", 1)})
		}
		// Each key has the secret several times, and recurs after other keys.
		for index := range 20 * keyCount {
			samples = append(samples, Sample{Context{Key: fmt.Appendf(nil, "secret%dx", index/4%keyCount)}, format("QXZJ", 734_911), nil})
		}
		m := trainModel(samples)
		secretSize, _ := requireRoundTrip(t, m, Sample{Value: format("QXZJ", 734_911)})
		similarSize, _ := requireRoundTrip(t, m, Sample{Value: format("KVWY", 598_204)})
		hasText := slices.ContainsFunc(m.texts, func(known text) bool { return bytes.Contains(m.getText(&known), []byte("QXZJ")) })
		hasSeparator := slices.ContainsFunc(m.states, func(known state) bool { return bytes.Contains(known.separator, []byte("QXZJ")) })
		if isExpected := keyCount >= minKeyCount; hasText != isExpected || hasSeparator != isExpected || (secretSize != similarSize) != isExpected {
			t.Errorf("with %d keys, hasText = %t and hasSeparator = %t; the secret takes %d bytes and a similar one %d", keyCount, hasText, hasSeparator, secretSize, similarSize)
		}
	}
}

func TestStaleModelIsNoWorseThanNone(t *testing.T) {
	m, _ := getOrders()
	for name, test := range map[string]struct {
		samples  []Sample
		maxShare float64
	}{
		"other vocabulary": {generateOrders(23, 300), 0.3},
		"new members":      {generateDocuments(t, 21, 300), 0.5},
		"other shape":      {collectSamples(workload.GenerateInventories(23, 600, 300)), 1},
	} {
		staleSize, _ := measureSizes(t, m, test.samples)
		if untrainedSize, _ := measureSizes(t, GetUntrained(), test.samples); staleSize > test.maxShare*untrainedSize {
			t.Errorf("%s: values take %.0f bytes; expected at most %v of %.0f", name, staleSize, test.maxShare, untrainedSize)
		}
	}
}

func TestTrainingIsDeterministicAndCopiesAgree(t *testing.T) {
	samples := generateOrders(24, 500)
	m := trainModel(samples)
	if !bytes.Equal(m.Marshal(), trainModel(samples).Marshal()) {
		t.Error("two trainings give different models")
	}
	parsed, err := Parse(m.Marshal())
	requireNoError(t, err)
	var group sync.WaitGroup
	for part := range slices.Chunk(samples, 100) {
		group.Go(func() {
			for _, sample := range part {
				record := parsed.AppendRecord(nil, sample.Context, sample.Value)
				if decoded, err := m.DecodeRecord(nil, sample.Context, record); err != nil || !bytes.Equal(decoded, sample.Value) {
					t.Errorf("%q decodes to %q, %v", sample.Value, decoded, err)
				}
			}
		})
	}
	group.Wait()
}

func TestTrainingKeepsTheLimitsOfTheFormat(t *testing.T) {
	// The samples have more separators, names and locations of one separator than a model can.
	var samples []Sample
	for part := range 6 {
		value := []byte("{")
		for index := range 500 {
			value = fmt.Appendf(value, `"outer%d_%d":[1,2,3],"inner%d_%d":"x",`, part, index, part, index)
		}
		samples = append(samples, Sample{Value: append(value, `"end":0}`...)})
	}
	m := trainModel(repeatForKeys(samples...))
	if len(m.states) != maxStateCount {
		t.Errorf("the model has %d states; expected %d", len(m.states), maxStateCount)
	}
	measureSizes(t, m, samples)
}

func TestSamplerThinsTheRoleWithFewestSymbols(t *testing.T) {
	const constantRole, variedRole, keyCount = firstFieldRole, firstFieldRole + 1, 20_000
	sampler := eventSampler{roles: make([]roleEvents, variedRole+1)}
	for sampler.key = 1; sampler.key <= keyCount; sampler.key++ {
		for range 2 {
			sampler.addEvent(constantRole, &[levelCount]uint32{sampler.key}, 1)
			sampler.addEvent(variedRole, &[levelCount]uint32{}, uint64(sampler.key))
		}
		if sampler.key == keyCount/2 {
			sampler.thinRole()
		}
	}
	events := sampler.roles[constantRole].events
	if len(sampler.roles[variedRole].events) != 2*keyCount || math.Abs(float64(len(events))/keyCount-1) > 0.05 || sampler.eventCount != 2*keyCount+len(events) {
		t.Fatalf("the roles have %d and %d of %d events", len(events), len(sampler.roles[variedRole].events), sampler.eventCount)
	}
	for pair := range slices.Chunk(events, 2) {
		if pair[0].contexts != pair[1].contexts || pair[0].symbol != pair[1].symbol|firstOfKey || pair[1].symbol&firstOfKey != 0 {
			t.Fatalf("the events %v are not those of one key", pair)
		}
	}
}
