package store

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/state"
)

// reissuedSetting is present while the orphan files have local blocks that are reissued, and so are no orphans any more.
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

// visitOwnOrphans calls visit for each pack of this device's unmerged orphans and of join blocks, decoded.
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
			ref := orphans.GetBlockLink(i).Ref()
			status, err := s.FindMergeStatus(ref)
			lookupError = errors.Join(lookupError, err)
			// If a peer has a block that a hole may hide, that peer's state has brought it.
			entry, _ := s.View().Replication.Outbox.Find(ref.Dot.Writer)
			isMerged := status == StatusMerged || status == StatusUnknown && !ref.Dot.IsLegacy() && ref.Dot.Sequence <= entry.Peer.Count
			if _, isReplicated := s.replicatedOrphans.Load(ref.ID); isReplicated && status == StatusUnknown {
				isMerged = true
			}
			return isMerged == selectsMerged && (s.isOwn(&orphans.Blocks[i]) || orphans.Blocks[i].IsJoin())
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

// AssessLoss returns what ReissueOrphans would report if no further block merged: the destroyed
// blocks of the outbox, and this device's intact writes that are not visible.
func (s *Store) AssessLoss() (Loss, error) { return s.assessLossExcept(nil) }

// assessLossExcept is AssessLoss without the blocks of the writers in isExcluded.
func (s *Store) assessLossExcept(isExcluded map[block.Writer]bool) (loss Loss, err error) {
	unmerged, err := s.listUnmergedEntries()
	if err != nil {
		return Loss{}, err
	}
	unmerged = slices.DeleteFunc(unmerged, func(entry OutboxEntry) bool { return isExcluded[entry.GetWriter()] })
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
			if id := own.GetBlockLink(i).Ref().ID; len(own.Blocks[i].Operations) > 0 && !isCounted[id] && !isExcluded[dot.Writer] {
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

// ReissueOrphans gives up the blocks of the outbox that are not merged. It reports the destroyed ones, repeats the operations
// of the intact ones as new blocks, and empties the staging area. It can be repeated after a failure.
// isAncestorLost says that every relay lacks their missing ancestor. Otherwise a reissue alone is no loss.
func (s *Store) ReissueOrphans(isAncestorLost bool) error {
	s.reissueMutex.Lock()
	defer s.reissueMutex.Unlock()
	if err := errors.Join(s.markOrphanAncestors(), s.Sync()); err != nil {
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
	pass, newLoss := &reissuePass{superseded: make(recovery.SupersededTimes)}, loss
	if loss.ReissuedCount > 0 {
		if pass.repeated, err = s.findRepeatedOperations(&pass.originals); err != nil {
			return err
		}
		if newLoss, err = s.excludeEarlierReissues(pass, loss); err != nil {
			return err
		}
	}
	if isAncestorLost && newLoss.ReissuedCount > 0 && s.hasUnmergedMissing() {
		newLoss.LostCount = max(newLoss.LostCount, 1)
	}
	if newLoss.LostCount > 0 && !defect.IsEnabled(defect.NoLossReport) {
		if err := s.recordLoss(newLoss); err != nil {
			return err
		}
		s.options.Logger.Error("damage has destroyed blocks that no peer in reach has", "lost", newLoss.LostCount)
	}
	firstReissued := make(map[block.Writer]uint64)
	var reissued []block.Dot
	if loss.ReissuedCount > 0 {
		if err := s.visitOwnOrphans(func(own *pack.Pack) error {
			for i, dot := range own.Dots[own.ExternalCount:] {
				if !own.Blocks[i].IsJoin() {
					firstReissued[dot.Writer] = min(dot.Sequence, cmp.Or(firstReissued[dot.Writer], dot.Sequence))
					reissued = append(reissued, dot)
				}
			}
			return s.withGeneration(generation, func() error { return s.reissue(own.Blocks, pass) })
		}); err != nil {
			return err
		}
		s.options.Logger.Warn("local writes had an ancestor that no peer in reach has, and were written again", "reissued", loss.ReissuedCount)
	}
	// The truncation keeps a later rebuild from reissuing the blocks again, so it must not depend on the staging area being readable.
	truncate := func() error { return s.truncateOutbox(unmerged, firstReissued, generation) }
	if err := s.giveUpBlocks(unmerged, reissued, pass.superseded, truncate); err != nil || loss.ReissuedCount == 0 {
		return err
	}
	if err := s.withCommitLock(s.dropStaging); err != nil {
		return err
	}
	s.retireReissueWriter()
	return nil
}

// hasUnmergedMissing reports whether a missing block is certainly not in a hole.
func (s *Store) hasUnmergedMissing() bool {
	return slices.ContainsFunc(s.Tips().Missing, func(missing MissingBlock) bool {
		status, _ := s.FindMergeStatus(missing.Ref())
		return status == StatusUnmerged
	})
}

// truncateOutbox ends each of entries, which are unmerged, at its last merged block, so that a peer can confirm it.
// firstReissued has the lowest reissued sequence number of each writer, and those writers end there too. generation is that of the reissue.
func (s *Store) truncateOutbox(entries []OutboxEntry, firstReissued map[block.Writer]uint64, generation uint64) error {
	if len(entries)+len(firstReissued) == 0 {
		return nil
	}
	for _, writer := range slices.Sorted(maps.Keys(firstReissued)) {
		if _, isListed := Outbox(entries).Find(writer); !isListed && writer != 0 {
			entry, found := s.View().Replication.Outbox.Find(writer)
			if !found {
				entry = ConfirmEntry(OutboxEntry{Last: block.Ref{Dot: block.Dot{Writer: writer, Sequence: firstReissued[writer] - 1}}}, true)
			}
			entries = append(entries, entry)
		}
	}
	for i, entry := range entries {
		last := block.Dot{Writer: entry.GetWriter(), Sequence: entry.Relay.Count}
		if first, isReissued := firstReissued[last.Writer]; isReissued {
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
	if len(firstReissued) > 0 {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.Setting + reissuedSetting, Value: keyspace.Present})
	}
	err := errors.Join(s.withGeneration(generation, func() error { return s.commit(record, nil) }), s.syncGeneration(generation))
	s.SaveOutbox()
	return err
}

// operationID identifies an operation of this device and its reissue, which keeps the key and the version's time.
type operationID struct {
	key  string
	time uint64
}

// findRepeatedOperations returns the operations that an interrupted ReissueOrphans has committed.
// The state does not show those that a peer has superseded since. It adds all orphans to originals.
func (s *Store) findRepeatedOperations(originals *originalOperations) (map[operationID]bool, error) {
	isOrphanTime := make(map[uint64]bool)
	if err := s.visitOwnOrphans(func(own *pack.Pack) error {
		for i := range own.Blocks {
			isOrphanTime[own.Blocks[i].Time] = true
			originals.addBlock(&own.Blocks[i])
		}
		return nil
	}); err != nil {
		return nil, err
	}
	repeated, view := make(map[operationID]bool), s.View()
	for _, entry := range view.Replication.Outbox {
		positions := Range{First: max(entry.Positions.First, entry.Positions.End-min(entry.Positions.End, maxNamingScan)), End: entry.Positions.End}
		if err := s.visitLogBackward(positions, mergelog.DecodeKeys, func(source *LogPack, index int) bool {
			link, content := source.GetBlockLink(index), &source.Blocks[index]
			if link.Dot.Writer != entry.GetWriter() || !isOrphanTime[content.Time] || !s.isOwn(content) {
				return true
			}
			for i, operation := range content.Operations {
				// Times stop growing at block.MaxTime, and then identify nothing.
				if time := content.GetVersion(i, &link.Hash).Time; time < block.MaxTime {
					repeated[operationID{string(operation.Key), time}] = true
				}
			}
			return true
		}); err != nil {
			return nil, err
		}
	}
	return repeated, nil
}

// excludeEarlierReissues adds to pass.repeated the operations that a merged orphan repeats, and returns loss without the writers that have no others,
// whose loss was reported before that reissue. Store format 2 has recorded no truncation, and a hole may hide its reissues from the log.
func (s *Store) excludeEarlierReissues(pass *reissuePass, loss Loss) (Loss, error) {
	isRepeated := make(map[uint64]bool)
	err := s.visitOrphanOperations(true, func(content *block.Block, id operationID, digest uint64) {
		// Times stop growing at block.MaxTime, and then identify nothing.
		if found, isOfWriter := pass.originals.findDigest(digest, content.Dot.Writer); found && !isOfWriter && id.time < block.MaxTime {
			isRepeated[digest] = true
		}
	})
	if len(isRepeated) == 0 || err != nil {
		return loss, err
	}
	isReported := make(map[block.Writer]bool)
	if err := s.visitOrphanOperations(false, func(content *block.Block, id operationID, digest uint64) {
		if isRepeated[digest] {
			pass.repeated[id] = true
		}
		areRepeated, found := isReported[content.Dot.Writer]
		isReported[content.Dot.Writer] = isRepeated[digest] && (areRepeated || !found)
	}); err != nil {
		return loss, err
	}
	return s.assessLossExcept(isReported)
}

// visitOrphanOperations calls visit for each operation that visitOwnOrphansByStatus selects, with its result of digestOperation.
func (s *Store) visitOrphanOperations(selectsMerged bool, visit func(content *block.Block, id operationID, digest uint64)) error {
	return s.visitOwnOrphansByStatus(selectsMerged, func(own *pack.Pack) error {
		for i := range own.Blocks {
			visitDigests(&own.Blocks[i], func(key []byte, time, digest uint64) { visit(&own.Blocks[i], operationID{string(key), time}, digest) })
		}
		return nil
	})
}

// reissuePass is the state of one series of calls of reissue.
type reissuePass struct {
	// repeated and omitted have the operations to skip: those that are committed, and those that a write of an earlier pass had superseded.
	repeated map[operationID]bool
	omitted  recovery.SupersededTimes
	// superseded collects the versions that the originals name and the store lacks. A late salvage may find them.
	superseded recovery.SupersededTimes
	originals  originalOperations
	// blockTimes is the cache of readBlockTime. A pass stays within one generation, so the positions keep their blocks.
	blockTimes map[uint64]uint64
	progress   *reissueProgress
}

// reissue commits a local block for each of originals that is not yet repeated. The caller holds commitMutex.
func (s *Store) reissue(originals []block.Block, pass *reissuePass) error {
	if pass.progress == nil {
		progress, err := s.loadReissueProgress()
		if err != nil {
			return err
		}
		pass.progress, pass.blockTimes = progress, make(map[uint64]uint64)
	}
	group := &writeGroup{store: s, now: s.options.Now()}
	if err := s.chooseReissueWriter(group.now, originals); err != nil {
		return err
	}
	if err := group.joinHeads(); err != nil {
		return err
	}
	group.parents = ListLinks(s.frontier.Heads)
	uncommittedKeys := make(map[string]bool)
	for i := range originals {
		if slices.ContainsFunc(originals[i].Operations, func(operation block.Operation) bool { return uncommittedKeys[string(operation.Key)] }) {
			if err := group.flush(); err != nil {
				return err
			}
			clear(uncommittedKeys)
		}
		content, err := s.makeReissuedBlock(&originals[i], pass)
		if err != nil {
			return err
		}
		contentID, err := hashOriginal(&group.encoder, &originals[i])
		if err != nil {
			return err
		}
		if len(content.Operations) == 0 || pass.progress.isReissued[contentID] || defect.IsEnabled(defect.NoReissue) {
			continue
		}
		link, err := group.appendBlock(content)
		if err != nil {
			return err
		}
		record := reissueRecord{reissue: link.Ref(), contentID: contentID, time: content.Time}
		pass.progress.addRecord(record)
		group.parents, group.reissues = []block.Link{link}, append(group.reissues, record)
		for _, operation := range content.Operations {
			uncommittedKeys[string(operation.Key)] = true
		}
	}
	return group.flush()
}

// makeReissuedBlock keeps the times of original, and supersedes only the live versions that it had seen: those that it names, its writer's earlier
// ones, and their reissues. So a concurrent edit stays a conflict with the same winner. An operation is omitted if its writer has a version that is not older.
func (s *Store) makeReissuedBlock(original *block.Block, pass *reissuePass) (*block.Block, error) {
	content := &block.Block{Time: original.Time, Author: original.Author}
	pass.originals.addBlock(original)
	for i, operation := range original.Operations {
		if operation.Purged {
			continue // The purger repeats it if it is still due.
		}
		live, err := s.state.FindLatestVersions(&state.Lookup{Key: operation.Key})
		if err != nil {
			return nil, err
		}
		time, named, isRepeated := original.GetVersion(i, &block.Hash{}).Time, operation.Supersedes, false
		operation.Supersedes = nil
		absent := slices.Clone(named)
		for _, entry := range slices.Backward(live) {
			written, err := s.ReadContent(operation.Key, entry)
			if err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
			isOwn := string(written.Author) == s.options.Author || bytes.Equal(written.Author, original.Author)
			blockTime, found := pass.progress.blockTimes[entry.Dot]
			if !found {
				if blockTime, err = s.readBlockTime(entry, pass.blockTimes); err != nil {
					return nil, err
				}
			}
			isReissue, isOfWriter := pass.originals.findOriginal(operation.Key, entry, blockTime, written.Value, original.Dot.Writer)
			isOfWriter = isOwn && (isOfWriter || entry.Dot.Writer == original.Dot.Writer)
			isNamed := func(version block.Version) bool {
				return version == entry.Version || isOwn && isReissue && version.Time == entry.Version.Time
			}
			absent = slices.DeleteFunc(absent, isNamed)
			// Times stop growing at block.MaxTime, so only the content tells those versions apart.
			isNotOlder := entry.Version.Time >= time &&
				(time < block.MaxTime || entry.Deleted == operation.Deleted && bytes.Equal(written.Value, operation.Value))
			if isOfWriter && isNotOlder {
				isRepeated = true
			} else if isOfWriter || slices.ContainsFunc(named, isNamed) {
				operation.Supersedes = append(operation.Supersedes, entry.Version)
			}
		}
		for _, version := range absent {
			pass.superseded.Add(operation.Key, version.Time)
		}
		if !isRepeated && !pass.repeated[operationID{string(operation.Key), time}] && !pass.omitted.Contains(operation.Key, time) {
			content.Operations = append(content.Operations, operation)
		}
	}
	return content, nil
}

// DropStaged removes all staged blocks, unplaced blocks and orphans, and returns the number of the first two. It first reissues this device's orphans.
// It keeps the result of selectOwnWrites.
func (s *Store) DropStaged() (droppedCount uint64, err error) {
	totalCount, err := s.countUnplaced()
	if err != nil {
		return 0, err
	}
	totalCount += s.View().StagedCount
	if err := s.ReissueOrphans(false); err != nil {
		return 0, err
	}
	if err := s.RemoveOrphans(); err != nil {
		return 0, err
	}
	if err := s.withCommitLock(s.dropStaging); err != nil {
		return 0, err
	}
	keptCount, err := s.dropUnplaced(s.makeOwnWriteSelector())
	if err = errors.Join(err, s.Sync()); err == nil {
		s.updateKeptCopy()
		// The drop needs no free space, and the rebuild repeats a failed copy.
		if err := s.refreshStagedCopy(true); err != nil {
			s.options.Logger.Warn("cannot update the copy of the kept blocks for the due rebuild", "error", err)
		}
	}
	return totalCount - min(totalCount, keptCount), err
}
