package store

import (
	"errors"
	"io/fs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// A backup of an earlier format has not ended its writer, so peers may count more blocks of it without a fork.
// The restored file lists the writers of such a backup. It is outside the index, since the outbox outlives a rebuild too.

// loadRestoredWriters reads the restored file, and fills it at the first start after the restore. A damaged file counts as empty.
func (s *Store) loadRestoredWriters() error {
	path := s.directory.Join(layout.RestoredFileName)
	content, err := fileutil.ReadFile(s.retryFS, path)
	if errors.Is(err, fs.ErrNotExist) || fileutil.IsUnreadable(err) {
		return nil
	}
	if err == nil && string(content) == layout.UnlistedWritersText {
		content = encodeOutboxFile(s.View().Replication.Outbox)
		err = fileutil.WriteFile(s.options.FS, path, content)
	}
	s.restoredWriters = append(Outbox{}, decodeOutboxFile(content)...) // It is nil only without the file.
	return err
}
