package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

func TestSecondRebuildIgnoresTheHeaderOfAnUnrelatedSegment(t *testing.T) {
	f, _ := newSwitchedFixture(t)
	f.put(100, 100)
	at, err := f.store.findLocation(2)
	requireNoError(t, err)
	// An interrupted rebuild has left the segment 2 of an earlier log.
	image := cloneDurably(t, f.disk)
	salvaged := mergelog.Files{Directory: layout.Directory{FS: image, Path: "/data/salvage"}}
	requireNoError(t, errors.Join(salvaged.Create(), image.RemoveAll("/data/index")))
	writer, err := salvaged.CreateFile(mergelog.FileID{Number: 2}, at.Offset)
	requireNoError(t, errors.Join(err, writer.Finish()))
	openTestStore(t, makeTestOptions(image, 1000)).requireStored(f.history, makeSet(f.history.blocks))
}

func TestFlippedBitInTheFormatFileDoesNotPreventAStart(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	for bit := range 8 * len(layout.MakeFormatText()) {
		text := layout.MakeFormatText()
		text[bit/8] ^= 1 << (bit % 8)
		s := f.openChanged("/data/FORMAT", text)
		f.requireNothingLost(s, string(text))
		s.close()
	}
}

func TestBadSectorDoesNotPreventAStartWithoutHardLinks(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	f.receive(100_000)
	f.put(100)
	at, err := f.store.findLocation(2)
	requireNoError(t, err)
	f.store.close()
	// The bad sector follows the file's identity, which a rename keeps and a copy does not.
	const path = "/data/log/0000000001.log"
	var hasMoved bool
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		hasMoved = hasMoved || operation.Kind == errorfs.OpRename && operation.Path == path
		isOriginal := strings.Contains(operation.Path, "0000000001.log") && strings.HasPrefix(operation.Path, "/data/log") != hasMoved
		if isOriginal && (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt && operation.Offset == at.Offset) {
			return syscall.EIO
		}
		return nil
	}))
	f.store.options.FS = linklessFS{disk}
	f.store.open()
	f.store.requireVersionCount("key1", 1)
	disk.intercept.Store(nil)
	requireNoError(t, f.store.Scrub(testTime))
	f.store.settle()
	f.store.requireStored(f.history, makeSet(f.history.blocks))
}
