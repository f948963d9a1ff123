package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/migration"
)

// reissuedSetting is present while the orphan files have local blocks that are carried, and so are no orphans any more.
// The outbox knows that only of those with a dot.
const reissuedSetting = "reissued"

// listUnmergedEntries returns the entries of the outbox whose last block is neither merged here nor confirmed by a peer.
func (s *Store) listUnmergedEntries() (unmerged []OutboxEntry, err error) {
	for _, entry := range s.View().Replication.Outbox {
		if entry.GetWriter() == 0 || entry.HasLastBlock || entry.IsConfirmed(false) {
			continue
		}
		if isMerged, err := s.IsMerged(entry.Last); err != nil {
			return nil, err
		} else if !isMerged {
			unmerged = append(unmerged, entry)
		}
	}
	return unmerged, nil
}

// HasUnmergedWrites reports whether a block of the outbox is neither merged here nor confirmed by a peer.
func (s *Store) HasUnmergedWrites() (bool, error) {
	unmerged, err := s.listUnmergedEntries()
	return len(unmerged) > 0, err
}

// needsCarrier reports whether CarryOrphans gives up an orphan that is not merged: this device's own, a join block, or one that can never merge.
func (s *Store) needsCarrier(content *block.Block) bool {
	return s.isOwn(content) || content.IsJoin() || content.Dot.IsLegacy() && s.View().CoversZeroDot()
}

// visitOwnOrphans calls visit for each pack of the unmerged orphans for which needsCarrier holds, decoded.
func (s *Store) visitOwnOrphans(visit func(own *pack.Pack) error) error {
	return s.visitOwnOrphansByStatus(false, visit)
}

// visitOwnOrphansByStatus is visitOwnOrphans, for the merged ones if selectsMerged is set.
func (s *Store) visitOwnOrphansByStatus(selectsMerged bool, visit func(own *pack.Pack) error) error {
	for cursor := (OrphanCursor{}); ; {
		orphans, err := s.ReadOrphans(&cursor)
		if orphans == nil || err != nil {
			return err
		}
		var lookupError error
		own, err := orphans.Select(func(i int) bool {
			isMerged, err := s.IsMerged(orphans.GetBlockLink(i).Ref())
			lookupError = errors.Join(lookupError, err)
			return isMerged == selectsMerged && s.needsCarrier(&orphans.Blocks[i])
		})
		if err = errors.Join(err, lookupError); own != nil && err == nil {
			if err = own.DecodeValues(); err == nil {
				err = visit(own)
			}
		}
		if err != nil {
			return err
		}
	}
}

// AssessLoss returns what CarryOrphans would report if no further block merged: the destroyed
// blocks of the outbox, and this device's intact writes that are not visible.
func (s *Store) AssessLoss() (loss Loss, err error) {
	unmerged, err := s.listUnmergedEntries()
	if err != nil {
		return Loss{}, err
	}
	// firstUnmerged has the lowest sequence number of each writer that is not known to be merged.
	firstUnmerged, isIntact := make(map[block.Writer]uint64), make(map[block.Dot]bool)
	for _, entry := range unmerged {
		counted, err := s.FindContextEntry(entry.GetWriter())
		if err != nil {
			return Loss{}, err
		}
		firstUnmerged[entry.GetWriter()] = min(counted.Count+1, entry.Last.Dot.Sequence)
	}
	// The orphan files may have several instances of a block.
	isCounted := make(map[block.ID]bool)
	err = s.visitOwnOrphans(func(own *pack.Pack) error {
		// The context of a forked writer may count another branch, so the orphans and their parents are looked up by hash.
		for i, dot := range own.Dots {
			if dot.Sequence >= firstUnmerged[dot.Writer] {
				continue
			}
			if isMerged, err := s.IsMerged(own.GetLink(i).Ref()); err != nil {
				return err
			} else if !isMerged {
				firstUnmerged[dot.Writer] = dot.Sequence
			}
		}
		for i, dot := range own.Dots[own.ExternalCount:] {
			isIntact[dot] = true
			if id := own.GetBlockLink(i).Ref().ID; len(own.Blocks[i].Operations) > 0 && !isCounted[id] {
				isCounted[id] = true
				loss.ReissuedCount++
			}
		}
		return nil
	})
	for _, entry := range unmerged {
		for dot := entry.Last.Dot; dot.Sequence >= firstUnmerged[dot.Writer] && dot.Sequence > entry.Peer.Count; dot.Sequence-- {
			if !isIntact[dot] {
				loss.LostCount++
			}
		}
	}
	return loss, err
}

// CarryOrphans gives up the blocks of the outbox that are not merged. It reports the destroyed ones, writes carriers
// for the intact ones, and empties the staging area. It can be repeated after a failure.
// isAncestorLost says that every relay lacks their missing ancestor. Otherwise a carrier alone is no loss.
func (s *Store) CarryOrphans(isAncestorLost bool) error {
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	if err := errors.Join(s.Sync(), s.truncateReissuedWriters()); err != nil {
		return err
	}
	generation := s.View().Generation
	loss, err := s.AssessLoss()
	if err != nil {
		return err
	}
	unmerged, err := s.listUnmergedEntries()
	if err != nil {
		return err
	}
	if err := s.carryBranchedWriters(unmerged); err != nil {
		return err
	}
	if isAncestorLost && loss.ReissuedCount > 0 && s.hasUnmergedMissing() {
		loss.LostCount = max(loss.LostCount, 1)
	}
	if loss.LostCount > 0 && !defect.IsEnabled(defect.NoLossReport) {
		if err := s.recordLoss(loss); err != nil {
			return err
		}
		s.options.Logger.Error("damage has destroyed blocks that no peer in reach has", "lost", loss.LostCount)
	}
	firstCarried := make(map[block.Writer]uint64)
	var originals []block.Dot
	if loss.ReissuedCount > 0 {
		if err := s.visitOwnOrphans(func(own *pack.Pack) error {
			for i, dot := range own.Dots[own.ExternalCount:] {
				if !own.Blocks[i].IsJoin() {
					firstCarried[dot.Writer] = min(dot.Sequence, cmp.Or(firstCarried[dot.Writer], dot.Sequence))
					originals = append(originals, dot)
				}
			}
			return s.carryPack(own, generation)
		}); err != nil {
			return err
		}
	}
	s.dotlessOrphanCount.Store(0)
	// The truncation keeps a later rebuild from reporting the blocks again, so it must not depend on the staging area being readable.
	truncate := func() error { return s.truncateOutbox(unmerged, firstCarried, generation) }
	if err := s.giveUpBlocks(unmerged, originals, truncate); err != nil || loss.ReissuedCount == 0 {
		return err
	}
	return s.withCommitLock(s.carryAndDropStaging)
}

// truncateReissuedWriters gives up the unmerged blocks of each writer that an earlier format has reissued, and whose loss it has reported.
func (s *Store) truncateReissuedWriters() error {
	unmerged, err := s.listUnmergedEntries()
	if len(unmerged) == 0 || err != nil {
		return err
	}
	reissues, isReissued := make(migration.Reissues), make(map[block.Writer]bool)
	for _, selectsMerged := range []bool{true, false} {
		if err := s.visitOwnOrphansByStatus(selectsMerged, func(own *pack.Pack) error {
			for i := range own.Blocks {
				content := &own.Blocks[i]
				if areReissued, found := isReissued[content.Dot.Writer]; selectsMerged {
					reissues.Add(content)
				} else if !content.IsJoin() {
					isReissued[content.Dot.Writer] = (areReissued || !found) && reissues.Repeat(content)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return s.truncateOutbox(slices.DeleteFunc(unmerged, func(entry OutboxEntry) bool { return !isReissued[entry.GetWriter()] }), nil, s.View().Generation)
}

// carryPack is carryUnmerged for the salvaged local blocks of own, in generation.
func (s *Store) carryPack(own *pack.Pack, generation uint64) error {
	carriers, err := own.ListCarriers(nil)
	if err != nil {
		return err
	}
	return s.withGeneration(generation, func() error {
		count, err := s.carryUnmerged(carriers)
		if count > 0 && err == nil {
			s.options.Logger.Warn("local writes had an ancestor that no peer in reach has, and were written again", "reissued", count)
		}
		return err
	})
}

// hasUnmergedMissing reports whether a missing block is certainly not in a hole.
func (s *Store) hasUnmergedMissing() bool {
	return slices.ContainsFunc(s.Tips().Missing, func(missing MissingBlock) bool {
		status, _ := s.FindMergeStatus(missing.Ref())
		return status == StatusUnmerged
	})
}

// truncateOutbox ends each of entries, which are unmerged, at its last merged block, so that a peer can confirm it.
// firstCarried has the lowest carried sequence number of each writer, and those writers end there too. generation is that of the carriers.
func (s *Store) truncateOutbox(entries []OutboxEntry, firstCarried map[block.Writer]uint64, generation uint64) error {
	if len(entries)+len(firstCarried) == 0 {
		return nil
	}
	for _, writer := range slices.Sorted(maps.Keys(firstCarried)) {
		if _, isListed := Outbox(entries).Find(writer); !isListed && writer != 0 {
			entry, found := s.View().Replication.Outbox.Find(writer)
			if !found {
				entry = ConfirmEntry(OutboxEntry{Last: block.Ref{Dot: block.Dot{Writer: writer, Sequence: firstCarried[writer] - 1}}}, true)
			}
			entries = append(entries, entry)
		}
	}
	for i, entry := range entries {
		last := block.Dot{Writer: entry.GetWriter(), Sequence: entry.Relay.Count}
		if first, isCarried := firstCarried[last.Writer]; isCarried {
			last.Sequence = min(last.Sequence, first-1)
		}
		entry.IsTruncated, entry.Last, entry.HasLastBlock = true, block.Ref{Dot: last}, false
		if entry.Positions.End > 0 {
			if link, err := s.ReadLink(entry.Positions.End - 1); err == nil {
				entry.Last, entry.HasLastBlock = link.Ref(), true
			}
		}
		entries[i] = entry
	}
	record := &mergelog.Record{Mutations: []mergelog.Mutation{Outbox(entries).MakeMutation()}}
	if len(firstCarried) > 0 {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.Setting + reissuedSetting, Value: keyspace.Present})
	}
	err := errors.Join(s.withGeneration(generation, func() error { return s.commit(record, nil) }), s.syncGeneration(generation))
	s.SaveOutbox()
	return err
}
