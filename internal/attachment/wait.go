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

// listAbsent returns those of refs that fewer than copyCount relays confirm whose copies count. copyCount is 1 or 2.
// If only one such relay is connected, it asks for the second copy.
func (s *Service) listAbsent(ctx context.Context, refs []files.Ref, copyCount int, kind queryKind) []files.Ref {
	holders := s.listHolders()
	if copyCount == 1 || len(holders) != 1 {
		return listAbsentOn(ctx, holders, refs, copyCount, kind)
	}
	queryContext, cancel := limitQueryTime(ctx, len(refs))
	defer cancel()
	if _, absent, err := holders[0].splitStored(queryContext, refs, queryOnTwoRelays); err == nil {
		refs = absent
	}
	listAbsentOn(ctx, holders, slices.Clone(refs), 1, kind) // It offers the files that the connected relay itself lacks.
	return refs
}

// limitQueryTime keeps a paused relay from delaying the queries to the others for long.
func limitQueryTime(ctx context.Context, fileCount int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, stallTimeout*time.Duration(1+fileCount/maxQueuedFiles))
}

// listAbsentOn returns those of refs that fewer than copyCount of holders confirm.
// It first only asks, since an offer restarts the retention of a file. It then repeats the absent files in queries of kind.
func listAbsentOn(ctx context.Context, holders []*Peer, refs []files.Ref, copyCount int, kind queryKind) []files.Ref {
	for _, step := range slices.Compact([]queryKind{queryQuestion, kind}) {
		counts := make(map[files.Ref]int)
		hasCopies := func(ref files.Ref) bool { return counts[ref] >= copyCount }
		refs = slices.DeleteFunc(refs, hasCopies)
		for _, p := range holders {
			queryContext, cancel := limitQueryTime(ctx, len(refs))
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
