package store

import (
	"errors"
	"testing"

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
