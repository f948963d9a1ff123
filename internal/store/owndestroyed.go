package store

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/pack"
)

// A clone's block can have the dot of a destroyed write, so only a hash shows whether that write is merged.

// findMissingID returns the ID of the last block of span, which the journal lacks. The record of its run has that of the last block, and the next
// block links any other. The result is zero if it does not, since a peer's block then descends from the missing one.
func (s *Store) findMissingID(span journal.Span) (id block.ID, err error) {
	dot := block.Dot{Writer: span.Writer, Sequence: span.Last}
	if run, _ := s.journal.FindRun(span.Writer); dot == run.Last.Dot {
		return run.Last.ID, nil
	}
	err = s.visitSpan(journal.Span{Writer: span.Writer, First: span.Last + 1, Last: span.Last + 1}, func(p *pack.Pack) error {
		for index := range p.ExternalCount {
			if p.Dots[index] == dot {
				id = p.Table[index].ID()
			}
		}
		return nil
	})
	return id, err
}

// findDestroyedBlock takes a run whose count in the context no hash proves. It returns the first
// unconfirmed block that ends a gap of the journal and is not merged by hash, or the zero value.
func (s *Store) findDestroyedBlock(run journal.Run) (block.Ref, error) {
	progress := s.journal.GetProgress()
	for _, missing := range s.journal.ListMissing(max(run.Base, progress.PeerNumber, progress.RemovedNumber)) {
		if missing.Writer != run.GetWriter() {
			continue
		}
		if missing.Last == run.Last.Dot.Sequence {
			return run.Last, nil
		}
		id, err := s.findMissingID(missing)
		ref, isMerged := block.Ref{ID: id, Dot: block.Dot{Writer: missing.Writer, Sequence: missing.Last}}, id == block.ID{}
		if !isMerged && err == nil {
			isMerged, err = s.IsMergedByHash(ref)
		}
		if !isMerged || err != nil {
			return ref, err
		}
	}
	return block.Ref{}, nil
}

func (r unmergedRun) hasDestroyedBlock() bool { return !r.destroyed.Dot.IsLegacy() }

// reportCountedParent records the loss of run.destroyed if a hole counts its dot. The later blocks of run then merge, and CarryJournal would find no gap.
func (s *Store) reportCountedParent(run unmergedRun) error {
	if !run.hasDestroyedBlock() || run.destroyed == run.Last {
		return nil
	}
	if isCounted, err := s.IsMerged(run.destroyed); !isCounted || err != nil {
		return err
	}
	return s.recordLoss(Loss{LostCount: 1})
}
