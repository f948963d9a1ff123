package attachment

import (
	"context"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/files"
)

// WaitForRelay returns once a relay has the file. On a relay that is another one, unless the dataset has none.
func (s *Service) WaitForRelay(ctx context.Context, ref files.Ref) error {
	s.mutex.Lock()
	p := s.pins[ref]
	s.mutex.Unlock()
	if p != nil {
		var isDiscarded bool
		err := s.waitUntil(ctx, func() bool {
			isDiscarded = p.isDiscarded
			return s.pins[ref] != p || p.holder != nil && p.holder.ctx.Err() == nil
		})
		if !isDiscarded {
			return err
		}
	}
	for {
		if s.config.IsRelay && s.isSoleRelay() && s.findStore(ref) != nil {
			return nil
		}
		if len(s.listAbsent(ctx, []files.Ref{ref}, 1, queryQuestion)) == 0 {
			return nil
		}
		if err := sleep(ctx, pollInterval, nil); err != nil {
			return err
		}
	}
}

// WaitUntilReplicated returns once nothing is pinned that is pinned now. A relay also asks the others about each of its files,
// since the one that had confirmed it may be gone. It cannot do so if it is the only one.
func (s *Service) WaitUntilReplicated(ctx context.Context) error {
	if err := s.waitUntilUnpinned(ctx); err != nil || !s.config.IsRelay {
		return err
	}
	return s.spreadUnpinned(ctx, func() int {
		if s.isSoleRelay() {
			return 0
		}
		return 1
	})
}

// HandOver precedes the erasure of all files. It returns once none is pinned, and countCopies relays have each one of a relay.
// A tablet's cache may have the last copy of a file after the loss of a relay, so one relay must have what a value still refers to.
func (s *Service) HandOver(ctx context.Context, countCopies func() int) error {
	if err := s.waitUntilUnpinned(ctx); err != nil {
		return err
	}
	if !s.config.IsRelay {
		countCopies = func() int { return 1 }
	}
	return s.spreadUnpinned(ctx, countCopies)
}

// spreadUnpinned offers the unpinned files that may be referenced, until countCopies other relays have each.
func (s *Service) spreadUnpinned(ctx context.Context, countCopies func() int) error {
	entries, err := s.unpinned.List()
	if err != nil {
		return err
	}
	var refs []files.Ref
	kind := queryOffer
	s.mutex.Lock()
	for _, entry := range entries {
		// A relay keeps an unreferenced file for a revert. Its queries say for how long it has done so.
		if !entry.IsPartial && (!s.collector.isMarked(entry.Ref) || s.config.IsRelay && !s.unpinned.IsDamaged(entry.Ref)) {
			refs = append(refs, entry.Ref)
		}
	}
	if s.mutex.Unlock(); !s.config.IsRelay {
		kind = queryCacheOffer
	}
	for {
		if refs = s.listAbsent(ctx, refs, countCopies(), kind); len(refs) == 0 {
			return nil
		}
		if err := sleep(ctx, pollInterval, nil); err != nil {
			return err
		}
		refs = slices.DeleteFunc(refs, func(ref files.Ref) bool { return !s.unpinned.Has(ref) && !s.unpinned.IsDamaged(ref) })
	}
}

// listAbsent returns those of refs that fewer than copyCount connected relays confirm whose copies count.
// It first only asks, since an offer restarts the retention of a file. It then repeats the absent files in queries of kind.
func (s *Service) listAbsent(ctx context.Context, refs []files.Ref, copyCount int, kind queryKind) []files.Ref {
	for _, step := range slices.Compact([]queryKind{queryQuestion, kind}) {
		counts := make(map[files.Ref]int)
		hasCopies := func(ref files.Ref) bool { return counts[ref] >= copyCount }
		refs = slices.DeleteFunc(refs, hasCopies)
		for _, p := range s.listHolders() {
			// A paused relay must not keep the others from being asked.
			queryContext, cancel := context.WithTimeout(ctx, stallTimeout*time.Duration(1+len(refs)/maxQueuedFiles))
			stored, _, err := p.splitStored(queryContext, refs, step)
			cancel()
			for _, ref := range stored {
				counts[ref]++
			}
			// A tablet uploads to one relay.
			if refs = slices.DeleteFunc(refs, hasCopies); err == nil && step == queryCacheOffer {
				break
			}
		}
	}
	return refs
}
