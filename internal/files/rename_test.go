package files

import (
	"bytes"
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// exclusiveFS refuses to rename a file that is open for writing, as Windows does. It is for one goroutine.
type exclusiveFS struct {
	vfs.FS
	openCounts map[string]int
}

type countedFile struct {
	vfs.File
	onClose func()
}

func (f countedFile) Close() error {
	f.onClose()
	return f.File.Close()
}

func (e exclusiveFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return e.OpenReadWrite(path, category)
}

func (e exclusiveFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := e.FS.OpenReadWrite(path, category, options...)
	e.openCounts[path]++
	return countedFile{file, func() { e.openCounts[path]-- }}, err
}

func (e exclusiveFS) Rename(oldPath, newPath string) error {
	if e.openCounts[oldPath] > 0 {
		return &fs.PathError{Op: "rename", Path: oldPath, Err: errSharingViolation}
	}
	return e.FS.Rename(oldPath, newPath)
}

func TestFilesCommitWhereAnOpenFileCannotBeRenamed(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(200_000)
	relay, tablet := network.addNode("relay"), network.addNode("tablet")
	for _, node := range []*testNode{relay, tablet} {
		node.store.fs = exclusiveFS{node.store.fs, make(map[string]int)}
	}
	_, err := relay.store.Put(content)
	requireNoError(t, err)
	network.connect(tablet, relay, fastLink)
	download := tablet.fetch(content)
	network.runUntilComplete(time.Second, download)
	if received, err := io.ReadAll(download.NewReader(t.Context(), 0)); err != nil || !bytes.Equal(received, content) {
		t.Errorf("the open download has %d other bytes (%v)", len(received), err)
	}
}
