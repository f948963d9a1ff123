package dagkv_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/watermark"
)

// overwriteFiles copies image over directory as "cp -a" does: existing files keep their inodes, and times are preserved.
func overwriteFiles(image, directory string) error {
	return fs.WalkDir(os.DirFS(image), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := filepath.Join(directory, name)
		if entry.IsDir() {
			err = os.MkdirAll(target, 0o700)
		} else if content, readError := os.ReadFile(filepath.Join(image, name)); readError == nil {
			err = os.WriteFile(target, content, 0o600)
		}
		info, statError := entry.Info()
		if err = errors.Join(err, statError); err != nil {
			return err
		}
		return os.Chtimes(target, info.ModTime(), info.ModTime())
	})
}

// replaceEntries replaces the named entries of directory with those of image.
func replaceEntries(image, directory string, names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)), os.CopyFS(filepath.Join(directory, name), os.DirFS(filepath.Join(image, name))))
	}
	return err
}

// newOfflineTablet returns a fleet with a closed tablet whose key "own" is "old", and the tablet's directory.
func newOfflineTablet(t *testing.T) (fleet *testFleet, relay *dagkv.Node, directory string) {
	t.Helper()
	fleet = newTestFleet(t)
	relay = fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "own", "old")
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	return fleet, relay, fleet.options["tablet"].DataDirectory
}

func TestRollbackInPlaceIsDetectedOffline(t *testing.T) {
	for name, rollBack := range map[string]func(image, directory string) error{
		"log and index": func(image, directory string) error { return replaceEntries(image, directory, "log", "index") },
		"every subdirectory": func(image, directory string) error {
			return replaceEntries(image, directory, "log", "index", watermark.DirectoryName)
		},
		"overwritten files": func(image, directory string) error {
			return errors.Join(os.RemoveAll(filepath.Join(directory, "log")), overwriteFiles(image, directory))
		},
		"no watermark": func(image, directory string) error {
			return errors.Join(replaceEntries(image, directory, "log", "index"), os.RemoveAll(filepath.Join(directory, watermark.DirectoryName)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleet, relay, directory := newOfflineTablet(t)
			image := t.TempDir()
			requireNoError(t, os.CopyFS(image, os.DirFS(directory)))
			tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
			requireNoError(t, errors.Join(relay.WaitForBlock(newTestContext(t), putValue(t, tablet, "own", "new").Block), tablet.Close()))
			requireNoError(t, rollBack(image, directory))

			for range 2 {
				requireRecovering(t, fleet.open("tablet", identity.RoleTablet))
			}
			tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
			requireValue(t, tablet, "own", "new")
			requireNoError(t, tablet.Close())
			requireValue(t, fleet.open("tablet", identity.RoleTablet), "own", "new")
		})
	}
}

// restoreChangedEntries makes directory equal image, and leaves the entries that both have, as rsync --delete does.
func restoreChangedEntries(t *testing.T, image, directory string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	requireNoError(t, err)
	for _, path := range paths {
		if _, err := os.Stat(filepath.Join(image, filepath.Base(path))); err != nil {
			requireNoError(t, os.RemoveAll(path))
		}
	}
	requireNoError(t, overwriteFiles(image, directory))
}

// Close does not reach the watermark, which is moved aside as soon as the last write returns, so it is as after a kill.
func TestCopyFromJustBeforeAKillIsDetectedOffline(t *testing.T) {
	// Two anchors take turns, so an even number of writes ends with the first one.
	for writeCount := 1; writeCount <= 2; writeCount++ {
		t.Run(fmt.Sprint(writeCount), func(t *testing.T) {
			fleet, _, directory := newOfflineTablet(t)
			image, watermarkPath, keptPath := t.TempDir(), filepath.Join(directory, watermark.DirectoryName), directory+"-watermark"
			requireNoError(t, os.CopyFS(image, os.DirFS(directory)))
			tablet := fleet.open("tablet", identity.RoleTablet)
			for range writeCount {
				putValue(t, tablet, "own", "new")
			}
			requireNoError(t, errors.Join(os.Rename(watermarkPath, keptPath), tablet.Close(), os.RemoveAll(directory),
				os.CopyFS(directory, os.DirFS(image)), os.RemoveAll(watermarkPath), os.Rename(keptPath, watermarkPath)))
			restoreChangedEntries(t, filepath.Join(image, watermark.DirectoryName), watermarkPath)
			requireRecovering(t, fleet.open("tablet", identity.RoleTablet))
		})
	}
}

// A power loss within watermarkInterval of a write leaves the earlier watermark, which a restore in place keeps. The directory then equals
// that of a power loss before the write, so only a peer can detect the restore. The test moves the watermark aside during the write instead.
func TestCopyAfterTheLastWatermarkIsDetectedByAPeer(t *testing.T) {
	fleet, relay, directory := newOfflineTablet(t)
	image, watermarkPath, keptPath := t.TempDir(), filepath.Join(directory, watermark.DirectoryName), directory+"-watermark"
	requireNoError(t, os.CopyFS(image, os.DirFS(directory)))
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, os.Rename(watermarkPath, keptPath))
	requireNoError(t, relay.WaitForBlock(newTestContext(t), putValue(t, tablet, "own", "new").Block))
	waitForDevice(t, relay, "tablet", "has announced the write", func(device dagkv.FleetDevice) bool { return device.LagBlocks == 0 })
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(image)),
		os.RemoveAll(watermarkPath), os.Rename(keptPath, watermarkPath)))
	requireValue(t, fleet.openReady("tablet", identity.RoleTablet, relay), "own", "new")
}

func TestRunningNodeRaisesItsWatermark(t *testing.T) {
	fleet, _, directory := newOfflineTablet(t)
	tablet := fleet.open("tablet", identity.RoleTablet)
	putValue(t, tablet, "own", "new")
	waitUntil(t, "the watermark has the write", func() bool {
		_, highestEnd, err := watermark.NewTracker(directory, "tablet").Check(0)
		return err == nil && highestEnd == tablet.Status().MergedBlocks
	})
}

func TestRemountAndChmodDoNotLockOutAnOfflineTablet(t *testing.T) {
	fleet, _, directory := newOfflineTablet(t)
	findMark := func() (path string, fields []string) {
		paths, err := filepath.Glob(filepath.Join(directory, watermark.DirectoryName, "*_*"))
		if requireNoError(t, err); len(paths) != 1 {
			t.Fatalf("the watermarks are %v, expected one", paths)
		}
		return paths[0], strings.Split(filepath.Base(paths[0]), "_")
	}
	chmodAnchor := func() {
		path, fields := findMark()
		requireNoError(t, os.Chmod(filepath.Join(filepath.Dir(path), fields[0]), 0o750)) //nolint:gosec // As an operator may.
	}
	// After a remount, the recorded inode number is not that of the anchor.
	renumberInode := func() {
		path, fields := findMark()
		if fields[4] == "0" {
			t.Skip("files have no change time here")
		}
		fields[2] = "1"
		requireNoError(t, os.Rename(path, filepath.Join(filepath.Dir(path), strings.Join(fields, "_"))))
	}
	for _, change := range []func(){chmodAnchor, renumberInode, chmodAnchor} {
		change()
		tablet := fleet.open("tablet", identity.RoleTablet)
		requireValue(t, tablet, "own", "old")
		requireNoError(t, tablet.Close())
	}
}

func TestIdentityOfFormat1IsAcceptedOnce(t *testing.T) {
	fleet, _, directory := newOfflineTablet(t)
	fileIdentity, err := fileutil.ReadIdentity(filepath.Join(directory, fileutil.IdentityFileName))
	requireNoError(t, err)
	replicaStore, err := store.Open(store.Options{Directory: directory})
	requireNoError(t, err)
	requireNoError(t, errors.Join(replicaStore.PutSettings(store.Setting{Name: "identity", Value: fmt.Appendf(nil, "%s tablet", fileIdentity)}), replicaStore.Close()))
	requireNoError(t, os.RemoveAll(filepath.Join(directory, watermark.DirectoryName)))
	tablet := fleet.open("tablet", identity.RoleTablet)
	requireValue(t, tablet, "own", "old")
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(filepath.Join(directory, watermark.DirectoryName))))
	requireRecovering(t, fleet.open("tablet", identity.RoleTablet))
}
