package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// model is the whole history of a simulation. It shares no merge code with the
// store and ignores Supersedes: a write is live in a set of blocks if no other
// write of its key in that set descends from it.
type model struct {
	// blocks is in topological order. A set of blocks is a bitset of these indexes.
	blocks []*modelBlock
	byHash map[block.Hash]*modelBlock
	// writers lists the blocks that write each key.
	writers map[string][]*modelBlock
	// submitted has what clients asked to write, by the hash that the store gave it.
	submitted map[block.Hash]submission
}

type submission struct {
	author     string
	operations []store.Operation
	// time is the block time that the store chose.
	time uint64
}

type modelBlock struct {
	submission
	index   uint
	hash    block.Hash
	parents []*modelBlock
	// history is the block and its ancestors.
	history *bitset.BitSet
}

func newModel() *model {
	return &model{
		byHash: make(map[block.Hash]*modelBlock), writers: make(map[string][]*modelBlock), submitted: make(map[block.Hash]submission),
	}
}

func (b *modelBlock) String() string { return fmt.Sprintf("%x", b.hash[:3]) }

func (b *modelBlock) getVersion() block.Version {
	return block.Version{Time: b.time, HashPrefix: binary.BigEndian.Uint64(b.hash[:])}
}

func (b *modelBlock) findOperation(key string) store.Operation {
	return b.operations[slices.IndexFunc(b.operations, func(operation store.Operation) bool { return string(operation.Key) == key })]
}

// findBlock returns the model of a merged block. It takes the links of a new one from the log of its writer.
func (m *model) findBlock(log *store.Store, hash block.Hash, position uint64) (*modelBlock, error) {
	if known := m.byHash[hash]; known != nil {
		return known, nil
	}
	source, err := log.ReadPack(position, store.DepthKeys)
	if err != nil {
		return nil, err
	}
	for index := range int(position-source.First) + 1 {
		if err := m.addFromLog(log, source, index); err != nil {
			return nil, err
		}
	}
	if m.byHash[hash] == nil {
		return nil, fmt.Errorf("log position %d does not hold block %x", position, hash[:3])
	}
	return m.byHash[hash], nil
}

func (m *model) addFromLog(log *store.Store, source *store.LogPack, index int) error {
	hash := source.Hashes()[index]
	if m.byHash[hash] != nil {
		return nil
	}
	added := &modelBlock{submission: m.submitted[hash], hash: hash, history: &bitset.BitSet{}}
	if len(added.operations) != len(source.Blocks[index].Operations) {
		return fmt.Errorf("block %v has %d operations, and a client submitted %d", added, len(source.Blocks[index].Operations), len(added.operations))
	}
	for _, tableIndex := range source.Parents(index) {
		parent, err := m.findBlock(log, source.Table[tableIndex], source.GetPosition(tableIndex))
		if err != nil {
			return err
		}
		added.parents = append(added.parents, parent)
		added.history.InPlaceUnion(parent.history)
	}
	for _, operation := range added.operations {
		key := string(operation.Key)
		if seen := m.findLiveWrites(key, added.history); len(seen) > 0 && seen[0].time >= added.time {
			return fmt.Errorf("block %v overwrites key %q at time %d, which is not after %d", added, key, added.time, seen[0].time)
		}
		m.writers[key] = append(m.writers[key], added)
	}
	added.index = uint(len(m.blocks))
	added.history.Set(added.index)
	m.blocks, m.byHash[hash] = append(m.blocks, added), added
	return nil
}

// findHistory returns heads and their ancestors.
func (m *model) findHistory(log *store.Store, heads []store.Head) (*bitset.BitSet, error) {
	history := &bitset.BitSet{}
	for _, head := range slices.Backward(heads) {
		known, err := m.findBlock(log, head.Hash, head.Position)
		if err != nil {
			return nil, err
		}
		if history.Test(known.index) {
			return nil, fmt.Errorf("head %v has a merged descendant", known)
		}
		history.InPlaceUnion(known.history)
	}
	return history, nil
}

// findLiveWrites returns the live writes of key in history, the winner first.
func (m *model) findLiveWrites(key string, history *bitset.BitSet) []*modelBlock {
	var live []*modelBlock
	for _, writer := range slices.Backward(m.writers[key]) {
		if history.Test(writer.index) && !slices.ContainsFunc(live, func(later *modelBlock) bool { return later.history.Test(writer.index) }) {
			live = append(live, writer)
		}
	}
	slices.SortFunc(live, func(a, b *modelBlock) int {
		return cmp.Or(cmp.Compare(b.time, a.time), block.CompareHashes(b.hash, a.hash))
	})
	return live
}

// listKeys returns the keys that history writes, in order.
func (m *model) listKeys(history *bitset.BitSet) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.writers)), func(key string) bool {
		return !slices.ContainsFunc(m.writers[key], func(writer *modelBlock) bool { return history.Test(writer.index) })
	})
}

// describeDifference names the blocks of expected that actual lacks. It returns "" if there are none.
func (m *model) describeDifference(expected, actual *bitset.BitSet) string {
	difference := expected.Difference(actual)
	first, found := difference.NextSet(0)
	if !found {
		return ""
	}
	return fmt.Sprintf("%d blocks, the first %v by %q", difference.Count(), m.blocks[first], m.blocks[first].author)
}
