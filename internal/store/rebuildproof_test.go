package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The store has blocks 0 to 99 in its log, a hole up to block 199, and then blocks up to 219. Its successor has the first 100.
func TestProofOfACompleteRetiredStore(t *testing.T) {
	t.Parallel()
	removeFiles := func(f *layerFixture, directory, suffix string) {
		names, err := f.options.FS.List(directory)
		requireNoError(f.t, err)
		for _, name := range names {
			if strings.HasSuffix(name, suffix) {
				requireNoError(f.t, f.options.FS.Remove(directory+"/"+name))
			}
		}
	}
	for name, damage := range map[string]func(*layerFixture){
		"none":           func(*layerFixture) {},
		"damaged layer":  func(f *layerFixture) { flipByte(f.t, f.options.FS, "/data/layers/100-200", 20) },
		"missing tables": func(f *layerFixture) { removeFiles(f, "/data/index", ".sst") },
		"missing log":    func(f *layerFixture) { removeFiles(f, "/data/log", "") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newEditFixture(t, vfs.NewMem())
			f.installLayers(200)
			f.receiveBlocks(220)
			heads := ListRefs(f.View().Heads)
			f.close()
			damage(f)
			requireNoError(t, f.options.FS.MkdirAll("/data/store-1", 0o700))
			f.open()
			requireNoError(t, f.AcknowledgeRebuild())
			f.deliver(f.history.blocks[:100], 7)
			isComplete := f.retired.ProveComplete(t.Context(), testTime, heads)
			if isComplete != (name == "none") {
				t.Fatalf("ProveComplete = %v, expected true only without damage", isComplete)
			}
			if !isComplete {
				return
			}
			f.carry()
			if f.requireMergedState(); !f.HasRetiredFiles() || f.GetLoss() != (Loss{}) {
				t.Errorf("HasRetiredFiles = %v and GetLoss = %+v before ReleaseProof, expected files and no loss", f.HasRetiredFiles(), f.GetLoss())
			}
			f.retired.ReleaseProof()
			if f.carry(); f.HasRetiredFiles() {
				t.Error("the retired files remain after ReleaseProof")
			}
		})
	}
}
