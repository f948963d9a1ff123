package instance

import (
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
)

// WaitAcrossRuns calls wait with the current run, and with the next one whenever a rebuild interrupts it.
// If wait reads the damaged part of the index, its error is returned only if ctx ends before the rebuild starts.
func (g *Gate) WaitAcrossRuns(ctx context.Context, wait func(*Run) error) error {
	for {
		run := g.GetRun()
		err := wait(run)
		if errors.Is(err, api.ErrDamaged) && run.Store.HasDamagedIndex() {
			_ = run.WaitFor(ctx, nil) // The check below tells the end of ctx from that of run.
		}
		if err == nil || run.Running.Err() == nil {
			return err
		}
		if cause := context.Cause(run.Running); errors.Is(cause, api.ErrUnknownDataset) {
			return cause
		}
		if err := WaitForEvent(ctx, g.Closing, run.Replaced); err != nil {
			return err
		}
	}
}

// WaitForView returns once isReached holds. It tests that again in each new view.
func (g *Gate) WaitForView(ctx context.Context, run *Run, isReached func(*store.View) (bool, error)) error {
	for {
		view, isDone := run.Store.View(), false
		err := g.UseRun(run, func() (err error) {
			isDone, err = isReached(view)
			return err
		})
		if err != nil || isDone || defect.IsEnabled(defect.NoWait) {
			return err
		}
		if err := run.WaitFor(ctx, view.Superseded()); err != nil {
			return err
		}
	}
}

// WaitForMerge returns once the block ref is merged, or a count covers it.
func (g *Gate) WaitForMerge(ctx context.Context, ref block.Ref, key string) error {
	return g.waitForBlock(ctx, ref, key, true)
}

// WaitForWrite returns once reads reflect the block ref. A count alone may be that of a clone, so a block that only a count covers
// needs one of its versions, or a peer that identifies it. key, unless it is empty, is searched for such a version before all other keys.
func (g *Gate) WaitForWrite(ctx context.Context, ref block.Ref, key string) error {
	return g.waitForBlock(ctx, ref, key, false)
}

func (g *Gate) waitForBlock(ctx context.Context, ref block.Ref, key string, acceptsCount bool) error {
	return g.WaitAcrossRuns(ctx, func(run *Run) error {
		cancel, awaited := run.Replica.AwaitBlock(ref, nil), ref
		defer func() { cancel() }()
		searcher := run.writeSearches.newSearcher(ref)
		defer searcher.releaseSlot()
		// searchedView is not nil if the last test has left the search unfinished.
		var searchedView *store.View
		isReached := func(view *store.View) (bool, error) {
			if isMerged, err := g.Store.IsMergedByHash(ref); isMerged || err != nil || len(view.Holes) == 0 {
				return isMerged, err
			}
			if isLive, err := g.hasLiveVersion(key, ref.ID); isLive || err != nil {
				return isLive, err
			}
			if isCounted, err := g.Store.IsMerged(ref); !isCounted || acceptsCount || err != nil {
				return isCounted, err
			}
			if api.ValidateKey(key) == nil {
				if isNamed, err := g.Store.HasRecentNameOf([]byte(key), ref.ID); isNamed || err != nil {
					return isNamed, err
				}
			}
			search, err := searcher.advanceSearch(g.Store, view)
			if search.IsFound || err != nil {
				return err == nil, err
			}
			if !awaited.Dot.IsLegacy() {
				cancel()
				awaited = block.Ref{ID: ref.ID}
				cancel = run.Replica.AwaitBlock(awaited, nil)
			}
			if !search.IsDone {
				searchedView = view
			}
			return !search.IsDone, nil // The next step needs no new view.
		}
		for ; ; searchedView = nil {
			if err := g.WaitForView(ctx, run, isReached); err != nil || searchedView == nil {
				return err
			}
			if err := searcher.waitForSlot(ctx, run, searchedView); err != nil {
				return err
			}
		}
	})
}

func (g *Gate) hasLiveVersion(key string, id block.ID) (bool, error) {
	if api.ValidateKey(key) != nil {
		return false, nil //nolint:nilerr // Such a key has no version, and its read reports why.
	}
	g.Store.LockPositions()
	defer g.Store.UnlockPositions()
	live, err := g.Store.FindVersions([]byte(key))
	return slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Version.HashPrefix == id.HashPrefix() }), err
}

// ReadNextVisit is traversal.Next with the values decoded. It leaves no pack in the cache, since each is read once.
func (g *Gate) ReadNextVisit(ctx context.Context, run *Run, traversal *dag.Traversal, end uint64) (visit dag.Visit, err error) {
	if err := ctx.Err(); err != nil {
		return visit, err
	}
	err = g.UseRun(run, func() (err error) {
		if visit, err = traversal.Next(end); visit.Source == nil || err != nil {
			return err
		}
		return visit.Source.DecodeValues()
	})
	return visit, err
}
