package delta

import (
	"maps"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/workload"
)

func TestReusedModelEqualsItsDictionary(t *testing.T) {
	revisions := listRevisions(workload.GenerateOrders(3, 1500, 300), 900)
	first, _ := trainDictionaries(t, revisions[:5])
	second, _ := trainDictionaries(t, revisions[:300])
	coder := first.NewEncoder(columnTestLimit)
	defer coder.Release()
	for index, batch := range slices.Collect(slices.Chunk(revisions[300:], 30)) {
		_, err := encodeRevisions(coder, batch).FinishFrame()
		requireNoError(t, err)
		original := []*Dictionary{first, second}[index/4%2].model
		coder.resetTo(original)
		if coder.modelTables != original.modelTables || !maps.Equal(coder.columnIndexes, original.columnIndexes) || !maps.Equal(coder.shapeIndexes, original.shapeIndexes) {
			t.Fatalf("the model differs from its dictionary after batch %d", index)
		}
	}
}
