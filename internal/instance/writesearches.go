package instance

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// maxWriteSearches limits the searches whose progress or result a run keeps.
const maxWriteSearches = 256

// writeSearches lets all waits for one block share a search, and lets a wait continue that of one that has timed out.
type writeSearches struct {
	once     sync.Once
	searches *lru.Cache[block.Ref, writeSearch]
	// slot has an element while a wait searches. So all searches together use one core, and each ends before the next one starts.
	slot chan struct{}
}

type writeSearch struct {
	store.WriteSearch
	// snapshotCount is that of the view in which the search began. A later snapshot may have brought the version.
	snapshotCount uint64
}

// writeSearcher is the part of one wait in the search for a version of the block ref. Its owner must call releaseSlot.
type writeSearcher struct {
	shared  *writeSearches
	ref     block.Ref
	hasSlot bool
}

func (w *writeSearches) newSearcher(ref block.Ref) *writeSearcher {
	w.once.Do(func() {
		w.searches, _ = lru.New[block.Ref, writeSearch](maxWriteSearches) // Only a size below 1 fails.
		w.slot = make(chan struct{}, 1)
	})
	return &writeSearcher{shared: w, ref: ref}
}

// advanceSearch does one step of the search, unless that is done or another wait has the slot.
func (s *writeSearcher) advanceSearch(source *store.Store, view *store.View) (store.WriteSearch, error) {
	if !s.hasSlot {
		select {
		case s.shared.slot <- struct{}{}:
			s.hasSlot = true
		default:
		}
	}
	search, found := s.shared.searches.Get(s.ref)
	if !found || !search.IsFound && search.snapshotCount < view.SnapshotCount {
		search = writeSearch{store.WriteSearch{Ref: s.ref}, view.SnapshotCount}
	}
	if s.hasSlot && !search.IsDone {
		if err := source.AdvanceWriteSearch(&search.WriteSearch); err != nil {
			return search.WriteSearch, err
		}
		s.shared.searches.Add(s.ref, search)
	}
	if search.IsDone {
		s.releaseSlot()
	}
	return search.WriteSearch, nil
}

// waitForSlot also returns once view is superseded, since a peer may have identified the block.
func (s *writeSearcher) waitForSlot(ctx context.Context, run *Run, view *store.View) error {
	if s.hasSlot {
		return ctx.Err()
	}
	select {
	case s.shared.slot <- struct{}{}:
		s.hasSlot = true
	case <-view.Superseded():
	case <-ctx.Done():
	case <-run.Running.Done():
		return context.Cause(run.Running)
	}
	return ctx.Err()
}

func (s *writeSearcher) releaseSlot() {
	if s.hasSlot {
		s.hasSlot = false
		<-s.shared.slot
	}
}
