package store

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"sync"

	"github.com/norvane/dagkv/internal/block"
)

// Limits that end a memtable besides Options.MemtableEntries. They bound the replay at start-up.
const (
	maxMemtableLogBytes = 32 << 20
	maxMemtableBytes    = 6 << 20 // keys and mutations
	// A record costs about as much to replay as this many entries.
	entriesPerRecord = 8
)

// A pack of minCatchUpPackBlocks predicts a full memtable, whose blocks and keys fit catchUpSlotCapacity.
const minCatchUpPackBlocks, catchUpSlotCapacity = 512, 128 << 10

// memtable holds the effects of the commits since a checkpoint. It only grows,
// so a reader can use it at any earlier log position.
type memtable struct {
	// Element i of hashes is the block at log position base + i.
	base      uint64
	hashes    pagedList[block.Hash]
	hashSlots slotTable
	state     stateTable
	locations []location
	mutations map[string][]byte

	firstSegment, endSegment uint64
	recordCount              int
	logBytes, mutationBytes  int
	// checkpoint is the value of keyCheckpoint, set when the memtable is frozen.
	checkpoint []byte
}

func newMemtable(base, firstSegment uint64) *memtable {
	return &memtable{base: base, firstSegment: firstSegment, mutations: make(map[string][]byte)}
}

// reserveSlots grows the hash tables of m at once, where applyMerge would do it
// repeatedly while readers wait for lock. The caller is the only writer of m.
func (m *memtable) reserveSlots(lock sync.Locker) {
	if min(len(m.hashSlots), len(m.state.slots)) >= 2*catchUpSlotCapacity {
		return
	}
	hashSlots, keySlots := m.hashSlots, m.state.slots
	hashSlots.reserve(m.hashes.length, catchUpSlotCapacity, m.hashBlock)
	runtime.Gosched()
	keySlots.reserve(m.state.chains.length, catchUpSlotCapacity, m.state.hashKeyAt)
	lock.Lock()
	defer lock.Unlock()
	m.hashSlots, m.state.slots = hashSlots, keySlots
}

// freeze completes m, whose successor starts at nextSegment.
func (m *memtable) freeze(f *frontier, nextSegment uint64) {
	m.endSegment, m.checkpoint = nextSegment, f.appendCheckpoint(nil)
}

func (m *memtable) isFull(maxEntries int) bool { return m.getUsage(maxEntries) >= 1 }

// isDueEarly ends a memtable of live traffic at 35% to 55% of its limits, by jitter in [0, 1). That of a catch-up has few records.
func (m *memtable) isDueEarly(maxEntries int, jitter float64) bool {
	const minLiveRecordCount = 512
	return jitter > 0 && m.recordCount >= minLiveRecordCount && m.getUsage(maxEntries) >= 0.55-0.2*jitter
}

// getUsage returns the fraction of its tightest limit that m has reached.
func (m *memtable) getUsage(maxEntries int) float64 {
	entryCount := m.hashes.length + m.state.entries.length + 2*len(m.mutations) + entriesPerRecord*m.recordCount
	return max(float64(entryCount)/float64(maxEntries), float64(m.logBytes)/maxMemtableLogBytes,
		float64(m.state.keys.size+m.mutationBytes)/maxMemtableBytes)
}

func (m *memtable) applyMutation(change mutation) {
	m.mutations[change.key] = change.value
	m.mutationBytes += len(change.key) + len(change.value)
}

func (m *memtable) applyMerge(merged *LogPack, at location) {
	m.locations = append(m.locations, at)
	first := m.hashes.length
	for _, hash := range merged.Hashes() {
		m.hashes.appendElement(hash)
	}
	m.hashSlots.insertAll(first, m.hashes.length, m.hashBlock)
	keyHashes := m.state.hashKeys(merged.Blocks)
	for i := range merged.Blocks {
		content, offset := &merged.Blocks[i], first+i
		version := block.NewVersion(content.Time, m.getHash(offset))
		isRecent := func(prefix uint64) bool {
			return m.hashSlots.find(prefix, func(index int) bool { return index <= offset && m.hashBlock(index) == prefix }) >= 0
		}
		for j := range content.Operations {
			m.state.apply(&content.Operations[j], keyHashes[j], memtableEntry{version: version, offset: uint32(offset), operation: uint16(j)}, isRecent)
		}
		keyHashes = keyHashes[len(content.Operations):]
	}
}

func (m *memtable) getHash(index int) *block.Hash { return m.hashes.getElement(uint32(index)) }

func (m *memtable) hashBlock(index int) uint64 { return binary.BigEndian.Uint64(m.getHash(index)[:]) }

// findPosition returns the log position of a block. m may be nil.
func (m *memtable) findPosition(id block.ID) (uint64, bool) {
	if m == nil {
		return 0, false
	}
	index := m.hashSlots.find(binary.BigEndian.Uint64(id[:]), func(index int) bool { return m.getHash(index).ID() == id })
	return m.base + uint64(index), index >= 0
}

// slotTable is an open-addressing hash index over a slice that the caller owns.
// A slot holds the top 8 bits of the hash over the element's index plus one, so
// that a probe seldom touches the element. It holds no pointers for the collector to scan.
type slotTable []uint32

const slotIndexMask = 1<<24 - 1

// find returns the index of the element that matches, or -1.
func (t slotTable) find(hash uint64, matches func(index int) bool) int {
	if len(t) == 0 {
		return -1
	}
	mask, tag := uint64(len(t)-1), uint32(hash>>32)&^slotIndexMask
	for slot := hash & mask; t[slot] != 0; slot = (slot + 1) & mask {
		if index := int(t[slot]&slotIndexMask) - 1; t[slot]&^slotIndexMask == tag && matches(index) {
			return index
		}
	}
	return -1
}

// reserve makes room for capacity elements in t, which has count of them.
func (t *slotTable) reserve(count, capacity int, hashElement func(index int) uint64) {
	if 2*capacity > len(*t) {
		*t = make(slotTable, max(64, 2<<bits.Len(uint(capacity-1))))
		clear(*t) // A fresh page that is read before it is written faults twice.
		t.insertAll(0, count, hashElement)
	}
}

// insertAll indexes the elements from first up to end, which follow those that t has.
func (t *slotTable) insertAll(first, end int, hashElement func(index int) uint64) {
	t.reserve(first, end, hashElement)
	var hashes [gatherCount]uint64
	for ; first < end; first += gatherCount {
		batch := hashes[:min(gatherCount, end-first)]
		for i := range batch {
			batch[i] = hashElement(first + i)
		}
		t.prefetch(batch)
		for i, hash := range batch {
			t.insert(first+i, hash)
		}
	}
}

// insert requires a free slot.
func (t slotTable) insert(index int, hash uint64) {
	mask := uint64(len(t) - 1)
	slot := hash & mask
	for t[slot] != 0 {
		slot = (slot + 1) & mask
	}
	t[slot] = uint32(hash>>32)&^slotIndexMask | uint32(index+1)
}

// prefetch loads the first slot of each hash. Go has no prefetch instruction, but
// the cache misses of a loop without branches overlap. The result keeps the loads alive.
//
//go:noinline
func (t slotTable) prefetch(hashes []uint64) (sum uint32) {
	for i := 0; i < len(hashes) && len(t) > 0; i++ {
		sum += t[hashes[i]&uint64(len(t)-1)]
	}
	return sum
}
