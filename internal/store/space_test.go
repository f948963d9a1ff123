package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store/mergelog"
)

const deletedValueBytes = 64 << 10

// openWithDeletedValues returns a store whose index has 4 MiB of values, and whose log has their deletions.
func openWithDeletedValues(t *testing.T, options Options) *Store {
	t.Helper()
	const keyCount = 64
	s, err := Open(options)
	requireNoError(t, err)
	requireNoError(t, s.Write(&Write{Author: "writer", Now: testTime}))
	source, deletion := rand.NewChaCha8([32]byte{}), &Write{Author: "writer", Now: testTime}
	for i := range keyCount {
		key, value := fmt.Sprint("key/", i), make([]byte, deletedValueBytes)
		_, _ = source.Read(value)
		requireNoError(t, s.Write(makePut(key, string(value))))
		deletion.Operations = append(deletion.Operations, Operation{Key: []byte(key), Deleted: true})
	}
	requireNoError(t, s.flushToIndex())
	if size := s.index.MeasureUsage().TotalBytes; size < keyCount*deletedValueBytes {
		t.Fatalf("the index has %d bytes, expected all values", size)
	}
	requireNoError(t, s.Write(deletion))
	return s
}

// waitUntilValuesAreFreed advances the store's clock by one second for each call of FreeDeadBytes.
func waitUntilValuesAreFreed(t *testing.T, s *Store, allowedError error) {
	t.Helper()
	for now, start := testTime, time.Now(); s.index.MeasureUsage().TotalBytes > deletedValueBytes; now = now.Add(time.Second) {
		if _, err := s.FreeDeadBytes(t.Context(), now); !errors.Is(err, allowedError) {
			requireNoError(t, err)
		}
		if time.Since(start) > time.Minute {
			t.Fatalf("the index still has %d bytes", s.index.MeasureUsage().TotalBytes)
		}
		time.Sleep(time.Millisecond)
	}
}

func TestDeletedValuesAreFreedWithoutNewWrites(t *testing.T) {
	s := openWithDeletedValues(t, Options{FS: vfs.NewMem(), Directory: "data", ValueRunBytes: 1 << 20})
	defer func() { requireNoError(t, s.Close()) }()
	waitUntilValuesAreFreed(t, s, nil)
}

// No estimate of the compaction fits into this free space.
var fullDiskUsage = vfs.DiskUsage{AvailBytes: 2 << 20, TotalBytes: 1 << 30}

func TestFailedCompactionOfAFullDiskIsRetried(t *testing.T) {
	t.Parallel()
	var failsTables atomic.Bool
	disk := vfs.NewMem()
	s := openWithDeletedValues(t, Options{Directory: "data", ValueRunBytes: 1 << 20, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(
		func(operation errorfs.Op) error {
			if failsTables.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		}))})
	defer func() { requireNoError(t, s.Close()) }()
	_, err := s.FreeDeadBytes(t.Context(), testTime)
	requireNoError(t, errors.Join(err, s.flushToIndex()))
	disk.TestingSetDiskUsage(fullDiskUsage)
	s.space.hasUncountedDeletions = true
	failsTables.Store(true)
	if _, err := s.FreeDeadBytes(t.Context(), testTime); err == nil {
		t.Fatal("FreeDeadBytes = nil, expected a failed compaction")
	}
	failsTables.Store(false)
	waitUntilValuesAreFreed(t, s, context.Canceled)
}

func TestDeletedValuesOfAFullDiskAreFreedAfterARestart(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	options := Options{FS: disk, Directory: "data", ValueRunBytes: 1 << 20}
	s := openWithDeletedValues(t, options)
	requireNoError(t, errors.Join(s.flushToIndex(), s.Close()))
	disk.TestingSetDiskUsage(fullDiskUsage)
	s, err := Open(options)
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	waitUntilValuesAreFreed(t, s, nil)
}

func TestCompactionWithoutAnEstimateWaitsForRoom(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := openWithDeletedValues(t, Options{FS: disk, Directory: "data", ValueRunBytes: 1 << 20})
	defer func() { requireNoError(t, s.Close()) }()
	requireNoError(t, s.flushToIndex())
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
	if _, err := s.FreeDeadBytes(t.Context(), testTime); err != nil || !s.space.compactedAt.IsZero() {
		t.Fatalf("FreeDeadBytes = %v with a compaction at %v, expected none without free space", err, s.space.compactedAt)
	}
}

// Pruning frees as much of the log as it adds to the index, so the free space is constant. It is too low for the background copier.
func TestPruningKeepsTheCompactionOfRunsWithinTheFreeSpace(t *testing.T) {
	t.Parallel()
	const availableBytes, keyCount = 80 << 20, 160
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 1 << 30})
	s, err := Open(Options{FS: disk, Directory: "data"})
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	requireNoError(t, s.Write(&Write{Author: "writer", Now: testTime}))
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
	for i := range keyCount {
		_, _ = source.Read(value)
		// The keys are scattered, so that all runs overlap.
		requireNoError(t, s.Write(makePut(fmt.Sprintf("key/%03d", i*61%keyCount), string(value))))
	}
	prefix, err := s.ReadPrefix(s.View().End)
	requireNoError(t, err)
	for more := true; more; {
		more, err = s.Prune(prefix)
		requireNoError(t, err)
		if usage := s.index.MeasureUsage(); usage.RunBytes > availableBytes || usage.StepBytes > availableBytes {
			t.Fatalf("usage = %+v, expected a compaction that fits into %d bytes", usage, availableBytes)
		}
	}
	if size := s.index.MeasureUsage().TotalBytes; size < keyCount<<20 {
		t.Fatalf("the index has %d bytes, expected all values", size)
	}
}

func TestWriteMeasuresADiskThatIsFilling(t *testing.T) {
	disk := vfs.NewMem()
	s := openTestStore(t, makeTestOptions(disk, 1000))
	requireNoError(t, s.Write(&Write{Author: "writer", Now: testTime}))
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(s.GetSpace().ReserveBytes - 1), TotalBytes: 1 << 30})
	s.MeasureSpace()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30})
	if err := s.Write(makePut("key", "value")); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("Write = %v, expected ErrDiskFull", err)
	}
}

func TestMostlyPrunedFileIsProposedForRemoval(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "data", ValueRunBytes: 1 << 20, Manual: true})
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	requireNoError(t, s.Write(&Write{Author: "writer", Now: testTime}))
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, 64<<10)
	for range s.MeasureSpace().ReserveBytes/8/int64(len(value)) + 1 {
		_, _ = source.Read(value)
		requireNoError(t, s.Write(makePut("large", string(value))))
	}
	prefix, err := s.ReadPrefix(s.View().End)
	requireNoError(t, err)
	requireNoError(t, s.Write(makePut("small", "value")))
	for more := true; more; {
		more, err = s.Prune(prefix)
		requireNoError(t, err)
	}
	proposed, err := s.ProposeOldestFiles(s.View().End, s.GetSpace().ReserveBytes/8)
	if requireNoError(t, err); proposed.End != s.View().End {
		t.Fatalf("the proposed prefix ends at %d, expected %d, which frees the file", proposed.End, s.View().End)
	}
}

func TestFileThatEndsWithinAStateMergeIsPrunedWithTheNextOne(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "data", Manual: true})
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	requireNoError(t, s.Write(&Write{Author: "writer", Now: testTime}))
	for range 2 {
		requireNoError(t, s.Write(makePut("key", "value")))
		requireNoError(t, s.Checkpoint())
	}
	// Both files were written during the download, so no prefix may end between them.
	view := s.View()
	history := view.History
	history.Holes = []Hole{{Range: Range{First: view.End, End: view.End}}}
	history.Horizon = Prefix{End: view.End, Heads: view.Heads}
	requireNoError(t, s.withCommitLock(func() error {
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{history.MakeMutation()}}, nil)
	}))
	requireNoError(t, s.Sync())
	proposed, err := s.ProposeOldestFiles(view.End, 1)
	if requireNoError(t, err); proposed.End != view.End {
		t.Fatalf("the proposed prefix ends at %d, expected %d", proposed.End, view.End)
	}
}

func TestRefusedFillClaimsNoSpace(t *testing.T) {
	disk, h := vfs.NewMem(), newHistory(t).extend(t, rand.New(rand.NewPCG(1, 2)), 130)
	s := openWithHoles(t, h, makeTestOptions(disk, 1000))
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 40})
	s.MeasureSpace()
	before := s.GetUnclaimedSpace()
	_, err := s.FillHole(s.View().Holes[0].Range, buildPack(t, h.blocks[20:60]))
	if after := s.GetUnclaimedSpace(); !errors.Is(err, ErrDiskFull) || after != before {
		t.Fatalf("FillHole = %v and leaves %+v, expected ErrDiskFull and %+v", err, after, before)
	}
}

// The syncer calls GetSpace under its mutex.
func TestGetSpaceDoesNotUseTheDiskAfterOpen(t *testing.T) {
	t.Parallel()
	disk := &measuredDisk{FS: vfs.NewMem()}
	s := openTestStore(t, makeTestOptions(disk, 1000))
	expected := disk.measurementCount
	if s.GetSpace(); disk.measurementCount != expected {
		t.Errorf("the disk was measured %d times, expected %d as after Open", disk.measurementCount, expected)
	}
}

type measuredDisk struct {
	vfs.FS
	measurementCount int
}

func (d *measuredDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path == "/data" {
		d.measurementCount++
	}
	return d.FS.GetDiskUsage(path)
}
