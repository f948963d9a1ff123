package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

// repackAndEvict runs a checkpoint that must repack, and then evicts the current writer from the outbox.
func (f *sectorFixture) repackAndEvict() {
	s := f.store
	requireNoError(f.t, s.Checkpoint())
	names, err := s.files.List()
	if slices.Sort(names); err != nil || !strings.HasSuffix(names[0], ".log") || !strings.HasSuffix(names[1], ".pack") {
		f.t.Fatalf("the log has the files %v and the error %v, expected a segment and a pack file", names, err)
	}
	for range 20 {
		s.reopen()
		requireNoError(f.t, s.Write(makePut("shift", "started")))
		s.confirmBelow(s.View().End, true)
	}
	requireNoError(f.t, s.Checkpoint())
}

func TestRebuildFindsTheLastBlockOfAnEvictedWriter(t *testing.T) {
	f := newSectorFixture(t)
	s := f.store
	f.put(10)
	f.receive(900 << 10)
	s.confirmBelow(2, true)
	requireNoError(t, s.Checkpoint())
	f.put(slices.Repeat([]int{10}, 50)...)
	s.confirmBelow(s.View().End, true)
	last := f.history.blocks[len(f.history.blocks)-1].getRef()
	f.repackAndEvict()
	requireNoError(t, s.rebuildIndex())
	if entry, found, err := s.FindOwnEntry(last.Dot.Writer); err != nil || !found || entry.Last != last {
		t.Errorf("FindOwnEntry = %v, %t, %v, expected the last block %v", entry.Last.Dot, found, err, last.Dot)
	}
}

// Store format 2 has reissued the write without a truncation, and a hole hides the reissue from the rebuilt log.
func TestRebuildDoesNotRepeatAReissueWithoutATruncation(t *testing.T) {
	f := newSectorFixture(t)
	s, h := f.store, f.history
	f.receive(10)
	requireNoError(t, s.Checkpoint())
	s.pruneAll()
	destroyed, original := f.drawValue(100), makePut("key", "open")
	requireNoError(t, errors.Join(s.Write(makePut("photo", string(destroyed))), s.Write(original)))
	operation := block.Operation{Key: []byte("key"), Value: []byte("open")}
	reissued := h.add(t, block.Block{Time: original.Version.Time, Author: []byte(s.options.Author), Operations: []block.Operation{operation}}, h.blocks[1].hash)
	operation.Value, operation.Supersedes = []byte("done"), []block.Version{reissued.GetVersion(0, &reissued.hash)}
	h.add(t, block.Block{Time: reissued.Time + 1, Author: []byte("office"), Operations: []block.Operation{operation}}, reissued.hash)
	s.deliver(h.blocks[2:], 1)
	s.close()
	f.destroyEverywhere(destroyed[:32], 0)
	requireNoError(t, f.disk.RemoveAll("/data/index"))
	s.open()
	s.deliver(h.blocks, 1)
	s.settle()
	requireNoError(t, s.Checkpoint())
	s.pruneAll()
	requireNoError(t, s.CarryOrphans(true))
	s.requireVersionCount("key", 1)
	if hasUnmerged, err := s.HasUnmergedWrites(); s.GetLoss() != (Loss{}) || hasUnmerged || err != nil {
		t.Errorf("loss = %+v and HasUnmergedWrites = %t, %v, expected no loss and false", s.GetLoss(), hasUnmerged, err)
	}
}

// rebuildWithDamagedPack damages the repacked record of last, the last block of an evicted writer, and returns that writer's entry after a rebuild.
func rebuildWithDamagedPack(t *testing.T, damagesHeader bool) (entry OutboxEntry, last block.Ref) {
	f := newSectorFixture(t)
	s := f.store
	f.put(10)
	f.receive(900 << 10)
	s.confirmBelow(2, true)
	requireNoError(t, s.Checkpoint())
	f.put(slices.Repeat([]int{10}, 50)...)
	destroyed := f.drawValue(1000)
	requireNoError(t, s.Write(makePut("signature", string(destroyed))))
	s.confirmBelow(s.View().End, true)
	last = s.View().Replication.Outbox[0].Last
	f.repackAndEvict()
	s.close()
	marker := destroyed[500:524]
	if damagesHeader {
		marker = last.ID[:]
	}
	f.destroyEverywhere(marker, 0)
	requireNoError(t, f.disk.RemoveAll("/data/index"))
	s.open()
	if isMerged, err := s.IsMerged(last); isMerged || err != nil {
		t.Fatalf("IsMerged of the destroyed block = %t, %v, expected false", isMerged, err)
	}
	entry, found, err := s.FindOwnEntry(last.Dot.Writer)
	if err != nil || !found || !s.NeedsProofByHash(entry) {
		t.Fatalf("FindOwnEntry = %v, %t, %v, expected an entry above which a count needs a proof", entry.Last.Dot, found, err)
	}
	return entry, last
}

func TestRebuildFindsTheLastBlockOfAnEvictedWriterInADamagedPack(t *testing.T) {
	if entry, last := rebuildWithDamagedPack(t, false); entry.Last != last {
		t.Errorf("the entry ends at %v, expected %v", entry.Last.Dot, last.Dot)
	}
}

// A pruned peer's count then exceeds the entry without a proof, which marks a false fork.
func TestKnownFaultDamagedPackHeaderHidesTheLastBlock(t *testing.T) {
	if entry, last := rebuildWithDamagedPack(t, true); entry.Last == last {
		t.Errorf("the entry ends at the last block %v, expected the known fault of an earlier one", last.Dot)
	}
}
