package snapshot

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/delta"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// maxBaseIndexes and maxChangedKeys limit the memory for bases to 100 MB per Cache.
	maxBaseIndexes = 4
	maxChangedKeys = 768 << 10
	// maxEditedBacklog, about 4 hours at peak load, limits the blocks after the floor. Few of the later edits would have a base below it.
	maxEditedBacklog = 4 << 20
	// The search for bases reads up to lookbackFactor times the backlog below the floor.
	lookbackFactor = 2
	// An index serves the floors within 1/floorWindowDivisor of its backlog, which tablets that left together have.
	floorWindowDivisor = 256
	// The sample and each later step read this many chunks' worth of the log.
	sampleChunkCount, stepChunkCount = 64, 256
	minSampledEdits                  = 8
)

// baseIndex finds the values that were live at a position of the log and have been overwritten since. It reads the log
// in sequence, a step at a time, and copies them to the cache's file.
//
// It is an estimate of what a receiver has. The receiver verifies each result; see Download.resolveEdits.
type baseIndex struct {
	source *store.Store
	cache  *Cache
	// floors are the prefixes of the log at which all bases are live. end is that of the pinned view.
	floors store.Range
	end    uint64
	// mutex guards the rest until isComplete, after which nothing changes.
	mutex sync.Mutex
	// unread are the positions after the floor that are still to be read, and unsearched those below it.
	unread, unsearched store.Range
	// changedKeys has the hash of each key that is written after the floor. It is true while its base is being searched.
	changedKeys   map[uint64]bool
	searchedCount int
	bases         map[uint64]recordLocation
	isComplete    bool
}

func newBaseIndex(source *store.Store, cache *Cache, floor, end uint64) *baseIndex {
	margin := (end - floor) / floorWindowDivisor / 2
	first := floor - min(floor, margin)
	return &baseIndex{
		source: source, cache: cache, floors: store.Range{First: first, End: floor + margin + 1}, end: end,
		unread: store.Range{First: first, End: end}, unsearched: store.Range{First: first - min(first, lookbackFactor*(end-floor)), End: first},
	}
}

// advance does the next step, and reports whether there was one.
// If a part of the log cannot be read, the index is complete with the bases so far.
func (x *baseIndex) advance() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isComplete {
		return false
	}
	var more bool
	switch stepBytes := stepChunkCount * x.cache.chunkBytes; {
	case x.changedKeys == nil:
		x.changedKeys, x.bases = make(map[uint64]bool), make(map[uint64]recordLocation)
		more = x.hasSmallEdits()
	case x.unread.Len() > 0:
		more = x.visitWrites(&x.unread, false, stepBytes, x.addChangedKey)
	default:
		more = x.visitWrites(&x.unsearched, true, stepBytes, x.saveBase) && x.unsearched.Len() > 0
	}
	if !more {
		x.changedKeys, x.isComplete = nil, true
	}
	return true
}

// writeVisitor takes an operation of the block at position of source, whose values may not be decoded yet.
type writeVisitor func(source *store.LogPack, position uint64, operation *block.Operation) (more bool)

// visitWrites takes about sizeLimit uncompressed bytes of packs off one end of positions. It returns false if a read fails, or visit does.
func (x *baseIndex) visitWrites(positions *store.Range, isBackward bool, sizeLimit int, visit writeVisitor) bool {
	var source *store.LogPack
	for positions.Len() > 0 {
		position := positions.First
		if isBackward {
			position = positions.End - 1
		}
		if source == nil || !source.Range().Contains(position) {
			if sizeLimit <= 0 {
				break
			}
			var err error
			if source, err = x.source.ReadPack(position, store.DecodeKeys); err != nil {
				return false
			}
			sizeLimit -= source.RawSize()
		}
		operations := source.Blocks[position-source.First].Operations
		for i := range operations {
			if !visit(source, position, &operations[i]) {
				return false
			}
		}
		if isBackward {
			positions.End--
		} else {
			positions.First++
		}
	}
	return true
}

// hasSmallEdits reports whether the keys that are written twice at the start of the backlog mostly keep their values.
func (x *baseIndex) hasSmallEdits() bool {
	var differ delta.Differ
	var edit delta.Edit
	var editCount, editSize, valueSize int
	lastValues, sample := make(map[string][]byte), x.unread
	x.visitWrites(&sample, false, sampleChunkCount*x.cache.chunkBytes, func(source *store.LogPack, _ uint64, operation *block.Operation) bool {
		if source.DecodeValues() != nil {
			return false
		}
		if base, found := lastValues[string(operation.Key)]; found && isStructured(operation.Value) {
			edit = differ.AppendEdit(edit[:0], base, operation.Value)
			editCount, editSize, valueSize = editCount+1, editSize+len(edit), valueSize+len(operation.Value)
		}
		lastValues[string(operation.Key)] = operation.Value
		return true
	})
	return editCount >= minSampledEdits && 2*editSize < valueSize
}

func (x *baseIndex) addChangedKey(_ *store.LogPack, position uint64, operation *block.Operation) bool {
	hash := xxhash.Sum64(operation.Key)
	if _, found := x.changedKeys[hash]; !found && len(x.changedKeys) < maxChangedKeys {
		// A receiver at one of floors may have merged this write, and then has dropped the base.
		hasBase := len(operation.Supersedes) > 0 && position+1 >= x.floors.End
		if x.changedKeys[hash] = hasBase; hasBase {
			x.searchedCount++
		}
	}
	return true
}

// saveBase takes the writes below the floor, the last first. A key's last one is live there, since no earlier block can supersede it.
func (x *baseIndex) saveBase(source *store.LogPack, _ uint64, operation *block.Operation) bool {
	hash := xxhash.Sum64(operation.Key)
	if !x.changedKeys[hash] {
		return x.searchedCount > 0
	}
	x.changedKeys[hash], x.searchedCount = false, x.searchedCount-1
	if source.DecodeValues() != nil || !isStructured(operation.Value) {
		return true
	}
	location, isSaved := x.cache.saveBase(operation.Value)
	if isSaved {
		x.bases[hash] = location
	}
	return isSaved
}

func (x *baseIndex) hasBase(keyHash uint64) bool {
	return x != nil && x.bases[keyHash].size > 0
}

// readBase returns nil if key has none, or x is nil.
func (x *baseIndex) readBase(key []byte) []byte {
	if x == nil {
		return nil
	}
	location, found := x.bases[xxhash.Sum64(key)]
	if !found {
		return nil
	}
	x.cache.mutex.Lock()
	defer x.cache.mutex.Unlock()
	if base, err := x.cache.readRecord(location); err == nil {
		return base
	}
	return nil
}

// saveBase leaves half of the file to the chunks.
func (c *Cache) saveBase(value []byte) (location recordLocation, isSaved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || c.fileSize >= maxCacheBytes/2 {
		return location, false
	}
	location, c.err = c.writeRecord(value)
	return location, c.err == nil
}

// findBaseIndex returns the index for a tablet that has the log below floor, of a view with end blocks, or nil.
func (c *Cache) findBaseIndex(source *store.Store, floor, end uint64) *baseIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range c.baseIndexes {
		if index.floors.Contains(floor) {
			return index
		}
	}
	if floor == 0 || floor >= end || end-floor > maxEditedBacklog || len(c.baseIndexes) == maxBaseIndexes {
		return nil
	}
	c.baseIndexes = append(c.baseIndexes, newBaseIndex(source, c, floor, end))
	return c.baseIndexes[len(c.baseIndexes)-1]
}
