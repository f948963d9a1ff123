package fileutil

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestRetriedRemovalKeepsARewrittenFile(t *testing.T) {
	isFailing := true
	disk := &RemovalFS{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && (operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpRemoveAll) {
			return syscall.EIO
		}
		return nil
	}))}
	for _, directory := range []string{"removed", "rewritten"} {
		path := disk.PathJoin(directory, "file")
		if err := errors.Join(MakeDirectory(disk, directory), WriteFile(disk, path, nil)); err != nil {
			t.Fatal(err)
		}
		if disk.Remove(path) == nil || disk.RemoveAll(directory) == nil || disk.RetryRemovals() {
			t.Fatal("a removal succeeded on the failing disk")
		}
	}
	isFailing = false
	if err := WriteFile(disk, "rewritten/file", []byte("new")); err != nil || !disk.RetryRemovals() {
		t.Fatalf("WriteFile = %v, expected nil and no remaining removal", err)
	}
	content, _ := ReadFile(disk, "rewritten/file")
	if _, err := disk.Stat("removed"); err == nil || string(content) != "new" {
		t.Errorf("Stat of the removed directory = %v and the rewritten file has %q, expected an error and \"new\"", err, content)
	}
}
