package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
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
	writer logWriter
}

// add keeps the orphans among the blocks of c.
func (w *orphanWriter) add(c *commit, isRecent bool) error {
	// A pack must list its blocks in topological order, which only consecutive records guarantee.
	if c.merged.First != w.next {
		if err := w.flush(); err != nil {
			return err
		}
	}
	w.next = c.merged.Range().End
	for i, hash := range c.merged.Hashes() {
		if content := &c.merged.Blocks[i]; !isRecent && !c.local && !content.IsJoin() && string(content.Author) != w.store.options.Author {
			continue
		}
		_, isMerged, err := w.store.findMerged(hash.ID(), 0)
		if isMerged {
			continue
		}
		if err = errors.Join(err, c.merged.Decode()); err == nil &&
			(w.builder.Len() == MaxOrphanBatch || !w.builder.HasRoom(&c.merged.Blocks[i], pack.TargetBytes)) {
			err = w.flush()
		}
		if err != nil {
			return err
		}
		w.builder.AddFrom(c.merged.Pack, i)
	}
	return nil
}

func (w *orphanWriter) flush() error {
	if w.builder.Len() == 0 {
		return nil
	}
	s := w.store
	built, err := w.builder.Build()
	if err == nil && w.writer.file == nil {
		names, listError := listIfPresent(s.fs, s.getPath(orphanDirectoryName))
		id := fileID{kind: orphanFile}
		for slices.Contains(names, id.getName()) {
			id.number++
		}
		if err = errors.Join(listError, fileutil.MakeDirectory(s.fs, s.getPath(orphanDirectoryName))); err == nil {
			w.writer, err = s.createLogFile(id, 0)
		}
	}
	if err != nil {
		return err
	}
	at, err := w.writer.write(&commit{merged: &LogPack{Pack: built, ExternalPositions: make([]uint64, built.ExternalCount)}}, 0)
	w.writer.offset += int64(at.size)
	return err
}

func (w *orphanWriter) close() error {
	err := w.flush()
	if w.writer.file != nil {
		err = errors.Join(err, w.writer.file.Sync(), w.writer.close())
	}
	return err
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
	names, err := listIfPresent(s.fs, s.getPath(orphanDirectoryName))
	for ; err == nil && cursor.fileIndex < len(names); *cursor = (OrphanCursor{fileIndex: cursor.fileIndex + 1}) {
		file, size, err := s.openLogFile(s.getPath(orphanDirectoryName, names[cursor.fileIndex]))
		if err != nil {
			return nil, err
		}
		c, _, err := findCommit(file, &cursor.offset, size)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		if c != nil && c.merged != nil {
			return c.merged.Pack, nil
		}
	}
	return nil, err
}

// RemoveOrphans is called once no orphan needs its file.
func (s *Store) RemoveOrphans() error {
	return s.withCommitLock(func() error {
		err := s.Sync()
		if err == nil {
			err = s.fs.RemoveAll(s.getPath(orphanDirectoryName))
		}
		s.hasOrphans.Store(err != nil)
		return err
	})
}
