package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store/layout"
)

// recoveryImage is the disk of a closed store with pack files, segments, own unconfirmed writes and own staged blocks.
type recoveryImage struct {
	disk    *vfs.MemFS
	history *history
	// peerBlocks are those that a peer still has. expected is the state that the store has shown.
	peerBlocks []*testBlock
	expected   modelState
	staged     *testBlock
}

// makeRecoveryImage prunes the first prunedCount blocks. The peer has the first peerCount.
func makeRecoveryImage(t *testing.T, prunedCount, peerCount int) recoveryImage {
	h, disk := generateHistory(t, rand.New(rand.NewPCG(3, 0)), 40), vfs.NewCrashableMem()
	remote := slices.Clone(h.blocks)
	s := openTestStore(t, makeTestOptions(disk, 1000))
	for first := 0; first < len(remote); first += 10 {
		s.deliver(remote[first:first+10], 5)
		if first >= prunedCount {
			requireNoError(t, s.Write(makePut(fmt.Sprint("own", first), "value")))
			s.copyLog(h, s.View().End-1)
		}
		if first < 30 {
			requireNoError(t, s.flushToIndex())
		}
		if first+10 == prunedCount {
			s.pruneAll()
		}
	}
	image := recoveryImage{history: h, peerBlocks: remote[:peerCount], expected: h.mergeBlocks(makeSet(h.blocks))}
	absent := h.addByWriter(t, block.Block{Time: 600, Author: []byte("other")}, []block.Hash{remote[0].hash}, -1)
	image.staged = h.add(t, block.Block{Time: 601, Author: []byte("local"), Operations: []block.Operation{{Key: []byte("staged"), Value: []byte("value")}}}, absent.hash)
	s.deliver([]*testBlock{image.staged}, 1)
	s.close()
	image.disk = cloneDurably(t, disk)
	return image
}

// recover runs the steps of a node on fileSystem, up to the first failure.
func (image recoveryImage) recover(t *testing.T, fileSystem vfs.FS) (s *testStore, err error) {
	s = &testStore{t: t, options: makeTestOptions(fileSystem, 1000)}
	if s.Store, err = Open(s.options); err != nil {
		return s, err
	}
	if s.IsRebuilt() {
		err = s.AcknowledgeRebuild()
	}
	if err == nil {
		_, err = s.Ingest(buildPack(t, image.peerBlocks), nil, testTime)
	}
	if err = errors.Join(err, s.Sync()); err == nil {
		err = s.tryCarry()
	}
	return s, err
}

// requireRecovered checks that s shows the expected state, and has the own staged write in some form.
func (image recoveryImage) requireRecovered(s *testStore) {
	s.t.Helper()
	s.settle()
	expected := image.expected
	if !s.listExported()[image.staged.hash] {
		expected = maps.Clone(expected)
		expected["staged"] = image.history.mergeBlocks(blockSet{image.staged.hash: true})["staged"]
	}
	s.requireState(expected)
	if !s.retired.IsEmpty() || s.NeedsCarry() {
		s.t.Fatalf("IsEmpty = %t and NeedsCarry = %t, expected no retired store", s.retired.IsEmpty(), s.NeedsCarry())
	}
}

var recoveryScenarios = map[string]struct{ prunedCount, peerCount int }{
	"whole log": {0, 1}, "pruned log": {20, 20}, "pruned blocks that no peer has": {20, 1},
}

func TestEveryOperationOfARecoveryMayFailBeforePowerLoss(t *testing.T) {
	t.Parallel()
	for name, scenario := range recoveryScenarios {
		for _, failureCount := range []int64{1, 1 << 30} {
			t.Run(fmt.Sprint(name, "/failureCount=", failureCount), func(t *testing.T) {
				t.Parallel()
				image := makeRecoveryImage(t, scenario.prunedCount, scenario.peerCount)
				for _, path := range []string{catalogPath, catalogPath + ".copy"} {
					flipByte(t, image.disk, path, 20)
				}
				for first := int64(0); ; first++ {
					disk := &faultyDisk{memory: cloneDurably(t, image.disk), first: first, end: first + failureCount}
					if interrupted, _ := image.recover(t, disk.wrap(failureCount == 1)); interrupted.Store != nil {
						_ = interrupted.Close()
					}
					if disk.image.Load() == nil {
						t.Logf("the recovery has %d operations", first)
						return
					}
					// These are a power loss after the failure, and one in its place.
					survivor := disk.losePower()
					if failureCount > 1 {
						survivor = disk.image.Load()
					}
					func() {
						defer func() {
							if t.Failed() {
								t.Logf("operation %d has failed", first)
							}
						}()
						s, err := image.recover(t, survivor)
						requireNoError(t, err)
						defer s.close()
						image.requireRecovered(s)
					}()
				}
			})
		}
	}
}

func listAllFiles(t *testing.T, directory layout.Directory) (paths []string) {
	names, err := directory.List()
	requireNoError(t, err)
	for _, name := range names {
		info, err := directory.FS.Stat(directory.Join(name))
		if requireNoError(t, err); info.IsDir() {
			paths = append(paths, listAllFiles(t, directory.GetChild(name))...)
		} else if info.Size() > 0 {
			paths = append(paths, directory.Join(name))
		}
	}
	return paths
}

// The peer has every block of other devices, and none of this one.
func TestDamageToEachFileLosesNoWrite(t *testing.T) {
	t.Parallel()
	damages := map[string]func(disk *vfs.MemFS, path string, content []byte) error{
		"removed": func(disk *vfs.MemFS, path string, _ []byte) error { return disk.Remove(path) },
		"truncated": func(disk *vfs.MemFS, path string, content []byte) error {
			return fileutil.WriteFile(disk, path, content[:len(content)/2])
		},
		"zeroed": func(disk *vfs.MemFS, path string, content []byte) error {
			return fileutil.WriteFile(disk, path, make([]byte, len(content)))
		},
		"flipped": func(disk *vfs.MemFS, path string, content []byte) error {
			for offset := 0; offset < len(content); offset += 97 {
				content[offset] ^= 1
			}
			return fileutil.WriteFile(disk, path, content)
		},
	}
	for _, prunedCount := range []int{0, 20} {
		image := makeRecoveryImage(t, prunedCount, 40)
		for _, path := range listAllFiles(t, layout.Directory{FS: image.disk, Path: "/data"}) {
			for name, damage := range damages {
				t.Run(fmt.Sprint("prunedCount=", prunedCount, path, "/", name), func(t *testing.T) {
					disk := cloneDurably(t, image.disk)
					content, err := fileutil.ReadFile(disk, path)
					requireNoError(t, errors.Join(err, damage(disk, path, content)))
					s := openTestStore(t, makeTestOptions(disk, 1000))
					// A rebuild also stands for the repair by hash, which needs a peer.
					if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount > 0 {
						requireNoError(t, s.rebuildIndex())
					}
					s.deliver(image.peerBlocks, 10)
					s.carry()
					s.settle()
					// The staged block is in the last segment only, and no client was told that it is saved.
					expected := maps.Clone(image.expected)
					if live, _ := s.FindVersions([]byte("staged")); len(live) > 0 {
						expected["staged"] = image.history.mergeBlocks(blockSet{image.staged.hash: true})["staged"]
					}
					if s.requireState(expected); s.GetLoss().LostCount > 0 || !s.retired.IsEmpty() {
						t.Errorf("GetLoss = %+v and IsEmpty = %t, expected no loss and no retired store", s.GetLoss(), s.retired.IsEmpty())
					}
				})
			}
		}
	}
}

func TestFilesThatAnEarlierReleaseHasSetAsideAreRetired(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"orphans", "salvage", "unreadable", "staged-copy", "index.retained-1"} {
		t.Run(directory, func(t *testing.T) {
			f, _ := newSwitchedFixture(t)
			f.receive(100)
			f.receive(100)
			requireNoError(t, f.store.flushToIndex())
			f.store.close()
			source := "/data/log"
			if strings.HasPrefix(directory, layout.IndexDirectoryName) {
				source = "/data/index"
			}
			requireNoError(t, errors.Join(f.disk.Rename(source, "/aside"), f.disk.RemoveAll("/data")))
			f.store.open()
			f.store.deliver(f.history.blocks[:1], 1)
			f.store.close()
			requireNoError(t, errors.Join(f.disk.Rename("/aside", "/data/"+directory), fileutil.WriteFile(f.disk, "/data/index.html", nil)))
			f.store.open()
			f.store.carry()
			f.store.requireState(f.history.mergeBlocks(makeSet(f.history.blocks)))
			names, err := f.store.directory.List()
			if err != nil || slices.Contains(names, directory) || !slices.Contains(names, "index.html") || f.store.GetLoss() != (Loss{}) {
				t.Errorf("the entries are %q, %v with the loss %+v, expected only the removal of %s", names, err, f.store.GetLoss(), directory)
			}
		})
	}
}

func TestKilledMergeOfAWholeLogStillProvesItWhole(t *testing.T) {
	t.Parallel()
	image := makeRecoveryImage(t, 0, 1)
	requireNoError(t, image.disk.RemoveAll("/data/index"))
	for first := int64(0); ; first++ {
		disk := &faultyDisk{memory: cloneDurably(t, image.disk), first: first, end: 1 << 30}
		if interrupted, err := Open(makeTestOptions(disk.wrap(false), 1000)); err == nil {
			_ = interrupted.Close()
		}
		if disk.image.Load() == nil {
			return
		}
		s := openTestStore(t, makeTestOptions(disk.image.Load(), 1000))
		if s.ConfirmLogEnd(); !s.IsRebuiltWhole() {
			t.Fatalf("IsRebuiltWhole = false after a power loss at operation %d", first)
		}
		s.close()
	}
}

func TestRelayReturnsToAPrunedStoreThatOpensAgain(t *testing.T) {
	f, disk := newPrunedFixture(t)
	f.receive(100)
	s := f.store
	s.close()
	s.options.IsRelay = true
	disk.failDirectory("/data/index")
	for range 2 {
		s.reopen()
		requireNoError(t, s.AcknowledgeRebuild())
		if _, err := s.retired.MergeNext(t.Context(), testTime); err != nil || s.View().End > 0 {
			t.Fatalf("MergeNext = %v with %d blocks, expected an empty successor", err, s.View().End)
		}
	}
	disk.intercept.Store(nil)
	if s.reopen(); s.IsRebuilt() || !s.retired.IsEmpty() {
		t.Fatalf("IsRebuilt = %t and IsEmpty = %t, expected the first store", s.IsRebuilt(), s.retired.IsEmpty())
	}
	s.requireState(f.history.mergeBlocks(makeSet(f.history.blocks)))
}

func TestWritesThatAnEarlierReleaseHasReissuedAreNotCarried(t *testing.T) {
	f, _ := newSwitchedFixture(t)
	for range 3 {
		f.receive(100)
	}
	f.store.close()
	requireNoError(t, errors.Join(f.disk.Rename("/data/log", "/aside"), f.disk.RemoveAll("/data")))
	f.store.open()
	f.store.deliver(f.history.blocks[:1], 1)
	f.store.close()
	first, last := f.history.blocks[1].Dot, f.history.blocks[3].Dot
	for _, name := range []string{
		fmt.Sprintf("givenup-%x-%d-%d", uint64(first.Writer), first.Sequence, last.Sequence), fmt.Sprintf("lost-%x-%d-%[2]d", uint64(last.Writer), last.Sequence),
	} {
		requireNoError(t, fileutil.WriteFile(f.disk, "/aside/"+name, nil))
	}
	requireNoError(t, f.disk.Rename("/aside", "/data/unreadable"))
	f.store.open()
	f.store.carry()
	for key, expected := range map[string]int{"key1": 0, "key2": 0, "key3": 1} {
		f.store.requireVersionCount(key, expected)
	}
}

// Only the header in the retired log shows the write, and a full disk may remove that file before the carry.
func TestDestroyedLastWriteIsInTheJournalBeforeTheCarry(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100, 100)
	f.disk = cloneDurably(t, f.disk)
	destroyed := f.history.blocks[2]
	f.destroyEverywhere(destroyed.Operations[0].Value[:32], 0)
	openTestStore(t, makeTestOptions(f.disk, 1000))
	saved, err := journal.Open(cloneDurably(t, f.disk), "/data")
	requireNoError(t, err)
	if run, _ := saved.FindRun(destroyed.Dot.Writer); run.Last != destroyed.getRef() {
		t.Errorf("after a power loss the run ends with %v, expected %v", run.Last, destroyed.getRef())
	}
}

func TestDestroyedLastWriteIsReportedAfterAPowerLoss(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100, 100)
	f.disk = cloneDurably(t, f.disk)
	f.destroyEverywhere(f.history.blocks[2].Operations[0].Value[:32], 0)
	s := openTestStore(t, makeTestOptions(f.disk, 1000))
	requireNoError(t, s.AcknowledgeRebuild())
	s.reopen()
	if s.carry(); s.GetLoss().LostCount != 1 {
		t.Errorf("GetLoss = %+v, expected 1 lost block", s.GetLoss())
	}
}
