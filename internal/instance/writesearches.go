package instance

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// maxWriteSearches limits the searches whose progress or result a run keeps.
const maxWriteSearches = 256

// writeSearches lets all waits for one block share a search, and lets a wait continue that of one that has timed out.
type writeSearches struct {
	// mutex is held for one step at a time, so all searches together use one core.
	mutex    sync.Mutex
	searches *simplelru.LRU[block.Ref, *writeSearch]
}

type writeSearch struct {
	store.WriteSearch
	// snapshotCount is that of the view in which the search began. A later snapshot may have brought the version.
	snapshotCount uint64
}

// advanceSearch does one step of the search for a version of the block ref, unless that is done.
func (w *writeSearches) advanceSearch(source *store.Store, view *store.View, ref block.Ref) (store.WriteSearch, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.searches == nil {
		w.searches, _ = simplelru.NewLRU[block.Ref, *writeSearch](maxWriteSearches, nil) // Only a size below 1 fails.
	}
	search, found := w.searches.Get(ref)
	if !found || !search.IsFound && search.snapshotCount < view.SnapshotCount {
		search = &writeSearch{store.WriteSearch{Ref: ref}, view.SnapshotCount}
		w.searches.Add(ref, search)
	}
	if search.IsDone {
		return search.WriteSearch, nil
	}
	err := source.AdvanceWriteSearch(&search.WriteSearch)
	if err != nil {
		w.searches.Remove(ref)
	}
	return search.WriteSearch, err
}
