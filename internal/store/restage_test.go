package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/staging"
)

// completeCoverage returns the coverage for a snapshot on top of the genesis block, and its number of queries.
func (s *testStore) completeCoverage(querySize int, isContained func(block.ID) bool) (*StagedCoverage, int) {
	coverage := s.NewStagedCoverage(1)
	for queryCount := 0; ; queryCount++ {
		ids, err := coverage.NextQuery(querySize)
		if requireNoError(s.t, err); len(ids) == 0 {
			return coverage, queryCount
		}
		var answers []bool
		for _, id := range ids {
			answers = append(answers, isContained(id))
		}
		coverage.Answer(answers)
	}
}

// prepareSnapshot returns the installation and the coverage of the first blockCount blocks of h.
func (s *testStore) prepareSnapshot(h *history, blockCount, querySize int) (*Installation, *StagedCoverage) {
	contained, ids := makeSet(h.blocks[:blockCount]), make(map[block.ID]bool)
	for hash := range contained {
		ids[hash.ID()] = true
	}
	snapshot := Snapshot{Genesis: h.blocks[0].hash, Heads: slices.Collect(maps.Keys(h.findTips(contained))), BlockCount: uint64(blockCount), BaseEnd: 1}
	for _, b := range s.copyLog(h, 1) {
		snapshot.Contains = append(snapshot.Contains, contained[b.hash])
	}
	installation, err := s.StartInstallation(snapshot)
	requireNoError(s.t, err)
	state := h.mergeBlocks(contained)
	for _, key := range slices.Sorted(maps.Keys(state)) {
		added := KeyState{Key: []byte(key)}
		for _, v := range slices.Backward(state[key]) {
			added.Versions = append(added.Versions, SnapshotVersion{v.version, v.deleted, &Content{Author: []byte(v.author), Value: []byte(v.value)}})
		}
		requireNoError(s.t, installation.Add(added))
	}
	coverage, _ := s.completeCoverage(querySize, func(id block.ID) bool { return ids[id] })
	return installation, coverage
}

// Each block outside the snapshot is delivered exactly once, before or after the installation.
func TestInstallKeepsStagedBlocksAboveTheSnapshot(t *testing.T) {
	const snapshotEnd = 120
	runSeeds(t, 60, func(t *testing.T, random *rand.Rand) {
		h := generateHistory(t, random, 200)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 200))
		s.deliver(h.blocks[:20], 20)
		stored := makeSet(h.blocks[:snapshotEnd])
		packs := slices.Collect(slices.Chunk(h.blocks[40:snapshotEnd-10+random.IntN(90)], 1+random.IntN(25)))
		for _, index := range random.Perm(len(packs))[random.IntN(3):] {
			s.deliver(packs[index], len(packs[index]))
			maps.Copy(stored, makeSet(packs[index]))
		}
		s.deliver(h.blocks[20:36], 20) // Some staged packs merge in part.
		s.settle()
		var stagedSkippedCount uint64
		for _, b := range h.blocks[:snapshotEnd] {
			isStaged, err := s.isStaged(b.hash.ID())
			if requireNoError(t, err); isStaged {
				stagedSkippedCount++
			}
		}

		installation, coverage := s.prepareSnapshot(h, snapshotEnd, 1+random.IntN(8))
		result, err := installation.Commit(coverage)
		if requireNoError(t, err); result.StagedSkippedCount != stagedSkippedCount {
			t.Fatalf("StagedSkippedCount = %d, expected %d", result.StagedSkippedCount, stagedSkippedCount)
		}
		if random.IntN(2) == 0 {
			s.reopen()
		}
		s.settle()
		s.requireFrontier(h, stored)
		merged := h.findMergeable(stored)
		for _, b := range h.blocks {
			if isStaged, err := s.isStaged(b.hash.ID()); err != nil || isStaged != (stored[b.hash] && !merged[b.hash]) {
				t.Fatalf("isStaged(%s) = %v, %v, expected the opposite", b.hash, isStaged, err)
			}
		}

		pruned := makeSet(h.blocks[:snapshotEnd])
		for _, b := range slices.DeleteFunc(slices.Clone(h.blocks), func(b *testBlock) bool { return stored[b.hash] }) {
			for _, parent := range b.parents {
				if pruned[parent] {
					requireNoError(t, s.MarkPruned([]block.ID{parent.ID()}))
				}
			}
			_, err := s.IngestAbove(snapshotEnd, buildPack(t, []*testBlock{b}), nil, testTime)
			requireNoError(t, err)
		}
		s.settle()
		s.requireFrontier(h, makeSet(h.blocks))
		s.requireVerified()
		requireNoError(t, s.Checkpoint())
		for _, prefix := range []byte{keyspace.Missing, keyspace.StagedTip, keyspace.StagedState, keyspace.StagedPack, keyspace.StagedBlock} {
			requireNoError(t, s.index.Visit([]byte{prefix}, func(key, _ []byte) error { return fmt.Errorf("the index still has the staging key %q", key) }))
		}
	})
}

func TestInstallRefusesBlocksStagedAfterTheCoverage(t *testing.T) {
	h := generateHistory(t, rand.New(rand.NewPCG(1, 0)), 100)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 0))
	s.deliver(slices.Concat(h.blocks[:1], h.blocks[90:]), 5)
	installation, coverage := s.prepareSnapshot(h, 80, 100)
	s.deliver(h.blocks[50:51], 1)
	if _, err := installation.Commit(coverage); !errors.Is(err, ErrSnapshotOutdated) {
		t.Fatalf("Commit = %v, expected ErrSnapshotOutdated", err)
	}
	s.requireStored(h, makeSet(slices.Concat(h.blocks[:1], h.blocks[50:51], h.blocks[90:])))
}

// stageChain stages a chain above one missing block. The returned snapshot contains its first containedCount blocks.
// Each block's time is chosen so that one bit of its hash gives isContained, which then needs no memory.
func (s *testStore) stageChain(blockCount, containedCount int) (_ Snapshot, isContained func(block.ID) bool) {
	isContained = func(id block.ID) bool { return id[0]&1 == 1 }
	previous := newHistory(s.t).blocks[0]
	s.deliver([]*testBlock{previous}, 1)
	snapshot := Snapshot{Genesis: previous.hash, BlockCount: uint64(2 + containedCount), BaseEnd: 1}
	var encoder block.Encoder
	var pending []*testBlock
	for index := range blockCount + 1 {
		operations := []block.Operation{{Key: fmt.Append(nil, "key/", index), Value: fmt.Append(nil, previous.hash[:])}}
		b := &testBlock{Block: block.Block{Time: previous.Time, Author: []byte("writer"), Operations: operations}, parents: []block.Hash{previous.hash}}
		for b.Time == previous.Time || isContained(b.hash.ID()) != (index <= containedCount) {
			var err error
			b.Time++
			b.hash, err = encoder.HashWithParents(&b.Block, b.parents)
			requireNoError(s.t, err)
		}
		if previous = b; index == containedCount {
			snapshot.Heads = []block.Hash{b.hash}
		}
		if index > 0 {
			pending = append(pending, b)
		}
		if len(pending) == 1000 || index == blockCount {
			s.deliver(pending, len(pending))
			pending = nil
		}
	}
	return snapshot, isContained
}

func TestCoverageOfALongChainTakesFewQueries(t *testing.T) {
	t.Parallel()
	const blockCount, containedCount = 3 * staging.CoverageWindowEntries, 3*staging.CoverageWindowEntries/2 + 1
	s := openTestStore(t, Options{FS: vfs.NewMem(), Directory: "/data", Manual: true})
	snapshot, isContained := s.stageChain(blockCount, containedCount)
	coverage, queryCount := s.completeCoverage(1024, isContained)
	installation, err := s.StartInstallation(snapshot)
	requireNoError(t, err)
	result, err := installation.Commit(coverage)
	if requireNoError(t, err); queryCount > 3 || result.StagedSkippedCount != containedCount {
		t.Fatalf("%d queries found %d contained blocks, expected at most 3 and %d", queryCount, result.StagedSkippedCount, containedCount)
	}
	if s.settle(); s.View().End != 2+blockCount || s.View().StagedCount != 0 {
		t.Fatalf("%d blocks are merged and %d staged, expected %d and 0", s.View().End, s.View().StagedCount, 2+blockCount)
	}
}

// measurePeakHeap returns the largest live heap during run, in bytes.
func measurePeakHeap(run func()) uint64 {
	runtime.GC()
	result := make(chan uint64)
	go func() {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for peak := uint64(0); ; {
			metrics.Read(samples)
			peak = max(peak, samples[0].Value.Uint64())
			select {
			case result <- peak:
				return
			case <-time.After(time.Millisecond):
			}
		}
	}()
	run()
	return <-result
}

func BenchmarkInstallWithStagedBlocks(b *testing.B) {
	const blockCount = 2_000_000
	for _, containedCount := range []int{0, blockCount / 2, blockCount - 1, blockCount} {
		b.Run(fmt.Sprint("contained=", containedCount), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				s := openTestStore(b, Options{Directory: b.TempDir(), Manual: true})
				snapshot, isContained := s.stageChain(blockCount, containedCount)
				installation, err := s.StartInstallation(snapshot)
				requireNoError(b, errors.Join(err, s.Checkpoint()))
				b.StartTimer()
				b.ReportMetric(float64(measurePeakHeap(func() {
					coverage, queryCount := s.completeCoverage(1024, isContained)
					_, err = installation.Commit(coverage)
					b.ReportMetric(float64(queryCount), "queries")
				}))/(1<<20), "live-heap-MiB")
				b.StopTimer()
				requireNoError(b, err)
				s.close()
			}
		})
	}
}
