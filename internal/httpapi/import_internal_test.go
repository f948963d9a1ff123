package httpapi

import "testing"

func TestImportErrorNamesTheFirstUnsavedLine(t *testing.T) {
	var parser importParser
	for i := range 100_000 {
		parser.recordTakenLine(2*i + 1)
	}
	for _, savedCount := range []int{66_000, 80_000, 99_999} {
		if line := parser.findFirstUnsavedLine(savedCount); line != 2*savedCount+1 {
			t.Errorf("line = %d after %d saved operations, expected %d", line, savedCount, 2*savedCount+1)
		}
	}
}
