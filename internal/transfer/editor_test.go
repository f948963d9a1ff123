package transfer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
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
	results := relay.extendSegment(t.Context(), segment{positions: store.Range{First: 2, End: 2}, gain: gainLarge, isMeasured: true}, relay.store.View().End, true).edits
	if index := slices.IndexFunc(results, func(result blockEdits) bool { return result.edits == nil || result.edits[0].BaseNumber == 0 }); index >= 0 || len(results) != len(writes)-1 {
		t.Errorf("result %d of %d has no base, expected %d with one each", index, len(results), len(writes)-1)
	}
}

func TestLateEditOfAResolvedConflictHasNoBase(t *testing.T) {
	relay := newTestServer(t)
	writeRevision := func(revision int) {
		operation := store.Operation{Key: []byte("key"), Value: fmt.Appendf(nil, `{"revision":%d}`, revision)}
		requireNoError(t, errors.Join(relay.store.Write(&store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{operation}}), relay.store.Sync()))
	}
	writeRevision(0)
	base := relay.store.View().Heads[0].Link
	writeRevision(1)
	relay.writeSmallPacks(20)

	late := &block.Block{Time: 5, Dot: block.Dot{Writer: 1, Sequence: 1}}
	late.Operations = []block.Operation{{Key: []byte("key"), Value: []byte(`{"revision":2}`), Supersedes: []block.Version{block.NewVersion(2, &base.Hash)}}}
	hash, err := new(block.Encoder).HashWithParents(late, []block.Link{base})
	requireNoError(t, err)
	var builder pack.Builder
	builder.Add(hash, []block.Link{base}, late)
	built, err := builder.Build()
	requireNoError(t, err)
	position := relay.store.View().End
	_, err = relay.store.Ingest(built, nil, time.Time{})
	requireNoError(t, err)
	writeRevision(3)

	for _, scanCount := range []uint64{5, 100} {
		if results := relay.computeEdits(store.Range{First: position, End: position + 2}, scanCount); results[0].edits[0].BaseNumber != 0 || results[1].edits[0].BaseNumber == 0 {
			t.Errorf("scanCount %d: edits %+v, expected a base only for the second", scanCount, results)
		}
	}
}

func TestOnlyTheFirstOfTwoConcurrentEditsHasABase(t *testing.T) {
	relay := newTestServer(t)
	operation := store.Operation{Key: []byte("key"), Value: []byte(`{"revision":0}`)}
	requireNoError(t, errors.Join(relay.store.Write(&store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{operation}}), relay.store.Sync()))
	base := relay.store.View().Heads[0].Link
	for writer, expectedBaseNumber := range []int{1, 0, 0} {
		edit := &block.Block{Time: 5, Dot: block.Dot{Writer: block.Writer(1 + writer), Sequence: 1}}
		edit.Operations = []block.Operation{{Key: []byte("key"), Value: []byte(`{"revision":1}`), Supersedes: []block.Version{block.NewVersion(2, &base.Hash)}}}
		relay.ingestContent([]block.Link{base}, edit)
		end := relay.store.View().End
		if edits := relay.computeEdits(store.Range{First: end - 1, End: end}, 0)[0].edits; edits[0].BaseNumber != expectedBaseNumber {
			t.Errorf("writer %d has the edits %+v, expected the base number %d", writer, edits, expectedBaseNumber)
		}
	}
}

// The first branch goes on after the late edit, so no version before that edit is live when a lagging editor reaches it.
func TestLaggingEditorGivesNoBaseToALateEditOfAChangedKey(t *testing.T) {
	relay := newTestServer(t)
	var links []block.Link
	for index, parentIndex := range []int{-1, 0, 0, 1} {
		parent, writer := relay.store.View().Heads[0].Link, block.Writer(1+index)
		edit := &block.Block{Time: 5, Dot: block.Dot{Writer: writer, Sequence: 1}, Operations: []block.Operation{{Key: []byte("key"), Value: fmt.Appendf(nil, `{"revision":%d}`, index)}}}
		if parentIndex >= 0 {
			parent = links[parentIndex]
			edit.Operations[0].Supersedes = []block.Version{block.NewVersion(5, &parent.Hash)}
		}
		links = append(links, relay.ingestContent([]block.Link{parent}, edit))
	}
	end := relay.store.View().End
	if edits := relay.computeEdits(store.Range{First: end - 2, End: end - 1}, 0)[0].edits; edits[0].BaseNumber != 0 {
		t.Errorf("the late edit is %+v, expected no base", edits)
	}
}
