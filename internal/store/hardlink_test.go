package store

import (
	"bytes"
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// linklessFS refuses hard links, as Android's security policy does.
type linklessFS struct{ vfs.FS }

func (linklessFS) Link(string, string) error { return fs.ErrPermission }

func TestCheckpointAndBackupNeedNoHardLinks(t *testing.T) {
	fileSystem := linklessFS{vfs.NewMem()}
	s, err := Open(Options{FS: fileSystem, Directory: "data", Manual: true})
	if err != nil {
		t.Fatal(err)
	}
	write := &Write{Author: "writer", Now: time.UnixMilli(1), Operations: []Operation{{Key: []byte("key"), Value: []byte("value")}}}
	if err := errors.Join(s.Write(&Write{Author: "writer", Now: write.Now}, write), s.Checkpoint()); err != nil {
		t.Fatal(err)
	}
	backup, err := s.StartBackup()
	if err != nil {
		t.Fatal(err)
	}
	var archive bytes.Buffer
	if err := errors.Join(backup.WriteArchive(&archive), backup.Close(), s.Close(), Restore(fileSystem, "copy", &archive)); err != nil {
		t.Fatal(err)
	}
	if s, err = Open(Options{FS: fileSystem, Directory: "copy", Manual: true}); err != nil {
		t.Fatal(err)
	}
	versions, err := s.FindVersions([]byte("key"))
	if err = errors.Join(err, s.Close()); err != nil || len(versions) != 1 {
		t.Fatalf("versions = %v, %v, expected one", versions, err)
	}
}
