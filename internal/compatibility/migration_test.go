package compatibility

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
)

// thirdRelease names the fixtures that commit 47eee03 wrote.
const thirdRelease = "47eee03"

// fourthRelease names the fixtures that commit 2bb644c wrote.
const fourthRelease = "2bb644c"

// listMigratedFixtures returns stores with unsent, moved and staged blocks of format 1, a fork in a hole, and kept blocks.
func listMigratedFixtures() []string {
	return []string{"v1/snapshot", "v1/relay", thirdRelease + "/merged", thirdRelease + "/kept", thirdRelease + "/unplaced"}
}

func loadFixture(t *testing.T, name string) *vfs.MemFS {
	t.Helper()
	disk, tree := vfs.NewCrashableMem(), os.DirFS(filepath.Join("testdata", name))
	requireNoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, fileutil.MakeDirectory(disk, path.Join("/data", name)))
		}
		content, err := fs.ReadFile(tree, name)
		return errors.Join(err, fileutil.WriteFile(disk, path.Join("/data", name), content))
	}))
	return disk
}

func openStore(disk vfs.FS) (*store.Store, error) {
	return store.Open(store.Options{FS: disk, Directory: "/data", Author: "tablet", Manual: true})
}

// describeMigrated finishes the maintenance of s, and returns its versions, names and floors, and which versions a local block carries.
func describeMigrated(t *testing.T, s *store.Store) string {
	t.Helper()
	writer{Store: s, t: t}.repeat(s.Maintain)
	requireNoError(t, errors.Join(s.GetMigrationError(), s.Sync()))
	if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount > 0 || s.IsRebuilt() {
		t.Fatalf("Verify = %+v, %v, and IsRebuilt = %t, expected no problem", result, err, s.IsRebuilt())
	}
	view := s.View()
	if slices.ContainsFunc(view.Heads, func(head store.Head) bool { return head.Dot.IsLegacy() }) {
		t.Fatalf("the heads are %v, expected a dot in each", view.Heads)
	}
	pin, err := s.NewPin()
	requireNoError(t, err)
	names, err := pin.NewNameReader()
	requireNoError(t, err)
	scanner, err := s.NewScanner(nil, nil)
	requireNoError(t, err)
	record, err := s.ReadVerificationRecord()
	requireNoError(t, err)
	var lines strings.Builder
	fmt.Fprintf(&lines, "staged=%d verification=%t\n", view.StagedCount, record.IsRequired)
	for {
		key, live, err := scanner.Next()
		if requireNoError(t, err); key == nil {
			requireNoError(t, errors.Join(scanner.Close(), names.Close(), pin.Close()))
			return lines.String()
		}
		for _, entry := range slices.Backward(live) {
			content, err := scanner.ReadContent(entry)
			requireNoError(t, err)
			isConfirmed, isOwn := s.GetJournal().IsConfirmed(entry.Dot, false)
			isUnreplicated := isOwn && !isConfirmed
			fmt.Fprintf(&lines, "%q %s %q dotless=%t unreplicated=%t %v\n",
				key, entry.Version, content.Value, entry.Dot == block.Dot{}, isUnreplicated, names.ReadNewest(key))
		}
	}
}

func requireMigrated(t *testing.T, disk vfs.FS, expected, description string) {
	t.Helper()
	s, err := openStore(disk)
	if err != nil {
		t.Fatalf("Open = %v after %s", err, description)
	}
	if actual := describeMigrated(t, s); actual != expected {
		t.Fatalf("after %s the store has\n%s\nexpected\n%s", description, actual, expected)
	}
	requireNoError(t, s.Close())
}

func migrateWithoutFault(t *testing.T, name string) string {
	t.Helper()
	s, err := openStore(loadFixture(t, name))
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	return describeMigrated(t, s)
}

func TestMigrationSurvivesAKillOrAPowerLossAtEachWrite(t *testing.T) {
	t.Parallel()
	for _, name := range listMigratedFixtures() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected, disk := migrateWithoutFault(t, name), loadFixture(t, name)
			var mutex sync.Mutex
			var images []*vfs.MemFS
			s, err := openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if mutex.Lock(); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					images = append(images, cloneDisk(disk, 100*(len(images)%2)))
				}
				mutex.Unlock()
				return nil
			})))
			requireNoError(t, errors.Join(err, s.Close()))
			for i, image := range images {
				requireMigrated(t, image, expected, fmt.Sprintf("a crash at write %d of %d", i, len(images)))
			}
		})
	}
}

func TestMigrationSurvivesAFullDiskFromEachWrite(t *testing.T) {
	t.Parallel()
	for _, name := range listMigratedFixtures() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected := migrateWithoutFault(t, name)
			for allowedCount := int64(0); ; allowedCount++ {
				disk := loadFixture(t, name)
				var writeCount atomic.Int64
				var hasSpace atomic.Bool
				s, err := openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					needsSpace := slices.Contains([]errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate}, operation.Kind)
					if needsSpace && !hasSpace.Load() && writeCount.Add(1) > allowedCount {
						return syscall.ENOSPC
					}
					return nil
				})))
				hasSpace.Store(true)
				description := fmt.Sprintf("a full disk from write %d", allowedCount)
				// Every other store finishes its migration in maintenance, without a restart.
				if err == nil && allowedCount%2 == 0 {
					if actual := describeMigrated(t, s); actual != expected {
						t.Fatalf("after %s the running store has\n%s\nexpected\n%s", description, actual, expected)
					}
				}
				if err == nil {
					requireNoError(t, s.Close())
				} else if allowedCount > 0 || !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("Open = %v with %s, expected a store that serves reads", err, description)
				}
				if requireMigrated(t, disk, expected, description); writeCount.Load() <= allowedCount {
					return
				}
			}
		})
	}
}

// The staged blocks of v1/snapshot lack an ancestor, and must wait for it.
func TestMigrationCarriesKeptAndStagedBlocks(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string][]string{
		thirdRelease + "/kept": {"kept"}, thirdRelease + "/unplaced": {"staged/checkpoint", "staged/tail"}, "v1/snapshot": listOfflineKeys(),
	} {
		state := migrateWithoutFault(t, name)
		if name == "v1/snapshot" && (!strings.HasPrefix(state, "staged=2 ") || strings.Contains(state, `"staged/`)) {
			t.Errorf("%s has the state\n%s\nexpected 2 staged blocks, whose keys are absent", name, state)
		}
		lines := strings.Split(state, "\n")
		for _, key := range keys {
			if !slices.ContainsFunc(lines, func(line string) bool {
				return strings.HasPrefix(line, fmt.Sprintf("%q", key)) && strings.Contains(line, "dotless=false unreplicated=true")
			}) {
				t.Errorf("%s has no unreplicated carrier of key %q:\n%s", name, key, strings.Join(lines, "\n"))
			}
		}
	}
}

// cloneDisk returns disk after a crash that keeps unsyncedPercent of the writes without an fsync.
func cloneDisk(disk *vfs.MemFS, unsyncedPercent int) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 1))})
}
