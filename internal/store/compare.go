package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// ContextComparison finds forks between this replica's context and a peer's, before a state merge relies on their dots.
// For each writer, the side that counts more blocks must have the last block of the other side.
type ContextComparison struct {
	// First is the length of a log prefix that the peer has merged, or that has been compared before.
	First uint64
	Forks Forks
	// GainedCount is the number of blocks that only the peer counts.
	GainedCount uint64
	// Unverified are the last blocks of writers that the peer has more of.
	Unverified []UnverifiedBlock
}

// UnverifiedBlock shows that Writer has forked if Pin.Contains is false for Ref on the peer.
type UnverifiedBlock struct {
	Writer block.Writer
	Ref    block.Ref
}

// Compare adds an entry of the peer's context to c.
func (s *Store) Compare(c *ContextComparison, theirs ContextEntry, maxUnverified int) error {
	mine, err := s.FindContextEntry(theirs.Writer)
	limit := s.View().Forks.FindLimit(theirs.Writer)
	c.GainedCount += min(max(theirs.Count, mine.Count), limit) - min(mine.Count, limit)
	var own OutboxEntry
	if err == nil && (theirs.Count != mine.Count || theirs.Check != mine.Check) {
		own, _, err = s.FindOwnEntry(theirs.Writer)
	}
	isRunning := theirs.Writer == block.Writer(s.localWriter.Load()) || own.HasLastBlock && defect.IsEnabled(defect.ForkAfterRestore)
	if err == nil && theirs.Count > mine.Count && isRunning {
		// Only a clone of this process can have written the other blocks. The peer may have pruned them, so it cannot tell.
		c.Forks = c.Forks.Add(block.Dot{Writer: theirs.Writer})
		return nil
	}
	if err == nil && s.needsProofByHash(own, mine) && theirs.Count > mine.Count {
		switch last := own.Last; {
		case theirs.Count > last.Dot.Sequence:
			last.Dot.Sequence = 0 // This makes Pin.Contains ask continuesBlock.
			if unverified := (UnverifiedBlock{theirs.Writer, last}); !slices.Contains(c.Unverified, unverified) {
				c.Unverified = append(c.Unverified, unverified)
			}
			return nil
		case theirs.Count == last.Dot.Sequence && !theirs.Covers(last.Dot, last.ID.HashPrefix()):
			c.Forks = c.Forks.Add(block.Dot{Writer: theirs.Writer})
			return nil
		}
	}
	if err != nil || mine.Count == 0 || theirs.Writer.IsSingle() || limit < min(mine.Count, theirs.Count) {
		return err
	}
	isConsistent := true
	switch {
	case theirs.Count == mine.Count:
		isConsistent = theirs.Check == mine.Check
	case theirs.Count > 0 && theirs.Count <= own.HashedCount:
		// Pruning keeps the hashes of this device's blocks, so the author need not accept one by its dot.
		_, isConsistent, err = s.findLastBlockByHash(theirs)
	case mine.Position < c.First:
	case theirs.Count < mine.Count:
		_, isConsistent, err = s.findLastBlock(theirs)
	case len(c.Unverified) < maxUnverified:
		c.Unverified = append(c.Unverified, UnverifiedBlock{mine.Writer, makeShortRef(mine)})
	}
	if !isConsistent && err == nil {
		c.Forks = c.Forks.Add(block.Dot{Writer: theirs.Writer}) // Where the branches part is not known.
	}
	return err
}

// NeedsProofByHash reports whether a count above the last block of entry confirms nothing. Such a count may be a clone's
// branch, even on a disk that is known to be restored, unless a peer has that block by hash or this store has merged its successor.
// The writers of a backup of an earlier format are exempt, since it may lack their last blocks.
func (s *Store) NeedsProofByHash(entry OutboxEntry) bool {
	counted, err := s.FindContextEntry(entry.GetWriter())
	return err != nil || s.needsProofByHash(entry, counted)
}

func (s *Store) needsProofByHash(entry OutboxEntry, counted ContextEntry) bool {
	_, isRestored := s.restoredWriters.Find(entry.GetWriter())
	return entry.GetWriter() != 0 && entry.Last.ID != block.ID{} && !isRestored &&
		counted.Count <= entry.Last.Dot.Sequence && !s.View().Forks.IsAmbiguous(entry.Last.Dot)
}

// HasSuccessorByHash reports whether the count of the writer of last exceeds that block, and hashes prove that it includes it.
func (s *Store) HasSuccessorByHash(last block.Ref) (bool, error) {
	view := s.View()
	counted, err := s.FindWriterCount(last.Dot.Writer)
	if err != nil || last.Dot.IsLegacy() || counted.Count <= last.Dot.Sequence || view.Forks.FindLimit(last.Dot.Writer) < counted.Count {
		return false, err
	}
	return s.continuesBlock(last, view.End)
}

// continuesBlock reports whether hashes prove that the count of the writer of ref includes that block, which is merged below end.
// The block itself is not enough, since a state merge above it may have raised the count to that of another branch.
func (s *Store) continuesBlock(ref block.Ref, end uint64) (bool, error) {
	position, found, err := s.FindPosition(ref.ID)
	if !found || err != nil || position >= end {
		return false, err
	}
	unstored, err := s.findEntry(causal.Unstored, ref.Dot.Writer)
	if err != nil || unstored.Count == 0 || unstored.Check == causal.NewEntry(ref.Dot, ref.ID.HashPrefix(), 0).Check {
		return err == nil, err
	}
	if s.View().IsInHole(position) {
		return false, nil
	}
	dot, found, err := s.FindStoredDot(ref.ID)
	return found && dot.Sequence > unstored.Count, err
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
	if position, found, err = s.findLastBlockByHash(entry); found || err != nil {
		return position, found, err
	}
	ref := makeShortRef(entry)
	found, err = s.isCounted(causal.Unstored, ref.Dot, ref.ID.HashPrefix())
	return unknownPosition, found, err
}

// HasLastBlockByHash reports whether a hash proves that this store has merged the last block of an entry of another context.
func (s *Store) HasLastBlockByHash(entry ContextEntry) (bool, error) {
	_, found, err := s.findLastBlockByHash(entry)
	return found, err
}

// findLastBlockByHash is findLastBlock for the blocks whose hashes the index has.
func (s *Store) findLastBlockByHash(entry ContextEntry) (position uint64, found bool, err error) {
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
	return 0, false, nil
}

// CompareLog follows Compare for all of snapshot.Context. It reports whether the block counts of both sides confirm that the peer
// has the first snapshot.BaseEnd blocks of view, and adds to c the forks that the blocks which the peer lacks show.
//
// A peer that has pruned one branch of a hidden fork claims the heads of the other, and lacks their ancestors of any writer. The
// counts give the number of local blocks that the peer lacks, so the base holds if the log stores that many after it.
// A whole context needs no base.
func (s *Store) CompareLog(c *ContextComparison, view *View, snapshot *Snapshot) (isBaseConfirmed bool, err error) {
	unionCount := view.End - view.Legacy.BlockCount + c.GainedCount
	localOnlyCount := unionCount - min(unionCount, snapshot.BlockCount-snapshot.Legacy.BlockCount)
	if localOnlyCount == 0 || defect.IsEnabled(defect.UnprovenBase) {
		return true, nil
	}
	positions := Range{First: snapshot.BaseEnd, End: view.End}
	if snapshot.HasWholeContext {
		positions.First = 0
	}
	isLocalOnly := func(link block.Link) bool {
		isShared, findError := snapshot.countsBlock(view.Forks, link.Dot, link.Hash.ID().HashPrefix())
		err = cmp.Or(err, findError)
		return !isShared && !link.Dot.IsLegacy()
	}
	isAmbiguous := func(dot block.Dot) bool { return view.isSuspect(dot) || c.Forks.IsAmbiguous(dot) }
	readError := s.visitLogBackward(positions, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
		link := source.GetBlockLink(index)
		isLackingParent := func(tableIndex uint16) bool {
			parent := source.GetLink(int(tableIndex))
			return source.GetPosition(tableIndex) >= positions.First && !isAmbiguous(parent.Dot) && isLocalOnly(parent)
		}
		if isLocalOnly(link) {
			localOnlyCount--
		} else if !isAmbiguous(link.Dot) && slices.ContainsFunc(source.Parents(index), isLackingParent) {
			// A block merges after its parents, so the peer counts another one with this dot. The merge would drop this one as a
			// head, and a later write could supersede the parent's versions without descending from it.
			c.Forks = c.Forks.Add(block.Dot{Writer: link.Dot.Writer})
		}
		return err == nil && localOnlyCount > 0
	})
	return localOnlyCount == 0 || snapshot.HasWholeContext, cmp.Or(err, readError)
}
