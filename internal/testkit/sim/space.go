package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	// largeDiskBytes is the size of a disk that only another program fills.
	largeDiskBytes = 1 << 30
	// smallDiskBytes is less than the history of many seeds, and several times their state.
	smallDiskBytes = 2 << 20
)

// limitedDisk reports the free space of its node.
type limitedDisk struct {
	vfs.FS
	node *node
}

func (d limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	total, free := d.node.getDiskBytes(), d.node.countFreeBytes()
	return vfs.DiskUsage{TotalBytes: uint64(total), AvailBytes: uint64(free), UsedBytes: uint64(total - free)}, nil
}

func (n *node) getDiskBytes() int64 {
	if n.hasSmallDisk {
		return smallDiskBytes
	}
	return largeDiskBytes
}

// countFreeBytes omits the index, which is rarely compacted here, and whose obsolete files Pebble removes from its own goroutine.
func (n *node) countFreeBytes() int64 {
	free := n.getDiskBytes() - n.foreignBytes
	if !n.hasSmallDisk && n.foreignBytes == 0 {
		return free
	}
	return max(0, free-n.measureFiles(dataDirectory))
}

func (n *node) measureFiles(path string) (byteCount int64) {
	if isInStoreDirectory(path, layout.IndexDirectoryName) {
		return 0
	}
	if info, err := n.disk.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := n.disk.List(path) // An absent directory has no files.
	for _, name := range names {
		byteCount += n.measureFiles(path + "/" + name)
	}
	return byteCount
}

// needsSpace reports whether a full disk fails an operation of this kind.
func needsSpace(kind errorfs.OpKind) bool {
	return kind == errorfs.OpFileWrite || kind == errorfs.OpFileWriteAt || kind == errorfs.OpFilePreallocate
}

// fillDisk lets another program take all or most of a node's free space. In half of the cases that outlasts the other faults.
func (s *scenario) fillDisk() {
	n := s.drawNode()
	if n.foreignBytes > 0 {
		return
	}
	n.foreignBytes = 1 // countFreeBytes then counts the files.
	n.foreignBytes += max(0, n.countFreeBytes()-drawElement[int64](s.world, 0, 20<<10, 100<<10, 400<<10))
	s.logf("%s: has %d free bytes", n.name, n.countFreeBytes())
	if s.drawBool(0.5) {
		s.undoLater(func() { n.foreignBytes = 0 })
	}
}

func (n *node) isFilled() bool { return n.foreignBytes > 0 }

// convergeAroundFullDisks checks I11: each node with free space gets what its neighbours have,
// becomes ready beside a ready one, and prunes. No node refetches what it cannot store.
func (s *scenario) convergeAroundFullDisks(affected *bitset.BitSet) time.Duration {
	s.counts[countLastingFullDisk]++
	elapsed := s.runUntil(convergenceTimeout, func() error {
		for _, n := range slices.DeleteFunc(slices.Clone(s.nodes), (*node).isFilled) {
			for _, l := range n.links {
				peer := l.ends[1-l.getSide(n)]
				if peer.isFilled() || !l.isExpected() {
					continue
				}
				if lacking := s.model.describeDifference(peer.observed.visible.Difference(affected), n.observed.visible); lacking != "" {
					return fmt.Errorf("I11: beside a full disk, %s is connected to %s, and lacks %s", n.name, peer.name, lacking)
				}
				if peer.isReady() && !n.isReady() && n.diskNumber == 0 && !affected.Test(0) {
					return fmt.Errorf("I11: beside a full disk, the new device %s is %v", n.name, n.process.replica.State())
				}
			}
		}
		return nil
	})
	s.checkIdleTraffic()
	return elapsed
}

func (s *scenario) freeDisks() {
	for _, n := range s.nodes {
		n.foreignBytes = 0
	}
}
