package mergelog

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// packCache holds completely decoded packs, up to a size in bytes.
type packCache struct {
	mutex         sync.Mutex
	entries       *simplelru.LRU[cacheKey, cachedPack]
	size, maxSize int
}

type cacheKey struct {
	file   FileID
	offset int64
}

type cachedPack struct {
	pack *Pack
	size int
}

func newPackCache(maxSize int) *packCache {
	c := &packCache{maxSize: maxSize}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt32, func(_ cacheKey, evicted cachedPack) { c.size -= evicted.size })
	return c
}

func (c *packCache) get(at Location) *Pack {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, _ := c.entries.Get(cacheKey{at.File, at.Offset})
	return entry.pack
}

// add grows the cache up to capacity bytes. A cache that is larger already makes room for p.
func (c *packCache) add(at Location, p *Pack, capacity int) {
	const bytesPerPack, bytesPerTableEntry, bytesPerBlock, bytesPerOperation = 512, 48, 160, 80
	size := bytesPerPack + at.Size + p.RawSize() + bytesPerTableEntry*len(p.Table)
	for i := range p.Blocks {
		size += bytesPerBlock + bytesPerOperation*len(p.Blocks[i].Operations)
	}
	key := cacheKey{at.File, at.Offset}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries.Contains(key) {
		return
	}
	capacity = max(capacity, min(c.size, c.maxSize))
	c.entries.Add(key, cachedPack{p, size})
	c.size += size
	// The newest pack stays even if it alone exceeds the capacity, so that its values can be read in turn.
	for c.size > capacity && c.entries.Len() > 1 {
		c.entries.RemoveOldest()
	}
}
