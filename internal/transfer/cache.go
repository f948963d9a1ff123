package transfer

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// backlogAlignment makes senders that start at different positions reach the same pack boundaries.
	backlogAlignment = 256
	// minBacklogSizeLimit is about the wire size of a full pack. A connection starts with smaller ones.
	minBacklogSizeLimit = pack.TargetBytes / 4
	// maxCacheBytes holds about a minute of a tenfold burst in each of its forms. At peak load, maxRelayPackCount is the lower limit.
	maxCacheBytes = 96 << 20
	// tableEntryBytes is the memory of a hash and a dot.
	tableEntryBytes = 48
	// A relay also shares its backlog. A tablet shares only its latest pushes.
	maxRelayPackCount  = 2048
	maxTabletPackCount = 32
	// maxCompactEnds limits cachedPack.compactEnds.
	maxCompactEnds = 8
)

// packCache encodes a range of the log once for all peers: a push for its
// subscribers, or the backlog that dozens of tablets need together after an outage.
type packCache struct {
	sampler    pack.Sampler
	references pack.ReferenceIndex

	*packLRU
	// packLRU.mutex guards pushSource.
	pushSource pushSource
}

// packLRU has the entries of all the caches of a process.
type packLRU struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[ownedKey, *cachedPack]
	size    int
}

type ownedKey struct {
	owner *packCache
	packKey
}

type packKey struct {
	positions    store.Range
	isCompact    bool
	dictionaryID block.ID
	// tableCheck, unless it is 0, selects the form with back references down to floor.
	tableCheck, floor uint64
	// segmentFile selects a segment.
	segmentFile segmentFile
}

// cachedPack has the first positions of its range. shared is nil if one of them is unreadable.
// If its key says so, it has instead their compact form, the referenced form of all of them, or a segment.
type cachedPack struct {
	once sync.Once
	// started is closed when the encoding of a compact form begins.
	started    chan struct{}
	shared     *pack.Shared
	compact    compactPack
	segment    *segment
	referenced *pack.Referenced
	size       int
	// compactEnds belongs to a compact key whose positions are empty. It has the ends of the latest packs that start there. packLRU.mutex guards it.
	compactEnds []uint64
}

func newPackLRU(isRelay bool) *packLRU {
	c, maxCount := new(packLRU), maxTabletPackCount
	if isRelay || defect.IsEnabled(defect.UnboundedLivePacks) {
		maxCount = maxRelayPackCount
	}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(maxCount, func(_ ownedKey, evicted *cachedPack) { c.size -= evicted.size })
	return c
}

func (c *packCache) getEntry(key packKey) *cachedPack {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, found := c.entries.Get(ownedKey{c, key})
	if !found {
		entry = &cachedPack{started: make(chan struct{})}
		c.entries.Add(ownedKey{c, key}, entry)
	}
	return entry
}

func makeCompactKey(positions store.Range, dictionary *pack.Dictionary) packKey {
	key := packKey{positions: positions, isCompact: true}
	if dictionary != nil {
		key.dictionaryID = dictionary.ID
	}
	return key
}

// listCompact makes the encoded pack of key a candidate of findLongestCompact.
func (c *packCache) listCompact(key packKey) {
	end := key.positions.End
	key.positions.End = key.positions.First
	start := c.getEntry(key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start.compactEnds = append(start.compactEnds[max(0, len(start.compactEnds)+1-maxCompactEnds):], end)
}

// findLongestCompact returns the longest start of positions that has an encoded compact pack within sizeLimit, or an empty range.
func (c *packCache) findLongestCompact(positions store.Range, dictionary *pack.Dictionary, sizeLimit int) store.Range {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	longest := store.Range{First: positions.First, End: positions.First}
	key := ownedKey{c, makeCompactKey(longest, dictionary)}
	start, found := c.entries.Get(key)
	if !found {
		return longest
	}
	for _, end := range start.compactEnds {
		key.positions.End = end
		// An entry without a size is still being encoded.
		if entry, found := c.entries.Peek(key); found && entry.size > 0 && end > longest.End && end <= positions.End && entry.compact.fits(sizeLimit) {
			longest.End = end
		}
	}
	return longest
}

// addSize counts an entry that has been built, and evicts the least recently used ones above maxCacheBytes.
func (c *packCache) addSize(key packKey, entry *cachedPack, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current, _ := c.entries.Peek(ownedKey{c, key}); current != entry {
		return
	}
	entry.size = size
	c.size += size
	for c.size > maxCacheBytes {
		c.entries.RemoveOldest()
	}
}

func (c *packCache) removeEntry(key packKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(ownedKey{c, key})
}

func (c *packCache) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range c.entries.Keys() {
		if key.owner == c {
			c.entries.Remove(key)
		}
	}
	c.pushSource = pushSource{}
}

// takeSharedPack consumes the next positions of p if other senders can use the same pack. Otherwise it returns nil.
func (s *Server) takeSharedPack(p *packer, sizeLimit int, isFollowing bool) *pack.Shared {
	positions, isPush := p.pending[0], isFollowing && len(p.pending) == 1
	p.stopsAtBacklog = s.config.IsRelay && sizeLimit >= minBacklogSizeLimit
	isBacklog := p.stopsAtBacklog && positions.Len() > backlogAlignment/2
	isLive := isPush && positions.Len() <= maxSharedLiveBlocks && !isBacklog
	if !isLive {
		if !p.stopsAtBacklog {
			return nil
		}
		positions = s.alignBacklog(positions, isPush)
	}
	if positions.Len() == 0 {
		return nil
	}
	entry := s.cache.getEntry(packKey{positions: positions})
	entry.once.Do(func() { s.buildSharedPack(entry, positions, isLive) })
	if entry.shared == nil || estimateWireBytes(entry.shared.Pack) > sizeLimit {
		return nil
	}
	p.skipTo(positions.First + uint64(entry.shared.Len()))
	return entry.shared
}

// getReferencedPack encodes the back references of a pack once for all streams with the same floor. It may return nil.
func (c *packCache) getReferencedPack(p *pack.Pack, position, floor uint64) *pack.Referenced {
	key := packKey{positions: store.Range{First: position, End: position + uint64(p.Len())}, floor: floor}
	// A stored pack and a built one of the same positions may order their externals differently.
	for _, hash := range p.Externals() {
		key.tableCheck = key.tableCheck*31 + hash.ID().HashPrefix()
	}
	key.tableCheck |= 1
	entry := c.getEntry(key)
	entry.once.Do(func() {
		if entry.referenced, _ = c.references.Encode(p, position, floor); entry.referenced != nil {
			c.addSize(key, entry, entry.referenced.Size())
		}
	})
	return entry.referenced
}

// alignBacklog returns the start of pending up to a boundary that other senders reach too, or an
// empty range. Pushes end at common positions, so they also share the pack at the end of pending.
func (s *Server) alignBacklog(pending store.Range, isPush bool) store.Range {
	boundary := (pending.First/backlogAlignment + 1) * backlogAlignment
	if isPush {
		boundary = min(boundary, pending.End)
	}
	if pending.End < boundary {
		return store.Range{}
	}
	// A large stored pack is cheaper still: it is sent as it is.
	stored, err := s.config.Store.FindPackRange(pending.First)
	isLarge := stored.Len() >= backlogAlignment
	if err != nil || isLarge && stored.First == pending.First && stored.End <= pending.End {
		return store.Range{}
	}
	if isLarge {
		boundary = min(boundary, stored.End)
	}
	return store.Range{First: pending.First, End: boundary}
}

// buildSharedPack fills entry. A live pack is also compressed against the node's dictionary.
func (s *Server) buildSharedPack(entry *cachedPack, positions store.Range, isLive bool) {
	own := packer{server: s, pending: []store.Range{positions}}
	built, err := own.takePack(pack.TargetBytes)
	end := positions.End
	if len(own.pending) > 0 {
		end = own.pending[0].First
	}
	// Each sender reports its own gaps, so only a pack that skips no position can be shared.
	if err != nil || built == nil || built.RawSize() > pack.TargetBytes || positions.First+uint64(built.Len()) != end {
		return
	}
	shared, size := &pack.Shared{}, estimateWireBytes(built)+built.Len()*tableEntryBytes
	if isLive {
		shared, size = s.cache.sampler.Share(built, positions.First), size+len(built.Payload)
	}
	shared.Pack = copyTable(built)
	shared.Payload = slices.Clone(built.Payload)
	entry.shared = shared
	s.cache.addSize(packKey{positions: positions}, entry, size)
}
