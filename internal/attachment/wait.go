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
		if len(s.listAbsent(ctx, []files.Ref{ref}, false)) == 0 {
			return nil
		}
		if err := sleep(ctx, pollInterval, nil); err != nil {
			return err
		}
	}
}

// WaitUntilReplicated returns once the node could be wiped without losing a file that it has now.
// A relay asks the others about each of its files, since the one that had confirmed it may be gone. It cannot do so if it is the only one.
func (s *Service) WaitUntilReplicated(ctx context.Context) error {
	if err := s.waitUntilUnpinned(ctx); err != nil || !s.config.IsRelay {
		return err
	}
	entries, err := s.unpinned.List()
	if err != nil {
		return err
	}
	var refs []files.Ref
	s.mutex.Lock()
	for _, entry := range entries {
		if _, isUnreferenced := s.collector.marks[entry.Ref]; !entry.IsPartial && !isUnreferenced {
			refs = append(refs, entry.Ref)
		}
	}
	s.mutex.Unlock()
	for len(refs) > 0 && !s.isSoleRelay() {
		if refs = s.listAbsent(ctx, refs, true); len(refs) == 0 {
			break
		}
		if err := sleep(ctx, pollInterval, nil); err != nil {
			return err
		}
		refs = slices.DeleteFunc(refs, func(ref files.Ref) bool { return !s.unpinned.Has(ref) && !s.unpinned.IsDamaged(ref) })
	}
	return nil
}

// listAbsent returns those of refs that no connected relay whose copy counts confirms. With offersThem, those relays are then to fetch them.
func (s *Service) listAbsent(ctx context.Context, refs []files.Ref, offersThem bool) []files.Ref {
	var answered []*Peer
	for _, p := range s.listHolders() {
		// A paused relay must not keep the others from being asked.
		queryContext, cancel := context.WithTimeout(ctx, stallTimeout*time.Duration(1+len(refs)/maxQueuedFiles))
		if _, absent, err := p.splitStored(queryContext, refs, false); err == nil {
			refs, answered = absent, append(answered, p)
		}
		cancel()
	}
	if offersThem {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, p := range answered {
			p.offers.add(refs...)
			p.startQueries()
		}
	}
	return refs
}
