package store

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// runVersion1Fixtures calls test with a function that returns a new disk with a directory of version 1, and with its content.
func runVersion1Fixtures(t *testing.T, test func(t *testing.T, loadDisk func() *vfs.MemFS, expected replicaContent)) {
	t.Parallel()
	for _, name := range []string{"relay", "pruned", "snapshot"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, source := vfs.NewCrashableMem(), os.DirFS("../compatibility/testdata/v1/"+name)
			requireNoError(t, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return fileutil.MakeDirectory(disk, path.Join("/data", name))
				}
				content, err := fs.ReadFile(source, name)
				requireNoError(t, err)
				return fileutil.WriteFile(disk, path.Join("/data", name), content)
			}))
			loadDisk := func() *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }
			// The tests of package compatibility compare this with what version 1 has reported.
			test(t, loadDisk, openTestStore(t, makeTestOptions(loadDisk(), 1000)).readContent())
		})
	}
}

// replicaContent is what a migration must keep.
type replicaContent struct {
	state modelState
	view  *View
}

func (s *testStore) readContent() replicaContent {
	s.t.Helper()
	if s.GetMigrationError() == nil {
		s.settle()
	}
	scanner, err := s.NewScanner(nil, nil)
	requireNoError(s.t, err)
	content := replicaContent{state: make(modelState), view: s.View()}
	scanKeys(s.t, scanner, content.state, 1000)
	requireNoError(s.t, scanner.Close())
	return content
}

// requireContent allows for one later write, of the key "new", and for repeated carriers. An unfinished migration has not carried the staged blocks.
func (s *testStore) requireContent(expected replicaContent) (hasWrite bool) {
	s.t.Helper()
	actual, isMigrated := s.readContent(), s.GetMigrationError() == nil
	_, hasWrite = actual.state["new"]
	expectedState := maps.Clone(expected.state)
	delete(actual.state, "new")
	maps.DeleteFunc(expectedState, func(key string, _ []modelVersion) bool { return !isMigrated && strings.HasPrefix(key, "staged/") })
	requireEqualStates(s.t, actual.state, expectedState)
	if s.IsRebuilt() || isMigrated && (len(actual.view.Heads) != 1 || actual.view.Heads[0].Dot.IsLegacy() || actual.view.StagedCount != expected.view.StagedCount ||
		actual.view.HasDotless() != expected.view.HasDotless() || actual.view.Replication.CountUnreplicated() < expected.view.Replication.CountUnreplicated()) {
		s.t.Fatalf("view = %+v with IsRebuilt = %t, expected %+v", actual.view, s.IsRebuilt(), expected.view)
	}
	return hasWrite
}

func TestMigrationSurvivesAFailureAtEveryOperation(t *testing.T) {
	runVersion1Fixtures(t, func(t *testing.T, loadDisk func() *vfs.MemFS, expected replicaContent) {
		for _, failureCount := range []int64{1, 1 << 30} {
			for first := int64(0); ; first++ {
				disk, isAcknowledged := &faultyDisk{memory: loadDisk(), first: first, end: first + failureCount}, false
				if s, err := Open(makeTestOptions(disk.wrap(false), 1000)); err == nil {
					isAcknowledged = s.Write(makePut("new", "value")) == nil
					_, _ = s.Checkpoint(), s.Close()
				}
				if disk.image.Load() == nil {
					t.Logf("the migration has %d operations", first)
					break
				}
				// A killed process leaves its unsynced writes, and a power loss does not.
				for _, image := range []*vfs.MemFS{disk.losePower(), cloneDurably(t, disk.memory)} {
					s := openTestStore(t, makeTestOptions(image, 1000))
					if hasWrite := s.requireContent(expected); isAcknowledged && !hasWrite {
						t.Fatalf("a failure at operation %d loses an acknowledged write", first)
					}
					s.requireVerified()
					s.close()
				}
			}
		}
	})
}

func TestVersion1OpensOnAFullDisk(t *testing.T) {
	runVersion1Fixtures(t, func(t *testing.T, loadDisk func() *vfs.MemFS, expected replicaContent) {
		disk := newSwitchedDisk(loadDisk())
		disk.failIf(func(operation errorfs.Op) bool {
			return (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && !strings.HasSuffix(operation.Path, FormatFileName)
		})
		s := openTestStore(t, makeTestOptions(disk, 1000))
		s.requireContent(expected)
		if s.Write(makePut("new", "refused")) == nil {
			t.Fatal("a write succeeds on a full disk")
		}
		disk.intercept.Store(nil)
		requireNoError(t, s.Write(makePut("new", "value")))
		requireNoError(t, s.Checkpoint())
		if s.settle(); s.GetMigrationError() != nil {
			t.Fatal("maintenance has not completed the migration")
		}
		s.requireContent(expected)
		s.requireVerified()
	})
}

func TestUnreplicatedWritesOfVersion1GetASecondCopy(t *testing.T) {
	runVersion1Fixtures(t, func(t *testing.T, loadDisk func() *vfs.MemFS, expected replicaContent) {
		disk := loadDisk()
		s := openTestStore(t, makeTestOptions(disk, 1000))
		s.settle()
		damaged := make(map[mergelog.Location]bool)
		for _, positions := range expected.view.Replication.Unreplicated {
			for position := positions.First; position < positions.End; position++ {
				at, err := s.state.FindLocation(position)
				if requireNoError(t, err); !damaged[at] {
					damaged[at] = true
					flipByte(t, disk, s.files.GetPath(at.File), at.Offset+int64(at.Size)-1)
				}
				requireNoError(t, s.repairUnreplicated(t.Context()))
				at, err = s.state.FindLocation(position)
				requireNoError(t, err)
				damaged[at] = true
				if _, _, err := s.log.ReadUncached(position, mergelog.DecodeKeys); err != nil {
					t.Fatalf("read the damaged unreplicated block at position %d: %v, expected its copy", position, err)
				}
			}
		}
		if len(damaged) == 0 && strings.HasSuffix(t.Name(), "snapshot") {
			t.Fatal("the fixture has no unreplicated write")
		}
	})
}

func TestUnreplicatedWritesOfVersion1AreNotPrunable(t *testing.T) {
	runVersion1Fixtures(t, func(t *testing.T, loadDisk func() *vfs.MemFS, expected replicaContent) {
		s, hasOriginals := openTestStore(t, makeTestOptions(loadDisk(), 1000)), !strings.HasSuffix(t.Name(), "pruned")
		for range 2 {
			s.settle()
			// The unreplicated blocks are the carriers, which follow their originals.
			if end, first := s.View().Replication.ReplicatedEnd, expected.view.Replication.Unreplicated[0].First; (end < first) != hasOriginals {
				t.Fatalf("ReplicatedEnd = %d before unreplicated blocks at %d, and hasOriginals = %t", end, first, hasOriginals)
			}
			s.reopen()
		}
	})
}

func TestPrunedStoreMergesNoBlockOfVersion1Again(t *testing.T) {
	runVersion1Fixtures(t, func(t *testing.T, loadDisk func() *vfs.MemFS, _ replicaContent) {
		s, source := openTestStore(t, makeTestOptions(loadDisk(), 1000)), openTestStore(t, makeTestOptions(loadDisk(), 1000))
		requireNoError(t, s.Write(makePut("new", "value")))
		s.pruneAll()
		s.reopen()
		for position := source.View().Horizon.End; position < source.View().End; {
			p, err := source.ReadPack(position, DecodeValues)
			requireNoError(t, err)
			if position = p.Range().End; !p.Blocks[0].Dot.IsLegacy() {
				break
			}
			if result, err := s.Ingest(p.Pack, nil, testTime); err != nil || result != (IngestResult{Duplicates: p.Len()}) {
				t.Fatalf("Ingest = %+v, %v, expected %d duplicates", result, err, p.Len())
			}
		}
		s.requireVerified()
	})
}
