package store

import (
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// An orphan is a salvaged block that could not be merged and that no relay may have: one
// of this device, or a recent one of any. Staging has limits and is lost with the index, so orphans are also
// kept in files of their own until each is merged again or is known to be on a relay.

// recentLogBytes is the end of the log that may hold what other tablets have passed on since the last contact with a relay.
const recentLogBytes = 4 << 20

// orphanFilesPerSalvage is the range of file numbers that one salvage uses. Earlier releases put all their salvages in the first range.
const orphanFilesPerSalvage = 100_000

// parseSalvageNumber returns the range of an orphan file, or 0 for another name.
func parseSalvageNumber(name string) uint64 {
	number, _ := strconv.ParseUint(strings.TrimSuffix(name, path.Ext(name)), 10, 64)
	return number / orphanFilesPerSalvage
}

// MaxOrphanBatch limits the blocks of one result of ReadOrphans.
const MaxOrphanBatch = 512

// orphanWriter creates its file with the first orphan.
type orphanWriter struct {
	store         *Store
	salvageNumber uint64
	// givenUp has blocks that are no orphans.
	givenUp recovery.LostBlocks
	builder pack.Builder
	// next is the log position that the blocks in builder would continue at.
	next   uint64
	writer mergelog.Writer
	// move, unless it is nil, makes add write nothing.
	move *orphanMove
}

// orphanMove makes a salvaged file itself an orphan file, which needs no free space. Every unmerged block in it is then an orphan.
type orphanMove struct {
	hasOrphans bool
	// skipsMerge says that the log has no room for the blocks that could merge either.
	skipsMerge bool
}

// add keeps the orphans among the blocks of record.
func (w *orphanWriter) add(record *mergelog.Record, isRecent bool) error {
	// A pack must list its blocks in topological order, which only consecutive records guarantee.
	if record.Merged.First != w.next {
		if err := w.flush(); err != nil {
			return err
		}
	}
	w.next = record.Merged.Range().End
	for i := range record.Merged.Len() {
		if content := &record.Merged.Blocks[i]; w.move == nil && !isRecent && !record.IsLocal && !content.IsJoin() && string(content.Author) != w.store.options.Author {
			continue
		}
		_, isMerged, err := w.store.findMerged(record.Merged.GetBlockLink(i).Ref(), 0)
		if isMerged || w.givenUp.Contains(record.Merged.GetBlockLink(i).Dot) {
			continue
		}
		if w.move != nil {
			w.move.hasOrphans = true
			return err
		}
		if err = errors.Join(err, record.Merged.Decode()); err == nil &&
			(w.builder.Len() == MaxOrphanBatch || !w.builder.HasRoom(&record.Merged.Blocks[i], pack.TargetBytes)) {
			err = w.flush()
		}
		if err != nil {
			return err
		}
		w.builder.AddFrom(record.Merged.Pack, i)
	}
	return nil
}

func (w *orphanWriter) flush() error {
	if w.builder.Len() == 0 {
		return nil
	}
	s := w.store
	built, err := w.builder.Build()
	if err == nil && !w.writer.IsOpen() {
		var id mergelog.FileID
		if id, err = s.prepareOrphanFile(w.salvageNumber); err == nil {
			w.writer, err = s.getOrphanFiles().CreateFile(id, 0)
		}
	}
	if err != nil {
		return err
	}
	_, err = w.writer.Append(&mergelog.Record{Merged: &LogPack{Pack: built, ExternalPositions: make([]uint64, built.ExternalCount)}})
	return err
}

func (w *orphanWriter) close() error {
	return errors.Join(w.flush(), w.writer.Finish())
}

// prepareOrphanFile creates the directory of the orphans, and returns the next file of a salvage.
func (s *Store) prepareOrphanFile(salvageNumber uint64) (mergelog.FileID, error) {
	names, err := s.getOrphanFiles().List()
	id := mergelog.FileID{Number: salvageNumber * orphanFilesPerSalvage, Kind: mergelog.OrphanFile}
	for slices.Contains(names, id.GetName()) {
		id.Number++
	}
	return id, errors.Join(err, s.getOrphanFiles().Create())
}

// planOrphanMove returns nil if the disk has room to stage and copy the blocks of records, or if that file cannot be an orphan file.
// Without a retained index it does too: the log may then be whole, and the block of a repair file must be staged to merge in this salvage.
func (s *Store) planOrphanMove(records *mergelog.RecordScanner) (move *orphanMove, err error) {
	if s.hasRetainedIndex() && s.MeasureSpace().CountBytesAbove(spaceMinimal) < 2*records.GetSize() {
		var isValid bool
		if isValid, err = records.IsWhollyValid(); isValid {
			move = &orphanMove{skipsMerge: s.GetSpace().AvailableBytes < records.GetSize()+maxRebuildReserveBytes}
		}
	}
	return move, err
}

func (s *Store) getOrphanFiles() mergelog.Files {
	return mergelog.Files{Directory: layout.Directory{FS: s.retryFS, Path: s.directory.Join(layout.OrphanDirectoryName)}}
}

// HasOrphans reports whether there are orphans, or blocks of the outbox that are not merged. Only a salvage and Open find any.
func (s *Store) HasOrphans() bool { return s.hasOrphans.Load() }

// HasRoomToStageOrphans reports whether the space stays ample if every orphan is staged, which writes it twice until a checkpoint.
func (s *Store) HasRoomToStageOrphans() bool {
	space, files := s.GetSpace(), s.getOrphanFiles()
	names, _ := files.List() // The next ReadOrphans reports a failure.
	for _, name := range names {
		if info, err := s.options.FS.Stat(files.Join(name)); err == nil {
			space = space.Subtract(2 * info.Size())
		}
	}
	return space.GetLevel() == SpaceAmple
}

// MergeOrphans is Ingest for orphans, but drops those that cannot merge instead of staging them.
func (s *Store) MergeOrphans(orphans *pack.Pack, now time.Time) (result IngestResult, err error) {
	return s.ingestRemote(orphans, ingestOrigin{skipsStaging: true}, now)
}

// OrphanCursor is a position among the orphans. The zero value is their start.
type OrphanCursor struct {
	fileIndex int
	position  mergelog.ScanPosition
	// blockIndex is the first block of the next result in the pack at position.
	blockIndex int
}

// ReadOrphans returns the next orphans and advances cursor, or returns nil at the end.
func (s *Store) ReadOrphans(cursor *OrphanCursor) (*pack.Pack, error) {
	reissued, err := s.GetSetting(reissuedSetting)
	for err == nil {
		var p *pack.Pack
		if p, err = s.readOrphanRecord(cursor); p == nil {
			return nil, err
		}
		view := s.View()
		var lookupError error
		p, err = p.Select(func(i int) bool {
			content := &p.Blocks[i]
			return !s.isGivenUp(view.Replication.Outbox, content.Dot, &lookupError) && (reissued == nil || !s.needsCarrier(content))
		})
		if err = errors.Join(err, lookupError); p != nil && err == nil {
			return p, nil
		}
	}
	return nil, err
}

// ReadUnstoredOrphans is ReadOrphans for the decoded orphans that are neither merged nor staged.
func (s *Store) ReadUnstoredOrphans(cursor *OrphanCursor) (*pack.Pack, error) {
	for {
		orphans, err := s.ReadOrphans(cursor)
		if orphans == nil || err != nil {
			return nil, err
		}
		var lookupError error
		unstored, err := orphans.Select(func(i int) bool {
			isStored, err := s.IsStored(orphans.GetBlockLink(i).Ref())
			lookupError = errors.Join(lookupError, err)
			return !isStored
		})
		if err = errors.Join(err, lookupError); err != nil {
			return nil, err
		}
		if unstored != nil {
			return unstored, unstored.DecodeValues()
		}
	}
}

func (s *Store) readOrphanRecord(cursor *OrphanCursor) (*pack.Pack, error) {
	names, err := s.getOrphanFiles().List()
	for ; err == nil && cursor.fileIndex < len(names); *cursor = (OrphanCursor{fileIndex: cursor.fileIndex + 1}) {
		found, next, hasUnreadableBytes, err := s.getOrphanFiles().ReadPackAt(names[cursor.fileIndex], cursor.position)
		if hasUnreadableBytes {
			s.hasUnreadableOrphans.Store(true)
		}
		if err != nil {
			return nil, err
		}
		if found == nil {
			continue
		}
		// Only a moved log file has packs of more than one batch.
		first := cursor.blockIndex
		if cursor.blockIndex += MaxOrphanBatch; cursor.blockIndex >= found.Len() {
			cursor.position, cursor.blockIndex = next, 0
		}
		if first >= found.Len() {
			return found.Pack, nil // Damage has destroyed the pack of the last result.
		}
		return found.Select(func(i int) bool { return first <= i && i < first+MaxOrphanBatch })
	}
	return nil, err
}

// settleCoveredOrphans takes this device's orphans that a state merge has stood in for. A count may have covered the block of a clone instead,
// so it carries those whose versions the store lacks. It keeps their IDs, so that it recognises their CIDs offline.
func (s *Store) settleCoveredOrphans() error {
	generation := s.View().Generation
	for cursor := (OrphanCursor{}); s.View().Horizon.End > 0; {
		orphans, err := s.readOrphanRecord(&cursor)
		if orphans == nil || err != nil {
			return errors.Join(err, s.syncGeneration(generation))
		}
		var lookupError error
		covered, err := orphans.Select(func(i int) bool {
			if !s.isOwn(&orphans.Blocks[i]) {
				return false
			}
			position, isMerged, err := s.findMerged(orphans.GetBlockLink(i).Ref(), 0)
			lookupError = errors.Join(lookupError, err)
			return isMerged && position == unknownPosition
		})
		if err = errors.Join(err, lookupError); covered != nil && err == nil {
			var ids []block.ID
			for _, hash := range covered.Hashes() {
				ids = append(ids, hash.ID())
			}
			if err = s.carryPack(covered, generation); err == nil {
				err = s.MarkPruned(ids)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RemoveOrphans is called once no orphan needs its file. It first empties the staging area if that has the original of a carried
// block, which would wait for ever. A crash in CarryOrphans leaves those, and so does a salvage that reads them before their truncation.
func (s *Store) RemoveOrphans() error {
	if err := errors.Join(s.settleCoveredOrphans(), s.restoreLostOrphans()); err != nil {
		return err
	}
	outbox := s.View().Replication.Outbox
	var lookupError error
	hasOriginals := slices.ContainsFunc(s.Tips().Staged, func(tip block.Link) bool { return s.isGivenUp(outbox, tip.Dot, &lookupError) })
	if lookupError != nil {
		return lookupError
	}
	return s.withCommitLock(func() (err error) {
		if hasOriginals {
			err = s.carryAndDropStaging()
		}
		if err = errors.Join(err, s.Sync()); err == nil {
			err = s.rebuild.RemoveFiles(s.getOrphanFiles())
		}
		s.hasOrphans.Store(err != nil)
		return err
	})
}
