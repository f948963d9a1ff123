package state

import (
	"math"
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

// A merge stops at the first trailing entry, so the removals of obsolete operations must not precede a live version.
func TestObsoleteOperationsStayBehindTheLiveVersions(t *testing.T) {
	const obsoleteCount = 100
	table, key := NewMemtable(0, 0), []byte("position")
	applyOperation := func(time, supersededTime uint64, isObsolete bool) {
		operation := &block.Operation{Key: key, Supersedes: []block.Version{{Time: supersededTime}}}
		table.state.apply(operation, hashKey(key), memtableEntry{version: block.Version{Time: time}}, isObsolete, func(uint64) bool { return true })
	}
	applyOperation(1000, 999, false)
	for time := uint64(1); time <= obsoleteCount; time++ {
		applyOperation(time+1, time, true)
	}
	applyOperation(1001, 1000, false)

	newest := table.state.getEntry(table.state.chains.getElement(0).live)
	if newest.version.Time != 1001 || !table.state.getEntry(newest.next).isTrailing {
		t.Errorf("the live chain starts with %+v, expected version 1001 and then only trailing entries", newest)
	}
	if names := table.appendNames(nil, 0, math.MaxUint64); len(names) != obsoleteCount+1 {
		t.Errorf("the key has %d names, expected %d", len(names), obsoleteCount+1)
	}
}
