package sim

import (
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// addTestWrite adds a block that writes "key" at time, and descends from all earlier ones.
func (m *model) addTestWrite(time uint64, dot block.Dot, shown *shownVersions) *modelBlock {
	operations := []store.Operation{{Key: []byte("key"), Version: block.Version{Time: time}}}
	added := &modelBlock{submission: submission{operations: operations, shown: shown}, Link: block.Link{Dot: dot}, index: uint(len(m.blocks))}
	added.history = bitset.New(added.index).SetAll()
	m.findUnseenWrites(added)
	added.history.Set(added.index)
	m.blocks, m.writers["key"] = append(m.blocks, added), append(m.writers["key"], added)
	return added
}

func TestWriteMayMissAVersionOnlyUnderAHiddenFork(t *testing.T) {
	withHole := &store.View{}
	withHole.Holes = []store.Hole{{}}
	for name, test := range map[string]struct {
		view                *store.View
		isHidden, isAllowed bool
	}{
		"hidden fork":    {withHole, true, true},
		"no hidden fork": {withHole, false, false},
		"no hole":        {&store.View{}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, m := newWorld(1, nil), newModel()
			w.model = m
			common := m.addTestWrite(1, block.Dot{Writer: 7, Sequence: 1}, nil)
			forked := m.addTestWrite(2, block.Dot{Writer: 7, Sequence: 2}, nil)
			if m.twins = []twinBlocks{{forked, {history: common.history}}}; test.isHidden {
				m.hiddenForks = store.Forks{common.Dot}
			}
			shown := &shownVersions{test.view, map[string][]store.Entry{"key": {{Version: common.operations[0].Version}}}}
			misled := m.addTestWrite(3, block.Dot{Writer: 8, Sequence: 1}, shown)
			if w.checkUnseenWrites(); (w.err == nil) != test.isAllowed {
				t.Fatalf("checkUnseenWrites failed with %v, expected success = %t", w.err, test.isAllowed)
			}
			if live := m.findLiveWrites("key", misled.history); !slices.Equal(live, []*modelBlock{misled, forked}) {
				t.Errorf("%d writes are live, expected the misled one and the one that it has not seen", len(live))
			}
			later := m.addTestWrite(4, block.Dot{Writer: 9, Sequence: 1}, nil)
			if live := m.findLiveWrites("key", later.history); !slices.Equal(live, []*modelBlock{later}) {
				t.Errorf("%d writes are live, expected only the later one", len(live))
			}
		})
	}
}
