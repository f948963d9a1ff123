package transfer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

func TestLargeValuesAreEditedInSeveralBatches(t *testing.T) {
	const valueBytes = maxStructuredValueBytes - 100
	relay, text := newTestServer(t), strings.Repeat("x", valueBytes)
	writes := make([]*store.Write, maxEditorBytes/valueBytes+10)
	for i := range writes {
		value := fmt.Appendf(nil, `{"revision":%d,"text":%q}`, i, text)
		writes[i] = &store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{{Key: []byte("key"), Value: value}}}
	}
	requireNoError(t, relay.store.Write(writes...))
	requireNoError(t, relay.store.Sync())
	results := relay.computeEdits(store.Range{First: 2, End: relay.store.View().End}, 0)
	if index := slices.IndexFunc(results, func(result blockEdits) bool { return result.edits == nil || result.edits[0].BaseNumber == 0 }); index >= 0 || len(results) != len(writes)-1 {
		t.Errorf("result %d of %d has no base, expected %d with one each", index, len(results), len(writes)-1)
	}
}
