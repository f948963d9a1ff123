package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
)

// maxSortedIDs is how many block IDs one pass over the staged packs yields. It holds twice as many in memory.
const maxSortedIDs = 256 << 10

// rewriteStaging prepares the key spaces from prefixPrunedBlock to prefixStagedBlock, and the staging
// fields of next. The staged blocks that the snapshot contains count as merged, and all others stay staged.
// It does not block commits, so the result is valid only if coverage is still current afterwards.
func (in *Installation) rewriteStaging(next *frontier, coverage *StagedCoverage) error {
	if coverage.containedCount == coverage.staging.blockCount {
		in.stagedStates.DeleteRange([]byte{prefixPrunedBlock}, []byte{prefixPosition})
		return nil
	}
	s := in.store
	s.mutex.RLock()
	next.missing, next.stagedTips = maps.Clone(s.frontier.missing), maps.Clone(s.frontier.stagedTips)
	s.mutex.RUnlock()
	next.staging = stagingState{coverage.staging.blockCount - coverage.containedCount, coverage.staging.nextPack, coverage.firstPack}
	if err := coverage.visitPacks(func(p *coveredPack) {
		for i, hash := range p.Table {
			if p.isContained[i] {
				delete(next.missing, hash)
				delete(next.stagedTips, hash)
			}
		}
		if p.encodeNextState() == nil {
			in.stagedPacks.Put([]byte(makeNumberKey(prefixStagedPack, p.number)), nil)
		}
	}); err != nil {
		return err
	}
	return errors.Join(
		coverage.putIDs(in.stagedPacks, prefixStagedBlock, nil, (*coveredPack).visitContainedBlocks),
		writeStagedStates(in.stagedStates, next, coverage))
}

// writeStagedStates writes the key spaces from prefixPrunedBlock to prefixStagedState.
func writeStagedStates(run *index.Run, next *frontier, coverage *StagedCoverage) error {
	run.DeleteRange([]byte{prefixPrunedBlock}, []byte{prefixStagedState})
	if err := coverage.putIDs(run, prefixPrunedBlock, present, (*coveredPack).visitContainedParents); err != nil {
		return err
	}
	for _, hash := range slices.SortedFunc(maps.Keys(next.missing), block.CompareHashes) {
		run.Put([]byte(makeBytesKey(prefixMissing, hash[:])), next.missing[hash].encode())
	}
	for _, hash := range slices.SortedFunc(maps.Keys(next.stagedTips), block.CompareHashes) {
		run.Put([]byte(makeBytesKey(prefixStagedTip, hash[:])), present)
	}
	return coverage.visitPacks(func(p *coveredPack) {
		run.Put([]byte(makeNumberKey(prefixStagedState, p.number)), p.encodeNextState())
	})
}

func (p *coveredPack) staysStaged(index int) bool {
	return p.state.merged[index] == 0 && !p.isContained[p.ExternalCount+index]
}

// encodeNextState returns nil if no block stays staged.
func (p *coveredPack) encodeNextState() []byte {
	next := stagedPackState{p.state.firstWaiter, make([]byte, p.Len())}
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
func (c *StagedCoverage) putIDs(run *index.Run, prefix byte, value []byte, selectIDs func(*coveredPack, func(block.ID))) error {
	return visitSortedIDs(maxSortedIDs,
		func(add func(block.ID)) error { return c.visitPacks(func(p *coveredPack) { selectIDs(p, add) }) },
		func(id block.ID) { run.Put([]byte(makeIDKey(prefix, id)), value) })
}

// visitSortedIDs visits the distinct IDs that scan adds, in ascending order. It calls scan once per batchSize of them.
func visitSortedIDs(batchSize int, scan func(add func(block.ID)) error, visit func(block.ID)) error {
	var batch []block.ID
	// A pass takes the IDs between these exclusive bounds. nil is no bound.
	var lower, upper []byte
	truncateBatch := func() {
		slices.SortFunc(batch, compareIDs)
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

func compareIDs(a, b block.ID) int { return bytes.Compare(a[:], b[:]) }
