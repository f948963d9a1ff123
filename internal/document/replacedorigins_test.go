package document

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"testing"
)

// drawMembers returns a copy of object in which some members have new values, of which some are objects.
func drawMembers(random *rand.Rand, object map[string]any, percent int) map[string]any {
	object = maps.Clone(object)
	for _, name := range []string{"a", "b", "c", "d"} {
		if random.IntN(100) < percent {
			object[name] = []any{random.IntN(3), "text", map[string]any{"x": random.IntN(3)}, map[string]any{"x": 0, "y": random.IntN(3)}}[random.IntN(4)]
		}
	}
	return object
}

func encodeMembers(t *testing.T, object map[string]any) string {
	t.Helper()
	text, err := json.Marshal(object)
	requireNoError(t, err)
	return string(text)
}

func TestLatePatchOfAReplacedRowGivesWhatAPatchOfTheLastRowWould(t *testing.T) {
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 3))
		row := drawMembers(random, map[string]any{}, 100)
		first := encodeMembers(t, row)
		stored, patch := first, makePatch(encodeMembers(t, drawMembers(random, map[string]any{"late": 1}, 30)))
		late, isChanged := patchValues(t, Dot{2, 3e9}, patch, stored), false
		for i := range 1 + random.IntN(maxReplacedOrigins) {
			row = drawMembers(random, row, 10)
			stored = string(mergeValues(t, stored).ReplaceByRow([]byte(encodeMembers(t, row)), int64(100+i), maxStoredBytes))
			isChanged = isChanged || encodeMembers(t, row) != first
		}
		expected := mergeValues(t, patchValues(t, Dot{2, 3e9}, patch, stored)).EncodeObject()
		for _, values := range [][]string{{stored, late}, {late, stored}} {
			if actual := mergeValues(t, values...); !areValuesEqual(actual.EncodeObject(), expected) || !isChanged && actual.CountConflicts() > 0 {
				t.Fatalf("seed %d: the merge of %s is %s with %d conflicts, expected %s", seed, values, actual.EncodeObject(), actual.CountConflicts(), expected)
			}
		}
	}
}
