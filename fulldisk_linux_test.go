package dagkv_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// mountSmallDisk returns a tmpfs of 96 MiB, or the file system at DAGKV_TEST_SMALL_DISK, which the test fills.
func mountSmallDisk(t *testing.T) string {
	t.Helper()
	if directory := os.Getenv("DAGKV_TEST_SMALL_DISK"); directory != "" {
		return directory
	}
	return mountDisk(t, 96)
}

func mountDisk(t *testing.T, mebibytes int) string {
	t.Helper()
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%dm", mebibytes)); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	return directory
}

// fillDisk appends to path until all but freeBytes of the disk are used.
func fillDisk(t *testing.T, path string, freeBytes int64) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireNoError(t, err)
	for size := 1 << 20; size > 0; size /= 32 {
		for err = nil; err == nil; {
			_, err = file.Write(make([]byte, size))
		}
	}
	info, statError := file.Stat()
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	requireNoError(t, cmp.Or(statError, file.Truncate(info.Size()-freeBytes), file.Close()))
}

func TestFullDiskFailsWritesOnly(t *testing.T) {
	fleet := newTestFleet(t)
	disk := mountSmallDisk(t)
	ballast := filepath.Join(disk, "ballast")
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.configure = func(options *dagkv.Options) { options.DataDirectory = filepath.Join(disk, "data") }
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	saved := 0
	// The free space runs out in the log, in a value run or in a checkpoint.
	for round, freeBytes := range []int64{0, 100 << 10, 2 << 20, 5 << 20} {
		fillDisk(t, ballast, freeBytes)
		count, err := tablet.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
			for i := saved; ; i++ {
				if !yield(dagkv.Operation{Key: fmt.Sprintf("key/%07d", i), Value: makeRandomBytes(byte(i), 40)}, nil) {
					return
				}
			}
		}, 1)
		if saved += count; !errors.Is(err, dagkv.ErrStorage) || !strings.Contains(err.Error(), "no space left") {
			t.Fatalf("Import on a full disk = %v, expected ErrStorage with its cause", err)
		}
		putValue(t, relay, "remote", fmt.Sprint(round))
		fillDisk(t, ballast, 0)
		requireNoError(t, tablet.Close())

		// Close and Open remove unfinished and obsolete files, which frees space.
		fillDisk(t, ballast, 0)
		tablet = fleet.open("tablet", identity.RoleTablet, relay)
		if records := scanAll(t, tablet, dagkv.ScanOptions{Prefix: "key/"}); len(records) != saved {
			t.Fatalf("%d keys after a start on a full disk, expected %d", len(records), saved)
		}
		fillDisk(t, ballast, 0)
		if _, err := tablet.Put(t.Context(), "large", makeRandomBytes(1, dagkv.MaxValueBytes)); !errors.Is(err, dagkv.ErrStorage) {
			t.Fatalf("Put on a full disk = %v, expected ErrStorage", err)
		}
		requireNoError(t, os.Remove(ballast))
		putValue(t, tablet, "own", fmt.Sprint(round))
		waitForConvergence(t, relay, tablet)
		if storageError := tablet.Status().StorageError; storageError != "" {
			t.Fatalf("storage_error = %q after space returned", storageError)
		}
	}
	requireSameState(t, relay, tablet)
	requireVerified(t, tablet)
}
