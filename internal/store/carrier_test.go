package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store/state"
)

func (s *testStore) carryBlocks(blocks ...*testBlock) {
	s.t.Helper()
	var carriers []*block.Block
	for _, b := range blocks {
		if carrier := b.MakeCarrier(&b.hash); carrier != nil {
			carriers = append(carriers, carrier)
		}
	}
	requireNoError(s.t, s.commitDurably(func() error { return s.commitAboveHeads(carriers...) }))
}

// The carriers come in any order and repeat, and some repeat blocks that have merged as themselves.
func TestCarriersGiveTheStateOfTheirOriginals(t *testing.T) {
	runSeeds(t, 48, func(t *testing.T, random *rand.Rand) {
		h := generateHistory(t, random, 120)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 50+random.IntN(2000)))
		s.deliver(h.blocks[:1+random.IntN(len(h.blocks))], 10)
		carried := slices.Concat(h.blocks, h.blocks[:random.IntN(len(h.blocks))])
		if random.IntN(4) > 0 {
			random.Shuffle(len(carried), func(i, j int) { carried[i], carried[j] = carried[j], carried[i] })
		}
		for chunk := range slices.Chunk(carried, 1+random.IntN(40)) {
			switch s.carryBlocks(chunk...); random.IntN(8) {
			case 0:
				s.reopen()
			case 1:
				requireNoError(t, s.flushToIndex())
			}
		}
		expected := h.mergeBlocks(makeSet(h.blocks))
		s.requireState(expected)
		if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount > 0 {
			t.Fatalf("Verify = %+v, %v, expected no problem", result, err)
		}
		requireNoError(t, s.flushToIndex())
		s.pruneAll()
		s.reopen()
		s.requireState(expected)
		if valueCount, versionCount := s.countIndexKeys('v'), s.countIndexKeys('s'); valueCount != versionCount {
			t.Errorf("the index has %d values for %d live versions", valueCount, versionCount)
		}
	})
}

// The carriers of later writes have superseded some of the versions when the originals arrive.
func TestOriginalsAfterTheirCarriersReviveNothing(t *testing.T) {
	runSeeds(t, 32, func(t *testing.T, random *rand.Rand) {
		h := generateHistory(t, random, 120)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 50+random.IntN(2000)))
		s.deliver(h.blocks[:1], 1)
		carriedCount := 1 + random.IntN(len(h.blocks))
		s.carryBlocks(h.blocks[:carriedCount]...)
		for end := 1; end < len(h.blocks); {
			switch random.IntN(4) {
			case 0:
				s.reopen()
			case 1:
				requireNoError(t, s.flushToIndex())
			}
			first := end
			end = min(len(h.blocks), first+1+random.IntN(30))
			s.deliver(h.blocks[first:end], 10)
			s.settle()
			s.requireState(h.mergeBlocks(makeSet(h.blocks[:max(end, carriedCount)])))
		}
		s.requireVerified()
		requireNoError(t, s.flushToIndex())
		s.pruneAll()
		if valueCount, versionCount := s.countIndexKeys('v'), s.countIndexKeys('s'); valueCount != versionCount {
			t.Errorf("the index has %d values for %d live versions", valueCount, versionCount)
		}
	})
}

func (s *testStore) countIndexKeys(prefix byte) (count int) {
	s.t.Helper()
	requireNoError(s.t, s.index.Visit([]byte{prefix}, func(_, _ []byte) error {
		count++
		return nil
	}))
	return count
}

func TestUnverifiableCountConfirmsNothingAndCarriesTheWrites(t *testing.T) {
	for _, count := range []uint64{2, 4, 9} {
		for _, isPruned := range []bool{false, true} {
			s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
			requireNoError(t, s.Write(&Write{Now: testTime}))
			writes := []*Write{makePut("a", "1"), makePut("b", "2"), makePut("c", "3")}
			if requireNoError(t, errors.Join(s.Write(writes...), s.flushToIndex())); isPruned {
				s.pruneAll()
			}
			// Only the state has the writes then.
			if isPruned && count > 2 {
				requireNoError(t, s.journal.Erase(4))
			}
			original := s.View().Replication.Last
			unverifiable, err := s.Confirm(makeHolder(true), []journal.Count{{Last: block.Dot{Writer: original.Dot.Writer, Sequence: count}, Check: 1}})
			requireNoError(t, errors.Join(err, s.CarryUnverifiable(unverifiable), s.CarryUnverifiable(unverifiable)))
			_, err = s.Confirm(makeHolder(true), []journal.Count{journal.MakeCount(original)})
			last := s.View().Replication.Last
			if number := s.View().Replication.PeerNumber; number > 0 || err != nil {
				t.Fatalf("Confirm = %v with the number %d, expected no confirmation", err, number)
			}
			if last.Dot.Writer == original.Dot.Writer || last.Dot.Sequence != uint64(len(writes))+1 {
				t.Fatalf("the last block is %v, expected the one after %d carriers of a new writer", last, len(writes))
			}
			for _, write := range writes {
				live, err := s.FindVersions(write.Operations[0].Key)
				if err != nil || len(live) != 1 || live[0].Version != write.Version || live[0].Dot.Writer != last.Dot.Writer || live[0].Origin != write.Dot {
					t.Errorf("FindVersions = %+v, %v, expected the version %s from a carrier of %s", live, err, write.Version, write.Dot)
				}
			}
		}
	}
}

// overwriteAndForget supersedes the live versions of key, and then forgets their names.
func (s *testStore) overwriteAndForget(key string) {
	s.t.Helper()
	for range 2 * state.KeptNameCount {
		requireNoError(s.t, s.Write(makePut(key, "later")))
	}
	s.pruneAll()
	_, err := s.ForgetSuperseded(nil)
	requireNoError(s.t, err)
}

// The first carrier cannot be decided, and adds a false conflict. That is no evidence against the count of its successor.
func TestCarriedFormat1VersionRevivesNoSuccessor(t *testing.T) {
	for _, isOneCommit := range []bool{false, true} {
		h := newHistory(t)
		first := h.addUnchanged(t, block.Block{Time: 1, Operations: []block.Operation{{Key: []byte("key"), Value: []byte("first")}}}, h.blocks[0].hash)
		overwrite := block.Operation{Key: []byte("key"), Value: []byte("second"), Supersedes: []block.Version{first.GetVersion(0, &first.hash)}}
		second := h.addUnchanged(t, block.Block{Dot: block.Dot{Writer: 1 << 40, Sequence: 1}, Time: 2, Operations: []block.Operation{overwrite}}, first.hash)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
		s.deliver(h.blocks, 1)
		if s.overwriteAndForget("key"); isOneCommit {
			s.carryBlocks(first, second)
		} else {
			s.carryBlocks(first)
			s.carryBlocks(second)
		}
		s.requireVersionCount("key", 1)
	}
}

// The migration's carrier has left no record of its version, since the original had merged.
func TestUnverifiableCountRevivesNoFormat1Version(t *testing.T) {
	h := newHistory(t)
	original := h.addUnchanged(t, block.Block{Time: 1, Operations: []block.Operation{{Key: []byte("key")}, {Key: []byte("live")}}}, h.blocks[0].hash)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 1)
	s.carryBlocks(original)
	writer := s.View().Replication.Last.Dot.Writer
	s.reopen()
	s.overwriteAndForget("key")
	requireNoError(t, s.CarryUnverifiable(journal.Span{Writer: writer, First: 1, Last: 1}))
	s.requireVersionCount("key", 1)
	if live, err := s.FindVersions([]byte("live")); len(live) != 1 || live[0].Dot.Writer == writer || err != nil {
		t.Errorf("FindVersions = %+v, %v, expected one version from a carrier of a new writer", live, err)
	}
}

// limitedDisk reports availableBytes.
type limitedDisk struct {
	vfs.FS
	availableBytes uint64
}

func (d *limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.availableBytes}, nil
}

func TestDiskWithoutRoomForAllCarriersCarriesTheLiveVersions(t *testing.T) {
	disk := &limitedDisk{vfs.NewMem(), 1 << 30}
	s := openTestStore(t, makeTestOptions(disk, 1000))
	requireNoError(t, s.Write(&Write{Now: testTime}))
	for range 100 {
		requireNoError(t, s.Write(makePut("key", "value")))
	}
	writer := s.View().Replication.Last.Dot.Writer
	disk.availableBytes -= uint64(s.MeasureSpace().CountBytesAbove(SpaceCritical) - 2000)
	s.MeasureSpace()
	requireNoError(t, s.CarryUnverifiable(journal.Span{Writer: writer, First: 1}))
	if last := s.View().Replication.Last.Dot; last.Writer == writer || last.Sequence != 2 {
		t.Errorf("the last block is %v, expected the one after one carrier of a new writer", last)
	}
}
