package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

const retainedIndexPath = "/data/index"

// flipTables inverts the first byte of every table of the index, so a second call repairs them.
func (f *sectorFixture) flipTables() {
	for _, path := range f.listFiles("/data/index") {
		if strings.HasSuffix(path, ".sst") {
			flipByte(f.t, f.disk, path, 0)
		}
	}
}

// requireRetainedIndex checks for the first index once all that needs no catch-up is removed.
func (f *sectorFixture) requireRetainedIndex(expected bool) {
	f.t.Helper()
	requireNoError(f.t, f.store.AcknowledgeRebuild())
	f.store.retired.ReleaseConfirmed()
	paths := f.listFiles(retainedIndexPath)
	hasTable := slices.ContainsFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".sst") })
	if isErased := f.store.RetryErasure(); hasTable != expected || isErased == expected {
		f.t.Fatalf("the retained files are %v and RetryErasure = %t, expected a retained index: %t", paths, isErased, expected)
	}
}

// newPrunedFixture returns a store whose index has the only copy of key1.
func newPrunedFixture(t *testing.T) (*sectorFixture, *switchedDisk) {
	f, disk := newSwitchedFixture(t)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	f.store.pruneAll()
	return f, disk
}

func TestIndexWithHolesIsKeptUntilItsValuesAreCarried(t *testing.T) {
	t.Parallel()
	for name, addHole := range map[string]func(*sectorFixture){
		"prune": func(f *sectorFixture) { f.store.pruneAll() },
		"released file": func(f *sectorFixture) {
			requireNoError(f.t, f.store.ReleaseOldestFile(Prefix{End: f.store.View().End, Heads: f.store.View().Heads}))
		},
		"snapshot": func(f *sectorFixture) {
			f.store.close()
			requireNoError(f.t, f.disk.RemoveAll("/data"))
			f.store.open()
			f.store.installPrefix(f.history, len(f.history.blocks))
		},
		"earlier release": func(f *sectorFixture) {
			f.store.pruneAll()
			requireNoError(f.t, f.disk.RemoveAll("/data/control"))
			f.store.reopen()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newSwitchedFixture(t)
			f.receive(100)
			requireNoError(t, f.store.flushToIndex())
			addHole(f)
			f.store.close()
			for _, path := range []string{catalogPath, catalogPath + ".copy"} {
				flipByte(t, f.disk, path, 20)
			}
			f.store.open()
			f.requireRetainedIndex(true)
			f.store.deliver(f.history.blocks[:1], 1)
			f.store.carry()
			f.store.requireState(f.history.mergeBlocks(makeSet(f.history.blocks)))
			if f.requireRetainedIndex(false); f.store.GetLoss() != (Loss{}) {
				t.Errorf("GetLoss = %+v, expected none", f.store.GetLoss())
			}
		})
	}
}

func TestTabletRetainsADamagedIndexUntilItsHeadsAreConfirmed(t *testing.T) {
	f, _ := newPrunedFixture(t)
	earlierHeads := ListRefs(f.store.View().Heads)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	f.store.pruneAll()
	heads := ListRefs(f.store.View().Heads)
	f.store.close()
	f.flipTables()
	if f.store.open(); !f.store.IsRebuilt() {
		t.Fatal("IsRebuilt = false, expected a rebuild")
	}
	requireNoError(t, f.store.rebuildIndex())
	f.store.reopen()
	f.store.retired.ConfirmHeads(earlierHeads)
	f.requireRetainedIndex(true)
	f.store.retired.ConfirmHeads(heads)
	f.requireRetainedIndex(false)
}

func TestIndexWithUnsavedHeadsIsNeverConfirmed(t *testing.T) {
	f, disk := newPrunedFixture(t)
	earlierHeads := ListRefs(f.store.View().Heads)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	disk.injectError(errorfs.OpFileWriteAt, "control/stores", syscall.ENOSPC)
	f.store.pruneAll()
	f.store.close()
	f.flipTables()
	f.store.open()
	f.store.retired.ConfirmHeads(earlierHeads)
	f.requireRetainedIndex(true)
	f.store.deliver(f.history.blocks, 1)
	f.store.carry()
	f.requireRetainedIndex(false)
}

// The peer that has confirmed the holes may be discarding its own index.
func TestRebuildRetainsAPrunedIndexUntilASecondConfirmation(t *testing.T) {
	f, _ := newPrunedFixture(t)
	heads := ListRefs(f.store.View().Heads)
	requireNoError(t, f.store.rebuildIndex())
	f.requireRetainedIndex(true)
	f.store.retired.ConfirmHeads(heads)
	f.requireRetainedIndex(false)
}

func TestValuesOfARetainedIndexAreSalvaged(t *testing.T) {
	f, _ := newPrunedFixture(t)
	marker := f.drawValue(32)
	requireNoError(t, errors.Join(f.store.PutSettings(Setting{Name: "marker", Value: marker}), f.store.Checkpoint()))
	f.store.close()
	// This table has the checkpoint, and no version or value.
	flipByte(t, f.disk, f.listFilesWith(marker, "/data/index")[0], 0)
	f.store.open()
	f.requireRetainedIndex(true)
	f.store.deliver(f.history.blocks[:1], 1)
	requireNoError(t, errors.Join(f.store.Sync(), f.store.tryCarry()))
	f.store.requireVersionCount("key1", 1)
	f.requireRetainedIndex(false)
}

func TestIndexOfAnEarlierReleaseIsRetainedAtItsFirstStart(t *testing.T) {
	for role, isRelay := range map[string]bool{"tablet": false, "relay": true} {
		t.Run(role, func(t *testing.T) {
			f, _ := newPrunedFixture(t)
			f.store.close()
			f.removeFilesOfThisRelease()
			f.flipTables()
			f.store.options.IsRelay = isRelay
			f.store.open()
			f.requireRetainedIndex(true)
		})
	}
}

func TestLoadedIndexWithoutHolesIsNotRetained(t *testing.T) {
	f, _ := newSwitchedFixture(t)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	f.store.close()
	f.flipTables()
	if f.store.open(); !f.store.IsRebuilt() {
		t.Fatal("IsRebuilt = false, expected a rebuild")
	}
	f.requireRetainedIndex(false)
}

func TestHoleHeadsAreSavedOnceTheDiskHasSpace(t *testing.T) {
	f, disk := newPrunedFixture(t)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	disk.injectError(errorfs.OpFileWriteAt, "control/stores", syscall.ENOSPC)
	f.store.pruneAll()
	heads := ListRefs(f.store.View().Heads)
	disk.intercept.Store(nil)
	f.store.reopen()
	f.store.close()
	f.flipTables()
	f.store.open()
	f.requireRetainedIndex(true)
	f.store.retired.ConfirmHeads(heads)
	f.requireRetainedIndex(false)
}

func TestUnmergedWriteIsUnconfirmedAfterAPrunedRebuild(t *testing.T) {
	f, _ := newPrunedFixture(t)
	f.put(100)
	f.store.close()
	f.flipTables()
	f.store.open()
	if count := f.store.View().Replication.UnreplicatedCount; count != 1 || !f.store.NeedsCarry() {
		t.Fatalf("CountUnconfirmed = %d and NeedsCarry = %t, expected 1 and true", count, f.store.NeedsCarry())
	}
}

func TestUnreadableIndexOfAnEarlierReleaseIsKept(t *testing.T) {
	f, disk := newPrunedFixture(t)
	f.store.close()
	f.removeFilesOfThisRelease()
	requireNoError(t, f.store.options.FS.RemoveAll("/data/FORMAT"))
	disk.failDirectory("/data/index")
	f.store.open()
	f.store.deliver(f.history.blocks[:1], 1)
	f.store.carry()
	f.requireRetainedIndex(true)
	disk.intercept.Store(nil)
	f.store.carry()
	f.requireRetainedIndex(false)
	f.store.requireVersionCount("key1", 1)
}

// removeFilesOfThisRelease makes the closed store look like one of an earlier release.
func (f *sectorFixture) removeFilesOfThisRelease() {
	for _, path := range control.ListPaths(f.disk, "/data/control", "stores") {
		requireNoError(f.t, f.disk.Remove(path))
	}
}

func TestIndexOfAnEarlierReleaseIsRemovedOnlyIfItsLogHasEveryValue(t *testing.T) {
	t.Parallel()
	histories := map[string]func(*sectorFixture){
		"whole log": func(*sectorFixture) {},
		"prune":     func(f *sectorFixture) { f.store.pruneAll() },
		"released file": func(f *sectorFixture) {
			requireNoError(f.t, f.store.ReleaseOldestFile(Prefix{End: f.store.View().End, Heads: f.store.View().Heads}))
		},
		"snapshot after the last block": func(f *sectorFixture) {
			operation := block.Operation{Key: []byte("installed"), Value: []byte("value")}
			f.history.add(f.t, block.Block{Time: 3, Operations: []block.Operation{operation}}, f.history.blocks[len(f.history.blocks)-1].hash)
			f.store.installPrefix(f.history, len(f.history.blocks))
		},
		"destroyed last block": func(f *sectorFixture) {
			names := f.listFiles("/data/log")
			f.receive(100)
			requireNoError(f.t, f.store.flushToIndex())
			for _, name := range f.listFiles("/data/log") {
				if !slices.Contains(names, name) {
					requireNoError(f.t, f.disk.Remove(name))
				}
			}
		},
	}
	for historyName, change := range histories {
		for _, damage := range []string{"catalog", "checkpoint"} {
			t.Run(historyName+"/"+damage, func(t *testing.T) {
				f, _ := newSwitchedFixture(t)
				f.receive(100)
				requireNoError(t, f.store.flushToIndex())
				change(f)
				marker := f.drawValue(32)
				requireNoError(t, errors.Join(f.store.PutSettings(Setting{Name: "marker", Value: marker}), f.store.Checkpoint()))
				f.store.close()
				f.removeFilesOfThisRelease()
				paths := []string{"/data/index/CATALOG", "/data/index/CATALOG.copy"}
				if damage == "checkpoint" {
					paths = f.listFilesWith(marker, "/data/index")
				}
				for _, path := range paths {
					flipByte(t, f.disk, path, 0)
				}
				if f.store.open(); !f.store.IsRebuilt() {
					t.Fatal("IsRebuilt = false, expected a rebuild")
				}
				f.requireRetainedIndex(historyName != "whole log")
			})
		}
	}
}

func TestIntactValuesOfARetainedIndexAreCarried(t *testing.T) {
	f, _ := newSwitchedFixture(t)
	const keyCount, damagedNumber = 9, 5
	expected := make(map[string][]byte)
	for number := 1; number <= keyCount; number++ {
		f.receive(20 << 10) // Each value has its own table block.
		expected[fmt.Sprint("key", number)] = f.history.blocks[number].Operations[0].Value
	}
	requireNoError(t, f.store.flushToIndex())
	f.store.pruneAll()
	marker := f.drawValue(32)
	requireNoError(t, errors.Join(f.store.PutSettings(Setting{Name: "marker", Value: marker}), f.store.Checkpoint()))
	f.store.close()
	for _, damaged := range [][]byte{marker, expected[fmt.Sprint("key", damagedNumber)][100:132]} {
		path := f.listFilesWith(damaged, "/data/index")[0]
		content, err := fileutil.ReadFile(f.disk, path)
		requireNoError(t, err)
		flipByte(t, f.disk, path, int64(bytes.Index(content, damaged)))
	}
	delete(expected, fmt.Sprint("key", damagedNumber))
	f.store.open()
	f.store.deliver(f.history.blocks[:2], 1)
	requireNoError(t, f.store.Sync())
	newer := makePut("key2", "newer")
	requireNoError(t, f.store.Write(newer))
	f.requireRetainedIndex(true)
	f.store.carry()
	// Neither the merged value nor the damaged one gets a carrier.
	if carriedCount := f.store.View().End - newer.Position - 1; carriedCount != keyCount-2 {
		t.Errorf("%d blocks are carried, expected %d", carriedCount, keyCount-2)
	}
	f.store.requireVersionCount(fmt.Sprint("key", damagedNumber), 0)
	// The carried values must survive a power loss, since the retired index is gone.
	f.requireRetainedIndex(false)
	f.disk = cloneDurably(t, f.disk)
	f.store = openTestStore(t, makeTestOptions(f.disk, 1000))
	for key, value := range expected {
		live, err := f.store.FindVersions([]byte(key))
		if requireNoError(t, err); len(live) != 1 && key != "key2" || key == "key2" && (len(live) != 2 || live[0].Version != newer.Version) {
			t.Fatalf("key %q has the versions %v, expected the retained one, and for key2 the later write as the winner", key, live)
		}
		if content, err := f.store.ReadContent([]byte(key), live[len(live)-1]); !bytes.Equal(content.Value, value) || err != nil {
			t.Errorf("the oldest version of key %q has %d bytes and the error %v, expected the retained value", key, len(content.Value), err)
		}
	}
	end := f.store.View().End
	if f.store.carry(); f.store.View().End != end {
		t.Errorf("the log ends at %d after a second call, expected %d", f.store.View().End, end)
	}
	if f.requireRetainedIndex(false); f.store.GetLoss().LostCount == 0 {
		t.Error("LostCount = 0 without the damaged value")
	}
}

func TestRemoteBlocksAboveARetainedIndexAreCarried(t *testing.T) {
	f, _ := newPrunedFixture(t)
	f.receive(100)
	remote := f.history.blocks[len(f.history.blocks)-1]
	f.put(100)
	own := f.history.blocks[len(f.history.blocks)-1]
	f.store.close()
	f.flipTables()
	f.store.open()
	f.store.deliver(f.history.blocks[:1], 1)
	requireNoError(t, errors.Join(f.store.Sync(), f.store.tryCarry()))
	f.store.reopen()
	f.store.requireCarried(f.history, blockSet{remote.hash: true, own.hash: true})
}

func TestAuthorOfACarriedDeleteReturnsWithTheReadsOfItsTable(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s, author := f.store, fmt.Sprintf("%x", f.drawValue(12))
	requireNoError(t, s.Write(&Write{Author: author, Now: testTime, Operations: []Operation{{Key: []byte("deleted"), Deleted: true}}}))
	s.confirmBelow(s.View().End, true)
	requireNoError(t, errors.Join(s.journal.Erase(s.journal.GetProgress().RelayNumber), s.flushToIndex()))
	s.pruneAll()
	requireNoError(t, s.Checkpoint())
	tables := f.listFilesWith([]byte(author), "/data/index")
	disk.injectReadErrors(func(path string, _ int64) bool { return slices.Contains(tables, path) })
	requireNoError(t, s.rebuildIndex())
	s.deliver(f.history.blocks[:1], 1)
	peer := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	for _, expected := range []string{"", author} {
		s.carry()
		for position := peer.View().End; position < s.View().End; position = peer.View().End {
			source, err := s.ReadPack(position, mergelog.DecodeValues)
			requireNoError(t, err)
			_, err = peer.Ingest(source.Pack, nil, testTime)
			requireNoError(t, errors.Join(err, peer.Sync()))
		}
		for _, replica := range []*testStore{s, peer} {
			replica.requireVersionCount("deleted", 1)
			live, _ := replica.FindVersions([]byte("deleted"))
			if content, err := replica.ReadContent([]byte("deleted"), live[0]); string(content.Author) != expected || err != nil {
				t.Fatalf("the delete has the author %q and the error %v, expected %q", content.Author, err, expected)
			}
		}
		disk.intercept.Store(nil)
	}
	s.requireRetiredFiles(false)
}
