package transfer

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

func TestRemoveIdleKeepsOnlyGrowingPrefixes(t *testing.T) {
	t.Parallel()
	fs, idle, growing := vfs.NewMem(), block.ID{1}, block.ID{2}
	set, err := OpenPartialSet(fs, "blocks")
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(set.save(idle, "relay", 0, []byte("a")), set.save(growing, "relay", 0, []byte("a")))
	set.RemoveIdle()
	err = errors.Join(err, set.save(growing, "relay", 0, []byte("ab")))
	set.RemoveIdle()
	names, listError := fs.List("blocks")
	if offers := set.List("relay"); err != nil || listError != nil || len(names) != 1 || len(offers) != 1 || offers[0].Digest != growing {
		t.Fatalf("the files are %v and the offers %v (%v), expected only %x", names, offers, errors.Join(err, listError), growing)
	}
}
