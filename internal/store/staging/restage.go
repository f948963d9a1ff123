package staging

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// maxSortedIDs is how many block IDs one pass over the staged packs yields. It holds twice as many in memory.
const maxSortedIDs = 256 << 10

// Clone returns a copy of a.
func (a *Area) Clone() *Area { return &Area{maps.Clone(a.tips), maps.Clone(a.missing), a.counters} }

// Rewrite adds the key spaces from keyspace.PrunedBlock to keyspace.StagedBlock to the runs states and packs, and changes
// a to match. The staged blocks that the snapshot contains count as merged, and all others stay staged.
func (a *Area) Rewrite(states, packs *index.Run, coverage *Coverage) error {
	if coverage.containedCount == coverage.staging.blockCount {
		states.DeleteRange([]byte{keyspace.PrunedBlock}, []byte{keyspace.Position})
		*a = *NewArea()
		return nil
	}
	a.counters = Counters{coverage.staging.blockCount - coverage.containedCount, coverage.staging.nextPack, coverage.firstPack}
	if err := coverage.visitPacks(func(p *coveredPack) {
		for i, hash := range p.Table {
			if p.isContained[i] {
				delete(a.missing, hash)
				delete(a.tips, hash)
			}
		}
		if p.encodeNextState() == nil {
			packs.Put([]byte(keyspace.MakeNumberKey(keyspace.StagedPack, p.number)), nil)
		}
	}); err != nil {
		return err
	}
	return errors.Join(
		coverage.putIDs(packs, keyspace.StagedBlock, nil, (*coveredPack).visitContainedBlocks),
		writeStagedStates(states, a, coverage))
}

// writeStagedStates writes the key spaces from keyspace.PrunedBlock to keyspace.StagedState.
func writeStagedStates(run *index.Run, a *Area, coverage *Coverage) error {
	run.DeleteRange([]byte{keyspace.PrunedBlock}, []byte{keyspace.StagedState})
	if err := coverage.putIDs(run, keyspace.PrunedBlock, keyspace.Present, (*coveredPack).visitContainedParents); err != nil {
		return err
	}
	for _, hash := range slices.SortedFunc(maps.Keys(a.missing), block.CompareHashes) {
		run.Put([]byte(keyspace.MakeBytesKey(keyspace.Missing, hash[:])), a.missing[hash].encode())
	}
	for _, hash := range slices.SortedFunc(maps.Keys(a.tips), block.CompareHashes) {
		run.Put([]byte(keyspace.MakeBytesKey(keyspace.StagedTip, hash[:])), keyspace.Present)
	}
	return coverage.visitPacks(func(p *coveredPack) {
		run.Put([]byte(keyspace.MakeNumberKey(keyspace.StagedState, p.number)), p.encodeNextState())
	})
}

func (p *coveredPack) staysStaged(index int) bool {
	return p.state.merged[index] == 0 && !p.isContained[p.ExternalCount+index]
}

// encodeNextState returns nil if no block stays staged.
func (p *coveredPack) encodeNextState() []byte {
	next := packState{p.state.firstWaiter, make([]byte, p.Len())}
	for index := range next.merged {
		if !p.staysStaged(index) {
			next.merged[index] = 1
		}
	}
	if !slices.Contains(next.merged, 0) {
		return nil
	}
	return next.encode()
}

// visitContainedBlocks visits the blocks that leave staging.
func (p *coveredPack) visitContainedBlocks(visit func(block.ID)) {
	for index, hash := range p.Hashes() {
		if p.state.merged[index] == 0 && !p.staysStaged(index) {
			visit(hash.ID())
		}
	}
}

// visitContainedParents visits the blocks behind the new horizon that have a child that stays staged.
func (p *coveredPack) visitContainedParents(visit func(block.ID)) {
	isVisited := make([]bool, len(p.Table))
	for index := range p.Len() {
		if !p.staysStaged(index) {
			continue
		}
		for _, parent := range p.Parents(index) {
			if p.isContained[parent] && !isVisited[parent] {
				isVisited[parent] = true
				visit(p.Table[parent].ID())
			}
		}
	}
}

// putIDs sets the key of each block that selectIDs visits in any staged pack to value.
func (c *Coverage) putIDs(run *index.Run, prefix byte, value []byte, selectIDs func(*coveredPack, func(block.ID))) error {
	return visitSortedIDs(maxSortedIDs,
		func(add func(block.ID)) error { return c.visitPacks(func(p *coveredPack) { selectIDs(p, add) }) },
		func(id block.ID) { run.Put([]byte(keyspace.MakeIDKey(prefix, id)), value) })
}

// visitSortedIDs visits the distinct IDs that scan adds, in ascending order. It calls scan once per batchSize of them.
func visitSortedIDs(batchSize int, scan func(add func(block.ID)) error, visit func(block.ID)) error {
	var batch []block.ID
	// A pass takes the IDs between these exclusive bounds. nil is no bound.
	var lower, upper []byte
	truncateBatch := func() {
		slices.SortFunc(batch, keyspace.CompareIDs)
		if batch = slices.Compact(batch); len(batch) > batchSize {
			batch, upper = batch[:batchSize], bytes.Clone(batch[batchSize][:])
		}
	}
	for {
		if err := scan(func(id block.ID) {
			if bytes.Compare(id[:], lower) > 0 && (upper == nil || bytes.Compare(id[:], upper) < 0) {
				if batch = append(batch, id); len(batch) == 2*batchSize {
					truncateBatch()
				}
			}
		}); err != nil {
			return err
		}
		truncateBatch()
		for _, id := range batch {
			visit(id)
		}
		if upper == nil {
			return nil
		}
		batch, lower, upper = batch[:0], bytes.Clone(batch[batchSize-1][:]), nil
	}
}
