package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/staging"
)

// Staged and unplaced blocks are only in the index, and no peer may have the unplaced ones and those of this device. So a file carries them
// across a rebuild or a cut of the log, after which they are kept packs.
// They are no orphans, which would be reissued and would delay readiness.

// rebuildStartBytes covers what a rebuild writes before it has freed any space.
const rebuildStartBytes = 64 << 10

// packVisitor takes a pack whose links and keys are decoded.
type packVisitor func(*pack.Pack) error

func (s *Store) getStagedCopyFiles() mergelog.Files {
	return mergelog.Files{Directory: layout.Directory{FS: s.retryFS, Path: s.directory.Join(layout.StagedCopyDirectoryName)}}
}

// CheckRoomForRebuild returns ErrDiskFull if Rebuild would fail for lack of room for the staged copy, or for the salvage of a whole log.
// Unlike that failure, it leaves s usable.
func (s *Store) CheckRoomForRebuild() error {
	var copyBytes int64
	// Rebuild reports a failed read.
	_, _ = s.visitUniquePacks(func(p *pack.Pack) error {
		copyBytes += int64(len(p.AppendHeader(nil)) + len(p.Payload))
		return nil
	})
	s.discardMutex.Lock()
	unwrittenBytes := copyBytes
	if s.isStagedCopyCurrent() {
		unwrittenBytes = 0
	}
	s.discardMutex.Unlock()
	neededBytes := unwrittenBytes
	if len(s.View().Holes) > 0 {
		// The restoration writes the copy to the log and to the new index, and a retained index frees no space for that.
		neededBytes *= 3
	} else if s.CountDamaged() == 0 {
		// The copy is removed before the salvage.
		peakBytes := unwrittenBytes + copyBytes + max(copyBytes, s.estimateSalvageBytes())
		neededBytes = max(neededBytes, peakBytes-s.index.MeasureUsage().TotalBytes-s.valueCache.GetSize())
	}
	if neededBytes == 0 {
		return nil
	}
	availableBytes := s.MeasureSpace().AvailableBytes
	if info, err := s.options.FS.Stat(s.indexDirectory.Join(recovery.ReserveFileName)); err == nil {
		neededBytes -= info.Size()
	}
	if neededBytes += rebuildStartBytes; availableBytes < neededBytes {
		return fmt.Errorf("%w: the rewrite of the log and of the staged and kept blocks needs %d free bytes, and %d are free", ErrDiskFull, neededBytes, availableBytes)
	}
	return nil
}

// estimateSalvageBytes returns how far the salvage of a whole log grows it. It writes each file again before it removes that file,
// and writes the unreplicated blocks twice before it removes their copy files. Half a file is the margin for the new index.
func (s *Store) estimateSalvageBytes() int64 {
	_, largestBytes := measureFiles(s.files.Directory)
	copiedBytes, _ := measureFiles(s.copies.files.Directory)
	return largestBytes*3/2 + copiedBytes
}

// measureFiles omits the files that it cannot list or inspect.
func measureFiles(directory layout.Directory) (totalBytes, largestBytes int64) {
	names, _ := directory.List()
	for _, name := range names {
		if info, err := directory.FS.Stat(directory.Join(name)); err == nil {
			totalBytes, largestBytes = totalBytes+info.Size(), max(largestBytes, info.Size())
		}
	}
	return totalBytes, largestBytes
}

// requireIndexDiscard copies the result of visitUniquePacks, and then makes recovery.PhaseDiscard due.
func (s *Store) requireIndexDiscard() error {
	s.discardMutex.Lock()
	defer s.discardMutex.Unlock()
	if !s.isStagedCopyCurrent() {
		if err := s.replaceStagedCopy(); err != nil {
			return err
		}
	}
	return s.rebuild.Require(recovery.PhaseDiscard)
}

// isStagedCopyCurrent requires discardMutex.
func (s *Store) isStagedCopyCurrent() bool {
	return s.rebuild.GetPhase() == recovery.PhaseDiscard && s.copiedCounters != nil && *s.copiedCounters == s.getStagingCounters()
}

// refreshStagedCopy updates the copy of a store that has run on after requireIndexDiscard. hasDropped says that a drop may have removed blocks.
func (s *Store) refreshStagedCopy(hasDropped bool) error {
	s.discardMutex.Lock()
	defer s.discardMutex.Unlock()
	if hasDropped {
		s.copiedCounters = nil
	}
	if s.rebuild.GetPhase() != recovery.PhaseDiscard || s.isStagedCopyCurrent() {
		return nil
	}
	return s.replaceStagedCopy()
}

// replaceStagedCopy keeps the earlier files if a pack is unreadable, since they may have its last copy. The caller holds discardMutex.
func (s *Store) replaceStagedCopy() error {
	files, counters := s.getStagedCopyFiles(), s.getStagingCounters()
	earlierNames, err := files.List()
	var result uniquePackResult
	if err == nil {
		err = s.writeStagedCopy(func(visit packVisitor) (err error) {
			result, err = s.visitUniquePacks(visit)
			return err
		})
	}
	if err != nil {
		return err
	}
	if result.hasLostBlocks && s.rebuild.GetPhase() != recovery.PhaseDiscard {
		s.options.Logger.Error("the rebuild of the index discards kept blocks that are unreadable")
		_ = s.recordLoss(Loss{LostCount: 1}) // A full disk must not prevent the rebuild.
	}
	// The merge or the drop that has removed a block must be durable first.
	if len(earlierNames) > 0 && !result.hasReadError && s.Sync() == nil {
		for _, name := range earlierNames {
			err = errors.Join(err, files.FS.Remove(files.Join(name)))
		}
		if err = errors.Join(err, files.Sync()); err != nil {
			return fmt.Errorf("remove the earlier copy of the staged and kept blocks: %w", err)
		}
	}
	s.copiedCounters = &counters
	return nil
}

// copyStagedOfClosedIndex precedes the discard of an index that does not open.
func (s *Store) copyStagedOfClosedIndex() error {
	outbox, _, err := s.readOutboxFile()
	if err != nil {
		return err
	}
	return s.writeStagedCopy(func(visit packVisitor) error {
		return s.visitIntactOwnPacks(outbox, make(blockIDSet).filterVisited(visit))
	})
}

// copyStagedPastDamage precedes a cut of the log. It copies the own blocks that only the records after the replayed ones have staged or kept.
func (s *Store) copyStagedPastDamage() error {
	saved, _, err := s.readOutboxFile()
	if err != nil {
		return err
	}
	// The replay has ended in the segment before that of s.writer.
	firstSegment := max(s.writer.ID().Number, 1) - 1
	return s.writeStagedCopy(func(visit packVisitor) error {
		return s.visitOwnPacks(saved.Join(s.View().Replication.Outbox...), s.filterAbsent(visit), func(visitOwn packVisitor) error {
			return staging.VisitLoggedPacks(s.files, firstSegment, visitOwn)
		})
	})
}

// filterAbsent returns a visitor that passes each block to visit once, unless it is merged, staged or unplaced. A failed lookup passes the block.
func (s *Store) filterAbsent(visit packVisitor) packVisitor {
	var visited blockIDSet
	return func(p *pack.Pack) error {
		absent, err := s.selectUnstored(p)
		if absent == nil || err != nil {
			return err
		}
		if visited == nil {
			visited = s.listReadableUnplaced()
		}
		return visited.filterVisited(visit)(absent)
	}
}

func (s *Store) listReadableUnplaced() blockIDSet {
	unplaced := make(blockIDSet)
	for cursor := uint64(0); cursor < s.GetUnplacedEnd(); {
		if p, err := s.ReadUnplaced(&cursor); p != nil && err == nil {
			for _, hash := range p.Hashes() {
				unplaced[hash.ID()] = true
			}
		}
	}
	return unplaced
}

// writeStagedCopy adds a file with the packs of visitPacks, if there are any. The files of an interrupted rebuild stay, since their index may be gone.
func (s *Store) writeStagedCopy(visitPacks func(packVisitor) error) error {
	file := packFileWriter{files: s.getStagedCopyFiles(), id: mergelog.FileID{Number: 1, Kind: mergelog.OrphanFile}}
	names, err := file.files.List()
	for slices.Contains(names, file.id.GetName()) {
		file.id.Number++
	}
	if err == nil {
		err = file.finish(visitPacks(file.appendPack))
	}
	if errors.Is(err, syscall.ENOSPC) && s.options.FS.Remove(s.indexDirectory.Join(recovery.ReserveFileName)) == nil {
		if err = file.finish(visitPacks(file.appendPack)); err != nil {
			s.writeRebuildReserve(s.readSpace())
		}
	}
	if err != nil {
		return fmt.Errorf("copy the staged and kept blocks, which no peer may have: %w", err)
	}
	return nil
}

// uniquePackResult says whether any pack is unreadable, and whether unplaced blocks were therefore not visited.
type uniquePackResult struct{ hasReadError, hasLostBlocks bool }

// visitUniquePacks visits the unplaced blocks, and this device's staged ones that are no orphans.
func (s *Store) visitUniquePacks(visit packVisitor) (result uniquePackResult, err error) {
	unplacedEnd, visited := s.GetUnplacedEnd(), make(blockIDSet)
	orphans := orphanFilter{store: s, outbox: s.View().Replication.Outbox}
	visit = visited.filterVisited(visit)
	var unplacedCount uint64
	for cursor := uint64(0); ; {
		p, err := s.getStagingReader().ReadNextOrUnplaced(s.getStagingCounters, &cursor, s.isCertainlyStored)
		if fileutil.IsInconclusive(err) {
			return result, err
		}
		if err != nil {
			result.hasReadError = true
			continue
		}
		if p == nil {
			break
		}
		// The state is damaged, so only a later drop looks for replacements. A failed lookup keeps the block.
		unique, _ := s.selectOwnWrites(p, denyReplacement)
		if cursor <= unplacedEnd {
			unplacedCount += uint64(p.Len())
			unique, _ = s.selectRemoteBlocksAnd(p, unique)
		} else if unique != nil {
			unique, err = orphans.selectOthers(unique)
		}
		if unique != nil && err == nil {
			err = visit(unique)
		}
		if err != nil {
			return result, err
		}
	}
	if !result.hasReadError {
		return result, nil
	}
	readCount := len(visited)
	err = s.visitIntactOwnPacks(orphans.outbox, visit)
	result.hasLostBlocks = unplacedCount+uint64(len(visited)-readCount) < s.GetKeptCount()
	return result, err
}

// visitIntactOwnPacks visits this device's staged and unplaced blocks that are no orphans, without a lookup in the index. It may repeat blocks.
func (s *Store) visitIntactOwnPacks(outbox Outbox, visit packVisitor) error {
	return s.visitOwnPacks(outbox, visit, func(visitOwn packVisitor) error {
		return staging.VisitIntactPacks(layout.Directory{FS: s.retryFS, Path: s.indexDirectory.Path}, s.files, visitOwn)
	})
}

// visitOwnPacks visits this device's blocks that are no orphans, in the second copy of the kept blocks and in the packs of visitPacks.
func (s *Store) visitOwnPacks(outbox Outbox, visit packVisitor, visitPacks func(packVisitor) error) error {
	orphans := orphanFilter{store: s, outbox: outbox}
	var visitError error
	visitOwn := func(p *pack.Pack) error {
		own, err := p.Select(func(i int) bool {
			content := &p.Blocks[i]
			return s.isOwnIn(outbox, content) && !outbox.IsGivenUp(content.Dot) &&
				slices.ContainsFunc(content.Operations, func(operation block.Operation) bool { return !operation.Purged })
		})
		if own != nil && err == nil {
			own, err = orphans.selectOthers(own)
		}
		if own != nil && err == nil {
			err = visit(own)
		}
		visitError = errors.Join(visitError, err)
		return err
	}
	err := visitPackFiles(s.getKeptCopyFiles(), visitOwn)
	if visitError == nil {
		err = errors.Join(err, visitPacks(visitOwn))
	}
	// Damage must not prevent the rebuild.
	if visitError != nil || fileutil.IsInconclusive(err) {
		return err
	}
	return nil
}

// orphanFilter leaves out this device's orphans, whose copy would outlive their reissue. It reads their files at its first use.
type orphanFilter struct {
	store    *Store
	outbox   Outbox
	isOrphan blockIDSet
}

// selectOthers returns the blocks of own that are in no orphan file, or nil.
func (f *orphanFilter) selectOthers(own *pack.Pack) (*pack.Pack, error) {
	if f.isOrphan == nil {
		f.isOrphan = make(blockIDSet)
		// An unreadable orphan is copied.
		if err := visitPackFiles(f.store.getOrphanFiles(), func(orphans *pack.Pack) error {
			for i, hash := range orphans.Hashes() {
				if f.store.isOwnIn(f.outbox, &orphans.Blocks[i]) {
					f.isOrphan[hash.ID()] = true
				}
			}
			return nil
		}); fileutil.IsInconclusive(err) {
			return nil, err
		}
	}
	return own.Select(func(i int) bool { return !f.isOrphan[own.Hashes()[i].ID()] })
}

// isCertainlyStored is IsStored, and false if the lookup fails.
func (s *Store) isCertainlyStored(ref block.Ref) (bool, error) {
	isStored, err := s.IsStored(ref)
	return isStored && err == nil, nil
}

// restoreStagedCopy durably stores the results of writeStagedCopy, and removes them. It precedes the first salvaged file.
func (s *Store) restoreStagedCopy() error {
	files, generation := s.getStagedCopyFiles(), s.View().Generation
	if names, err := files.List(); len(names) == 0 || err != nil {
		return err
	}
	err := visitPackFiles(files, s.filterAbsent(func(p *pack.Pack) error {
		return s.withGeneration(generation, func() error { return s.restorePack(p) })
	}))
	if err = errors.Join(err, s.syncGeneration(generation)); err != nil {
		return err
	}
	return s.removeStagedCopy()
}

// restorePack adds p as a kept pack. That needs an empty staging area, so it stages p if a cut of the log has left staged blocks,
// and drops those only if a block of p cannot be staged. The caller holds commitMutex.
func (s *Store) restorePack(p *pack.Pack) error {
	if area := s.frontier.Staging; area.CountBlocks() > 0 || area.IsRestaging() {
		err := s.ingestUnplaced(staging.UnplacedPack{Absent: p})
		if err == nil {
			p, err = s.selectUnstored(p)
		}
		if p == nil || err != nil {
			return err
		}
		if err := s.dropStaging(); err != nil {
			return err
		}
	}
	return s.commit(&mergelog.Record{Mutations: s.frontier.Staging.ListKeptPackMutations(p)}, nil)
}

// selectUnstored returns the blocks of p that are not certainly merged or staged, or nil.
func (s *Store) selectUnstored(p *pack.Pack) (*pack.Pack, error) {
	return p.Select(func(i int) bool {
		isStored, _ := s.isCertainlyStored(p.GetBlockLink(i).Ref())
		return !isStored
	})
}

func (s *Store) removeStagedCopy() error {
	if exists, err := s.directory.Contains(layout.StagedCopyDirectoryName); !exists {
		return err
	}
	return errors.Join(s.getStagedCopyFiles().RemoveAll(), s.directory.Sync())
}
