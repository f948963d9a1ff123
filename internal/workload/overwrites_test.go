package workload

import "testing"

// Values draw from the same random source as keys, so the two sets agree in distribution only.
func TestOmittedOverwritesChangeAsManyKeys(t *testing.T) {
	const keyCount, writeCount, omittedCount = 5000, 15_000, 30_000
	countChangedKeys := func(writeCount, omittedCount int) int {
		changed := make(map[int]bool)
		for write := range GenerateOverwrites(1, writeCount, keyCount, omittedCount) {
			if write.Overwrite {
				changed[write.KeyIndex] = true
			}
		}
		return len(changed)
	}
	actual, expected := countChangedKeys(writeCount, omittedCount), countChangedKeys(writeCount+omittedCount, 0)
	if max(actual-expected, expected-actual) > expected/50 {
		t.Errorf("%d keys changed, expected within 2%% of the %d without omissions", actual, expected)
	}
}
