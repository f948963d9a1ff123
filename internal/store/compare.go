package store

import (
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// ContextComparison finds forks between this replica's context and a peer's, before a state merge relies on their dots.
// For each writer, the side that counts more blocks must have the last block of the other side.
type ContextComparison struct {
	// First is the length of a log prefix that the peer has merged, or that has been compared before.
	First uint64
	Forks Forks
	// Unverified are the last blocks of writers that the peer has more of. If Pin.Contains is false for one there, its writer has forked.
	Unverified []block.Ref
}

// Compare adds an entry of the peer's context to c.
func (s *Store) Compare(c *ContextComparison, theirs ContextEntry, maxUnverified int) error {
	mine, err := s.FindContextEntry(theirs.Writer)
	if err == nil && theirs.Count > mine.Count && theirs.Writer == block.Writer(s.localWriter.Load()) {
		s.retireWriter()
		mine, err = s.FindContextEntry(theirs.Writer)
	}
	if err != nil || mine.Count == 0 || theirs.Writer.IsSingle() || s.View().Forks.FindLimit(theirs.Writer) < min(mine.Count, theirs.Count) {
		return err
	}
	isConsistent := true
	switch {
	case theirs.Count == mine.Count:
		isConsistent = theirs.Check == mine.Check
	case mine.Position < c.First:
	case theirs.Count < mine.Count:
		_, isConsistent, err = s.findLastBlock(theirs)
	case len(c.Unverified) < maxUnverified:
		c.Unverified = append(c.Unverified, makeShortRef(mine))
	}
	if !isConsistent && err == nil {
		c.Forks = c.Forks.Add(block.Dot{Writer: theirs.Writer}) // Where the branches part is not known.
	}
	return err
}

// retireWriter makes the next write draw a new writer. A clone of this process, or this process before it was reverted, has gone on with the current one.
func (s *Store) retireWriter() {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.lastLocal = block.Link{}
	s.localWriter.Store(0)
}

// makeShortRef names the last block of entry. The ID has only the check, followed by zeros.
func makeShortRef(entry ContextEntry) block.Ref {
	ref := block.Ref{Dot: block.Dot{Writer: entry.Writer, Sequence: entry.Count}}
	binary.BigEndian.PutUint32(ref.ID[:], entry.Check)
	return ref
}

// parseShortRef undoes makeShortRef, and reports whether ref is a result of it.
func parseShortRef(ref block.Ref) (entry ContextEntry, isShort bool) {
	entry = causal.NewEntry(ref.Dot, ref.ID.HashPrefix(), unknownPosition)
	return entry, makeShortRef(entry) == ref
}

// findLastBlock is findMerged for the last block of an entry of another context.
func (s *Store) findLastBlock(entry ContextEntry) (position uint64, found bool, err error) {
	ref := makeShortRef(entry)
	positions, err := s.state.FindPositionsByCheck(entry.Check)
	if err != nil {
		return 0, false, err
	}
	for _, position := range positions {
		link, err := s.ReadLink(position)
		if _, isUnreadable := mergelog.FindUnreadable(err); isUnreadable || err == nil && link.Dot == ref.Dot {
			return position, true, nil
		}
		if err != nil {
			return 0, false, err
		}
	}
	found, err = s.isCounted(causal.Unstored, ref.Dot, ref.ID.HashPrefix())
	return unknownPosition, found, err
}
