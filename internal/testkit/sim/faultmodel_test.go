package sim

import (
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

const clonedWriter, otherWriter = 7, 8

// addTestWrite adds a child of parent, which may be nil, that writes "key" at time and supersedes the versions that are live in parent.
func (m *model) addTestWrite(time uint64, dot block.Dot, parent *modelBlock) *modelBlock {
	operation := store.Operation{Key: []byte("key"), Version: block.Version{Time: time}}
	added := &modelBlock{Link: block.Link{Dot: dot}, index: uint(len(m.blocks)), history: &bitset.BitSet{}}
	if added.operations = []store.Operation{operation}; parent != nil {
		added.history = parent.history.Clone()
	}
	content := &block.Block{Operations: []block.Operation{{Key: operation.Key, Supersedes: m.getKey("key").listLive(added.history)}}}
	added.history.Set(added.index)
	m.recordDoubtfulBlocks(added)
	m.addOperations(added, content)
	m.blocks = append(m.blocks, added)
	return added
}

func TestOnlyBlocksThatACountCanSkipAreDoubtful(t *testing.T) {
	m := newModel()
	m.forkableWriters = []block.Writer{clonedWriter}
	common := m.addTestWrite(1, block.Dot{Writer: clonedWriter, Sequence: 1}, nil)
	short := m.addTestWrite(2, block.Dot{Writer: clonedWriter, Sequence: 2}, common)
	ancestor := m.addTestWrite(3, block.Dot{Writer: otherWriter, Sequence: 1}, common)
	twin := m.addTestWrite(4, block.Dot{Writer: clonedWriter, Sequence: 2}, ancestor)
	m.addTestWrite(5, block.Dot{Writer: clonedWriter, Sequence: 3}, twin)
	if actual, expected := slices.Collect(m.doubtful.EachSet()), []uint{short.index, ancestor.index, twin.index}; !slices.Equal(actual, expected) {
		t.Errorf("the doubtful blocks are %v, expected %v", actual, expected)
	}
}

func TestVersionMayBeLostOrReturnOnlyWithinTheLimits(t *testing.T) {
	for name, test := range map[string]struct {
		laterCount           uint64
		isDoubtful, isWinner bool
		isFormat1            bool
		purgeTimeLimit       uint64
		mayBeLost, mayReturn bool
	}{
		"trustworthy dot":            {laterCount: 100, purgeTimeLimit: 100},
		"kept name":                  {laterCount: keptNameCount, isDoubtful: true},
		"forgotten name":             {laterCount: keptNameCount + 1, isDoubtful: true, mayBeLost: true, mayReturn: true},
		"forgotten name of format 1": {laterCount: keptNameCount + 1, isDoubtful: true, isFormat1: true, mayReturn: true},
		"winner":                     {laterCount: 100, isDoubtful: true, isWinner: true},
		"earlier purged tombstone":   {laterCount: 1, isDoubtful: true, purgeTimeLimit: 1},
		"later purge of another key": {laterCount: 1, isDoubtful: true, isWinner: true, purgeTimeLimit: 2, mayBeLost: true},
	} {
		m := newModel()
		last := m.addTestWrite(1, block.Dot{Writer: clonedWriter, Sequence: 1}, nil)
		for index := range test.laterCount {
			last = m.addTestWrite(2+index, block.Dot{Writer: otherWriter, Sequence: 1 + index}, last)
		}
		m.purges = []*modelBlock{{purgeRecord: purgeRecord{purgeTimeLimit: test.purgeTimeLimit}}}
		v, doubtful, shown := m.getKey("key").versions[0], new(bitset.BitSet).SetTo(0, test.isDoubtful), []block.Version{last.operations[0].Version}
		if m.miscounted.SetTo(0, test.isDoubtful && !test.isFormat1); test.isWinner {
			shown = nil
		}
		if mayBeLost, mayReturn := m.mayBeLost(v, shown, doubtful), m.mayReturn(v, append(shown, v.Version), doubtful); mayBeLost != test.mayBeLost || mayReturn != test.mayReturn {
			t.Errorf("%s: mayBeLost = %v and mayReturn = %v, expected %v and %v", name, mayBeLost, mayReturn, test.mayBeLost, test.mayReturn)
		}
	}
}

func TestRepeatedDeleteNeedsAPurgedVersionThatMayReturn(t *testing.T) {
	for name, test := range map[string]struct {
		time                                        uint64
		isDoubtful, isPurged, isValid, isConcurrent bool
	}{
		"miscounted delete":          {time: 2, isDoubtful: true, isPurged: true, isValid: true},
		"no fault":                   {time: 2, isPurged: true},
		"no purge":                   {time: 2, isDoubtful: true},
		"later time":                 {time: 3, isDoubtful: true, isPurged: true},
		"delete that is no ancestor": {time: 2, isDoubtful: true, isPurged: true, isConcurrent: true},
	} {
		m := newModel()
		value := m.addTestWrite(1, block.Dot{Writer: otherWriter, Sequence: 1}, nil)
		parent := m.addTestWrite(5, block.Dot{Writer: clonedWriter, Sequence: 1}, value)
		if m.doubtful.SetTo(parent.index, test.isDoubtful); test.isPurged {
			m.getKey("key").purgeTimeLimit = 6
		}
		if test.isConcurrent {
			parent = value
		}
		operation := block.Operation{Key: []byte("key"), Deleted: true, Supersedes: []block.Version{value.operations[0].Version}}
		err := m.acceptRepeatedDelete(&modelBlock{history: parent.history}, &block.Block{Time: test.time, Operations: []block.Operation{operation}})
		if (err == nil) != test.isValid {
			t.Errorf("%s: acceptRepeatedDelete = %v, expected acceptance: %t", name, err, test.isValid)
		}
	}
}
