// Package history generates synthetic block histories of the reference
// workload, for benchmarks and fault tests. Memory grows with the key count
// and not with the block count.
package history

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/workload"
)

// Shape selects who writes a history.
type Shape string

const (
	// Chain has one writer, so each block has one parent.
	Chain Shape = "chain"
	// Fleet has 4,000 writers behind 60 relays at 250 writes a second. Each links
	// all the heads that have reached it, about 40, and supersedes only the
	// versions that have reached it.
	Fleet Shape = "fleet"
)

// Workload selects what is written.
type Workload string

// For the workloads of orders, Spec.KeyCount is the approximate number of initial keys, which the first writes create.
const (
	Rewrites       Workload = ""
	Orders         Workload = "orders"
	IndentedOrders Workload = "indented-orders"
	Inventories    Workload = "inventories"
)

var editingWorkloads = map[Workload]func(seed uint64, writeCount, keyCount int) iter.Seq[workload.Write]{
	Orders: workload.GenerateOrders, IndentedOrders: workload.GenerateIndentedOrders, Inventories: workload.GenerateInventories,
}

// Spec determines a history, with one write per block.
type Spec struct {
	Shape      Shape    `json:"shape"`
	WriteCount int      `json:"write_count"`
	KeyCount   int      `json:"key_count"`
	Seed       uint64   `json:"seed"`
	Workload   Workload `json:"workload,omitempty"`
	// KeysFirst creates all keys before the first overwrite, instead of interleaving the two.
	KeysFirst bool `json:"keys_first"`
	// OmittedCount, with KeysFirst, changes the keys that this many more overwrites would.
	OmittedCount int `json:"omitted_count,omitempty"`
}

// GenerateWrites yields the writes of the history.
func (s Spec) GenerateWrites() iter.Seq[workload.Write] {
	if generate := editingWorkloads[s.Workload]; generate != nil {
		return generate(s.Seed, s.WriteCount, s.KeyCount)
	}
	if s.KeysFirst {
		return workload.GenerateOverwrites(s.Seed, s.WriteCount, s.KeyCount, s.OmittedCount)
	}
	return workload.GenerateWrites(s.Seed, s.WriteCount, s.KeyCount)
}

// Validate checks the shape and the counts.
func (s Spec) Validate() error {
	if s.Shape != Chain && s.Shape != Fleet {
		return fmt.Errorf("shape %q is neither %q nor %q", s.Shape, Chain, Fleet)
	}
	if s.Workload != Rewrites && editingWorkloads[s.Workload] == nil {
		return fmt.Errorf("workload %q is unknown", s.Workload)
	}
	if s.KeyCount < 1 || s.KeyCount > s.WriteCount {
		return fmt.Errorf("key count %d is not between 1 and the write count %d", s.KeyCount, s.WriteCount)
	}
	return nil
}

// Summary describes a history and the state that merging it must give. It is
// computed without the store.
type Summary struct {
	State workload.StateDigest `json:"state"`
	// ConflictCount is the number of keys with more than one live version.
	ConflictCount int `json:"conflict_count"`
	// LinkCount is the number of parents of all blocks together.
	LinkCount int `json:"link_count"`
}

// Entry is one generated block. Parents is valid until the next Entry.
type Entry struct {
	Hash    block.Hash
	Parents []block.Link
	Block   block.Block
}

const (
	// windowSize is the number of recent blocks that a writer may not have received.
	// It spans a second, several times the longest propagation delay.
	windowSize = block.MaxParents
	// ringSize covers the window and the parents of its blocks.
	ringSize = 2 * windowSize
)

// recentBlock is what later writers need to know about a block.
type recentBlock struct {
	origin
	dot        block.Dot
	keyIndex   int
	written    liveVersion
	supersedes []block.Version
	// parents is a set of ring slots.
	parents slotSet
}

type slotSet [ringSize / 64]uint64

type liveVersion struct {
	version    block.Version
	recordHash uint64
	isDelete   bool
}

// revision is a write of a key, as the base of a concurrent one.
type revision struct {
	link    block.Link
	version block.Version
}

// generator numbers blocks by log position. Position 0 is the genesis block.
type generator struct {
	network *network
	encoder block.Encoder
	hashes  [ringSize]block.Hash
	blocks  [ringSize]recentBlock
	// settled holds each key's live versions after the blocks that have left the window.
	settled [][]liveVersion
	// revisions holds each key's last write but one, and its last, if the workload has concurrent edits.
	revisions map[int][2]revision

	parentSlots []uint16
	parents     []block.Link
}

// Generate calls emit for each block of spec after genesis, in topological order.
func Generate(spec Spec, genesis block.Link, emit func(*Entry) error) (Summary, error) {
	if err := spec.Validate(); err != nil {
		return Summary{}, err
	}
	g := &generator{network: newNetwork(spec), settled: make([][]liveVersion, spec.KeyCount), revisions: make(map[int][2]revision)}
	g.hashes[0], g.blocks[0] = genesis.Hash, recentBlock{dot: genesis.Dot, keyIndex: -1}
	var summary Summary
	position := 1
	for write := range spec.GenerateWrites() {
		entry, err := g.appendBlock(position, &write)
		if err == nil {
			err = emit(&entry)
		}
		if err != nil {
			return Summary{}, fmt.Errorf("generate block %d: %w", position, err)
		}
		summary.LinkCount += len(entry.Parents)
		g.settleBlock(position - windowSize)
		position++
	}
	for unsettled := position - windowSize; unsettled < position; unsettled++ {
		g.settleBlock(unsettled)
	}
	for _, versions := range g.settled {
		if len(versions) == 0 {
			continue
		}
		if winner := slices.MaxFunc(versions, func(a, b liveVersion) int { return a.version.Compare(b.version) }); !winner.isDelete {
			summary.State.AddHash(winner.recordHash)
		}
		if len(versions) > 1 {
			summary.ConflictCount++
		}
	}
	return summary, nil
}

func (g *generator) appendBlock(position int, write *workload.Write) (Entry, error) {
	for len(g.settled) <= write.KeyIndex {
		g.settled = append(g.settled, nil)
	}
	next := recentBlock{origin: g.network.chooseOrigin(write), keyIndex: write.KeyIndex}
	var held []liveVersion
	if stale := g.revisions[write.KeyIndex][0]; write.IsConcurrent && len(g.network.authors) > 1 {
		// The author has been offline since that revision, and has restarted.
		next.dot = block.Dot{Writer: g.network.drawWriter(), Sequence: 1}
		g.parents, held = append(g.parents[:0], stale.link), []liveVersion{{version: stale.version}}
	} else {
		next.author.lastDot.Sequence++
		next.dot = next.author.lastDot
		held = g.linkHeads(position, &next)
	}

	time := cmp.Or(uint64(write.UnixMilliseconds), next.readClock())
	for _, live := range held {
		next.supersedes = append(next.supersedes, live.version)
		time = max(time, live.version.Time+1)
	}
	slices.SortFunc(next.supersedes, block.Version.Compare)
	content := block.Block{
		Dot: next.dot, Time: time, Author: next.author.name,
		Operations: []block.Operation{{Key: []byte(write.Key), Value: write.Value, Deleted: write.IsDelete, Supersedes: next.supersedes}},
	}
	hash, err := g.encoder.HashWithParents(&content, g.parents)
	next.written = liveVersion{block.NewVersion(time, &hash), workload.HashRecord(write.Key, write.Value), write.IsDelete}
	if write.UnixMilliseconds != 0 {
		g.revisions[write.KeyIndex] = [2]revision{g.revisions[write.KeyIndex][1], {block.Link{Hash: hash, Dot: next.dot}, next.written.version}}
	}
	g.hashes[position%ringSize], g.blocks[position%ringSize] = hash, next
	return Entry{Hash: hash, Parents: g.parents, Block: content}, err
}

// linkHeads makes the heads that next's author holds the parents of next, and
// returns the live versions of its key that the author holds.
func (g *generator) linkHeads(position int, next *recentBlock) []liveVersion {
	held := slices.Clone(g.settled[next.keyIndex])
	var hasChild slotSet
	received := g.parentSlots[:0]
	for earlier := max(0, position-windowSize); earlier < position; earlier++ {
		recent := &g.blocks[earlier%ringSize]
		if earlier > 0 && !g.network.hasReceived(&next.origin, &recent.origin) {
			continue
		}
		received = append(received, uint16(earlier%ringSize))
		for index := range hasChild {
			hasChild[index] |= recent.parents[index]
		}
		if recent.keyIndex == next.keyIndex {
			held = recent.applyTo(held)
		}
	}
	g.parentSlots = slices.DeleteFunc(received, func(slot uint16) bool { return hasChild[slot/64]>>(slot%64)&1 != 0 })
	g.parents = g.parents[:0]
	for _, slot := range g.parentSlots {
		next.parents[slot/64] |= 1 << (slot % 64)
		g.parents = append(g.parents, block.Link{Hash: g.hashes[slot], Dot: g.blocks[slot].dot})
	}
	return held
}

func (g *generator) settleBlock(position int) {
	if position > 0 {
		recent := &g.blocks[position%ringSize]
		g.settled[recent.keyIndex] = recent.applyTo(g.settled[recent.keyIndex])
	}
}

// applyTo merges the block's write into the live versions of its key.
func (b *recentBlock) applyTo(versions []liveVersion) []liveVersion {
	return append(slices.DeleteFunc(versions, func(live liveVersion) bool { return slices.Contains(b.supersedes, live.version) }), b.written)
}
