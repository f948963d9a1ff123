package state

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"runtime"
	"strings"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Limits that end a memtable besides the maxEntries of GetUsage. They bound the replay at start-up.
const (
	maxMemtableLogBytes = 32 << 20
	maxMemtableBytes    = 6 << 20 // keys and mutations
	// A record costs about as much to replay as this many entries.
	entriesPerRecord   = 8
	maxFreedValueBytes = 32
)

// A pack of minCatchUpPackBlocks predicts a full memtable, whose blocks and keys fit catchUpSlotCapacity.
const minCatchUpPackBlocks, catchUpSlotCapacity = 512, 128 << 10

// Memtable holds the effects of the commits since a checkpoint. It only grows,
// so a reader can use it at any earlier log position.
type Memtable struct {
	// Element i of hashes and dots is the block at log position base + i.
	base   uint64
	hashes pagedList[block.Hash]
	dots   pagedList[block.Dot]
	// origins has the dot of the original of each carrier, by its index in dots.
	origins   map[uint32]block.Dot
	hashSlots slotTable
	state     stateTable
	locations []mergelog.Location
	// mutations omits the keys of causal.Merged, which are in context.
	mutations map[string][]byte
	// previousContext is that of the previous memtable. It outlasts that one's checkpoint, which spares each active writer a read of the index.
	context, previousContext contextTable

	firstSegment, endSegment uint64
	recordCount              int
	logBytes, mutationBytes  int
	// frontier is the encoded frontier after the last record, set by Freeze.
	frontier []byte
	// hasOutcomes says that mutations has a CarryOutcomes.
	hasOutcomes bool
}

// NewMemtable returns an empty memtable for the records from firstSegment and log position base on.
func NewMemtable(base, firstSegment uint64) *Memtable {
	return &Memtable{base: base, firstSegment: firstSegment, mutations: make(map[string][]byte), origins: make(map[uint32]block.Dot)}
}

// reserveSlots grows the hash tables of m at once, where applyMerge would do it
// repeatedly while readers wait for lock. The caller is the only writer of m.
func (m *Memtable) reserveSlots(lock sync.Locker) {
	if min(len(m.hashSlots), len(m.state.slots)) >= 2*catchUpSlotCapacity {
		return
	}
	hashSlots, keySlots := m.hashSlots, m.state.slots
	hashSlots.reserve(m.hashes.length, catchUpSlotCapacity, m.hashSlot)
	runtime.Gosched()
	keySlots.reserve(m.state.chains.length, catchUpSlotCapacity, m.state.hashKeyAt)
	lock.Lock()
	defer lock.Unlock()
	m.hashSlots, m.state.slots = hashSlots, keySlots
}

// IsFull reports whether m has reached a limit.
func (m *Memtable) IsFull(maxEntries int) bool { return m.GetUsage(maxEntries) >= 1 }

// IsDueEarly ends a memtable of live traffic at 35% to 55% of its limits, by jitter in [0, 1). That of a catch-up has few records.
// A distant tablet reaches the usage before the record count, so jitter also lowers that count, by up to half.
func (m *Memtable) IsDueEarly(maxEntries int, jitter float64) bool {
	const liveRecordCount = 512
	return jitter > 0 && float64(m.recordCount) >= liveRecordCount*(1-jitter/2) && m.GetUsage(maxEntries) >= 0.55-0.2*jitter
}

// GetUsage returns the fraction of its tightest limit that m has reached.
func (m *Memtable) GetUsage(maxEntries int) float64 {
	entryCount := m.hashes.length + m.state.entries.length + 2*(len(m.mutations)+len(m.context.entries)) + entriesPerRecord*m.recordCount
	return max(float64(entryCount)/float64(maxEntries), float64(m.logBytes)/maxMemtableLogBytes,
		float64(m.state.keys.size+m.mutationBytes)/maxMemtableBytes)
}

// Freeze completes m, whose successor starts at nextSegment. frontier is stored with its checkpoint.
func (m *Memtable) Freeze(frontier []byte, nextSegment uint64) {
	m.endSegment, m.frontier = nextSegment, frontier
}

// GetSegments returns the numbers of the segments that hold the records of m. end is 0 until Freeze.
func (m *Memtable) GetSegments() (first, end uint64) { return m.firstSegment, m.endSegment }

// ListLocations returns the locations of the merged packs, in log order.
func (m *Memtable) ListLocations() []mergelog.Location { return m.locations }

// GetLogBytes returns the total size of the records.
func (m *Memtable) GetLogBytes() int { return m.logBytes }

// IsEmpty reports whether m has no record.
func (m *Memtable) IsEmpty() bool { return m.recordCount == 0 }

// Apply adds a record, and the mutations that are derived from it. For the memtable of a DB, use DB.Apply.
func (m *Memtable) Apply(record *mergelog.Record, at mergelog.Location, derived []mergelog.Mutation) {
	if record.Merged != nil {
		m.countBlocks(record.Merged)
	}
	for _, change := range derived {
		m.applyMutation(change.Key, change.Value)
	}
	for _, change := range record.Mutations {
		m.applyMutation(change.Key, bytes.Clone(change.Value))
	}
	if record.Merged != nil {
		m.applyMerge(record.Merged, at) // It reads the outcomes of carriers from the mutations.
	}
	m.recordCount++
	m.logBytes += at.Size
}

func (m *Memtable) applyMutation(key string, value []byte) {
	if strings.HasPrefix(key, string(causal.Merged)) {
		m.context.put(causal.DecodeEntry(causal.ParseWriter([]byte(key)), value))
		return
	}
	// An original that merges after its carrier has outcomes too.
	m.hasOutcomes = m.hasOutcomes || strings.HasPrefix(key, keyspace.CarryOutcomes)
	count := len(m.mutations)
	m.mutations[key] = value
	// An overwritten value is freed, unless it is large and so also costs replay time.
	if len(m.mutations) > count || len(value) > maxFreedValueBytes {
		m.mutationBytes += len(key) + len(value)
	}
}

// contains reports whether m, which may be nil, has the block at position.
func (m *Memtable) contains(position uint64) bool {
	return m != nil && position-m.base < uint64(m.hashes.length)
}

func (m *Memtable) applyMerge(merged *mergelog.Pack, at mergelog.Location) {
	m.locations = append(m.locations, at)
	first := m.hashes.length
	for i, hash := range merged.Hashes() {
		m.hashes.appendElement(hash)
		m.dots.appendElement(merged.Dots[merged.ExternalCount+i])
	}
	m.hashSlots.insertAll(first, m.hashes.length, m.hashSlot)
	keyHashes := m.state.hashKeys(merged.Blocks)
	for i := range merged.Blocks {
		content, offset := &merged.Blocks[i], first+i
		isRecent := func(prefix uint64) bool {
			return m.hashSlots.find(hashCheck(prefix), func(index int) bool { return index <= offset && m.hashBlock(index) == prefix }) >= 0
		}
		var outcomes CarryOutcomes
		if content.IsCarrier() {
			m.origins[uint32(offset)] = content.Origin.Dot
		}
		if m.hasOutcomes {
			outcomes = m.mutations[MakeOutcomeKey(merged.First+uint64(i))]
		}
		for j := range content.Operations {
			entry := memtableEntry{version: content.GetVersion(j, m.getHash(offset)), offset: uint32(offset), operation: uint16(j), isRepeated: outcomes.Get(j) == OutcomeRepeated}
			if isObsolete := outcomes.Get(j) == OutcomeObsolete; !isObsolete || len(content.Operations[j].Supersedes) > 0 {
				m.state.apply(&content.Operations[j], keyHashes[j], entry, isObsolete, isRecent)
			}
		}
		keyHashes = keyHashes[len(content.Operations):]
	}
}

func (m *Memtable) getHash(index int) *block.Hash { return m.hashes.getElement(uint32(index)) }

func (m *Memtable) hashBlock(index int) uint64 { return binary.BigEndian.Uint64(m.getHash(index)[:]) }

func (m *Memtable) hashSlot(index int) uint64 { return hashCheck(m.hashBlock(index)) }

// hashCheck uses only the first 4 bytes of hashPrefix, so that the check of a context entry finds its block too.
func hashCheck(hashPrefix uint64) uint64 { return hashPrefix>>32<<32 | hashPrefix>>32 }

// findPosition returns the log position of a block. m may be nil.
func (m *Memtable) findPosition(id block.ID) (uint64, bool) {
	if m == nil {
		return 0, false
	}
	index := m.hashSlots.find(hashCheck(id.HashPrefix()), func(index int) bool { return m.getHash(index).ID() == id })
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
