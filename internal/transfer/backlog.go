package transfer

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// backlogAlignment makes senders that start at different positions reach the same pack boundaries.
	backlogAlignment = 256
	// maxBacklogBytes holds about a minute of a tenfold burst.
	maxBacklogBytes     = 32 << 20
	maxBacklogPackCount = 2048
	// minBacklogSizeLimit is about the wire size of a full pack. A connection starts with smaller ones.
	minBacklogSizeLimit = pack.TargetBytes / 4
)

// backlogPacks joins the small packs of a relay's recent log once for all peers.
// After an outage dozens of tablets need the same blocks at the same moment.
type backlogPacks struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[store.Range, *backlogPack]
	size    int
}

// backlogPack has the first positions of its range. pack is nil if one of them is unreadable.
type backlogPack struct {
	once sync.Once
	pack *pack.Pack
	size int
}

func newBacklogPacks() *backlogPacks {
	b := new(backlogPacks)
	// NewLRU fails only for a size below 1.
	b.entries, _ = simplelru.NewLRU(maxBacklogPackCount, func(_ store.Range, evicted *backlogPack) { b.size -= evicted.size })
	return b
}

// take consumes the next positions of p if a shared pack has exactly those. Otherwise it returns nil.
// Followers stop at common boundaries, so they also share the pack at the end of a range.
func (b *backlogPacks) take(p *packer, sizeLimit int, isFollowing bool) *pack.Pack {
	first := p.pending[0].First
	boundary := (first/backlogAlignment + 1) * backlogAlignment
	if isFollowing && len(p.pending) == 1 {
		boundary = min(boundary, p.pending[0].End)
	}
	if sizeLimit < minBacklogSizeLimit || p.pending[0].End < boundary {
		return nil
	}
	// A large stored pack is cheaper still: it is sent as it is.
	stored, err := p.reader.store.FindPackRange(first)
	isLarge := stored.Len() >= backlogAlignment
	if err != nil || isLarge && stored.First == first && stored.End <= p.pending[0].End {
		return nil
	}
	if isLarge {
		boundary = min(boundary, stored.End)
	}
	b.mutex.Lock()
	positions := store.Range{First: first, End: boundary}
	entry, found := b.entries.Get(positions)
	if !found {
		entry = new(backlogPack)
		b.entries.Add(positions, entry)
	}
	b.mutex.Unlock()
	entry.once.Do(func() { b.build(entry, p.reader, positions) })
	if entry.pack == nil || estimateWireBytes(entry.pack) > sizeLimit {
		return nil
	}
	p.skipTo(first + uint64(entry.pack.Len()))
	return entry.pack
}

// build fills entry, and evicts the least recently used packs above maxBacklogBytes.
func (b *backlogPacks) build(entry *backlogPack, blocks *blockReader, positions store.Range) {
	own := packer{reader: blocks, pending: []store.Range{positions}}
	built, err := own.takePack(pack.TargetBytes)
	end := positions.End
	if len(own.pending) > 0 {
		end = own.pending[0].First
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Skipped positions are not named, so only a pack without any can be shared.
	if err != nil || built == nil || built.RawSize() > pack.TargetBytes || positions.First+uint64(built.Len()) != end {
		return
	}
	// The decoded blocks are several times the size of what a stream needs.
	entry.pack = &pack.Pack{Table: built.Table, ExternalCount: built.ExternalCount, Links: built.Links, Payload: slices.Clone(built.Payload), HasChild: built.HasChild}
	if current, _ := b.entries.Peek(positions); current == entry {
		entry.size = estimateWireBytes(built) + built.Len()*pack.ExternalBytes
		for b.size += entry.size; b.size > maxBacklogBytes; {
			b.entries.RemoveOldest()
		}
	}
}

// takeSharedPack consumes the next positions of p if other senders can use the same pack. Otherwise it returns nil.
func (s *Server) takeSharedPack(p *packer, sizeLimit int, isFollowing bool) *pack.Shared {
	positions := p.pending[0]
	isBacklog := s.config.IsRelay && positions.Len() > backlogAlignment/2 && sizeLimit >= minBacklogSizeLimit
	if isFollowing && len(p.pending) == 1 && positions.Len() <= maxSharedLiveBlocks && !isBacklog && !s.HasFaults() {
		if shared := s.livePacks.get(&s.reader, positions); shared != nil && estimateWireBytes(shared.Pack) <= sizeLimit {
			p.skipTo(positions.End)
			return shared
		}
	}
	sharesBacklog := s.config.IsRelay && !s.HasFaults()
	p.stopsAtBacklog = sharesBacklog && sizeLimit >= minBacklogSizeLimit
	if sharesBacklog {
		if shared := s.backlogPacks.take(p, sizeLimit, isFollowing); shared != nil {
			return &pack.Shared{Pack: shared}
		}
	}
	return nil
}
