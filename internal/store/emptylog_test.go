package store

import (
	"errors"
	"testing"
)

func TestMissingIndexBesideAnEmptyLogIsARebuild(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	f.store.confirmBelow(2, true)
	f.store.close()
	requireNoError(t, errors.Join(f.disk.RemoveAll("/data/log"), f.disk.RemoveAll("/data/index")))
	written := f.history.blocks[1].Dot
	for start := range 2 {
		f.store.open()
		if !f.store.journal.IsOwn(written) || !f.store.IsRebuilt() {
			t.Errorf("after start %d, IsOwn(%v) = %t and IsRebuilt = %t, expected both", start, written, f.store.journal.IsOwn(written), f.store.IsRebuilt())
		}
		if start == 0 {
			f.store.close()
		}
	}
}
