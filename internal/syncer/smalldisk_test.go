package syncer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store"
)

// A small disk has a reserve of a quarter of its size.
const smallDiskBytes, smallReserveBytes = 2 << 20, 512 << 10

// smallDisk counts the sizes of its files. It omits the index, which a manual store never compacts, and the preallocated control files.
type smallDisk struct {
	vfs.FS
	// foreignBytes belong to another program.
	foreignBytes int64
}

func (d *smallDisk) countBytes(path string) (byteCount int64) {
	info, err := d.Stat(path)
	if err != nil || path == "data/index" || path == "data/control" {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := d.List(path) // The directory exists.
	for _, name := range names {
		byteCount += d.countBytes(d.PathJoin(path, name))
	}
	return byteCount
}

func (d *smallDisk) countFreeBytes() int64 {
	return max(0, smallDiskBytes-d.foreignBytes-d.countBytes("data")-d.countBytes("transfers"))
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: uint64(d.countFreeBytes())}, nil
}

// fill lets another program take all but freeBytes.
func (d *smallDisk) fill(freeBytes int64) { d.foreignBytes += d.countFreeBytes() - freeBytes }

// moveToSmallDisk restarts the node on a small disk, with a retention that the disk cannot hold.
func (n *testNode) moveToSmallDisk() *smallDisk {
	n.close()
	disk := &smallDisk{FS: n.fs}
	n.fs, n.valueRunBytes = disk, smallReserveBytes/10
	n.open()
	n.config.RetentionBytes = DefaultRetentionBytes
	return disk
}

// confirmGenesis lets node prune, since the genesis block counts as its own write until a peer has confirmed it.
func (n *testNetwork) confirmGenesis(node, peer *testNode) {
	end := n.connect(node, peer)
	n.runUntil(5*time.Second, "the genesis block is confirmed", func() bool { return node.store.View().Replication.CountUnreplicated() == 0 })
	end.close(errors.New("cut"))
}

// redialFor keeps tablet connected to relay for duration, and returns the number of connections that it took.
func (n *testNetwork) redialFor(duration time.Duration, tablet, relay *testNode) (connectionCount int) {
	for range duration / (500 * time.Millisecond) {
		if len(tablet.sessions) == 0 {
			n.connect(tablet, relay)
			connectionCount++
		}
		n.maintainFor(500 * time.Millisecond)
	}
	return connectionCount
}

func TestRefusedPackIsNotFetchedAgainUntilItFits(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	disk.fill(smallReserveBytes * 3 / 2)
	relay.writeLarge("large", smallReserveBytes)
	if count := network.redialFor(30*time.Second, tablet, relay); count > 2 || tablet.hasKey("large") || !tablet.Status(0).IsDiskFull {
		t.Fatalf("%d connections with the status %+v, expected one refusal and a full disk", count, tablet.Status(0))
	}
	disk.foreignBytes = 0
	network.converge(5*time.Second, "large")
}

// The relay has ample space by its level, cannot prune, and has no room for the one block that its tablet uploads.
func TestRelayWithAmpleSpaceRefusesAnOversizedUploadOnce(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	disk := relay.moveToSmallDisk()
	relay.config.RetentionBytes = 0
	disk.fill(smallReserveBytes * 7 / 4)
	if level := relay.store.MeasureSpace().GetLevel(); level != store.SpaceAmple {
		t.Fatalf("the space level is %d, expected SpaceAmple", level)
	}
	tablet.writeLarge("large", smallReserveBytes*5/4)
	if count := network.redialFor(time.Minute, tablet, relay); count > 2 || relay.hasKey("large") || !relay.Status(0).IsDiskFull {
		t.Fatalf("%d connections with the status %+v, expected one refusal and a full disk", count, relay.Status(0))
	}
	disk.foreignBytes = 0
	network.converge(5*time.Second, "large")
}

func TestLocalWritesLeaveRoomForPruning(t *testing.T) {
	t.Parallel()
	for _, foreignBytes := range []int64{0, 100 << 10, 200 << 10} {
		network := newTestNetwork(t)
		tablet := network.addNode("tablet", false)
		disk := tablet.moveToSmallDisk()
		disk.foreignBytes = foreignBytes
		var err error
		for i := 0; err == nil; i++ {
			operations := []store.Operation{{Key: fmt.Append(nil, i), Value: []byte("value")}}
			err = tablet.store.Write(&store.Write{Author: "writer", Now: network.now, Operations: operations})
		}
		if minBytes := int64(smallReserveBytes * 3 / 8); !errors.Is(err, store.ErrDiskFull) || disk.countFreeBytes() < minBytes {
			t.Fatalf("Write = %v with %d free bytes, expected ErrDiskFull with at least %d", err, disk.countFreeBytes(), minBytes)
		}
	}
}

func TestTabletWithoutARelayPrunesUntilItFetchesAgain(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	peer, tablet := network.addNode("peer", false), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	network.confirmGenesis(tablet, peer)
	// One step of pruning ends the level, and frees less than the margin at which fetches resume.
	for range 8 {
		peer.writeRandom(1, 25<<10)
		tablet.copyLog(peer)
		requireNoError(t, tablet.store.Checkpoint())
	}
	network.maintainFor(time.Second)
	disk.fill(smallReserveBytes - 1<<10)
	network.maintainFor(time.Second)
	if status := tablet.Status(0); status.IsDiskFull {
		t.Fatalf("status = %+v with %d free bytes, expected room", status, disk.countFreeBytes())
	}
	peer.write("later", 1)
	network.connect(tablet, peer)
	network.converge(5*time.Second, "later/0")
}

// The free space is above the level at which fetches stop, and below the one at which they resume. No relay approves the prefix.
func TestPausedTabletPrunesWithoutApprovalAboveTheReserve(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	peer, tablet := network.addNode("peer", false), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	network.confirmGenesis(tablet, peer)
	for range 8 {
		peer.writeRandom(1, 25<<10)
		tablet.copyLog(peer)
		requireNoError(t, tablet.store.Checkpoint())
	}
	network.connect(tablet, peer)
	disk.fill(smallReserveBytes * 11 / 8)
	network.maintainFor(5 * time.Second)
	if tablet.pruning.prefix.End == 0 || tablet.pruning.isApproved {
		t.Fatalf("pruning = %+v, expected a prefix that waits for a relay", tablet.pruning)
	}
	disk.fill(smallReserveBytes / 2)
	tablet.measureSpace(network.now, false)
	disk.fill(smallReserveBytes * 9 / 8)
	peer.write("later", 1)
	network.maintainUntil(10*time.Second, "the tablet has pruned and fetches again", func() bool {
		return tablet.store.View().GetPrunedEnd() > 0 && tablet.hasKey("later/0")
	})
}

// stageAboveGap gives tablet all blocks of relay but the first one after the genesis block.
func stageAboveGap(tablet, relay *testNode) {
	requireNoError(relay.network.t, relay.store.Sync())
	tablet.copyBlocks(relay, store.Range{First: 2, End: relay.store.View().End})
}

func TestRecordsOfStagedBlocksAreReleased(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	relay.writeRandom(20, 20<<10)
	tablet.config.RetentionBytes = 0
	stageAboveGap(tablet, relay)
	disk.fill(smallReserveBytes * 7 / 8)
	network.maintainFor(time.Second)
	if status := tablet.Status(0); status.IsDiskFull || tablet.store.View().StagedCount != 19 {
		t.Fatalf("status = %+v with %d staged blocks, expected room and 19", status, tablet.store.View().StagedCount)
	}
}

func TestSweepStopsBeforeTheReserveIsUsed(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	network.confirmGenesis(tablet, relay)
	relay.writeRandom(40, 20<<10)
	stageAboveGap(tablet, relay)
	requireNoError(t, tablet.store.Checkpoint())
	tablet.copyBlocks(relay, store.Range{First: 1, End: 2})
	disk.fill(smallReserveBytes * 5 / 4)
	tablet.store.MeasureSpace()
	var err error
	for more := true; more && err == nil; {
		more, err = tablet.store.Maintain()
	}
	if !errors.Is(err, store.ErrDiskFull) || disk.countFreeBytes() < smallReserveBytes/2 {
		t.Fatalf("Maintain = %v with %d free bytes, expected ErrDiskFull and half of the reserve", err, disk.countFreeBytes())
	}
	// Pruning the merged blocks makes room for the rest.
	for stepCount := 0; tablet.store.View().StagedCount > 0; stepCount++ {
		tablet.Maintain(t.Context(), network.now)
		if _, err = tablet.store.Maintain(); stepCount > 1000 {
			t.Fatalf("%d blocks are still staged, and Maintain = %v", tablet.store.View().StagedCount, err)
		}
		requireNoError(t, tablet.store.Sync())
	}
}

func TestStagedBlocksAreDroppedOnlyIfAPeerHasThemAndThatMakesRoom(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isOnPeer, expectsDrop bool
		freeBytes             int64
	}{
		"a peer has them":  {isOnPeer: true, freeBytes: smallReserveBytes * 7 / 8, expectsDrop: true},
		"no peer has them": {freeBytes: smallReserveBytes * 7 / 8},
		"they are too few": {isOnPeer: true, freeBytes: smallReserveBytes / 4},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			writer, peer, tablet := network.addNode("writer", false), network.addNode("peer", false), network.addNode("tablet", false)
			disk := tablet.moveToSmallDisk()
			writer.writeRandom(20, 20<<10)
			if peer.write("other", 30); test.isOnPeer {
				peer.copyLog(writer)
			}
			stageAboveGap(tablet, writer)
			requireNoError(t, tablet.store.Checkpoint())
			disk.fill(test.freeBytes)
			network.maintainFor(time.Second)
			network.connect(tablet, peer)
			network.maintainFor(20 * time.Second)
			if stagedCount := tablet.store.View().StagedCount; stagedCount == 0 != test.expectsDrop {
				t.Fatalf("%d blocks are staged, expected a drop: %t", stagedCount, test.expectsDrop)
			}
			if disk.foreignBytes = 0; test.isOnPeer {
				network.maintainUntil(5*time.Second, "the tablet has the blocks", func() bool { return tablet.hasKey("random/19") })
			}
		})
	}
}

// fillWithChunks lets a tablet download a state that exceeds freeBytes until its disk is full, and requires that no chunk is discarded.
func fillWithChunks(t *testing.T, freeBytes int64) (tablet, relay *testNode, disk *smallDisk) {
	network := newTestNetwork(t)
	relay, tablet = network.addNode("relay", true), network.addNode("tablet", false)
	disk = tablet.moveToSmallDisk()
	disk.fill(freeBytes)
	relay.writeRandom(120, 10<<10)
	// The estimate of a pruned sender is too low, so it refuses no limit.
	relay.pruneLog()
	var savedBytes int64
	network.onMessage = func(*testEnd, *Message) {
		size := tablet.Status(0).SnapshotBytes
		if size < savedBytes {
			t.Fatalf("the download went from %d back to %d bytes", savedBytes, size)
		}
		savedBytes = size
	}
	network.redialFor(time.Minute, tablet, relay)
	if count := network.redialFor(time.Minute, tablet, relay); count > 0 || savedBytes == 0 || !tablet.Status(0).IsDiskFull {
		t.Fatalf("%d more connections with the status %+v, expected none, chunks and a full disk", count, tablet.Status(0))
	}
	network.onMessage = nil
	return tablet, relay, disk
}

func TestChunksSurviveAFullDisk(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range []int64{smallReserveBytes * 15 / 16, smallDiskBytes * 7 / 8} {
		tablet, relay, disk := fillWithChunks(t, freeBytes)
		disk.foreignBytes = -smallDiskBytes
		tablet.network.redialFor(5*time.Second, tablet, relay)
		tablet.network.converge(20*time.Second, "random/119")
	}
}

func TestDownloadThatDoesNotFitIsFinishedOnceTheKeysAreDeleted(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.moveToSmallDisk()
	relay.config.SnapshotMinBytes = 1
	const keyCount = 200
	for range 4 {
		relay.writeRandom(keyCount, 10<<10)
	}
	network.redialFor(30*time.Second, tablet, relay)
	if status := tablet.Status(0); status.SnapshotBytes == 0 || !status.IsDiskFull {
		t.Fatalf("status = %+v, expected chunks and a full disk", status)
	}
	deletion := &store.Write{Author: "writer", Now: network.now}
	for i := range keyCount {
		deletion.Operations = append(deletion.Operations, store.Operation{Key: fmt.Append(nil, "random/", i), Deleted: true})
	}
	requireNoError(t, relay.store.Write(deletion))
	network.redialFor(time.Minute, tablet, relay)
	network.converge(time.Second)
}

func TestPausedRelayIsAvoidedWhileItsMaintenanceIsBusy(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	disk := relay.moveToSmallDisk()
	network.connect(tablet, relay)
	network.runUntil(10*time.Second, "the tablet follows the relay", func() bool { return tablet.upstream != nil })
	disk.fill(0)
	relay.store.MeasureSpace()
	network.runUntil(5*time.Second, "the tablet leaves the relay", func() bool { return tablet.upstream == nil })
}

func TestInterruptedPruningIsFinishedAfterARestart(t *testing.T) {
	t.Parallel()
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"the locations remain": func(operation errorfs.Op) bool { return strings.HasSuffix(operation.Path, "prune-0.sst") },
		// A power loss has this effect too, since the removal of a log file is not synced.
		"the files remain": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpRemove && strings.HasPrefix(operation.Path, "data/log/")
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			peer, tablet := network.addNode("peer", false), network.addNode("tablet", false)
			network.confirmGenesis(tablet, peer)
			tablet.close()
			memory := tablet.fs
			tablet.fs = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing(operation) {
					return syscall.EIO
				}
				return nil
			}))
			tablet.open()
			peer.writeRandom(40, 25<<10)
			tablet.copyLog(peer)
			prefix, err := tablet.store.ReadPrefix(tablet.store.View().End)
			for more := true; more && err == nil; {
				more, err = tablet.store.Prune(prefix)
			}
			if prunedEnd := tablet.store.View().GetPrunedEnd(); !errors.Is(err, syscall.EIO) || prunedEnd != prefix.End {
				t.Fatalf("Prune = %v with the pruned end %d, expected EIO and %d", err, prunedEnd, prefix.End)
			}
			tablet.fs = memory
			disk := tablet.moveToSmallDisk()
			disk.fill(smallReserveBytes / 2)
			network.maintainFor(time.Second)
			if status := tablet.Status(0); status.IsDiskFull {
				t.Fatalf("status = %+v with %d free bytes, expected room", status, disk.countFreeBytes())
			}
		})
	}
}

func TestSalvageOfTheLastSegmentFitsOnASmallDisk(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	peer, tablet := network.addNode("peer", false), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	for range 50 {
		peer.writeRandom(1, 25<<10)
		tablet.copyLog(peer)
		_, err := tablet.store.Maintain()
		requireNoError(t, err)
	}
	// A kill leaves the last segment without a checkpoint.
	image := vfs.NewMem()
	_, err := vfs.Clone(disk.FS, image, "data", "data")
	requireNoError(t, err)
	tablet.close()
	disk.FS = image
	names, err := disk.List("data/log")
	requireNoError(t, err)
	path := "data/log/" + slices.Max(names)
	content, err := image.UnsafeGetFileDataBuffer(path)
	requireNoError(t, err)
	content[len(content)/4] ^= 1
	tablet.open()
	if !tablet.hasRetiredStore() || disk.countFreeBytes() < smallReserveBytes/2 {
		t.Fatalf("hasRetiredStore = %t with %d free bytes, expected a salvage that leaves half of the reserve",
			tablet.hasRetiredStore(), disk.countFreeBytes())
	}
}

// No block of a pruned log can merge without the index. An orphan file and the staging area would each take a copy of them.
func TestRebuildOfAPrunedLogDoesNotFillASmallDisk(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	peer, tablet := network.addNode("peer", false), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	network.confirmGenesis(tablet, peer)
	for i := range 45 {
		peer.writeRandom(1, 25<<10)
		tablet.copyLog(peer)
		_, err := tablet.store.Maintain()
		if requireNoError(t, err); i == 0 {
			tablet.pruneLog()
		}
	}
	tablet.restartWithoutIndex()
	if freeBytes := disk.countFreeBytes(); !tablet.hasRetiredStore() || freeBytes < smallReserveBytes/2 {
		t.Fatalf("hasRetiredStore = %t with %d free bytes, expected a rebuild that leaves half of the reserve", tablet.hasRetiredStore(), freeBytes)
	}
	tablet.expectsFullDisk = true
	network.redialFor(time.Minute, tablet, peer)
	if tablet.store.View().Digest() != peer.store.View().Digest() {
		t.Errorf("the tablet has %d blocks, expected %d", tablet.store.View().End, peer.store.View().End)
	}
}

// Each deletion is an unreplicated write, and the confirmation that lets the tablet prune them needs space too.
func TestOfflineDeletionsLeaveRoomForTheirConfirmation(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	disk.fill(smallReserveBytes / 2)
	var err error
	for i := 0; err == nil; i++ {
		operations := []store.Operation{{Key: fmt.Appendf(nil, "%0200d", i), Deleted: true}}
		err = tablet.store.Write(&store.Write{Author: "writer", Now: network.now, Operations: operations})
		if disk.countFreeBytes() == 0 {
			t.Fatalf("%d deletions have filled the disk, expected ErrDiskFull before that", i+1)
		}
	}
	if !errors.Is(err, store.ErrDiskFull) {
		t.Fatalf("Write = %v, expected ErrDiskFull", err)
	}
	network.redialFor(10*time.Second, tablet, relay)
	if count := tablet.store.View().Replication.CountUnreplicated(); count != 0 {
		t.Errorf("%d writes are unreplicated, expected 0", count)
	}
}

// A prefix for the budget may have more values than fit, and pruning copies all of them before it removes a file.
func TestApprovedPrefixIsPrunedFileByFileWhileSpaceIsLow(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	for i := range 4 {
		tablet.writeLarge(fmt.Sprint("large/", i), smallReserveBytes/4)
		if err := tablet.store.Checkpoint(); err != nil {
			t.Fatal(err)
		}
	}
	tablet.waitForConfirmation(network.addNode("relay", true))
	prefix, err := tablet.store.ReadPrefix(tablet.store.View().End)
	tablet.pruning = pruning{prefix: prefix, isApproved: true}
	disk.fill(smallReserveBytes * 11 / 8)
	tablet.measureSpace(network.now, false)
	for more := true; more && err == nil && tablet.store.View().GetPrunedEnd() == 0; {
		more, err = tablet.maintainLog()
	}
	if end := tablet.store.View().GetPrunedEnd(); err != nil || end == 0 || end >= prefix.End {
		t.Fatalf("the first pruning ends at %d with the error %v, expected the end of a file below %d", end, err, prefix.End)
	}
}
