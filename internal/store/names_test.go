package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/state"
)

func (s *testStore) readNewestNames(key string) NameSet {
	pin, err := s.NewPin()
	requireNoError(s.t, err)
	defer pin.Close()
	reader, err := pin.NewNameReader()
	requireNoError(s.t, err)
	set := reader.ReadNewest([]byte(key))
	requireNoError(s.t, reader.Close())
	return set
}

func (s *testStore) requireSuperseded(key string, version block.Version, origin block.Dot, expected bool) {
	s.t.Helper()
	if actual, err := s.IsSuperseded([]byte(key), version, origin); actual != expected || err != nil {
		s.t.Fatalf("IsSuperseded(%q, %s, %s) = %t, %v, expected %t", key, version, origin, actual, err, expected)
	}
}

func TestMergeKeepsTheNamesOfSupersededVersions(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		h := generateHistory(t, random, 200)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 16<<random.IntN(10)))
		s.deliver(h.blocks, 1+random.IntN(20))
		if s.settle(); random.IntN(2) == 0 {
			s.reopen()
		}
		expected := make(map[string][]Name)
		for _, b := range h.blocks {
			for _, operation := range b.Operations {
				for _, version := range operation.Supersedes {
					s.requireSuperseded(string(operation.Key), version, block.Dot{}, true)
					expected[string(operation.Key)] = append(expected[string(operation.Key)], MakeName(version))
				}
			}
		}
		for key, live := range h.mergeBlocks(makeSet(h.blocks)) {
			for _, entry := range live {
				s.requireSuperseded(key, entry.version, block.Dot{}, false)
			}
			newest := NameSet{Names: slices.Compact(slices.SortedFunc(slices.Values(expected[key]), Name.Compare))}
			if excessCount := len(newest.Names) - state.KeptNameCount; excessCount > 0 {
				newest = NameSet{Names: newest.Names[excessCount:], Floor: newest.Names[excessCount-1]}
			}
			if actual := s.readNewestNames(key); !slices.Equal(actual.Names, newest.Names) || actual.Floor != newest.Floor {
				t.Fatalf("key %q has the names %v, expected %v", key, actual, newest)
			}
		}
	})
}

func TestFloorSupersedesOnlyCountedVersions(t *testing.T) {
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1024))
	write := makePut("key", "value")
	requireNoError(t, s.Write(&Write{Author: "founder", Now: testTime}, write))
	older, uncounted := block.Version{Time: 500}, block.Dot{Writer: write.Dot.Writer, Sequence: write.Dot.Sequence + 1}
	s.requireSuperseded("key", older, write.Dot, false)

	key, names := []byte("key"), make([]Name, 300)
	for i := range names {
		names[i].Time = uint64(900 - i)
	}
	requireNoError(t, s.PutNames([]KeyNames{{key, NameSet{Floor: MakeName(older)}}, {key, NameSet{Names: names}}}))
	requireNoError(t, s.PutNames([]KeyNames{{key, NameSet{Floor: Name{Time: 1}}}}))
	s.requireSuperseded("key", older, write.Dot, false) // The store has every block, and none with that version.
	s.pruneAll()
	s.reopen()
	s.requireSuperseded("key", older, write.Dot, true)
	s.requireSuperseded("key", older, uncounted, false)
	s.requireSuperseded("key", older, block.Dot{}, false)
	s.requireSuperseded("key", block.Version{Time: 501}, write.Dot, false)
	s.requireSuperseded("key", block.Version{Time: 601}, uncounted, true)
	if newest := s.readNewestNames("key"); len(newest.Names) != state.KeptNameCount || newest.Floor.Time != 900-state.KeptNameCount {
		t.Errorf("the newest names are %v, expected the last %d of the times up to 900", newest, state.KeptNameCount)
	}
}
