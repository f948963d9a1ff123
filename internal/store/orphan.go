package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// An orphan is a salvaged block that could not be merged and that no relay may have: one
// of this device, or a recent one of any. Staging has limits and is lost with the index, so orphans are also
// kept in files of their own until each is merged again or is known to be on a relay.

// recentLogBytes is the end of the log that may hold what other tablets have passed on since the last contact with a relay.
const recentLogBytes = 4 << 20

// MaxOrphanBatch limits the blocks of one result of ReadOrphans.
const MaxOrphanBatch = 512

// orphanWriter creates its file with the first orphan.
type orphanWriter struct {
	store   *Store
	builder pack.Builder
	// next is the log position that the blocks in builder would continue at.
	next   uint64
	writer mergelog.Writer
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
		if content := &record.Merged.Blocks[i]; !isRecent && !record.IsLocal && !content.IsJoin() && string(content.Author) != w.store.options.Author {
			continue
		}
		_, isMerged, err := w.store.findMerged(record.Merged.GetBlockLink(i).Ref(), 0)
		if isMerged {
			continue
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
		names, listError := s.getOrphanFiles().List()
		id := mergelog.FileID{Kind: mergelog.OrphanFile}
		for slices.Contains(names, id.GetName()) {
			id.Number++
		}
		if err = errors.Join(listError, s.getOrphanFiles().Create()); err == nil {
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

func (s *Store) getOrphanFiles() mergelog.Files {
	return mergelog.Files{Directory: s.directory.GetChild(layout.OrphanDirectoryName)}
}

// HasOrphans reports whether there are orphans. Only Open adds any.
func (s *Store) HasOrphans() bool { return s.hasOrphans.Load() }

// OrphanCursor is a position among the orphans. The zero value is their start.
type OrphanCursor struct {
	fileIndex int
	offset    int64
}

// ReadOrphans returns the next orphans and advances cursor, or returns nil at the end.
func (s *Store) ReadOrphans(cursor *OrphanCursor) (*pack.Pack, error) {
	reissued, err := s.GetSetting(reissuedSetting)
	for err == nil {
		var p *pack.Pack
		if p, err = s.readOrphanRecord(cursor); p == nil || reissued == nil {
			return p, err
		}
		if p, err = p.Select(func(i int) bool { return !s.isOwn(&p.Blocks[i]) && !p.Blocks[i].IsJoin() }); p != nil {
			return p, err
		}
	}
	return nil, err
}

func (s *Store) readOrphanRecord(cursor *OrphanCursor) (*pack.Pack, error) {
	names, err := s.getOrphanFiles().List()
	for ; err == nil && cursor.fileIndex < len(names); *cursor = (OrphanCursor{fileIndex: cursor.fileIndex + 1}) {
		records, err := s.getOrphanFiles().NewScanner(names[cursor.fileIndex])
		if err != nil {
			return nil, err
		}
		records.Offset = cursor.offset
		record, err := records.Next()
		cursor.offset = records.Offset
		if err = errors.Join(err, records.Close()); err != nil {
			return nil, err
		}
		if record != nil && record.Merged != nil {
			return record.Merged.Pack, nil
		}
	}
	return nil, err
}

// RemoveOrphans is called once no orphan needs its file.
func (s *Store) RemoveOrphans() error {
	return s.withCommitLock(func() error {
		err := s.Sync()
		if err == nil {
			err = s.getOrphanFiles().RemoveAll()
		}
		s.hasOrphans.Store(err != nil)
		return err
	})
}
