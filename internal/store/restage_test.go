package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// testContext is a peer's whole context.
type testContext map[block.Writer]ContextEntry

func (c testContext) Find(writer block.Writer) (ContextEntry, error) { return c[writer], nil }

func (c testContext) Visit(visit func(ContextEntry) error) (err error) {
	for _, writer := range slices.Sorted(maps.Keys(c)) {
		err = errors.Join(err, visit(c[writer]))
	}
	return err
}

// describeSnapshot takes a set of format 2 blocks that is closed under ancestors. It also returns their dots by hash prefix.
func (h *history) describeSnapshot(contained blockSet) (Snapshot, map[uint64]block.Dot) {
	context, heads, dots := make(testContext), h.findTips(contained), make(map[uint64]block.Dot)
	snapshot := Snapshot{Genesis: h.blocks[0].hash, Context: context, SharedHeads: contained}
	for _, b := range h.blocks {
		if hashPrefix := b.hash.ID().HashPrefix(); contained[b.hash] {
			context[b.Dot.Writer], dots[hashPrefix] = causal.NewEntry(b.Dot, hashPrefix, 0), b.Dot
		}
		if heads[b.hash] {
			snapshot.Heads = append(snapshot.Heads, b.getLink())
		}
	}
	return snapshot, dots
}

// prepareSnapshot returns the installation of an argument of describeSnapshot.
func (s *testStore) prepareSnapshot(h *history, contained blockSet) *Installation {
	snapshot, dots := h.describeSnapshot(contained)
	installation, err := s.StartInstallation(snapshot)
	requireNoError(s.t, err)
	state := h.mergeBlocks(contained)
	for _, key := range slices.Sorted(maps.Keys(state)) {
		for _, v := range slices.Backward(state[key]) {
			content := &Content{Author: []byte(v.author), Value: []byte(v.value)}
			version := SnapshotVersion{Key: []byte(key), Version: v.version, Dot: dots[v.version.HashPrefix], Deleted: v.deleted, Content: content}
			if v.version == state[key][0].version {
				version.Names = h.listNames(contained, key)
			}
			requireNoError(s.t, installation.Add(version))
		}
	}
	return installation
}

// Each block outside the snapshot is delivered exactly once, before or after the installation.
func TestInstallKeepsStagedBlocksAboveTheSnapshot(t *testing.T) {
	const snapshotEnd = 120
	runSeeds(t, 60, func(t *testing.T, random *rand.Rand) {
		h := newHistory(t).extend(t, random, 200)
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

		_, err := s.prepareSnapshot(h, makeSet(h.blocks[:snapshotEnd])).Commit()
		requireNoError(t, err)
		if random.IntN(2) == 0 {
			s.reopen()
		}
		if s.settle(); s.CountStagedSkipped() != stagedSkippedCount {
			t.Fatalf("CountStagedSkipped = %d, expected %d", s.CountStagedSkipped(), stagedSkippedCount)
		}
		s.requireFrontier(h, stored)
		merged := h.findMergeable(stored)
		for _, b := range h.blocks {
			if isStaged, err := s.isStaged(b.hash.ID()); err != nil || isStaged != (stored[b.hash] && !merged[b.hash]) {
				t.Fatalf("isStaged(%s) = %v, %v, expected the opposite", b.hash, isStaged, err)
			}
		}

		for _, b := range slices.DeleteFunc(slices.Clone(h.blocks), func(b *testBlock) bool { return stored[b.hash] }) {
			s.deliver([]*testBlock{b}, 1)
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

func TestInstallRefusesBlocksMergedAfterItsStart(t *testing.T) {
	h := newHistory(t).extend(t, rand.New(rand.NewPCG(1, 0)), 100)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 0))
	s.deliver(slices.Concat(h.blocks[:1], h.blocks[90:]), 5)
	installation := s.prepareSnapshot(h, makeSet(h.blocks[:80]))
	s.deliver(h.blocks[1:2], 1)
	if _, err := installation.Commit(); !errors.Is(err, ErrSnapshotOutdated) {
		t.Fatalf("Commit = %v, expected ErrSnapshotOutdated", err)
	}
	s.settle()
	s.requireStored(h, makeSet(slices.Concat(h.blocks[:2], h.blocks[90:])))
}

// listNames returns the names of the versions of key that the blocks of contained have superseded.
func (h *history) listNames(contained blockSet, key string) *NameSet {
	var names []Name
	for _, b := range h.blocks {
		for _, operation := range b.Operations {
			for i := 0; contained[b.hash] && string(operation.Key) == key && i < len(operation.Supersedes); i++ {
				names = append(names, MakeName(operation.Supersedes[i]))
			}
		}
	}
	slices.SortFunc(names, Name.Compare)
	return &NameSet{Names: slices.Compact(names)}
}
