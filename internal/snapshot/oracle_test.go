package snapshot

import (
	"iter"
	"math/big"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// blockSet has a bit for each oracleBlock.index. It is replaced, never modified.
type blockSet struct{ bits big.Int }

func (s *blockSet) contains(b *oracleBlock) bool { return s.bits.Bit(b.index) == 1 }

func (s *blockSet) includes(other *blockSet) bool {
	return new(big.Int).AndNot(&other.bits, &s.bits).Sign() == 0
}

func (s *blockSet) unite(others ...*blockSet) *blockSet {
	union := &blockSet{}
	union.bits.Set(&s.bits)
	for _, other := range others {
		union.bits.Or(&union.bits, &other.bits)
	}
	return union
}

func (s *blockSet) subtract(other *blockSet) *blockSet {
	difference := &blockSet{}
	difference.bits.AndNot(&s.bits, &other.bits)
	return difference
}

func makeSet(blocks []*oracleBlock) *blockSet {
	set := &blockSet{}
	for _, b := range blocks {
		set.bits.SetBit(&set.bits, b.index, 1)
	}
	return set
}

type oracleBlock struct {
	block.Block
	link    block.Link
	index   int
	parents []*oracleBlock
	// history is the block and its ancestors.
	history *blockSet
}

// oracle has every block that was ever written, in topological order. It computes
// what a replica must have from the links and the operations alone, without dots.
type oracle struct {
	t      testing.TB
	blocks []*oracleBlock
	byHash map[block.Hash]*oracleBlock
	// omitsDots is as in replica.
	omitsDots bool
}

func listLinks(blocks []*oracleBlock) (links []block.Link) {
	for _, b := range blocks {
		links = append(links, b.link)
	}
	return links
}

// add keeps content.
func (o *oracle) add(content block.Block, parents []*oracleBlock) *oracleBlock {
	hash, err := new(block.Encoder).HashWithParents(&content, listLinks(parents))
	requireNoError(o.t, err)
	requireNoError(o.t, content.Validate())
	if o.byHash[hash] == nil {
		b := &oracleBlock{Block: content, link: block.Link{Hash: hash, Dot: content.Dot}, index: len(o.blocks), parents: parents}
		b.history = makeSet([]*oracleBlock{b}).unite(findHistory(parents))
		o.blocks, o.byHash[hash] = append(o.blocks, b), b
	}
	return o.byHash[hash]
}

func findHistory(heads []*oracleBlock) *blockSet {
	history := &blockSet{}
	for _, head := range heads {
		history.bits.Or(&history.bits, &head.history.bits)
	}
	return history
}

func (o *oracle) findBlocks(hashes []block.Hash) (blocks []*oracleBlock) {
	for _, hash := range hashes {
		if o.byHash[hash] == nil {
			o.t.Fatalf("block %s was never written", hash)
		}
		blocks = append(blocks, o.byHash[hash])
	}
	return blocks
}

func (o *oracle) findViewHistory(view *store.View) *blockSet {
	return findHistory(o.findBlocks(store.ListHashes(view.Heads)))
}

// readLog returns the blocks that source stores from position first on, and adds those that are new.
func (o *oracle) readLog(source *store.Store, first uint64) (blocks []*oracleBlock) {
	for position := first; position < source.View().End; {
		p, err := source.ReadPack(position, store.DecodeValues)
		if hole, isSkipped := store.FindUnreadable(err); isSkipped {
			position = hole.End
			continue
		}
		for requireNoError(o.t, err); position < p.Range().End; position++ {
			index := int(position - p.First)
			b := o.byHash[p.Hashes()[index]]
			if b == nil {
				var parents []block.Hash
				for _, parent := range p.Parents(index) {
					parents = append(parents, p.Table[parent])
				}
				b = o.add(p.Blocks[index], o.findBlocks(parents))
			}
			blocks = append(blocks, b)
		}
	}
	return blocks
}

func (o *oracle) iterate(set *blockSet) iter.Seq[*oracleBlock] {
	return func(yield func(*oracleBlock) bool) {
		for _, b := range o.blocks {
			if set.contains(b) && !yield(b) {
				return
			}
		}
	}
}

// findMergeable returns the blocks of set whose ancestors are all in it.
func (o *oracle) findMergeable(set *blockSet) *blockSet {
	return makeSet(slices.DeleteFunc(slices.Collect(o.iterate(set)), func(b *oracleBlock) bool { return !set.includes(b.history) }))
}

func (o *oracle) listHeads(history *blockSet) []*oracleBlock {
	var parents []*oracleBlock
	for b := range o.iterate(history) {
		parents = append(parents, b.parents...)
	}
	return slices.Collect(o.iterate(history.subtract(makeSet(parents))))
}

type versionID struct {
	key     string
	version block.Version
}

type oracleVersion struct {
	versionID
	origin    *oracleBlock
	operation *block.Operation
	dot       block.Dot
	isLive    bool
}

func (v *oracleVersion) format() string {
	return formatVersion(v.operation.Key, v.version, v.dot, v.operation.Deleted, store.Content{Author: v.origin.Author, Value: v.operation.Value})
}

// listVersions returns every version that history has written, live or not.
func (o *oracle) listVersions(history *blockSet) (versions []oracleVersion) {
	isSuperseded := make(map[versionID]bool)
	for b := range o.iterate(history) {
		for i := range b.Operations {
			operation := &b.Operations[i]
			versions = append(versions, oracleVersion{versionID: versionID{string(operation.Key), b.GetVersion(i, &b.link.Hash)}, origin: b, operation: operation})
			for _, version := range operation.Supersedes {
				isSuperseded[versionID{string(operation.Key), version}] = true
			}
		}
	}
	for i := range versions {
		versions[i].isLive = !isSuperseded[versions[i].versionID] && !versions[i].operation.Purged
		if !o.omitsDots {
			versions[i].dot = versions[i].origin.Dot
		}
	}
	return versions
}

// findDoubtfulBlocks returns the blocks that a count may cover although they are not merged: those with the zero dot and their carriers,
// the branches of each writer that has given one dot to two blocks, and the ancestors that only some of its branches have.
func (o *oracle) findDoubtfulBlocks() *blockSet {
	doubtful, isUsed := &blockSet{}, make(map[block.Dot]bool)
	for _, repeated := range o.blocks {
		if repeated.Dot.IsLegacy() || repeated.IsCarrier() {
			doubtful = doubtful.unite(makeSet([]*oracleBlock{repeated}))
		} else if isUsed[repeated.Dot] {
			branches, common := &blockSet{}, makeSet(o.blocks)
			for _, b := range o.blocks {
				if b.Dot.Writer == repeated.Dot.Writer && b.Dot.Sequence >= repeated.Dot.Sequence {
					branches, common = branches.unite(b.history), common.subtract(common.subtract(b.history))
				}
			}
			doubtful = doubtful.unite(branches.subtract(common))
		}
		isUsed[repeated.Dot] = true
	}
	return doubtful
}

// countWriters returns the highest sequence number of each writer in set.
func (o *oracle) countWriters(set *blockSet) map[block.Writer]uint64 {
	counts := make(map[block.Writer]uint64)
	for b := range o.iterate(set) {
		counts[b.Dot.Writer] = max(counts[b.Dot.Writer], b.Dot.Sequence)
	}
	delete(counts, 0)
	return counts
}

func buildPack(t testing.TB, blocks []*oracleBlock) *pack.Pack {
	var builder pack.Builder
	for _, b := range blocks {
		builder.Add(b.link.Hash, listLinks(b.parents), &b.Block)
	}
	built, err := builder.Build()
	requireNoError(t, err)
	return built
}
