package store

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A fork's commit names up to maxNamedBlocks blocks in the context, among the last maxNamingScan up to the
// writer's last block. Writes wait for it. An unnamed block costs only a state merge that is inexact at first.
const maxNamedBlocks, maxNamingScan = 128 << 10, 1 << 20

// FindContextEntry returns how many blocks of writer are merged, durably or not.
func (s *Store) FindContextEntry(writer block.Writer) (ContextEntry, error) {
	return s.state.FindContextEntry(writer)
}

func (s *Store) findEntry(space causal.Space, writer block.Writer) (ContextEntry, error) {
	if space == causal.Merged {
		return s.state.FindContextEntry(writer)
	}
	value, err := s.state.GetLatest(space.MakeKey(writer))
	return causal.DecodeEntry(writer, value), err
}

// isCounted reports whether space counts the block with dot, a result of Forks.Resolve.
func (s *Store) isCounted(space causal.Space, dot block.Dot, hashPrefix uint64) (bool, error) {
	if dot.IsLegacy() {
		return false, nil
	}
	entry, err := s.findEntry(space, dot.Writer)
	return entry.Covers(dot, hashPrefix), err
}

// CoversDot reports whether the context counts the block with dot and hashPrefix. It is false for a block of format 1.
func (s *Store) CoversDot(dot block.Dot, hashPrefix uint64) (bool, error) {
	return s.isCounted(causal.Merged, s.View().Forks.Resolve(dot, hashPrefix), hashPrefix)
}

// MarkForks records forked writers that a peer has reported. The caller syncs the store before it relies on View.Forks.
func (s *Store) MarkForks(forks Forks) error {
	if s.View().Forks.Includes(forks) {
		return nil
	}
	return s.withCommitLock(func() error {
		for _, fork := range forks {
			if err := s.markFork(fork); err != nil {
				return err
			}
		}
		return nil
	})
}

// markForksOf marks each writer whose block in p, which is about to merge, does not continue its count. The caller holds commitMutex.
func (s *Store) markForksOf(p *pack.Pack) error {
	var writers block.WriterIndex
	writers.Grow(p.Len() / 2)
	counts := make([]uint64, 0, p.Len())
	for _, dot := range p.Dots[p.ExternalCount:] {
		if dot.IsLegacy() || s.frontier.Forks.IsAmbiguous(dot) {
			continue
		}
		index, isNew := writers.Add(dot.Writer)
		if isNew {
			count, err := s.state.FindCount(dot.Writer)
			if err != nil {
				return err
			}
			counts = append(counts, count)
		}
		if dot.Sequence == counts[index]+1 {
			counts[index]++
		} else if err := s.markFork(block.Dot{Writer: dot.Writer, Sequence: min(counts[index], dot.Sequence-1)}); err != nil {
			return err
		}
	}
	return nil
}

// markFork commits fork, and counts the stored blocks that it makes ambiguous by their hashes. The caller holds commitMutex.
func (s *Store) markFork(fork block.Dot) error {
	limit := s.frontier.Forks.FindLimit(fork.Writer)
	if fork.Sequence >= limit || defect.IsEnabled(defect.IgnoreForks) {
		return nil
	}
	entry, err := s.FindContextEntry(fork.Writer)
	if err != nil {
		return err
	}
	forks := s.frontier.Forks.Add(fork)
	record := &mergelog.Record{Mutations: []mergelog.Mutation{forks.MakeMutation()}}
	if entry.Count > fork.Sequence {
		end := min(entry.Position+1, s.frontier.End)
		err = s.visitLogBackward(Range{First: end - min(end, maxNamingScan), End: end}, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
			link := source.GetBlockLink(index)
			if link.Dot.Writer != fork.Writer {
				return true
			}
			if hashPrefix := link.Hash.ID().HashPrefix(); forks.IsAmbiguous(link.Dot) {
				named := causal.NewEntry(forks.Resolve(link.Dot, hashPrefix), hashPrefix, source.First+uint64(index))
				record.Mutations = append(record.Mutations, causal.Merged.MakeMutation(named))
			}
			return link.Dot.Sequence > fork.Sequence+1 && len(record.Mutations) <= maxNamedBlocks
		})
	}
	if err != nil {
		return err
	}
	if err = s.commit(record, nil); err == nil {
		s.options.Logger.Warn("two blocks have the same writer and sequence number: a running node was cloned or reverted",
			"writer", fork.String())
	}
	return err
}

// visitLogBackward calls visit for the readable blocks in positions, newest first, until it returns false.
func (s *Store) visitLogBackward(positions Range, level mergelog.DecodeLevel, visit func(source *LogPack, index int) bool) error {
	for end := positions.End; end > positions.First; {
		source, err := s.ReadPack(end-1, level)
		if unreadable, isSkipped := mergelog.FindUnreadable(err); isSkipped {
			end = unreadable.First
			continue
		}
		if err != nil {
			return err
		}
		for ; end > max(positions.First, source.First); end-- {
			if !visit(source, int(end-1-source.First)) {
				return nil
			}
		}
	}
	return nil
}
