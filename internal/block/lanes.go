package block

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"sync"
)

// Concurrent blocks do not contain each other's hashes, so AVX-512 can hash one in each of
// its lanes. In a wide DAG that is faster than the SHA instructions; see journal/catch-up-speed.md.
const (
	laneCount = 16
	// minBusyLanes is where the lanes overtake the SHA instructions.
	minBusyLanes = 4
	chunkBytes   = sha256.BlockSize
	// laneBytes is not a power of two, so that the lanes use different cache sets.
	laneBytes       = 129 * chunkBytes
	maxPaddingBytes = chunkBytes + 8
)

var initialState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

var laneHasherPool = sync.Pool{New: func() any { return new(laneHasher) }}

// laneHasher holds the blocks whose hashes are in progress.
type laneHasher struct {
	table []Hash
	// isPending is indexed like table. No index below firstPending is set.
	isPending    []bool
	firstPending int
	busyMask     uint16
	lanes        [laneCount]lane
	state        [8][laneCount]uint32
	buffers      [laneCount][laneBytes]byte
}

// lane is one padded block in laneHasher.buffers.
type lane struct{ tableIndex, size, nextChunk, chunkCount int }

// HashAll sets the last len(blocks) entries of table to the hashes of blocks. getParents returns
// the table indexes of a block's parents in descending order, all of them below the block's own.
func (e *Encoder) HashAll(blocks []Block, table []Hash, getParents func(index int) []uint16) (err error) {
	var hasher *laneHasher
	for i := range blocks {
		parents, tableIndex := getParents(i), len(table)-len(blocks)+i
		usesLane := hasVectorKernels && len(parents) >= minBusyLanes && len(blocks) >= 4*laneCount && blocks[i].Size() <= laneBytes/2
		if usesLane && hasher == nil {
			hasher, _ = laneHasherPool.Get().(*laneHasher)
			hasher.table, hasher.isPending, hasher.firstPending = table, make([]bool, len(table)), tableIndex
		}
		if hasher != nil {
			hasher.finishParents(tableIndex, parents)
		}
		if usesLane {
			err = hasher.startBlock(e, &blocks[i], tableIndex, parents)
		} else {
			table[tableIndex], err = e.Hash(&blocks[i], table, parents)
		}
		if err != nil {
			return fmt.Errorf("block %d: %w", i, err)
		}
	}
	if hasher != nil {
		for hasher.busyMask != 0 {
			hasher.finishShortest()
		}
		laneHasherPool.Put(hasher)
	}
	return nil
}

// finishParents returns once table has the hashes of parents, and a lane is free.
func (h *laneHasher) finishParents(tableIndex int, parents []uint16) {
	for h.firstPending < tableIndex && !h.isPending[h.firstPending] {
		h.firstPending++
	}
	for i := 0; i < len(parents) && int(parents[i]) >= h.firstPending; i++ {
		for h.isPending[parents[i]] {
			h.finishShortest()
		}
	}
	if h.busyMask == math.MaxUint16 {
		h.finishShortest()
	}
}

func (h *laneHasher) startBlock(encoder *Encoder, b *Block, tableIndex int, parents []uint16) error {
	index := bits.TrailingZeros16(^h.busyMask)
	canonical, err := encoder.appendCanonical(h.buffers[index][:0], b, h.table, parents)
	size := len(canonical)
	if err != nil || size+maxPaddingBytes > laneBytes {
		h.table[tableIndex] = sha256.Sum256(canonical)
		return err
	}
	chunkCount := (size + maxPaddingBytes) / chunkBytes
	padding := h.buffers[index][size : chunkCount*chunkBytes]
	clear(padding)
	padding[0] = 0x80
	binary.BigEndian.PutUint64(padding[len(padding)-8:], uint64(size)*8)
	for word, value := range &initialState {
		h.state[word][index] = value
	}
	h.lanes[index], h.isPending[tableIndex] = lane{tableIndex: tableIndex, size: size, chunkCount: chunkCount}, true
	h.busyMask |= 1 << index
	return nil
}

// finishShortest advances all busy lanes until at least one has its hash.
func (h *laneHasher) finishShortest() {
	if bits.OnesCount16(h.busyMask) < minBusyLanes {
		index := bits.TrailingZeros16(h.busyMask)
		*h.releaseLane(index) = sha256.Sum256(h.buffers[index][:h.lanes[index].size])
		return
	}
	var offsets [laneCount]int // An idle lane reads the first buffer, and its state is unused.
	chunkCount := math.MaxInt
	for mask := h.busyMask; mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros16(mask)
		offsets[index] = index*laneBytes + h.lanes[index].nextChunk*chunkBytes
		chunkCount = min(chunkCount, h.lanes[index].chunkCount-h.lanes[index].nextChunk)
	}
	compressLanes(&h.state, &h.buffers[0][0], &offsets, chunkCount)
	for mask := h.busyMask; mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros16(mask)
		if h.lanes[index].nextChunk += chunkCount; h.lanes[index].nextChunk == h.lanes[index].chunkCount {
			hash := h.releaseLane(index)
			for word := range h.state {
				binary.BigEndian.PutUint32(hash[4*word:], h.state[word][index])
			}
		}
	}
}

// releaseLane returns the table entry that the caller must set.
func (h *laneHasher) releaseLane(index int) *Hash {
	h.busyMask &^= 1 << index
	h.isPending[h.lanes[index].tableIndex] = false
	return &h.table[h.lanes[index].tableIndex]
}
