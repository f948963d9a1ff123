package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/pack"
)

// batchSize is the most blocks that are carried before the interruption.
const batchSize = 512

// interruptReissue returns a restarted store that has carried only a part of writeCount writes, and has pruned those carriers.
// The index of a write is its value, and getKey returns its key. All writes have the same clock, so a repeated key gets a raised time.
func interruptReissue(t *testing.T, writeCount int, getKey func(index int) string) *testStore {
	t.Helper()
	s, _ := interruptReissueWithBlocks(t, writeCount, getKey)
	return s
}

// interruptReissueWithBlocks is interruptReissue, and also returns the pruned blocks.
func interruptReissueWithBlocks(t *testing.T, writeCount int, getKey func(index int) string) (*testStore, []*testBlock) {
	t.Helper()
	f, _ := newSwitchedFixture(t)
	s := f.store
	f.put(100)
	var writes []*Write
	for i := range writeCount {
		writes = append(writes, makePut(getKey(i), fmt.Sprint(i)))
	}
	requireNoError(t, s.Write(writes...))
	s.close()
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
	s.open()
	firstPosition, isFirst := s.LatestEnd(), true
	requireNoError(t, s.journal.VisitPacks(0, func(p *pack.Pack) error {
		carriers, err := p.ListCarriers(func(index int) bool { return index < batchSize })
		if err == nil && isFirst && len(carriers) > 0 {
			isFirst = false
			_, err = (&successor{Store: s.Store}).commitCarriers(carriers)
		}
		return err
	}))
	if count := s.LatestEnd() - firstPosition; count == 0 || count >= uint64(writeCount) {
		t.Fatalf("%d blocks are carried, expected a part of %d", count, writeCount)
	}
	requireNoError(t, s.Sync())
	blocks := slices.Concat(f.history.blocks[:1], s.copyLog(f.history, firstPosition))
	s.pruneAll()
	if prunedEnd := s.View().GetPrunedEnd(); prunedEnd != s.LatestEnd() {
		t.Fatalf("the pruned prefix ends at %d, expected %d", prunedEnd, s.LatestEnd())
	}
	s.reopen()
	return s, blocks
}

func TestResumedReissueSkipsPrunedReissues(t *testing.T) {
	const writeCount = batchSize + 10
	s := interruptReissue(t, writeCount, func(index int) string { return fmt.Sprint(index) })
	edit := makePut("0", "edited")
	edit.Author = "other"
	requireNoError(t, errors.Join(s.Write(edit), s.tryCarry()))
	for i := range writeCount {
		s.requireVersionCount(fmt.Sprint(i), 1)
	}
}

func TestResumedReissueSupersedesAPrunedReissueWithARaisedTime(t *testing.T) {
	const writeCount = batchSize + 10
	s := interruptReissue(t, writeCount, func(index int) string { return fmt.Sprint(index % 100) })
	s.carry()
	for i := writeCount - 100; i < writeCount; i++ {
		key := fmt.Sprint(i % 100)
		s.requireVersionCount(key, 1)
		live, err := s.FindVersions([]byte(key))
		requireNoError(t, err)
		if content, err := s.ReadContent([]byte(key), live[0]); err != nil || string(content.Value) != fmt.Sprint(i) {
			t.Fatalf("the key %q has the value %q and the error %v, expected %d", key, content.Value, err, i)
		}
	}
}

// resumeReissueAfterRebuild returns the number of live versions of a key that was reissued and then edited. The store has
// rebuilt its index before it resumes the reissue, and has the earlier reissues only as state. It has lost removedPaths.
func resumeReissueAfterRebuild(t *testing.T, removedPaths ...string) (versionCount int) {
	t.Helper()
	const writeCount = batchSize + 10
	s, blocks := interruptReissueWithBlocks(t, writeCount, func(index int) string { return fmt.Sprint(index) })
	s.close()
	for _, path := range removedPaths {
		requireNoError(t, s.options.FS.RemoveAll(path))
	}
	s.open()
	s.deliver(blocks, 100)
	s.settle()
	s.pruneAll()
	edit := makePut("0", "edited")
	edit.Author = "other"
	requireNoError(t, errors.Join(s.Write(edit), s.tryCarry()))
	for i := 1; i < writeCount; i++ {
		s.requireVersionCount(fmt.Sprint(i), 1)
	}
	live, err := s.FindVersions([]byte("0"))
	requireNoError(t, err)
	return len(live)
}

func TestResumedReissueSkipsPrunedReissuesAfterARebuild(t *testing.T) {
	if versionCount := resumeReissueAfterRebuild(t, "/data/store-1/index"); versionCount != 1 {
		t.Errorf("the edited key has %d live versions, expected 1", versionCount)
	}
}

// A power loss follows the carriers, and another device supersedes one before the retired store is read again.
func TestResumedCarryDoesNotReviveASupersededWrite(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	requireNoError(t, f.store.Checkpoint())
	requireNoError(t, errors.Join(f.store.Write(makePut("key", "value")), f.store.Sync()))
	f.disk = cloneDurably(t, f.disk)
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
	requireNoError(t, f.disk.RemoveAll("/data/index"))
	s := openTestStore(t, makeTestOptions(f.disk, 1000))
	s.requireVersionCount("key", 0)
	requireNoError(t, s.journal.VisitPacks(0, func(p *pack.Pack) error {
		_, err := (&successor{Store: s.Store}).Carry(p)
		return err
	}))
	requireNoError(t, s.Sync())
	s = openTestStore(t, makeTestOptions(cloneDurably(t, f.disk), 1000))
	s.requireVersionCount("key", 1)
	if !s.NeedsCarry() {
		t.Fatal("NeedsCarry = false after the power loss, expected a second attempt")
	}
	foreign := makePut("key", "foreign")
	foreign.Author = "other"
	requireNoError(t, errors.Join(s.Write(foreign), s.tryCarry(), s.Sync()))
	if live, err := s.FindVersions([]byte("key")); err != nil || len(live) != 1 || live[0].Version != foreign.Version {
		t.Errorf("versions after the second attempt = %v, %v, expected only the later write", live, err)
	}
}

func TestWritesStayUnreplicatedThroughRepeatedRebuilds(t *testing.T) {
	f := newSectorFixture(t)
	s := f.store
	f.receive(20 << 10)
	f.put(100, 100, 100)
	s.confirmBelow(3, false)
	s.close()
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
	s.open()
	s.deliver(f.history.blocks[1:2], 1)
	for generation := uint64(1); generation <= 3; generation++ {
		s.carry()
		s.settle()
		if view := s.View(); s.generation != generation || view.End != 5 || view.Replication.CountUnreplicated() != 2 || view.Replication.ReplicatedEnd > 3 {
			t.Fatalf("store %d has %d blocks and the replication %+v, expected store %d with 5, of which the last 2 are unreplicated", s.generation, view.End, view.Replication, generation)
		}
		s.close()
		requireNoError(t, f.disk.RemoveAll(fmt.Sprintf("/data/store-%d/index", generation)))
		s.open()
	}
}
