package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxNamedBlocks limits the blocks of a forked writer that one commit adds to the context by hash.
const maxNamedBlocks = 128 << 10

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
	if fork.Sequence >= limit {
		return nil
	}
	entry, err := s.FindContextEntry(fork.Writer)
	if err != nil {
		return err
	}
	forks := s.frontier.Forks.Add(fork)
	record := &mergelog.Record{Mutations: []mergelog.Mutation{forks.MakeMutation()}}
	if entry.Count > fork.Sequence {
		err = s.visitLogBackward(Range{End: min(entry.Position+1, s.frontier.End)}, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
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

// ContextComparison finds forks between this replica's context and a peer's, before a state merge relies on their dots.
type ContextComparison struct {
	Forks Forks
	// Unverified are blocks after the common base that the peer's context counts. If the peer lacks one, its writer has forked.
	Unverified []block.Ref
}

// Compare adds an entry of the peer's context to c. The peer has the first baseEnd blocks of the log.
func (s *Store) Compare(c *ContextComparison, theirs ContextEntry, baseEnd uint64, maxUnverified int) error {
	mine, err := s.FindContextEntry(theirs.Writer)
	if err != nil || mine.Count == 0 || theirs.Writer.IsSingle() || s.View().Forks.FindLimit(theirs.Writer) < mine.Count {
		return err
	}
	switch {
	case theirs.Count == mine.Count && theirs.Check != mine.Check, theirs.Count > mine.Count && theirs.Writer == block.Writer(s.localWriter.Load()):
		c.Forks = c.Forks.Add(block.Dot{Writer: theirs.Writer}) // Where the branches part is not known.
	case theirs.Count > mine.Count && mine.Position >= baseEnd && len(c.Unverified) < maxUnverified:
		link, err := s.ReadLink(mine.Position)
		if err == nil && link.Dot.Writer == theirs.Writer {
			c.Unverified = append(c.Unverified, link.Ref())
		} else if _, isSkipped := mergelog.FindUnreadable(err); !isSkipped {
			return err
		}
	}
	return nil
}

// CompareHeads adds the heads of a peer to c.
func (s *Store) CompareHeads(c *ContextComparison, heads []block.Link) error {
	for _, head := range heads {
		isCounted, countError := s.CoversDot(head.Dot, head.Hash.ID().HashPrefix())
		_, isMerged, err := s.findMerged(head.Ref(), 0)
		if err = errors.Join(countError, err); err != nil {
			return err
		}
		if isCounted && !isMerged {
			c.Forks = c.Forks.Add(block.Dot{Writer: head.Dot.Writer})
		}
	}
	return nil
}
