package document

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func generateObject(random *rand.Rand, depth int) string {
	var members []string
	for _, index := range random.Perm(4)[:random.IntN(5)] {
		value := []string{"1", "1.0", "null", `"a"`, `"\u0061"`, `[1, {"b":2}]`, "{}"}[random.IntN(7)]
		if depth > 0 && random.IntN(3) == 0 {
			value = generateObject(random, depth-1)
		}
		members = append(members, fmt.Sprintf(`"%c":%s`, 'a'+index, value))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestReplacedObjectsReadExactlyAndKeepAnOfflinePatch(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0)) //nolint:gosec // The test must be repeatable.
		stored := []byte(generateObject(random, 2))
		offline := patchValues(t, Dot{1, 100}, makePatch(`{"offline":true}`), string(stored))
		var d Document
		for clock := range int64(20) {
			value := generateObject(random, 2)
			requireNoError(t, d.Parse(stored, 7))
			if stored = d.ReplaceObject([]byte(value), 2+uint64(clock)/2, 200+clock, maxStoredBytes); stored == nil || !json.Valid(stored) {
				t.Fatalf("seed %d: the value %s is stored as %q", seed, value, stored)
			}
			requireNoError(t, d.Parse(stored, 7))
			if string(d.EncodeValue()) != value || d.CountConflicts() > 0 || d.HasEditsToKeep() || !d.HasVisibleObject([]byte(value)) {
				t.Fatalf("seed %d: %s reads as %s with %d conflicts, expected the unpatched value %s", seed, stored, d.EncodeValue(), d.CountConflicts(), value)
			}
			isMerged, err := d.Merge([]byte(offline), 8)
			expected := strings.Replace(`{"offline":true,`+value[1:], ",}", "}", 1)
			if !isMerged || err != nil || d.CountConflicts() > 0 || !d.HasVisibleObject([]byte(expected)) {
				t.Fatalf("seed %d: the merge of %s is %s with %d conflicts and the error %v, expected %s", seed, stored, d.EncodeObject(), d.CountConflicts(), err, expected)
			}
		}
	}
}

func TestReplacedObjectDoesNotMergeWithAnotherPutOfTheSameTime(t *testing.T) {
	var d Document
	requireNoError(t, d.Parse([]byte(`{"a":1,"b":1}`), 7))
	requireNoError(t, d.Parse(d.ReplaceObject([]byte(`{"a":2,"b":1}`), 2, 200, maxStoredBytes), 200))
	if isMerged, err := d.Merge([]byte(`{"a":1,"b":2}`), 7); isMerged || err != nil {
		t.Errorf("Merge = %v, %v, expected a conflict as a whole", isMerged, err)
	}
}
