package valuecache

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// wayCount is the size of a set of slots. At 60% of live slots, 1% of the sets overflow.
const wayCount = 16

// slot is 0, or the location of a record. From the top it has the low 8 bits of the file's number,
// 24 bits of offset, 16 bits of size, 14 bits of the name's hash, and how often the version has been superseded.
type slot uint64

const (
	// A slot counts up to maxSuccessorCount, in the bits of successorMask.
	maxSuccessorCount, successorMask = 2, 3

	maxFileBytes = 1 << 24
	maxFileCount = 48
)

func makeSlot(fileNumber uint64, offset, size int, hash uint32) slot {
	return slot(fileNumber<<56 | uint64(offset)<<32 | uint64(size)<<16 | uint64(getTag(hash)))
}

func getTag(hash uint32) uint16 { return uint16(hash>>18) << 2 }

func (s slot) getFileIndex() uint8    { return uint8(s >> 56) }
func (s slot) getOffset() int         { return int(s >> 32 % maxFileBytes) }
func (s slot) getSize() int           { return int(uint16(s >> 16)) }
func (s slot) getSuccessorCount() int { return int(s & successorMask) }
func (s slot) hasTag(tag uint16) bool { return uint16(s&^successorMask) == tag && s != 0 }

// hashName returns the hash under which a table has the version of key with selector.
func hashName(key []byte, selector uint16) uint32 {
	return uint32((xxhash.Sum64(key) + uint64(selector)) * 0x9e3779b97f4a7c15 >> 32)
}

// table is a set-associative hash table of fixed size. A full set evicts its oldest superseded record, or else its oldest.
type table struct {
	slots []slot
	// liveCounts and liveBytes describe the records that are not superseded, by file index.
	liveCounts, liveBytes [256]int
}

// newTable rounds slotCount down to a power of two.
func newTable(slotCount int) *table {
	return &table{slots: make([]slot, 1<<(bits.Len(uint(max(slotCount, wayCount)))-1))}
}

func (t *table) getSet(hash uint32) []slot {
	return t.slots[int(hash%(1<<17))*wayCount&(len(t.slots)-1):][:wayCount]
}

// preloadCount is how many sets a replay of the journal loads in one loop, so that their cache misses overlap.
const preloadCount = 64

// preloadSets takes entries of a journal. Its result only keeps the compiler from removing the loads.
//
//go:noinline
func (t *table) preloadSets(entries []byte) (sum slot) {
	for ; len(entries) >= entryBytes; entries = entries[entryBytes:] {
		set := t.getSet(binary.LittleEndian.Uint32(entries))
		sum += set[0] + set[wayCount-1]
	}
	return sum
}

// find returns nil if hash has no slot.
func (t *table) find(hash uint32) *slot {
	set, tag := t.getSet(hash), getTag(hash)
	for i, candidate := range set {
		if candidate.hasTag(tag) {
			return &set[i]
		}
	}
	return nil
}

// replace is the only change of a slot.
func (t *table) replace(old *slot, next slot) {
	t.countLive(*old, -1)
	t.countLive(next, 1)
	*old = next
}

func (t *table) countLive(s slot, change int) {
	if s != 0 && s.getSuccessorCount() == 0 {
		t.liveCounts[s.getFileIndex()] += change
		t.liveBytes[s.getFileIndex()] += change * s.getSize()
	}
}

// insert adds the newest record.
func (t *table) insert(hash uint32, added slot) {
	set, tag := t.getSet(hash), getTag(hash)
	var victim int
	var victimRank uint64
	for i, candidate := range set {
		// File numbers wrap around, and so does this difference.
		rank := uint64(min(candidate.getSuccessorCount(), 1))<<32 | uint64(uint32(added>>32)-uint32(candidate>>32))
		if candidate == 0 {
			rank = 1 << 33
		} else if candidate.hasTag(tag) {
			victim = i
			break
		}
		if rank > victimRank {
			victim, victimRank = i, rank
		}
	}
	t.replace(&set[victim], added)
}

// markSuperseded reports whether it has changed the slot of hash.
func (t *table) markSuperseded(hash uint32) bool {
	found := t.find(hash)
	if found == nil || found.getSuccessorCount() == maxSuccessorCount {
		return false
	}
	t.replace(found, *found+1)
	return true
}

// retainFiles frees the slots of the files that are nil in files.
func (t *table) retainFiles(files *[256]*file) {
	for i, candidate := range t.slots {
		if candidate != 0 && files[candidate.getFileIndex()] == nil {
			t.replace(&t.slots[i], 0)
		}
	}
}
