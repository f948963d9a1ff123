package staging

import (
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A kept pack has the blocks that a drop has not removed. It stays under the keys of its staged pack, below Counters.restageCursor,
// so the drop needs no space. Its blocks count as unplaced, and are never staged again: a peer would send only the
// dropped blocks between them, and a sweep of such interleaved packs merges one block per commit.

// BlockSelector returns some of the blocks of a pack, or nil.
type BlockSelector func(*pack.Pack) (*pack.Pack, error)

// RewritePolicy reports whether a kept pack of oldBytes is replaced with its remaining blocks, of newBytes. Otherwise its state marks the others.
type RewritePolicy func(oldBytes, newBytes int) bool

// ListRestagingMutations returns the mutations that turn a into the result of StartRestaging.
func (a *Area) ListRestagingMutations() (mutations []mergelog.Mutation) {
	for _, hash := range slices.SortedFunc(maps.Keys(a.missing), block.CompareHashes) {
		mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.Missing, hash[:])})
	}
	for _, hash := range slices.SortedFunc(maps.Keys(a.tips), block.CompareHashes) {
		mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.StagedTip, hash[:])})
	}
	return append(mutations, a.StartRestaging().counters.MakeMutation())
}

// ListKeptPackMutations returns the mutations that add p as a kept pack. a must have no blocks, and must not be restaging.
func (a *Area) ListKeptPackMutations(p *pack.Pack) []mergelog.Mutation {
	counters, end := a.counters, a.counters.nextPack+1
	counters.nextPack, counters.firstPack, counters.restageCursor = end, end, end
	return append(listRewriteMutations(end-1, p, noPack), counters.MakeMutation())
}

// DropOldPack removes the next pack from before a restaging, except for the result of selectKept, which may be nil.
func (c *Change) DropOldPack(reader Reader, selectKept BlockSelector, mayRewrite RewritePolicy) error {
	number, p, err := c.unstageOldPack(reader)
	if p == nil || err != nil {
		return err
	}
	var kept *pack.Pack
	if selectKept != nil {
		if kept, err = selectKept(p); err != nil {
			return err
		}
	}
	mutations, err := reader.listKeptMutations(number, kept, mayRewrite)
	c.record.Mutations = append(c.record.Mutations, mutations...)
	return err
}

// listKeptMutations returns the mutations that remove all blocks but those of kept from pack number. kept and mayRewrite may be nil.
func (r Reader) listKeptMutations(number uint64, kept *pack.Pack, mayRewrite RewritePolicy) ([]mergelog.Mutation, error) {
	if kept == nil {
		return listPackDeletions(number), nil
	}
	p, state, err := r.readPack(number)
	if p == nil || err != nil || p.Len() == kept.Len() {
		return nil, err
	}
	if mayRewrite != nil && mayRewrite(len(p.Payload), len(kept.Payload)) {
		return listRewriteMutations(number, kept, state.firstWaiter), nil
	}
	isKept := make(map[block.Hash]bool, kept.Len())
	for _, hash := range kept.Hashes() {
		isKept[hash] = true
	}
	hasChanged := false
	for i, hash := range p.Hashes() {
		if state.merged[i] == 0 && !isKept[hash] {
			state.merged[i], hasChanged = 1, true
		}
	}
	if !hasChanged {
		return nil, nil
	}
	return []mergelog.Mutation{{Key: keyspace.MakeNumberKey(keyspace.StagedState, number), Value: state.encode()}}, nil
}
