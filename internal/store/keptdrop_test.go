package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

// The peer has merged a prefix of the history, and then all of it.
func TestFullDiskDropsOnlyKeptBlocksThatAPeerHasMerged(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, random *rand.Rand) {
		h, disk := generateHistory(t, random, 200), vfs.NewMem()
		options := makeTestOptions(disk, 500)
		options.Author = "writer0"
		s := openTestStore(t, options)
		s.deliver(h.blocks[:1], 1)
		s.deliver(h.blocks[10:], 1+random.IntN(30))
		s.settle()
		_, err := s.DropStaged()
		requireNoError(t, err)
		s.settle()
		kept := s.listExported()
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30})
		s.MeasureSpace()
		for _, peerEnd := range []int{0, 100, len(h.blocks)} {
			tips, err := s.ListKeptTips()
			requireNoError(t, err)
			mergedByPeer := make(map[block.ID]bool)
			for _, b := range h.blocks[:peerEnd] {
				mergedByPeer[b.hash.ID()] = slices.ContainsFunc(tips, func(tip block.Ref) bool { return tip.ID == b.hash.ID() })
			}
			previousCount := len(s.listExported())
			hasDropped, err := s.DropKeptForSpace(mergedByPeer)
			requireNoError(t, err)
			exported := s.listExported()
			if hasDropped != (len(exported) < previousCount) {
				t.Fatalf("hasDropped = %t, and %d of %d blocks remain", hasDropped, len(exported), previousCount)
			}
			for _, b := range h.blocks[peerEnd:] {
				if kept[b.hash] && !exported[b.hash] {
					t.Fatalf("block %s is dropped, and is not among the peer's %d blocks", b.hash, peerEnd)
				}
			}
		}
		requireSet(t, "exported", slices.Collect(maps.Keys(s.listExported())), nil)
	})
}
