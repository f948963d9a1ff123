package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// eraseLog prunes the whole log, and runs an erasure.
func (s *testStore) eraseLog() {
	s.t.Helper()
	end, err := s.EndLogFile()
	requireNoError(s.t, err)
	prefix, err := s.ProposePruneBelow(end)
	for more := prefix.End > 0; more && err == nil; {
		more, err = s.Prune(prefix)
	}
	var progress Erasure
	for more := true; more && err == nil; {
		more, err = s.Erase(s.t.Context(), &progress)
	}
	requireNoError(s.t, err)
	if names, err := s.files.List(); len(names) > 0 || err != nil {
		s.t.Fatalf("the log has the files %v (%v), expected none", names, err)
	}
}

// countIndexedBlocks counts the blocks of the packs in one key space of the index.
func (s *testStore) countIndexedBlocks(prefix byte) (blockCount int) {
	s.t.Helper()
	requireNoError(s.t, s.index.Visit([]byte{prefix}, func(_, encoded []byte) error {
		reader := codec.NewReader(encoded)
		blockCount += pack.ReadHeader(reader).Len()
		return reader.Err()
	}))
	return blockCount
}

func TestErasureRemovesFills(t *testing.T) {
	t.Parallel()
	// Without a later block, the hole stays as it is, and its fill does not become obsolete.
	for _, holeLength := range []int{40, 60} {
		h := newHistory(t).extend(t, rand.New(rand.NewPCG(1, 2)), 60)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 500))
		s.installPrefix(h, holeLength)
		s.deliver(h.blocks[holeLength:], 7)
		s.fillFrom(h.blocks[:holeLength], 7)
		requireNoError(t, s.Checkpoint())
		if count := s.countIndexedBlocks(keyspace.FilledPack); count != holeLength {
			t.Fatalf("%d blocks are filled, expected %d", count, holeLength)
		}
		s.eraseLog()
		if count := s.countIndexedBlocks(keyspace.FilledPack); count != 0 {
			t.Fatalf("%d blocks of a hole of %d are filled after the erasure, expected 0", count, holeLength)
		}
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	}
}

func TestErasureKeepsOnlyTheUnmergedBlocksOfAStagedPack(t *testing.T) {
	t.Parallel()
	h, s := newHistory(t), openTestStore(t, makeTestOptions(vfs.NewMem(), 500))
	add := func(key string, parents ...block.Hash) *testBlock {
		operations := []block.Operation{{Key: []byte(key), Value: []byte("value")}}
		return h.add(t, block.Block{Time: uint64(2 + len(h.blocks)), Author: []byte("remote"), Operations: operations}, parents...)
	}
	genesis := h.blocks[0]
	early, late := add(testKeys[0], genesis.hash), add(testKeys[1], genesis.hash)
	merged := add(testKeys[2], early.hash)
	waiting := add(testKeys[3], merged.hash, late.hash)
	s.deliver([]*testBlock{genesis}, 1)
	s.deliver([]*testBlock{merged, waiting}, 2)
	s.deliver([]*testBlock{early}, 1)
	s.settle()
	s.eraseLog()
	if count := s.countIndexedBlocks(keyspace.StagedPack); count != 1 || s.View().StagedCount != 1 {
		t.Fatalf("the staged packs have %d blocks, and %d are staged, expected 1", count, s.View().StagedCount)
	}
	s.reopen()
	s.deliver([]*testBlock{late}, 1)
	s.settle()
	s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	s.requireVerified()
}

func (f *sectorFixture) listFilesWith(content []byte, directory string) []string {
	return slices.DeleteFunc(f.listFiles(directory), func(path string) bool {
		stored, err := fileutil.ReadFile(f.disk, path)
		return err != nil || !bytes.Contains(stored, content)
	})
}

func TestErasureZeroesTheSalvagedRecordsOfAnUnreadableFile(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.put(100, 100)
	disk.retireWithoutJournal(s, 2)
	s.carry()
	s.confirmBelow(s.View().End, true)
	s.eraseLog()
	if paths := f.listFilesWith(f.history.blocks[1].Operations[0].Value, "/data/log"); len(paths) > 0 {
		t.Fatalf("the salvaged value is still in %v", paths)
	}
	if s.RetryErasure() {
		t.Fatal("RetryErasure = true although a record is unreadable")
	}
	disk.intercept.Store(nil)
	s.carry()
	if s.requireVersionCount("key2", 1); !s.RetryErasure() {
		t.Fatal("RetryErasure = false after the file became readable")
	}
}

func TestFailedRemovalOfATableIsRetried(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	for range 2 {
		f.put(100)
		requireNoError(t, s.flushToIndex())
	}
	failedPaths := make(chan string, 100)
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpRemove || !strings.HasSuffix(operation.Path, ".sst") || strings.Contains(operation.Path, "-") {
			return nil
		}
		select {
		case failedPaths <- operation.Path:
		default:
		}
		return syscall.EIO
	}))
	_, err := s.index.Compact(t.Context(), nil)
	requireNoError(t, err)
	path := <-failedPaths
	disk.intercept.Store(nil)
	f.put(100)
	requireNoError(t, s.flushToIndex())
	if paths := f.listFiles("/data/index"); slices.Contains(paths, path) || !s.RetryErasure() {
		t.Fatalf("the index has the files %v, expected that %s is removed", paths, path)
	}
}
