package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Small kept packs share a table block with the keys that a start reads, so the damage that causes a rebuild often destroys them.
// A file therefore has a second copy of this device's unplaced blocks. Only a cut of the log, or a rebuild that cannot read all packs, uses it.

// maxKeptCopyBytes limits the disk space and the time of a rewrite. The copy ends with the pack that reaches it.
const maxKeptCopyBytes = 4 << 20

// A new copy is written as keptCopyDraftID, and then renamed.
var (
	keptCopyID      = mergelog.FileID{Number: 1, Kind: mergelog.OrphanFile}
	keptCopyDraftID = mergelog.FileID{Number: 2, Kind: mergelog.OrphanFile}
)

// keptCopyVersion changes when unplaced blocks are added or removed.
type keptCopyVersion struct{ keptCount, unplacedEnd uint64 }

func (s *Store) getKeptCopyFiles() mergelog.Files {
	return mergelog.Files{Directory: layout.Directory{FS: s.retryFS, Path: s.directory.Join(layout.KeptCopyDirectoryName)}}
}

// updateKeptCopy makes one attempt in each run and after each change of the unplaced blocks. GetKeptCount must be current.
func (s *Store) updateKeptCopy() {
	version := keptCopyVersion{keptCount: s.GetKeptCount()}
	if version.keptCount > 0 {
		version.unplacedEnd = s.GetUnplacedEnd()
	}
	s.keptCopyMutex.Lock()
	defer s.keptCopyMutex.Unlock()
	previous := s.keptCopyVersion
	// The copy may be the last one of the blocks in a damaged index.
	if previous != nil && *previous == version || s.HasDamagedIndex() {
		return
	}
	exists, err := s.directory.Contains(layout.KeptCopyDirectoryName)
	if exists && s.Sync() != nil {
		return // The merge or the drop that has removed a block must be durable first.
	}
	s.keptCopyVersion = &version
	// A copy that cannot be replaced stays, unless it may have removed blocks.
	hasCopy := exists && version.keptCount > 0 && (previous == nil || previous.keptCount <= version.keptCount)
	if version.keptCount > 0 && err == nil {
		var isWritten bool
		if isWritten, err = s.writeKeptCopy(); err == nil {
			hasCopy = isWritten
		} else if errors.Is(err, ErrDiskFull) {
			err = nil
		}
	}
	if !hasCopy && (exists || version.keptCount > 0) && !s.HasDamagedIndex() {
		err = errors.Join(err, s.getKeptCopyFiles().RemoveAll(), s.directory.Sync())
	}
	if err != nil {
		s.options.Logger.Warn("cannot update the second copy of the kept blocks", "error", err)
	}
}

// writeKeptCopy replaces the copy, unless this device has no unplaced block. It uses only ample space.
func (s *Store) writeKeptCopy() (isWritten bool, err error) {
	draft := packFileWriter{files: s.getKeptCopyFiles(), id: keptCopyDraftID}
	for cursor := uint64(0); draft.writer.Offset() < maxKeptCopyBytes && err == nil; {
		p, readError := s.ReadUnplaced(&cursor)
		if err = readError; p == nil || err != nil {
			break
		}
		if p, err = s.selectOwnWrites(p, denyReplacement); p != nil && err == nil {
			if err = s.requireSpace(int64(len(p.Payload)), SpaceLow); err == nil {
				err = draft.appendPack(p)
			}
		}
	}
	isWritten = draft.writer.IsOpen()
	if err = draft.finish(err); err != nil || !isWritten {
		return false, err
	}
	return true, errors.Join(s.options.FS.Rename(draft.files.GetPath(draft.id), draft.files.GetPath(keptCopyID)), draft.files.Sync())
}

// denyReplacement is the replacementCheck that keeps every write.
func denyReplacement(*block.Operation, uint64) (bool, error) { return false, nil }
