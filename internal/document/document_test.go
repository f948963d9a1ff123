package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const maxStoredBytes = 1 << 20

// mergeValues returns the document of values, the winner first, whose versions have the time 7.
func mergeValues(t testing.TB, values ...string) *Document {
	t.Helper()
	var d Document
	requireNoError(t, d.Parse([]byte(values[0]), 7))
	for _, value := range values[1:] {
		if isMerged, err := d.Merge([]byte(value), 7); !isMerged {
			t.Fatalf("%s does not merge: %v", value, err)
		}
	}
	return &d
}

func applyOptions(d *Document, options PatchOptions, dot Dot, isConditional bool) (string, error) {
	patch, err := ParsePatch(options)
	if err == nil {
		_, err = d.Apply(patch, dot, isConditional)
	}
	if err != nil {
		return "", err
	}
	stored, err := d.EncodeStored(maxStoredBytes)
	return string(stored), err
}

// patchValues returns the stored form of the merge of values after an unconditional patch.
func patchValues(t testing.TB, dot Dot, options PatchOptions, values ...string) string {
	t.Helper()
	stored, err := applyOptions(mergeValues(t, values...), options, dot, false)
	requireNoError(t, err)
	return stored
}

func makePatch(text string) PatchOptions { return PatchOptions{Object: []byte(text)} }

// expectDocument takes conflicts as "PATH=VALUE", separated by spaces.
func expectDocument(t *testing.T, d *Document, expectedValue, expectedConflicts string) {
	t.Helper()
	conflicts, _ := d.ListConflicts(maxStoredBytes)
	var texts []string
	for _, conflict := range conflicts {
		switch {
		case conflict.IsTotal:
			texts = append(texts, fmt.Sprintf("%s%+d", conflict.Path, conflict.Total))
		case conflict.IsTruncated:
			texts = append(texts, conflict.Path+"...")
		default:
			texts = append(texts, conflict.Path+"="+string(conflict.Value))
		}
	}
	if value, actual := string(d.EncodeObject()), strings.Join(texts, " "); value != expectedValue || actual != expectedConflicts || d.CountConflicts() != len(texts) {
		t.Errorf("got %s with the conflicts %q, expected %s with %q", value, actual, expectedValue, expectedConflicts)
	}
}

func TestStoredForm(t *testing.T) {
	const writers = `"writers":[["AAAAAAAB",100]]`
	for _, test := range []struct {
		name, value string
		options     PatchOptions
		expected    string
	}{
		{"order, digits and escapes", `{"z":12345678901234567890123,"a":1.10,"s":"\u00e9\/\\","n":null}`, makePatch(`{"m":1E400,"a":-0}`),
			`{"z":12345678901234567890123,"a":-0,"s":"\u00e9\/\\","n":null,"m":1E400,"_dagkv":{BASE,` + writers + `,"dots":{"a":[0,100],"m":[0,100]}}}`},
		{"whitespace and a nested removal", " {\n\"a\" : [ 1, \"x y\" ] }\n", makePatch(`{ "b" : { "c/~" : null } }`),
			`{"a":[1,"x y"],"b":{},"_dagkv":{BASE,` + writers + `,"dots":{"b/c~1~0":[0,100]}}}`},
		{"inherited dot and rank", `{}`, PatchOptions{Object: []byte(`{"a":{"b":1,"c":2}}`), Ranks: map[string]uint32{"a": 2, "/a/c": 3}},
			`{"a":{"b":1,"c":2},"_dagkv":{BASE,` + writers + `,"dots":{"a":[0,100,2],"a/c":[0,100,3]}}}`},
		{"counters", `{"a":10}`, PatchOptions{Add: map[string]int64{"/a": -2, "/b": 1}},
			`{"a":8,"b":1,"_dagkv":{BASE,` + writers + `,"totals":{"a":[[-1,0],[0,100,-2]],"b":[[-1,1],[0,100,1]]},"others":[{"path":"a","dot":[-1,0],"text":"10"}]}}`},
		{"replacement", `{"a":{"b":1,"c":2}}`, PatchOptions{Object: []byte(`{"a":{"d":null}}`), Replace: []string{"/a"}},
			`{"a":{"d":null},"_dagkv":{BASE,` + writers + `,"dots":{"a":[0,100],"a/b":[0,100],"a/c":[0,100]}}}`},
		{"document that a patch has created", `{}`, PatchOptions{Object: []byte(`{"a":1,"b":2,"c":3}`), Ranks: map[string]uint32{"a": 2}},
			`{"a":1,"b":2,"c":3,"_dagkv":{BASE,` + writers + `,"root":[0,100],"dots":{"a":[0,100,2]}}}`},
		{"empty patch", `{}`, makePatch(`{}`), `{"_dagkv":{BASE}}`},
		{"escaped name", `{"\u0061":1}`, makePatch(`{"a":2}`), `{"\u0061":2,"_dagkv":{BASE,` + writers + `,"dots":{"a":[0,100]}}}`},
		{"duplicate in a plain value", `{"a":1,"b":2,"a":3}`, makePatch(`{}`), `{"a":3,"b":2,"_dagkv":{BASE}}`},
		{"half a surrogate pair", `{"a":"\ud83d"}`, makePatch(`{}`), `{"a":"\ud83d","_dagkv":{BASE}}`},
		{"stamps of an earlier release", `{"_dagkv":{"origin":3,"times":{"a":500,"b":9,"c":8},"ranks":{"c":1},"later":[]},"a":1,"c":2}`, makePatch(`{"a":2}`),
			`{"a":2,"c":2,"_dagkv":{"base":[3,0],"times":{"a":500,"c":8,"b":9},"ranks":{"c":1},` + writers + `,"dots":{"a":[0,100],"b":[-2,9]}}}`},
	} {
		var compact bytes.Buffer
		requireNoError(t, json.Compact(&compact, []byte(test.value)))
		base := fmt.Sprintf(`"base":[7,%d],"object":[0,%d]`, uint64(crc32.ChecksumIEEE(compact.Bytes()))+1, xxhash.Sum64(compact.Bytes())%(1<<53-1)+1)
		expected := strings.Replace(test.expected, "BASE", base, 1)
		if stored := patchValues(t, Dot{1, 100}, test.options, test.value); stored != expected {
			t.Errorf("%s: got %s, expected %s", test.name, stored, expected)
		}
	}
}

func TestConflictPersistsUntilAConditionalPatchNamesIt(t *testing.T) {
	const base = `{"status":"assigned"}`
	completed := patchValues(t, Dot{1, 100}, PatchOptions{Object: []byte(`{"status":"completed"}`), Ranks: map[string]uint32{"status": 3}}, base)
	stored := patchValues(t, Dot{3, 300}, makePatch(`{"eta":1}`), patchValues(t, Dot{2, 200}, makePatch(`{"status":"held"}`), base), completed)
	expectDocument(t, mergeValues(t, stored), `{"status":"completed","eta":1}`, `/status="held"`)
	if _, err := applyOptions(mergeValues(t, stored), makePatch(`{"status":"open"}`), Dot{4, 400}, false); !errors.Is(err, ErrLowerRank) {
		t.Errorf("got error %v, expected ErrLowerRank", err)
	}
	stored = patchValues(t, Dot{4, 50}, PatchOptions{Object: []byte(`{"status":"closed"}`), Ranks: map[string]uint32{"status": 3}}, stored)
	expectDocument(t, mergeValues(t, stored), `{"status":"closed","eta":1}`, `/status="held"`)
	stored, err := applyOptions(mergeValues(t, stored), makePatch(`{"status":"open"}`), Dot{5, 500}, true)
	requireNoError(t, err)
	expectDocument(t, mergeValues(t, stored), `{"status":"open","eta":1}`, "")
}

func TestLoserCannotWinThroughAVersionThatHasNotOverriddenIt(t *testing.T) {
	loser, winner := patchValues(t, Dot{1, 200}, makePatch(`{"a":1}`), `{}`), patchValues(t, Dot{2, 300}, makePatch(`{"a":2}`), `{}`)
	// The clock of the third writer is slow.
	replaced, unrelated := patchValues(t, Dot{3, 100}, makePatch(`{"a":3}`), winner, loser), patchValues(t, Dot{4, 400}, makePatch(`{"b":4}`), loser)
	expectDocument(t, mergeValues(t, unrelated, replaced), `{"a":3,"b":4}`, "/a=1")
}

func TestRevertLetsAConcurrentEditWinWithoutAConflict(t *testing.T) {
	const base = `{"a":0}`
	good, faulty := patchValues(t, Dot{1, 100}, makePatch(`{"a":1}`), base), patchValues(t, Dot{2, 200}, makePatch(`{"a":2}`), base)
	repeated := patchValues(t, Dot{2, 300}, makePatch(`{"a":3}`), faulty, good)
	reversion := Reversion{Document: mergeValues(t, repeated)}
	reversion.Undo(mergeValues(t, repeated), mergeValues(t, faulty, good))
	reversion.Undo(mergeValues(t, faulty), mergeValues(t, base))
	reversion.Exclude(mergeValues(t, good))
	reversion.Exclude(mergeValues(t, base))
	requireNoError(t, reversion.Finish(Dot{3, 400}))
	expectDocument(t, reversion.Document, `{"a":1}`, "")
}

func TestConflictsOfOneLeafAreTruncated(t *testing.T) {
	var versions, expected []string
	for i := range uint64(maxOverriddenEntries + 4) {
		versions = append(versions, patchValues(t, Dot{i + 1, i + 100}, makePatch(fmt.Sprintf(`{"a":%d}`, i)), `{}`))
		expected = append(expected, fmt.Sprint("/a=", i))
	}
	stored := patchValues(t, Dot{99, 500}, makePatch(`{"a":"last"}`), versions...)
	expectDocument(t, mergeValues(t, stored), `{"a":"last"}`, strings.Join(expected[3:len(expected)-1], " ")+" /a...")
}

func TestCounters(t *testing.T) {
	const base = `{"count":10,"text":"x","fraction":1.5,"nested":{}}`
	add := func(amount int64) PatchOptions { return PatchOptions{Add: map[string]int64{"/count": amount}} }
	first := patchValues(t, Dot{1, 101}, add(-1), patchValues(t, Dot{1, 100}, add(-2), base))
	second, set := patchValues(t, Dot{2, 100}, add(-3), base), patchValues(t, Dot{3, 50}, makePatch(`{"count":20}`), base)
	expectDocument(t, mergeValues(t, first, second), strings.Replace(base, "10", "4", 1), "")
	expectDocument(t, mergeValues(t, first, second, set), strings.Replace(base, "10", "20", 1), "/count-3 /count-3")
	for _, path := range []string{"/text", "/fraction", "/nested", "/nested/absent", "/count/a"} {
		if _, err := applyOptions(mergeValues(t, base), PatchOptions{Add: map[string]int64{path: 1}}, Dot{1, 100}, false); !errors.Is(err, ErrNotCounter) {
			t.Errorf("the addition to %s returned %v, expected ErrNotCounter", path, err)
		}
	}
	if _, err := applyOptions(mergeValues(t, first), add(math.MinInt64), Dot{1, 102}, false); !errors.Is(err, ErrNotCounter) {
		t.Errorf("the overflow returned %v, expected ErrNotCounter", err)
	}
}

// A process that is cloned with its memory continues its writer twice.
func TestEditsOfAClonedWriterAreReported(t *testing.T) {
	base := patchValues(t, Dot{1, 100}, PatchOptions{Object: []byte(`{"a":0}`), Add: map[string]int64{"/n": 2}}, `{}`)
	first := patchValues(t, Dot{1, 200}, PatchOptions{Object: []byte(`{"a":1,"b":1}`), Add: map[string]int64{"/n": 3}}, base)
	first = patchValues(t, Dot{1, 250}, makePatch(`{"c":1}`), first)
	second := patchValues(t, Dot{1, 300}, PatchOptions{Object: []byte(`{"a":2}`), Add: map[string]int64{"/n": 7}}, base)
	expectDocument(t, mergeValues(t, second, first), `{"n":9,"a":2,"b":1,"c":1}`, "/a=1 /n+5")
}

// BenchmarkMergeOfACounter reads a counter to which each of 1,000 offline devices has added.
func BenchmarkMergeOfACounter(b *testing.B) {
	add := PatchOptions{Add: map[string]int64{"/n": 1}}
	for _, earlierCount := range []uint64{0, 3000} {
		base, versions := mergeValues(b, `{}`), []string{}
		patch, err := ParsePatch(add)
		for writer := uint64(1); writer <= earlierCount && err == nil; writer++ {
			_, err = base.Apply(patch, Dot{writer * 0x9e3779b97f % legacyWriter, 100}, false)
		}
		stored, encodeError := base.EncodeStored(maxStoredBytes)
		requireNoError(b, errors.Join(err, encodeError))
		for writer := range uint64(1000) {
			versions = append(versions, patchValues(b, Dot{(writer + 5000) * 0x9e3779b97f % legacyWriter, 200}, add, string(stored)))
		}
		b.Run(fmt.Sprint(earlierCount, "-earlier-writers"), func(b *testing.B) {
			for b.Loop() {
				mergeValues(b, versions...).EncodeObject()
			}
		})
	}
}

func TestWriterContinuesOnlyAfterItsOwnLastEdit(t *testing.T) {
	d := mergeValues(t, patchValues(t, Dot{1, 5000}, makePatch(`{"a":1}`), `{}`))
	for _, test := range []struct {
		last         Dot
		clock        int64
		isContinued  bool
		expectedTime uint64
	}{
		{Dot{1, 5000}, 6000, true, 6000}, {Dot{1, 5000}, 4500, true, 5001}, {Dot{1, 5000}, 4000, false, 4000},
		{Dot{1, 5001}, 6000, false, 6000}, {Dot{1, 4999}, 6000, false, 6000}, {Dot{}, 6000, false, 6000},
	} {
		if dot := d.NextDot(test.last, test.clock); (dot.writer == 1) != test.isContinued || dot.time != test.expectedTime || !dot.hasWriter() {
			t.Errorf("NextDot returned %v for %+v", dot, test)
		}
	}
}

func TestClonesOfAnIdleWriterKeepBothEditsBehindAnotherPatch(t *testing.T) {
	last := Dot{1, 100}
	base, clock := patchValues(t, last, makePatch(`{"a":0}`), `{}`), int64(last.time+maxWriterIdleMillis+1)
	first := patchValues(t, mergeValues(t, base).NextDot(last, clock), makePatch(`{"a":1}`), base)
	first = patchValues(t, Dot{2, uint64(clock) + 50}, makePatch(`{"b":1}`), first)
	cloned := patchValues(t, mergeValues(t, base).NextDot(last, clock+100), makePatch(`{"a":2}`), base)
	expectDocument(t, mergeValues(t, cloned, first), `{"a":2,"b":1}`, "/a=1")
}

func TestIdleWritersAreBounded(t *testing.T) {
	d, last := mergeValues(t, `{}`), Dot{}
	for i := range int64(2 * maxIdleWriters) {
		last = d.NextDot(last, 2*i*maxWriterIdleMillis)
		_, err := applyOptions(d, makePatch(`{"a":1}`), last, false)
		requireNoError(t, err)
	}
	if d.CountWriters() != maxIdleWriters {
		t.Errorf("one process has left %d writers, expected %d", d.CountWriters(), maxIdleWriters)
	}
}

func TestWritersAreBounded(t *testing.T) {
	d := mergeValues(t, `{}`)
	patch, err := ParsePatch(makePatch(`{"a":1}`))
	for writer := uint64(1); writer <= MaxWriters && err == nil; writer++ {
		_, err = d.Apply(patch, Dot{writer, 100}, false)
	}
	requireNoError(t, err)
	stored, err := applyOptions(d, makePatch(`{"a":2}`), Dot{1, 101}, false)
	requireNoError(t, err)
	if _, err := applyOptions(mergeValues(t, stored), makePatch(`{"a":3}`), Dot{MaxWriters + 1, 100}, false); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got error %v, expected ErrTooLarge", err)
	}
}

// The paths of the stamps repeat a long name for each of many leaves.
func TestEncodingEndsAtItsLimit(t *testing.T) {
	leaves := make(map[string]any)
	for i := range 20_000 {
		leaves[fmt.Sprint(i)] = nil
	}
	patch, err := json.Marshal(map[string]any{strings.Repeat("x", 500_000): leaves})
	requireNoError(t, err)
	if _, err := applyOptions(mergeValues(t, `{}`), PatchOptions{Object: patch}, Dot{1, 100}, false); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got error %v, expected ErrTooLarge", err)
	}
}

func TestStampsOfEarlierReleasesMergeByTheirRule(t *testing.T) {
	const (
		first  = `{"a":{"x":1},"b":1,"c":1,"_dagkv":{"origin":3,"times":{"a":10,"b":30,"c":5,"d":9},"ranks":{"c":1}}}`
		second = `{"a":{"y":2},"b":2,"c":2,"d":2,"_dagkv":{"origin":3,"times":{"a":20,"b":30,"c":50}}}`
		late   = `{"a":{"z":3},"b":1,"c":1,"_dagkv":{"origin":3,"times":{"a":25,"b":20,"c":6,"d":9},"ranks":{"c":1}}}`
	)
	expectDocument(t, mergeValues(t, first, second), `{"a":{"y":2},"b":2,"c":1}`, "")
	patched := patchValues(t, Dot{1, 100}, PatchOptions{Object: []byte(`{"c":4}`), Ranks: map[string]uint32{"c": 1}}, first, second)
	expectDocument(t, mergeValues(t, patched, first), `{"a":{"y":2},"b":2,"c":4}`, "")
	expectDocument(t, mergeValues(t, patched, late), `{"a":{"z":3},"b":2,"c":4}`, "/c=1")
	expectDocument(t, mergeValues(t, late, patched), `{"a":{"z":3},"b":2,"c":4}`, "/c=1")
}

func TestRevertOfAStampOfAnEarlierReleaseRestoresItsLoser(t *testing.T) {
	const (
		base   = `{"a":{"x":0},"b":{"x":0},"_dagkv":{"origin":3}}`
		good   = `{"a":{"y":1},"b":{"x":0},"_dagkv":{"origin":3,"times":{"a":10}}}`
		faulty = `{"a":{"x":2},"b":{"z":2},"_dagkv":{"origin":3,"times":{"a":20,"b":20}}}`
	)
	reversion := Reversion{Document: mergeValues(t, patchValues(t, Dot{2, 50}, makePatch(`{"b":{"later":3}}`), faulty, good))}
	reversion.Undo(mergeValues(t, faulty), mergeValues(t, base))
	reversion.Exclude(mergeValues(t, good))
	reversion.Exclude(mergeValues(t, base))
	requireNoError(t, reversion.Finish(Dot{1, 100}))
	expectDocument(t, reversion.Document, `{"a":{"y":1},"b":{"later":3,"x":0}}`, "")
}

func TestPutStartsANewOriginAndKeepsRanks(t *testing.T) {
	ranked := PatchOptions{Object: []byte(`{"/a":1,"b":{"c":2,"d":3}}`), Ranks: map[string]uint32{"/a": 1, "/b/d": 2}}
	patched := patchValues(t, Dot{1, 100}, ranked, `{}`)
	put, err := PreparePut([]byte(patched), nil, 200, maxStoredBytes)
	requireNoError(t, err)
	d := mergeValues(t, string(put))
	if isMerged, _ := d.Merge([]byte(patched), 7); isMerged || d.IsPatched() || !maps.Equal(d.ListRanks(), map[string]uint32{"/~1a": 1, "/b/d": 2}) {
		t.Errorf("the put stores %s", put)
	}
	if again, err := PreparePut(d.EncodeObject(), d.ListRanks(), 200, maxStoredBytes); !bytes.Equal(again, put) {
		t.Errorf("the put of the value and its ranks stores %s, %v, expected %s", again, err, put)
	}
	for value, expected := range map[string]string{
		`{"a":1,"\u005fdagkv":{"origin":0}}`: `{"a":1}`, `{"a": {"_dagkv":{"origin":0}}}`: `{"a": {"_dagkv":{"origin":0}}}`, `{"_dagkv":1}`: `{"_dagkv":1}`,
	} {
		if put, err := PreparePut([]byte(value), nil, 200, maxStoredBytes); string(put) != expected {
			t.Errorf("the put of %s stores %s, %v, expected %s", value, put, err, expected)
		}
	}
}

func TestByteOrderMarkIsIgnored(t *testing.T) {
	for _, value := range []string{"\ufeff{\"é\":1}", "\xff\xfe{\x00\"\x00\xe9\x00\"\x00:\x001\x00}\x00", "\xfe\xff\x00{\x00\"\x00\xe9\x00\"\x00:\x001\x00}"} {
		expectDocument(t, mergeValues(t, value), `{"é":1}`, "")
	}
}

func TestInvalidPatchOptions(t *testing.T) {
	object := []byte(`{"a":{"b":1}}`)
	for expected, options := range map[string]PatchOptions{
		"not a JSON Pointer":          {Add: map[string]int64{"a": 1}},
		`"/~2" is not a JSON Pointer`: {Replace: []string{"/~2"}},
		"names no member":             {Add: map[string]int64{"/_dagkv": 1}},
		`both sets and adds to "/a"`:  {Object: object, Add: map[string]int64{"/a": 1}},
		`adds to "/a/b/c"`:            {Object: object, Add: map[string]int64{"/a/b/c": 1}},
		`adds to "/a/c"`:              {Object: object, Add: map[string]int64{"/a/c": 1}, Replace: []string{"/a"}},
		"is to be replaced":           {Object: object, Replace: []string{"/b"}},
		"two ranks":                   {Object: object, Ranks: map[string]uint32{"a": 1, "/a": 1}},
		"takes no additions":          {Object: object, Previous: object, Replace: []string{"/a"}},
		"previous value is not":       {Object: object, Previous: []byte{}},
	} {
		if _, err := ParsePatch(options); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestInvalidPatches(t *testing.T) {
	for text, expected := range map[string]string{
		``: "not a JSON object", `[]`: "not a JSON object", `null`: "not a JSON object", `{"a":`: "malformed", `{} {}`: "after the JSON object",
		`{"a":1,"\u0061":2}`: `"a" twice`, `{"a":{"b":1,"b":2}}`: `"b" twice`, `{"_dagkv":null}`: "reserved", `{"\u005fdagkv":{}}`: "reserved",
		"{\"a\":\"\xff\"}": "not UTF-8", `{"b":1}`: `"a" has a rank`,
		`{"a":` + strings.Repeat("[", maxDepth) + strings.Repeat("]", maxDepth) + `}`: "levels deep",
	} {
		if _, err := ParsePatch(PatchOptions{Object: []byte(text), Ranks: map[string]uint32{"a": 1}}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("patch %.40q: got error %v, expected %q", text, err, expected)
		}
	}
}

func TestValuesThatAreNotDocuments(t *testing.T) {
	for _, value := range []string{
		``, `open`, `[1]`, `"{}"`, `{"a":1}x`, "{\"a\":\"\xff\"}", `{"_dagkv":1}`, `{"_dagkv":{}}`, `{"_dagkv":{"origin":-1}}`,
		`{"_dagkv":{"origin":0,"times":[]}}`, `{"_dagkv":{"origin":0,"ranks":{"a":4294967296}}}`, `{"_dagkv":{"origin":0,"times":{"_dagkv":1}}}`,
		`{"_dagkv":{"base":[0]}}`, `{"_dagkv":{"base":[0,0],"dots":{"a":[0,1]}}}`, `{"_dagkv":{"base":[0,0],"writers":[["AAAAAAAA",1]]}}`,
		`{"_dagkv":{"base":[0,0],"others":[{"path":"a","dot":[-1,0],"text":"1,\"b\":2"}]}}`, `{"_dagkv":{"base":[0,0],"totals":{"a":[[-1,1],[-1,2,"x"]]}}}`,
	} {
		var d Document
		if err := d.Parse([]byte(value), 0); !errors.Is(err, ErrNotDocument) {
			t.Errorf("Parse(%q) = %v, expected ErrNotDocument", value, err)
		}
		d.Reset(0)
		if isMerged, err := d.Merge([]byte(value), 0); isMerged || err != nil {
			t.Errorf("Merge(%q) = %t, %v, expected a conflict", value, isMerged, err)
		}
	}
}

func TestValuesOfOneTimeHaveDifferentOrigins(t *testing.T) {
	const first, second = `{"a":1}`, `{"b":2}`
	patchedFirst, patchedSecond := patchValues(t, Dot{1, 100}, makePatch(`{"c":3}`), first), patchValues(t, Dot{2, 100}, makePatch(`{"d":4}`), second)
	var empty Document
	empty.Reset(7)
	recreated, err := applyOptions(&empty, PatchOptions{}, Dot{3, 100}, false)
	requireNoError(t, err)
	for _, test := range []struct {
		winner, loser string
		isMerged      bool
	}{
		{first, second, false}, {patchedFirst, second, false}, {patchedFirst, patchedSecond, false}, {recreated, first, false},
		{first, first, true}, {patchedFirst, first, true},
		{patchedFirst, `{"e":5,"_dagkv":{"origin":7}}`, true}, {`{"e":5,"_dagkv":{"origin":7}}`, patchedFirst, true},
	} {
		var d Document
		requireNoError(t, d.Parse([]byte(test.winner), 7))
		if isMerged, err := d.Merge([]byte(test.loser), 7); isMerged != test.isMerged || err != nil {
			t.Errorf("the merge of %s into %s = %t, %v, expected %t", test.loser, test.winner, isMerged, err, test.isMerged)
		}
	}
}

func TestMergeCopiesAndIsBounded(t *testing.T) {
	var d Document
	for i := range 2 * maxUnindexedMembers {
		value := fmt.Appendf(nil, `{"m%d":%d,"shared":%d,"_dagkv":{"origin":0}}`, i, i, 1000+i)
		_, err := d.Merge(value, 0)
		requireNoError(t, err)
		clear(value)
	}
	var members map[string]int
	requireNoError(t, json.Unmarshal(d.EncodeObject(), &members))
	if len(members) != 2*maxUnindexedMembers+1 || members["m40"] != 40 || members["shared"] != 1063 {
		t.Errorf("the merge is %v", members)
	}
	if _, err := d.Merge(fmt.Appendf(nil, `{"large":"%s","_dagkv":{"origin":0}}`, strings.Repeat("x", MaxMergedBytes)), 0); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got error %v, expected ErrTooLarge", err)
	}
}

// decodeMembers is the reference parser. It returns nil for a text that is not a JSON object.
func decodeMembers(text []byte) (members map[string]json.RawMessage) {
	var compact bytes.Buffer
	if json.Compact(&compact, text) != nil || json.Unmarshal(compact.Bytes(), &members) != nil {
		return nil
	}
	return members
}

// FuzzPatch compares the parser with encoding/json, and checks that any accepted stamps survive a patch and a merge with themselves.
func FuzzPatch(f *testing.F) {
	f.Add([]byte(`{"a":1, "b":{"c":["}\\\"",2]},"_dagkv":{"origin":1,"times":{"a":2,"z":3},"ranks":{"b":4}}}`), []byte(`{"a":null,"\u007a":[ ]}`))
	f.Add([]byte(`{"":"\\","\ud800":1e9,"":true}`), []byte(`{"\ufffd":"é"}`))
	f.Add([]byte(`{"a":8,"b":{"c":1},"_dagkv":{"base":[7,1],"writers":[["AAAAAAAB",100]],"last":-1,"dots":{"b":[0,9,1],"b/d":[0,100]},`+
		`"totals":{"a":[[-1,0],[0,100,-2]]},"others":[{"path":"a","dot":[-1,0],"text":"10"},{"path":"b/c/e","dot":[0,5],"overridden":true}]}}`), []byte(`{"b":{"c":{"f":1}}}`))
	f.Fuzz(func(t *testing.T, value, text []byte) {
		var d Document
		expected := decodeMembers(value)
		if err := d.Parse(value, 1); err != nil {
			if expected != nil && expected[StampsName] == nil && utf8.Valid(value) && len(value) < 2*maxDepth {
				t.Fatalf("Parse(%q): %v", value, err)
			}
			return
		}
		if actual := decodeMembers(d.EncodeObject()); actual == nil || expected != nil && !d.HasStamps() && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("got %s, expected %s", actual, expected)
		}
		stored, err := applyOptions(&d, PatchOptions{Object: text}, d.NextDot(Dot{}, 5), true)
		if err != nil {
			return
		}
		if reparsed := mergeValues(t, stored, stored); !bytes.Equal(reparsed.EncodeObject(), d.EncodeObject()) {
			t.Fatalf("%s merged with itself is %s", stored, reparsed.EncodeObject())
		}
	})
}

func TestReplacedTimeCoversTheEditsThatAPatchAlters(t *testing.T) {
	later := patchValues(t, Dot{1, 500}, PatchOptions{Object: []byte(`{"status":"on hold","assignment":{"contractor":"acme"}}`), Replace: []string{"/assignment"}},
		`{"status":"on site","assignment":{"team":"north"}}`)
	for _, test := range []struct {
		options  PatchOptions
		expected uint64
	}{
		{PatchOptions{Object: []byte(`{"status":"completed"}`), Previous: []byte(`{"status":"on site"}`)}, 500},
		{PatchOptions{Object: []byte(`{"assignment":{"technician":"ana"}}`)}, 500},
		{makePatch(`{"note":"unrelated"}`), 7},
	} {
		patch, err := ParsePatch(test.options)
		requireNoError(t, err)
		if result, err := mergeValues(t, later).Apply(patch, Dot{2, 600}, false); err != nil || result.ReplacedTime != test.expected {
			t.Errorf("the patch %s has the result %+v and the error %v, expected ReplacedTime %d", test.options.Object, result, err, test.expected)
		}
	}
}
