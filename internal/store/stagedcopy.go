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

// Staged blocks are only in the index, and no peer may have those of this device. So a file keeps them
// across a rebuild or a cut of the log, after which they are orphans.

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
	if len(s.View().Holes) == 0 && s.CountDamaged() == 0 {
		peakBytes := unwrittenBytes + s.estimateSalvageBytes()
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
		return fmt.Errorf("%w: the rewrite of the log and of the staged blocks needs %d free bytes, and %d are free", ErrDiskFull, neededBytes, availableBytes)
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
	var hasReadError bool
	if err == nil {
		err = s.writeStagedCopy(func(visit packVisitor) (err error) {
			hasReadError, err = s.visitUniquePacks(visit)
			return err
		})
	}
	if err != nil {
		return err
	}
	// The merge or the drop that has removed a block must be durable first.
	if len(earlierNames) > 0 && !hasReadError && s.Sync() == nil {
		for _, name := range earlierNames {
			err = errors.Join(err, files.FS.Remove(files.Join(name)))
		}
		if err = errors.Join(err, files.Sync()); err != nil {
			return fmt.Errorf("remove the earlier copy of the staged blocks: %w", err)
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

// copyStagedPastDamage precedes a cut of the log. It copies the own blocks that only the records after the replayed ones have staged.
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

// filterAbsent returns a visitor that passes each block to visit once, unless it is merged or staged. A failed lookup passes the block.
func (s *Store) filterAbsent(visit packVisitor) packVisitor {
	visit = make(blockIDSet).filterVisited(visit)
	return func(p *pack.Pack) error {
		absent, err := s.selectUnstored(p)
		if absent == nil || err != nil {
			return err
		}
		return visit(absent)
	}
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
		return fmt.Errorf("copy the staged blocks, which no peer may have: %w", err)
	}
	return nil
}

// visitUniquePacks visits this device's staged blocks that are no orphans, and reports whether any staged pack is unreadable.
func (s *Store) visitUniquePacks(visit packVisitor) (hasReadError bool, err error) {
	orphans := orphanFilter{store: s, outbox: s.View().Replication.Outbox}
	visit = make(blockIDSet).filterVisited(visit)
	for cursor := uint64(0); ; {
		p, err := s.ReadStaged(&cursor)
		if fileutil.IsInconclusive(err) {
			return hasReadError, err
		}
		if err != nil {
			hasReadError = true
			continue
		}
		if p == nil {
			break
		}
		unique, _ := s.selectOwnWrites(p) // A failed lookup keeps the block.
		if unique != nil {
			unique, err = orphans.selectOthers(unique)
		}
		if unique != nil && err == nil {
			err = visit(unique)
		}
		if err != nil {
			return hasReadError, err
		}
	}
	if !hasReadError {
		return false, nil
	}
	return true, s.visitIntactOwnPacks(orphans.outbox, visit)
}

// visitIntactOwnPacks visits this device's staged blocks that are no orphans, without a lookup in the index. It may repeat blocks.
func (s *Store) visitIntactOwnPacks(outbox Outbox, visit packVisitor) error {
	return s.visitOwnPacks(outbox, visit, func(visitOwn packVisitor) error {
		return staging.VisitIntactPacks(layout.Directory{FS: s.retryFS, Path: s.indexDirectory.Path}, s.files, visitOwn)
	})
}

// visitOwnPacks visits this device's blocks that are no orphans, in the packs of visitPacks.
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
	err := visitPacks(visitOwn)
	// Damage must not prevent the rebuild.
	if visitError != nil || fileutil.IsInconclusive(err) {
		return err
	}
	return nil
}

// orphanFilter leaves out this device's orphans, whose copy would outlive their carriers. It reads their files at its first use.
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
		if err := f.store.getOrphanFiles().VisitPacks(func(orphans *pack.Pack) error {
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

// restoreStagedCopy turns the results of writeStagedCopy into orphan files, which needs no free space.
func (s *Store) restoreStagedCopy() error {
	files := s.getStagedCopyFiles()
	names, err := files.List()
	if len(names) == 0 || err != nil {
		return err
	}
	salvageNumber, err := s.findNextSalvageNumber()
	for i := 0; i < len(names) && err == nil; i++ {
		var id mergelog.FileID
		if id, err = s.prepareOrphanFile(salvageNumber); err == nil {
			err = s.options.FS.Rename(files.Join(names[i]), s.getOrphanFiles().GetPath(id))
		}
	}
	if err = errors.Join(err, s.getOrphanFiles().Sync()); err != nil {
		return err
	}
	return s.removeStagedCopy()
}

// selectUnstored returns the blocks of p that are not certainly merged or staged, or nil.
func (s *Store) selectUnstored(p *pack.Pack) (*pack.Pack, error) {
	return p.Select(func(i int) bool {
		isStored, err := s.IsStored(p.GetBlockLink(i).Ref())
		return !isStored || err != nil || p.GetBlockLink(i).Dot.IsLegacy()
	})
}

func (s *Store) removeStagedCopy() error {
	if exists, err := s.directory.Contains(layout.StagedCopyDirectoryName); !exists {
		return err
	}
	return errors.Join(s.getStagedCopyFiles().RemoveAll(), s.directory.Sync())
}
