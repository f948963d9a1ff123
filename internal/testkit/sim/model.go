package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// model is the whole history of a simulation. It shares no merge code with the
// store and ignores Supersedes: a write is live in a set of blocks if no other
// write of its key in that set descends from it. misledwrite.go has the one exception.
type model struct {
	// blocks is in topological order. A set of blocks is a bitset of these indexes.
	blocks []*modelBlock
	byHash map[block.Hash]*modelBlock
	// writers lists the blocks that write each key.
	writers map[string][]*modelBlock
	// submitted has what clients asked to write, by the hash that the store gave it.
	submitted map[block.Hash]submission
	byDot     map[block.Dot]*modelBlock
	// unacknowledged are the writes that failed or met a crash, oldest first. A salvage may reissue one that no node has shown.
	// Their history is what their node showed before them.
	unacknowledged []*modelBlock
	// forks has the last dot before each machine snapshot. Later ones of that writer may repeat.
	forks []block.Dot
	// twins are the blocks that do repeat a dot. hiddenForks are those of their forks that some node may have overlooked.
	twins       []twinBlocks
	hiddenForks store.Forks
	// uncheckedWrites are the blocks that checkUnseenWrites has yet to check.
	uncheckedWrites []*modelBlock
	// undecidableWriters may be marked as forked without a clone, and falselyForkedWriters have been; see falsefork.go.
	undecidableWriters, falselyForkedWriters []block.Writer
	// everInexactNodes has the index of each node that has been inexact. hasForcedUpgrade says that an operator has allowed that.
	everInexactNodes bitset.BitSet
	hasForcedUpgrade bool
	salvage          salvage
}

type submission struct {
	author string
	// operations have the versions that the store chose.
	operations []store.Operation
	// clockMillis is the time of the writer's clock.
	clockMillis uint64
	shown       *shownVersions
	// hasFailed says that the client got an error. A salvage may still find the block in the log.
	hasFailed bool
}

type modelBlock struct {
	submission
	block.Link
	index   uint
	parents []*modelBlock
	// history is the block and its ancestors.
	history *bitset.BitSet
	// superseded is set for a purge or a reissued block, which supersedes only these versions of its ancestors.
	superseded map[string][]block.Version
	// unseenByKey has the live writes among its ancestors that its node did not show.
	unseenByKey map[string][]*modelBlock
	// isRecorded says that recordPurges has seen the block.
	isRecorded bool
}

func newModel() *model {
	return &model{
		byHash: make(map[block.Hash]*modelBlock), writers: make(map[string][]*modelBlock), submitted: make(map[block.Hash]submission),
		byDot: make(map[block.Dot]*modelBlock),
	}
}

func (b *modelBlock) String() string { return fmt.Sprintf("%x", b.Hash[:3]) }

func (b *modelBlock) findOperation(key string) store.Operation {
	return b.operations[slices.IndexFunc(b.operations, func(operation store.Operation) bool { return string(operation.Key) == key })]
}

// findBlock returns the model of a merged block. It takes the links of a new one from the log of its writer.
func (m *model) findBlock(log *store.Store, hash block.Hash, position uint64) (*modelBlock, error) {
	if known := m.byHash[hash]; known != nil {
		return known, nil
	}
	source, err := log.ReadPack(position, store.DecodeKeys)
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
	added := &modelBlock{submission: m.submitted[hash], Link: source.GetBlockLink(index), history: &bitset.BitSet{}}
	if operations := source.Blocks[index].Operations; len(operations) > 0 && operations[0].Purged {
		added.acceptPurge(&source.Blocks[index])
	} else if _, isSubmitted := m.submitted[hash]; !isSubmitted && len(operations) > 0 {
		if err := m.acceptReissue(log, added, &source.Blocks[index]); err != nil {
			return err
		}
	}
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
	if m.findUnseenWrites(added); added.isPurge() {
		if err := m.checkPurge(added); err != nil {
			return err
		}
	}
	if err := errors.Join(m.checkTimes(added), m.checkDot(added)); err != nil {
		return err
	}
	for _, operation := range added.operations {
		m.writers[string(operation.Key)] = append(m.writers[string(operation.Key)], added)
	}
	if other := m.byDot[added.Dot]; other != nil && !added.Dot.IsLegacy() {
		m.twins = append(m.twins, twinBlocks{other, added})
	}
	m.byDot[added.Dot] = added
	added.index = uint(len(m.blocks))
	added.history.Set(added.index)
	m.blocks, m.byHash[hash] = append(m.blocks, added), added
	return nil
}

// checkTimes requires that each operation is later than the versions that it supersedes, and that one key's wrong time does not spread to another.
func (m *model) checkTimes(added *modelBlock) error {
	if added.superseded != nil {
		return nil // It has the times of its original.
	}
	for _, operation := range added.operations {
		minTime := uint64(0)
		if key := string(operation.Key); len(added.unseenByKey[key]) > 0 {
			if shown := added.shown.entriesByKey[key]; len(shown) > 0 {
				minTime = shown[0].Version.Time + 1
			}
		} else if seen := m.findLiveWrites(key, added.history); len(seen) > 0 {
			minTime = seen[0].findOperation(key).Version.Time + 1
		}
		if winner := m.findInexactWinner(added, string(operation.Key)); winner != nil {
			minTime = max(minTime, winner.Version.Time+1)
		}
		maxTime := max(minTime, added.clockMillis, 1) // No block has the time 0.
		if time := operation.Version.Time; time < minTime || time > maxTime && !added.Dot.IsLegacy() {
			return fmt.Errorf("block %v writes key %q at time %d, expected %d to %d", added, operation.Key, time, minTime, maxTime)
		}
	}
	return nil
}

// checkDot requires what makes a context exact (I10): a dot names one block, which descends from its writer's previous one.
func (m *model) checkDot(added *modelBlock) error {
	if added.Dot.IsLegacy() || m.isCloned(added.Dot.Writer) {
		return nil
	}
	if other := m.byDot[added.Dot]; other != nil {
		return fmt.Errorf("I10: blocks %v and %v both have dot %v", other, added, added.Dot)
	}
	previous := m.byDot[block.Dot{Writer: added.Dot.Writer, Sequence: added.Dot.Sequence - 1}]
	if added.Dot.Sequence > 1 && (previous == nil || !added.history.Test(previous.index)) {
		return fmt.Errorf("I10: block %v with dot %v does not descend from its writer's previous block", added, added.Dot)
	}
	return nil
}

// isAmbiguous reports whether the dot of b may not name it.
func (m *model) isAmbiguous(b *modelBlock) bool {
	return b.Dot.IsLegacy() || m.isCloned(b.Dot.Writer) || slices.Contains(m.falselyForkedWriters, b.Dot.Writer)
}

// sampleBlocks returns every block of a short history, and about 256 of a long one.
func (m *model) sampleBlocks() (sample []*modelBlock) {
	for i := len(m.blocks) - 1; i >= 0; i -= 1 + len(m.blocks)/256 {
		sample = append(sample, m.blocks[i])
	}
	return sample
}

// submitContent records a block that the simulator has built, or that the released version wrote.
func (m *model) submitContent(hash block.Hash, content *block.Block) {
	added := submission{author: string(content.Author), clockMillis: content.Time}
	for _, operation := range content.Operations {
		added.operations = append(added.operations, store.Operation{
			Key: slices.Clone(operation.Key), Value: slices.Clone(operation.Value), Deleted: operation.Deleted,
			Version: block.Version{Time: content.Time, HashPrefix: binary.BigEndian.Uint64(hash[:])},
		})
	}
	m.submitted[hash] = added
}

// importLog adds all blocks of an unpruned store that no client of this simulation wrote.
func (m *model) importLog(log *store.Store) error {
	for position := uint64(0); position < log.View().End; {
		source, err := log.ReadPack(position, store.DecodeValues)
		if err != nil {
			return err
		}
		for index, hash := range source.Hashes() {
			m.submitContent(hash, &source.Blocks[index])
		}
		position = source.Range().End
	}
	_, err := m.findHistory(log, log.View().Heads)
	return err
}

// findHistory returns heads and their ancestors.
func (m *model) findHistory(log *store.Store, heads []store.Head) (*bitset.BitSet, error) {
	history := &bitset.BitSet{}
	for _, head := range slices.Backward(heads) {
		known, err := m.findBlock(log, head.Hash, head.Position)
		if err != nil {
			return nil, err
		}
		history.InPlaceUnion(known.history)
	}
	return history, nil
}

// findLiveWrites returns the live writes of key in history, the winner first.
func (m *model) findLiveWrites(key string, history *bitset.BitSet) []*modelBlock {
	var live, superseding []*modelBlock
	var named []block.Version
	for _, writer := range slices.Backward(m.writers[key]) {
		if !history.Test(writer.index) || slices.ContainsFunc(superseding, func(later *modelBlock) bool { return later.supersedes(key, writer) }) {
			continue
		}
		if !writer.isPurge() && !slices.Contains(named, writer.findOperation(key).Version) {
			live = append(live, writer)
		}
		if writer.superseded == nil {
			superseding = append(superseding, writer)
		}
		named = append(named, writer.superseded[key]...)
	}
	slices.SortFunc(live, func(a, b *modelBlock) int {
		return cmp.Or(cmp.Compare(b.findOperation(key).Version.Time, a.findOperation(key).Version.Time), block.CompareHashes(b.Hash, a.Hash))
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
