package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patchValue returns the stored form of value, whose version has the time 7, after a patch at the time 100.
func patchValue(value, text string, ranks map[string]uint32) (string, error) {
	var d Document
	patch, err := ParsePatch([]byte(text), ranks)
	if err == nil {
		err = d.Parse([]byte(value), 7)
	}
	if err == nil {
		err = d.Apply(patch, 100)
	}
	return string(d.EncodeStored()), err
}

func TestStoredForm(t *testing.T) {
	for _, test := range []struct {
		name, value, patch, expected string
		ranks                        map[string]uint32
	}{
		{"order, digits and escapes", `{"z":12345678901234567890123,"a":1.10,"s":"\u00e9\/\\","n":null}`, `{"m":1E400,"a":-0}`,
			`{"z":12345678901234567890123,"a":-0,"s":"\u00e9\/\\","n":null,"m":1E400,"_dagkv":{"origin":7,"times":{"a":100,"m":100}}}`, nil},
		{"whitespace", " {\n\"a\" : [ 1, \"x y\" ] }\n", `{ "b" : { "c" : null } }`,
			`{"a":[1,"x y"],"b":{"c":null},"_dagkv":{"origin":7,"times":{"b":100}}}`, nil},
		{"removal", `{"a":1}`, `{"a":null}`, `{"_dagkv":{"origin":7,"times":{"a":100},"ranks":{"a":2}}}`, map[string]uint32{"a": 2}},
		{"empty patch", `{}`, `{}`, `{"_dagkv":{"origin":7}}`, nil},
		{"escaped name", `{"\u0061":1}`, `{"a":2}`, `{"\u0061":2,"_dagkv":{"origin":7,"times":{"\u0061":100}}}`, nil},
		{"duplicate in a plain value", `{"a":1,"b":2,"a":3}`, `{}`, `{"a":3,"b":2,"_dagkv":{"origin":7}}`, nil},
		{"half a surrogate pair", `{"a":"\ud83d"}`, `{}`, `{"a":"\ud83d","_dagkv":{"origin":7}}`, nil},
		{"stamp ahead of the clock", `{"_dagkv":{"origin":3,"times":{"a":500,"b":9},"later":[]},"a":1}`, `{"a":2}`,
			`{"a":2,"_dagkv":{"origin":3,"times":{"a":501,"b":9}}}`, nil},
		{"saturated time", `{"_dagkv":{"origin":3,"times":{"a":9007199254740991}}}`, `{"a":2}`,
			`{"a":2,"_dagkv":{"origin":3,"times":{"a":9007199254740991}}}`, nil},
	} {
		var compact bytes.Buffer
		requireNoError(t, json.Compact(&compact, []byte(test.value)))
		test.expected = strings.Replace(test.expected, `"origin":7`, fmt.Sprint(`"origin":7,"checksum":`, uint64(crc32.ChecksumIEEE(compact.Bytes()))+1), 1)
		if stored, err := patchValue(test.value, test.patch, test.ranks); err != nil || stored != test.expected {
			t.Errorf("%s: got %s, %v, expected %s", test.name, stored, err, test.expected)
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
		if _, err := ParsePatch([]byte(text), map[string]uint32{"a": 1}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("patch %.40q: got error %v, expected %q", text, err, expected)
		}
	}
}

func TestValuesThatAreNotDocuments(t *testing.T) {
	for _, value := range []string{
		``, `open`, `[1]`, `"{}"`, `{"a":1}x`, "{\"a\":\"\xff\"}", `{"_dagkv":1}`, `{"_dagkv":{}}`, `{"_dagkv":{"origin":-1}}`,
		`{"_dagkv":{"origin":0,"times":[]}}`, `{"_dagkv":{"origin":0,"ranks":{"a":4294967296}}}`, `{"_dagkv":{"origin":0,"times":{"_dagkv":1}}}`,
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

func TestLowerRankChangesNothing(t *testing.T) {
	const value = `{"a":1,"_dagkv":{"origin":0,"times":{"b":1},"ranks":{"b":5}}}`
	if stored, err := patchValue(value, `{"a":2,"b":2}`, map[string]uint32{"b": 4}); !errors.Is(err, ErrLowerRank) || stored != value {
		t.Errorf("got %s, %v, expected ErrLowerRank and no change", stored, err)
	}
}

func TestValuesOfOneTimeHaveDifferentOrigins(t *testing.T) {
	const first, second = `{"a":1}`, `{"b":2}`
	patchedFirst, firstError := patchValue(first, `{"c":3}`, nil)
	patchedSecond, secondError := patchValue(second, `{"d":4}`, nil)
	requireNoError(t, errors.Join(firstError, secondError))
	var recreated Document
	recreated.Reset(7)
	for _, test := range []struct {
		winner, loser string
		isMerged      bool
	}{
		{first, second, false}, {patchedFirst, second, false}, {patchedFirst, patchedSecond, false}, {string(recreated.EncodeStored()), first, false},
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

// FuzzPatch compares the parser and the patch with encoding/json, and checks that the stored form is a fixed point.
func FuzzPatch(f *testing.F) {
	f.Add([]byte(`{"a":1, "b":{"c":["}\\\"",2]},"_dagkv":{"origin":1,"times":{"a":2,"z":3},"ranks":{"b":4}}}`), []byte(`{"a":null,"\u007a":[ ]}`))
	f.Add([]byte(`{"":"\\","\ud800":1e9,"":true}`), []byte(`{"\ufffd":"é"}`))
	f.Fuzz(func(t *testing.T, value, text []byte) {
		var d, reparsed Document
		expected := decodeMembers(value)
		if err := d.Parse(value, 1); err != nil {
			if expected != nil && expected[StampsName] == nil && utf8.Valid(value) && len(value) < 2*maxDepth {
				t.Fatalf("Parse(%q): %v", value, err)
			}
			return
		}
		if expected == nil {
			t.Fatalf("Parse accepted %q", value)
		}
		delete(expected, StampsName)
		if patch, err := ParsePatch(text, nil); err == nil && d.Apply(patch, 5) == nil {
			for name, changed := range decodeMembers(text) {
				if expected[name] = changed; string(changed) == "null" {
					delete(expected, name)
				}
			}
		}
		if actual := decodeMembers(d.EncodeObject()); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("got %s, expected %s", actual, expected)
		}
		requireNoError(t, reparsed.Parse(d.EncodeStored(), 2))
		if isMerged, err := reparsed.Merge(d.EncodeStored(), 3); !isMerged || !bytes.Equal(reparsed.EncodeObject(), d.EncodeObject()) {
			t.Fatalf("%s merged with itself is %s, %v", d.EncodeStored(), reparsed.EncodeObject(), err)
		}
	})
}
