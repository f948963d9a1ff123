package sim

import (
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

func TestWriteTimeFollowsAPurgedVersionOnlyOnAnInexactNode(t *testing.T) {
	const purgedTime = 600_010
	inexact := &store.View{}
	inexact.Lineage = 1
	for name, test := range map[string]struct {
		view                *store.View
		time                uint64
		isCloned, isAllowed bool
	}{
		"after the shown version": {inexact, purgedTime + 1, true, true},
		"at the shown version":    {inexact, purgedTime, true, false},
		"at the clock":            {inexact, 1, true, false},
		"later than necessary":    {inexact, purgedTime + 2, true, false},
		"exact node":              {&store.View{}, purgedTime + 1, true, false},
		"writer without a clone":  {inexact, purgedTime + 1, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			purged := m.addTestWrite(purgedTime, block.Dot{Writer: 7, Sequence: 1}, nil)
			if test.isCloned {
				m.forks = []block.Dot{purged.Dot}
			}
			version := purged.operations[0].Version
			purge := m.addTestWrite(purgedTime+1, block.Dot{Writer: 8, Sequence: 1}, nil)
			purge.operations[0].Purged, purge.superseded = true, map[string][]block.Version{"key": {version}}
			shown := &shownVersions{test.view, map[string][]store.Entry{"key": {{Version: version}}}}
			added := m.addTestWrite(test.time, block.Dot{Writer: 9, Sequence: 1}, shown)
			added.history.Clear(added.index) // checkTimes runs before a block joins its own history.
			if err := m.checkTimes(added); (err == nil) != test.isAllowed {
				t.Errorf("checkTimes returned %v, expected success = %t", err, test.isAllowed)
			}
		})
	}
}

func TestWriteTimeMayNotExceedTheClock(t *testing.T) {
	const clockMillis = 1000
	for time, isAllowed := range map[uint64]bool{clockMillis: true, clockMillis + 1: false} {
		m := newModel()
		added := m.addTestWrite(time, block.Dot{Writer: 7, Sequence: 1}, nil)
		added.clockMillis = clockMillis
		added.history.Clear(added.index)
		if err := m.checkTimes(added); (err == nil) != isAllowed {
			t.Errorf("checkTimes returned %v for time %d at clock %d, expected success = %t", err, time, clockMillis, isAllowed)
		}
	}
}
