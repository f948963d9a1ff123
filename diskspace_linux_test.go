package dagkv_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

var largeDiskMebibytes = flag.Int("large-disk-mebibytes", 0, "the tmpfs size for TestLargeFullTabletTakesDeletions, such as 1400")

// openOnSmallDisk opens a ready node on a disk of 96 MiB, and also returns that disk's path.
func (f *testFleet) openOnSmallDisk(name string, role identity.Role, peers ...*dagkv.Node) (*dagkv.Node, string) {
	f.t.Helper()
	disk := mountSmallDisk(f.t)
	f.configure = func(options *dagkv.Options) { options.DataDirectory = filepath.Join(disk, "data") }
	defer func() { f.configure = nil }()
	return f.openReady(name, role, peers...), disk
}

// putMebibyte writes an incompressible value of the greatest size.
func putMebibyte(t *testing.T, node *dagkv.Node, key string, seed int) {
	t.Helper()
	putValue(t, node, key, string(makeRandomBytes(byte(seed), dagkv.MaxValueBytes)))
}

func TestTabletPrunesBelowItsBudgetOnASmallDisk(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, _ := fleet.openOnSmallDisk("tablet", identity.RoleTablet, relay)
	for i := range 150 {
		if putMebibyte(t, relay, fmt.Sprint("key/", i%3), i); i%10 == 0 {
			waitForConvergence(t, relay, tablet)
		}
	}
	requireSameState(t, relay, tablet)
	requireVerified(t, tablet)
}

func TestFullOfflineTabletKeepsItsWritesAndResumesOnceTheyAreReplicated(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, disk := fleet.openOnSmallDisk("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.Close())
	fleet.configure = func(options *dagkv.Options) { options.DataDirectory = filepath.Join(disk, "data") }
	offline := fleet.open("tablet", identity.RoleTablet)
	savedCount := 0
	for ; ; savedCount++ {
		_, err := offline.Put(t.Context(), "key", makeRandomBytes(byte(savedCount), dagkv.MaxValueBytes))
		if errors.Is(err, dagkv.ErrDiskFull) {
			break
		}
		requireNoError(t, err)
	}
	if status := offline.Status(); status.PrunedBlocks > 1 || status.UnreplicatedBlocks != uint64(savedCount) {
		t.Fatalf("status = %+v, expected %d unreplicated blocks and none of them pruned", status, savedCount)
	}
	requireNoError(t, offline.Close())
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	requireSameState(t, tablet, relay)
	requireValue(t, relay, "key", string(makeRandomBytes(byte(savedCount-1), dagkv.MaxValueBytes)))
	waitUntil(t, "the space is no longer low", func() bool { return tablet.Status().DiskAvailableBytes > 36<<20 })
	putMebibyte(t, tablet, "key", 0)
}

func TestFullTabletRecoversOnceTheKeysAreDeleted(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, _ := fleet.openOnSmallDisk("tablet", identity.RoleTablet, relay)
	var deletions []dagkv.Operation
	for i := range 150 {
		deletions = append(deletions, dagkv.Operation{Key: fmt.Sprint("junk/", i), Delete: true})
		putMebibyte(t, relay, deletions[i].Key, i)
	}
	waitUntil(t, "the tablet reports a full disk", func() bool { return tablet.Status().DiskFull })
	if health := tablet.Status().Health; health.Code != dagkv.HealthStorageError {
		t.Fatalf("health = %+v, expected storage_error", health)
	}
	requireNoError(t, relay.WaitForBlock(newTestContext(t), putValue(t, tablet, "own", "written while full").Block))
	_, err := relay.Apply(t.Context(), deletions)
	requireNoError(t, err)
	requireSameState(t, relay, tablet)
	waitUntil(t, "the deleted values are freed", func() bool {
		status := tablet.Status()
		return status.Health.Code == dagkv.HealthCurrent && status.DiskAvailableBytes > 48<<20
	})
	if received := tablet.Status().Counters.BytesReceived; received > 120<<20 {
		t.Fatalf("bytes_received = %d, expected little more than fits on the disk", received)
	}
	requireVerified(t, tablet)
}

func TestTabletPrunesADiskThatAnotherProgramHasFilled(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	disk, retentionBytes := mountSmallDisk(t), int64(-1)
	directory := filepath.Join(disk, "data")
	fleet.configure = func(options *dagkv.Options) {
		options.DataDirectory, options.RetentionBytes = directory, retentionBytes
	}
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	for i := range 40 {
		putMebibyte(t, relay, "key", i)
	}
	waitForConvergence(t, relay, tablet)
	requireNoError(t, tablet.Close())
	// A start copies all pending values.
	tablet = fleet.open("tablet", identity.RoleTablet)
	waitForCopiedValue(t, directory, makeRandomBytes(39, dagkv.MaxValueBytes))
	requireNoError(t, tablet.Close())
	fillDisk(t, filepath.Join(disk, "ballast"), 0)
	retentionBytes = 0
	tablet = fleet.open("tablet", identity.RoleTablet)
	waitUntil(t, "a write succeeds", func() bool {
		_, err := tablet.Put(t.Context(), "own", makeRandomBytes(1, dagkv.MaxValueBytes))
		return err == nil
	})
	requireValue(t, tablet, "key", string(makeRandomBytes(39, dagkv.MaxValueBytes)))
}

func TestFullRelayHandsItsTabletsOn(t *testing.T) {
	fleet := newTestFleet(t)
	healthy := fleet.openReady("healthy", identity.RoleRelay)
	full, disk := fleet.openOnSmallDisk("full", identity.RoleRelay, healthy)
	fleet.configure = func(options *dagkv.Options) { options.DisableDiscovery = false }
	tablet := fleet.openReady("tablet", identity.RoleTablet, full, healthy)
	ballast := filepath.Join(disk, "ballast")
	fillDisk(t, ballast, 1<<20)
	waitUntil(t, "the tablet follows the other relay", func() bool {
		return full.Status().DiskFull && slices.ContainsFunc(tablet.Status().Peers, func(peer dagkv.PeerStatus) bool {
			return peer.Name == "healthy" && peer.Relation == "source"
		})
	})
	if _, err := full.Put(t.Context(), "refused", []byte("1")); !errors.Is(err, dagkv.ErrDiskFull) || !errors.Is(err, dagkv.ErrStorage) {
		t.Fatalf("Put on a full disk = %v, expected ErrDiskFull", err)
	}
	requireNoError(t, healthy.WaitForBlock(newTestContext(t), putValue(t, tablet, "own", "1").Block))
	requireNoError(t, os.Remove(ballast))
	requireSameState(t, healthy, full)
	if status := full.Status(); status.DiskFull || status.PrunedBlocks > 0 {
		t.Fatalf("disk_full = %t and pruned_blocks = %d, expected a relay with room and all history", status.DiskFull, status.PrunedBlocks)
	}
}

// The runs of the index outgrow the free space, so the space that is claimed for their compaction is never enough.
func TestFullTabletTakesDeletionsWhileItsCompactionDoesNotFit(t *testing.T) {
	requireDeletionsFreeAFullTablet(t, 600, func(i int) string { return fmt.Sprint("junk/", i) })
}

// The keys are scattered, so all runs overlap. Pebble's automatic compaction takes only the oldest 500 MiB of them.
func TestLargeFullTabletTakesDeletions(t *testing.T) {
	if *largeDiskMebibytes == 0 {
		t.Skip("-large-disk-mebibytes is not set")
	}
	requireDeletionsFreeAFullTablet(t, *largeDiskMebibytes, func(i int) string { return fmt.Sprintf("junk/%05d", i*7919%10007) })
}

func requireDeletionsFreeAFullTablet(t *testing.T, diskMebibytes int, makeKey func(i int) string) {
	t.Helper()
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	disk := mountDisk(t, diskMebibytes)
	fleet.configure = func(options *dagkv.Options) { options.DataDirectory = filepath.Join(disk, "data") }
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	var deletions []dagkv.Operation
	for i := range diskMebibytes + 40 {
		deletions = append(deletions, dagkv.Operation{Key: makeKey(i), Delete: true})
		putMebibyte(t, relay, deletions[i].Key, i)
	}
	waitUntil(t, "the tablet reports a full disk", func() bool { return tablet.Status().DiskFull })
	_, err := relay.Apply(t.Context(), deletions)
	requireNoError(t, err)
	waitUntil(t, "the deleted values are freed", func() bool {
		status := tablet.Status()
		return status.Health.Code == dagkv.HealthCurrent && status.DiskAvailableBytes > int64(diskMebibytes)<<19
	})
	requireSameState(t, relay, tablet)
}
