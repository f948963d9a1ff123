package layerset

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// tableCopyName is a file in the directory of the index. It has the SHA-256 of its rest, and then the rows of keyspace.Layers.
// Every value in the layer files depends on those few rows, so a retired index reads both copies.
const tableCopyName = "LAYERS"

// saveTableCopy makes the copy equal to the current table, or else removes it. It fails only if an outdated copy may remain.
func (s *Set) saveTableCopy() error {
	current, files := s.getState()
	directory, path := s.indexDirectory, s.indexDirectory.Join(tableCopyName)
	saved, readError := fileutil.ReadFile(directory.FS, path)
	if len(files) > 0 {
		var rows []byte
		putTable(func(key, value []byte) { rows = codec.AppendBytes(codec.AppendBytes(rows, key), value) }, current, nil, files)
		checksum := sha256.Sum256(rows)
		if content := append(checksum[:], rows...); bytes.Equal(content, saved) || fileutil.WriteFile(directory.FS, path, content) == nil {
			return nil
		}
	} else if errors.Is(readError, fs.ErrNotExist) {
		return nil
	}
	if err := directory.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove the copy of the layer table: %w", err)
	}
	return directory.Sync()
}

// addTableCopy adds the rows of the copy in indexDirectory, unless that is absent or damaged.
func (r *tableReader) addTableCopy(indexDirectory layout.Directory) error {
	content, err := fileutil.ReadFile(indexDirectory.FS, indexDirectory.Join(tableCopyName))
	if fileutil.IsInconclusive(err) {
		return err
	}
	if len(content) < sha256.Size || [sha256.Size]byte(content) != sha256.Sum256(content[sha256.Size:]) {
		return nil
	}
	for rows := codec.NewReader(content[sha256.Size:]); rows.Len() > 0 && rows.Err() == nil; {
		_ = r.addRow(rows.Bytes(), rows.Bytes()) // The values of the files that it omits are unreadable.
	}
	return nil
}
