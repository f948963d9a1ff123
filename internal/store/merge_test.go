package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

// pickBlocks returns a random subset of a random window of blocks, in topological order.
func pickBlocks(random *rand.Rand, blocks []*testBlock) []*testBlock {
	first := random.IntN(len(blocks))
	picked := []*testBlock{blocks[first]}
	for _, b := range blocks[first+1 : min(len(blocks), first+1+random.IntN(30))] {
		if random.IntN(5) > 0 {
			picked = append(picked, b)
		}
	}
	return picked
}

func TestAnyDeliveryMatchesTheModel(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, random *rand.Rand) {
		h, disk := generateHistory(t, random, 20+random.IntN(300)), vfs.NewCrashableMem()
		s, stored := openTestStore(t, makeTestOptions(disk, 20+random.IntN(600))), make(blockSet)
		for len(stored) < len(h.blocks) {
			candidates := h.blocks
			if random.IntN(3) > 0 {
				candidates = slices.DeleteFunc(slices.Clone(candidates), func(b *testBlock) bool { return stored[b.hash] })
				candidates = candidates[:1+random.IntN(len(candidates))]
			}
			picked, storedCount := pickBlocks(random, candidates), len(stored)
			maps.Copy(stored, makeSet(picked))
			result, err := s.Ingest(buildPack(t, picked), nil, testTime)
			if requireNoError(t, err); result.Merged+result.Staged != len(stored)-storedCount || result.Merged+result.Staged+result.Duplicates != len(picked) {
				t.Fatalf("Ingest = %+v, expected %d new blocks of %d", result, len(stored)-storedCount, len(picked))
			}
			switch random.IntN(10) {
			case 0:
				requireNoError(t, s.Sync())
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				fallthrough
			case 1:
				s.options = makeTestOptions(disk, 20+random.IntN(600))
				s.options.CacheBytes = 1 << random.IntN(21)
				s.reopen()
			case 2:
				requireNoError(t, s.Checkpoint())
			case 3, 4:
				_, err := s.Maintain()
				requireNoError(t, err)
			case 5:
				s.settle()
				s.requireStored(h, stored)
			case 6:
				first := s.LatestEnd()
				if first > 0 {
					requireNoError(t, s.Write(makePut(testKeys[random.IntN(len(testKeys))], "local")))
					maps.Copy(stored, makeSet(s.copyLog(h, first)))
				}
			}
		}
		s.settle()
		s.requireStored(h, stored)
		s.requireVerified()
		if s.isSalvaged() {
			t.Fatal("a restart salvaged an undamaged log")
		}
	})
}

func TestScanKeepsItsViewWhileWritesGoOn(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		h := generateHistory(t, random, 300)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 20+random.IntN(300)))
		type scan struct {
			scanner          *Scanner
			actual, expected modelState
		}
		var scans []scan
		bounds := append([]string{"", "", "", "a/", "b/", "b/\xff", "\xff", "aa"}, testKeys...)
		for end := 0; end < len(h.blocks); {
			next := min(len(h.blocks), end+1+random.IntN(15))
			s.deliver(h.blocks[end:next], 1+random.IntN(8))
			if end = next; random.IntN(2) == 0 {
				s.settle()
			}
			prefix, startAfter := bounds[random.IntN(len(bounds))], bounds[random.IntN(len(bounds))]
			scanner, err := s.NewScanner([]byte(prefix), []byte(startAfter))
			requireNoError(t, err)
			expected := h.mergeBlocks(makeSet(h.blocks[:end]))
			maps.DeleteFunc(expected, func(key string, _ []modelVersion) bool { return !strings.HasPrefix(key, prefix) || key <= startAfter })
			scans = append(scans, scan{scanner, make(modelState), expected})
			for _, open := range scans {
				scanKeys(t, open.scanner, open.actual, random.IntN(2))
			}
		}
		for _, open := range scans {
			scanKeys(t, open.scanner, open.actual, len(testKeys))
			requireEqualStates(t, open.actual, open.expected)
			requireNoError(t, open.scanner.Close())
		}
	})
}

func TestWriteJoinsMoreHeadsThanOneBlockCanLink(t *testing.T) {
	t.Parallel()
	for _, headCount := range []int{block.MaxParents, block.MaxParents + 1, 3 * block.MaxParents, 5000} {
		h := newHistory(t)
		for i := range headCount {
			h.add(t, block.Block{Time: uint64(2 + i), Operations: []block.Operation{{Key: []byte("a")}}}, h.blocks[0].hash)
		}
		reversed := slices.Clone(h.blocks)
		slices.Reverse(reversed[1:])
		for _, blocks := range [][]*testBlock{slices.Clone(h.blocks), reversed} {
			s := openTestStore(t, makeTestOptions(vfs.NewMem(), 500))
			s.deliver(blocks, 100)
			requireNoError(t, s.Write(makePut("a", "resolved")))
			written := s.copyLog(h, 0)
			s.reopen()
			s.requireStored(h, makeSet(written))
			if live, _ := s.FindVersions([]byte("a")); len(s.View().Heads) != 1 || len(live) != 1 {
				t.Fatalf("%d heads and %d versions after a write on %d heads, expected one of each", len(s.View().Heads), len(live), headCount)
			}
			s.requireWriterChains(written)
		}
	}
}

// This is the one test with the store's goroutines and Pebble's compactions.
func TestConcurrentWritesReadsAndBackups(t *testing.T) {
	t.Parallel()
	options := makeTestOptions(vfs.NewMem(), 200)
	options.Manual = false
	s := openTestStore(t, options)
	requireNoError(t, s.Write(&Write{Now: testTime}))
	var group sync.WaitGroup
	for _, key := range testKeys {
		group.Go(func() {
			for i := range 120 {
				write := makePut(key, fmt.Sprint(i))
				err := s.Write(write)
				live, readError := s.FindVersions([]byte(key))
				if err = errors.Join(err, readError); err != nil || len(live) != 1 || live[0].Version != write.Version {
					t.Errorf("versions of %q = %v, %v, expected the write %v", key, live, err, write.Version)
					return
				}
			}
		})
	}
	defer group.Wait()
	for range 5 {
		s.requireVerified()
		end := s.View().End
		backup, err := s.StartBackup()
		requireNoError(t, err)
		var archive strings.Builder
		requireNoError(t, errors.Join(backup.WriteArchive(&archive), backup.Close()))
		disk := vfs.NewCrashableMem()
		requireNoError(t, Restore(disk, "/data", strings.NewReader(archive.String())))
		restored := openTestStore(t, makeTestOptions(disk.CrashClone(vfs.CrashCloneCfg{}), 200))
		if restored.requireVerified(); restored.View().End < end || restored.isSalvaged() {
			t.Fatalf("the backup has %d blocks, expected at least %d without a salvage", restored.View().End, end)
		}
	}
	group.Wait()
	s.reopen()
	h := &history{byHash: make(map[block.Hash]*testBlock)}
	s.requireStored(h, makeSet(s.copyLog(h, 0)))
}

// requireWriterChains checks that no dot among blocks is repeated, and that each descends from its writer's previous one.
func (s *testStore) requireWriterChains(blocks []*testBlock) {
	s.t.Helper()
	// counts has, for each block, the highest sequence number of each writer among itself and its ancestors.
	counts, dots := make(map[block.Hash]map[block.Writer]uint64), make(map[block.Dot]bool)
	for _, b := range blocks {
		own := make(map[block.Writer]uint64)
		for _, parent := range b.parents {
			for writer, count := range counts[parent] {
				own[writer] = max(own[writer], count)
			}
		}
		if dots[b.Dot] || own[b.Dot.Writer]+1 != b.Dot.Sequence {
			s.t.Fatalf("dot %s is repeated or follows sequence number %d", b.Dot, own[b.Dot.Writer])
		}
		own[b.Dot.Writer], counts[b.hash], dots[b.Dot] = b.Dot.Sequence, own, true
	}
}
