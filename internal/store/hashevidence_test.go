package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
)

// purgeAndCollect deletes key, purges its tombstone, and removes the marker and the names.
func (s *testStore) purgeAndCollect(key string) {
	s.t.Helper()
	requireNoError(s.t, s.Write(&Write{Author: "local", Now: testTime, Operations: []Operation{{Key: []byte(key), Deleted: true}}}))
	requireNoError(s.t, s.Write(&Write{Author: "local", Now: testTime, Operations: []Operation{{Key: []byte(key), Deleted: true, Purged: true}}}))
	requireNoError(s.t, s.CollectMarkers(Prefix{End: s.View().End, Heads: s.View().Heads}))
	_, err := s.ForgetSuperseded(nil)
	requireNoError(s.t, err)
}

// The store has every block, so it knows that its count of the dot stands for another one. Each version has a carrier of its own.
func TestStoreWithAllHistoryKeepsACarriedWriteOfAClone(t *testing.T) {
	h, dot := newHistory(t), block.Dot{Writer: 7, Sequence: 1}
	merged := h.addKeyedBlock(t, dot, "purged", h.blocks[0].hash)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 1)
	s.purgeAndCollect("purged")
	cloned := h.addUnchanged(t, block.Block{Time: 2, Dot: dot, Operations: []block.Operation{{Key: []byte("first")}, {Key: []byte("second")}}}, h.blocks[0].hash)
	for index, operation := range cloned.Operations {
		carrier := cloned.MakeCarrier(&cloned.hash)
		carrier.Operations = cloned.Operations[index : index+1]
		requireNoError(t, s.commitDurably(func() error { return s.commitAboveHeads(carrier) }))
		s.requireVersionCount(string(operation.Key), 1)
	}
	s.carryBlocks(merged)
	s.requireVersionCount("purged", 0)
}

// A floor from a peer's snapshot covers a version of a clone, which the store has never merged.
func TestFloorOfAStoreWithAllHistoryRemovesNoConflict(t *testing.T) {
	h, dot := newHistory(t), block.Dot{Writer: 7, Sequence: 1}
	h.addKeyedBlock(t, dot, "other", h.blocks[0].hash)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 1)
	requireNoError(t, s.Write(makePut("key", "later")))
	requireNoError(t, s.PutNames([]KeyNames{{[]byte("key"), NameSet{Floor: Name{Time: 100}}}}))
	s.carryBlocks(h.addKeyedBlock(t, dot, "key", h.blocks[0].hash))
	s.requireVersionCount("key", 2)
}

// No context counts the dot of a lost block. The store that repeats its own carrier has purged the version since.
func TestRepeatedCarrierOfALostBlockRevivesNoPurgedValue(t *testing.T) {
	h := newHistory(t)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 1)
	s.carryBlocks(h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "key", h.blocks[0].hash))
	writer := s.View().Replication.Last.Dot.Writer
	s.reopen()
	s.purgeAndCollect("key")
	first := s.View().End
	requireNoError(t, s.CarryUnverifiable(journal.Span{Writer: writer, First: 1, Last: 1}))
	for position := first; position < s.View().End; position++ {
		source, err := s.ReadPack(position, DecodeKeys)
		if requireNoError(t, err); source.Blocks[position-source.First].IsCarrier() && !source.Blocks[position-source.First].Origin.IsAncestor {
			t.Error("a carrier repeats the purged version, which a peer without the first carrier would add")
		}
	}
}

// The original merges after the carrier that supersedes it, and after the checkpoint of that name.
func TestReadsOmitAVersionThatMergesAfterItsName(t *testing.T) {
	h := newHistory(t)
	original := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "key", h.blocks[0].hash)
	overwrite := block.Operation{Key: []byte("key"), Value: []byte("later"), Supersedes: []block.Version{original.GetVersion(0, &original.hash)}}
	later := h.addUnchanged(t, block.Block{Dot: block.Dot{Writer: 8, Sequence: 1}, Time: 3, Operations: []block.Operation{overwrite}}, original.hash)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks[:1], 1)
	s.carryBlocks(later)
	requireNoError(t, s.flushToIndex())
	s.deliver([]*testBlock{original}, 1)
	expected := h.mergeBlocks(makeSet(h.blocks))
	s.requireState(expected)
	requireNoError(t, s.flushToIndex())
	s.requireState(expected)
	s.requireVerified()
}

// Suspend replaces the iterator from which a scan clones its reader of names.
func TestSuspendedScannerReadsConflictsAndOmitsNamedVersions(t *testing.T) {
	h := newHistory(t)
	keys := []string{"first", "second"}
	var named []KeyNames
	for keyIndex, key := range keys {
		for writerIndex := range 3 {
			h.addKeyedBlock(t, block.Dot{Writer: block.Writer(7 + 3*keyIndex + writerIndex), Sequence: 1}, key, h.blocks[0].hash)
		}
	}
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 1)
	for _, key := range keys {
		live, err := s.FindVersions([]byte(key))
		requireNoError(t, err)
		named = append(named, KeyNames{[]byte(key), NameSet{Names: []Name{MakeName(live[2].Version)}}})
	}
	requireNoError(t, s.PutNames(named))
	scanner, err := s.NewScanner(nil, nil)
	requireNoError(t, err)
	defer func() { requireNoError(t, scanner.Close()) }()
	for _, expected := range keys {
		for range 2 { // Pebble reuses the closed iterator within the first call.
			requireNoError(t, scanner.Suspend())
			scanner.Resume()
		}
		if key, live, err := scanner.Next(); err != nil || string(key) != expected || len(live) != 2 {
			t.Fatalf("Next = %q with %d versions and the error %v, expected %q with 2", key, len(live), err, expected)
		}
	}
}
