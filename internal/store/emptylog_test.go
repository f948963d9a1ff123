package store

import (
	"errors"
	"testing"
)

func TestMissingIndexBesideAnEmptyLogKeepsConfirmedWritesInTheOutbox(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	f.store.confirmBelow(2, true)
	f.store.SaveOutbox()
	f.store.close()
	requireNoError(t, errors.Join(f.disk.RemoveAll("/data/log"), f.disk.RemoveAll("/data/index")))
	written := f.history.blocks[1].Dot
	for start := range 2 {
		f.store.open()
		if entry, _, err := f.store.FindOwnEntry(written.Writer); err != nil || entry.Last.Dot != written {
			t.Errorf("after start %d, FindOwnEntry = %+v, %v, expected an entry that ends at %v", start, entry, err, written)
		}
		if start == 0 {
			f.store.close()
		}
	}
}
