package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// model is the whole history of a simulation. It shares no merge code with the store. It checks that each block supersedes
// exactly the versions that are live among its ancestors, and then derives every state from those relations.
type model struct {
	// blocks is in topological order. A set of blocks is a bitset of these indexes.
	blocks []*modelBlock
	byHash map[block.Hash]*modelBlock
	byDot  map[block.Dot]*modelBlock
	keys   map[string]*modelKey
	// submitted has what clients asked to write, by the hash prefix that the store gave it.
	submitted map[uint64]submission
	// unacknowledged are the writes that failed or met a crash, oldest first. A salvage may carry one that no node has shown.
	unacknowledged []*modelBlock
	// forkableWriters are those that a fault has cloned or forged.
	forkableWriters []block.Writer
	// doubtful has the results of recordDoubtfulBlocks, and miscounted those that are due to a fork. hasUsedCounts says that some node could have been misled about them.
	doubtful, miscounted bitset.BitSet
	hasUsedCounts        bool
	// The first fixtureBlockCount blocks are those that the first release wrote.
	fixtureBlockCount uint
	carrierCount      int
	purges            []*modelBlock
	lostVersions      []lostVersion
	salvage           salvage
}

type submission struct {
	author string
	// operations have the versions that the store chose.
	operations []store.Operation
	// clockMillis is the time of the writer's clock.
	clockMillis uint64
	// shown has the live versions that the store has passed to the condition of each operation. It is nil unless a client wrote the block.
	shown map[string][]block.Version
	// usesCounts is that of the writer's store.
	usesCounts bool
	// submittedAt is the simulated time of a client's write, and otherwise 0.
	submittedAt time.Duration
}

type modelBlock struct {
	submission
	block.Link
	index   uint
	parents []*modelBlock
	// history is the block and its ancestors.
	history *bitset.BitSet
	// hasOrigin says that the block repeats the operations of another one.
	hasOrigin bool
	purgeRecord
}

func newModel() *model {
	return &model{
		byHash: make(map[block.Hash]*modelBlock), byDot: make(map[block.Dot]*modelBlock),
		keys: make(map[string]*modelKey), submitted: make(map[uint64]submission),
	}
}

func (b *modelBlock) String() string { return fmt.Sprintf("%x", b.Hash[:3]) }

func (b *modelBlock) isCarrier() bool { return b.hasOrigin }

func (s *submission) findOperation(key string) store.Operation {
	return s.operations[slices.IndexFunc(s.operations, func(operation store.Operation) bool { return string(operation.Key) == key })]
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
	content := &source.Blocks[index]
	added := &modelBlock{submission: m.submitted[hash.ID().HashPrefix()], Link: source.GetBlockLink(index), history: &bitset.BitSet{}}
	for _, tableIndex := range source.Parents(index) {
		parent, err := m.findBlock(log, source.Table[tableIndex], source.GetPosition(tableIndex))
		if err != nil {
			return err
		}
		added.parents = append(added.parents, parent)
		added.history.InPlaceUnion(parent.history)
	}
	added.index = uint(len(m.blocks))
	added.history.Set(added.index)
	m.recordDoubtfulBlocks(added)
	var err error
	switch {
	case content.IsCarrier():
		err = m.acceptCarrier(added, content)
	case len(content.Operations) > 0 && content.Operations[0].Purged:
		err = m.acceptPurge(log, added, content)
	case added.author == "" && len(content.Operations) > 0:
		err = m.acceptRepeatedDelete(added, content)
	default:
		err = m.checkWrite(added, content)
	}
	if err = errors.Join(err, m.checkDot(added)); err != nil {
		return err
	}
	m.addOperations(added, content)
	m.blocks, m.byHash[hash], m.byDot[added.Dot] = append(m.blocks, added), added, added
	return nil
}

// checkWrite requires that each operation of a client supersedes what it was shown, and that this is the state of its ancestors.
// It must be later than those versions, and one key's wrong time must not spread to another.
func (m *model) checkWrite(added *modelBlock, content *block.Block) error {
	if len(added.operations) != len(content.Operations) {
		return fmt.Errorf("block %v has %d operations, and a client submitted %d", added, len(content.Operations), len(added.operations))
	}
	for _, stored := range content.Operations {
		key, superseded := string(stored.Key), slices.Clone(stored.Supersedes)
		slices.Reverse(superseded)
		if added.shown != nil && !slices.Equal(superseded, added.shown[key]) {
			return fmt.Errorf("block %v supersedes the versions %v of key %q, and its client was shown %v", added, superseded, key, added.shown[key])
		}
		if err := m.compareVersions(m.getKey(key), superseded, evidence{added.history, m.getDoubtfulBlocks(added.usesCounts)}); err != nil {
			return fmt.Errorf("the writer of block %v reads key %q: %w", added, key, err)
		}
		minTime := uint64(0)
		if len(superseded) > 0 {
			minTime = superseded[0].Time + 1
		}
		maxTime := max(minTime, added.clockMillis, 1) // No block has the time 0.
		if time := added.findOperation(key).Version.Time; time < minTime || time > maxTime && !added.Dot.IsLegacy() {
			return fmt.Errorf("block %v writes key %q at time %d, expected %d to %d", added, key, time, minTime, maxTime)
		}
	}
	return nil
}

// checkDot requires what makes a context exact (I10): a dot names one block, which descends from its writer's previous one.
func (m *model) checkDot(added *modelBlock) error {
	if added.Dot.IsLegacy() || m.isForkable(added.Dot.Writer) {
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
			Version: block.Version{Time: content.Time, HashPrefix: hash.ID().HashPrefix()},
		})
	}
	m.submitted[hash.ID().HashPrefix()] = added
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
	m.fixtureBlockCount = uint(len(m.blocks))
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

// describeDifference names the blocks of expected that actual lacks. It returns "" if there are none.
func (m *model) describeDifference(expected, actual *bitset.BitSet) string {
	difference := expected.Difference(actual)
	first, found := difference.NextSet(0)
	if !found {
		return ""
	}
	return fmt.Sprintf("%d blocks, the first %v by %q", difference.Count(), m.blocks[first], m.blocks[first].author)
}
