package layer

import (
	"testing"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/layerfile"
)

func TestMergeBeyondTheWriterLimitStopsNoOtherJob(t *testing.T) {
	defer func(previous int) { layerfile.MaxWriterCount = previous }(layerfile.MaxWriterCount)
	layerfile.MaxWriterCount = 70
	const cutCount, cutBlocks = 40, 16
	r, isChecked := newMemoryRelay(t, Config{CutBlocks: cutBlocks}), make(map[files.Ref]bool)
	ingest := r.startHistory(history.Spec{Shape: history.Fleet, Workload: history.Orders, WriteCount: 5000, KeyCount: 300})
	for range cutCount {
		ingest(cutBlocks)
		r.recordState()
		r.runSteps(1000)
		if actual, expected := r.GetCatalog().Newest.BlockCount, r.config.Store.View().BlockCount; actual != expected || r.buildRetry.HasFailed() {
			t.Fatalf("the newest cut has %d of %d blocks, and the builder has failed: %t", actual, expected, r.buildRetry.HasFailed())
		}
	}
	r.checkCatalog(isChecked)
	if writerCount := len(r.states[r.config.Store.View().BlockCount].context); writerCount <= 2*layerfile.MaxWriterCount {
		t.Fatalf("set-up: the history has %d writers, expected over %d", writerCount, 2*layerfile.MaxWriterCount)
	}
	if layerCount := len(r.GetCatalog().FromEmpty.ListChain()); layerCount > cutCount/2 {
		t.Errorf("the chain has %d layers for %d cuts, expected the smaller merges", layerCount, cutCount)
	}
	if r.Step(t.Context(), r.now, Role{IsRoot: true}) {
		t.Error("the builder repeats a merge")
	}
}
