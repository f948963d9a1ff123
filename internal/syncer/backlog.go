package syncer

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// backlogAlignment makes senders that start at different positions reach the same pack boundaries.
	backlogAlignment = 256
	// backlogPackCount limits backlogPacks, each of which holds up to pack.TargetBytes and its compressed form.
	backlogPackCount = 64
	// minBacklogSizeLimit is about the wire size of a full pack. A connection starts with smaller ones.
	minBacklogSizeLimit = pack.TargetBytes / 4
)

// backlogPacks joins the small packs of a relay's recent log once for all peers.
// After an outage dozens of tablets need the same blocks at the same moment.
type backlogPacks struct {
	mutex sync.Mutex
	// entries is keyed by the first position.
	entries *simplelru.LRU[uint64, func() backlogPack]
}

// backlogPack has the positions up to end. Pack is nil if one of them is unreadable.
type backlogPack struct {
	*pack.Pack
	end uint64
}

func newBacklogPacks() *backlogPacks {
	entries, _ := simplelru.NewLRU[uint64, func() backlogPack](backlogPackCount, nil) // It fails only for a size below 1.
	return &backlogPacks{entries: entries}
}

// take consumes the next positions of p if a shared pack has exactly those. Otherwise it returns nil.
func (b *backlogPacks) take(p *packer, sizeLimit int) *pack.Pack {
	first := p.pending[0].First
	boundary := (first/backlogAlignment + 1) * backlogAlignment
	if sizeLimit < minBacklogSizeLimit || p.pending[0].End < boundary {
		return nil
	}
	// A large stored pack is cheaper still: it is sent as it is.
	if stored, err := p.source.store.FindPackRange(first); err != nil || stored.Len() >= backlogAlignment/2 {
		return nil
	}
	b.mutex.Lock()
	build, found := b.entries.Get(first)
	if !found {
		build = sync.OnceValue(func() backlogPack {
			own := packer{source: p.source, pending: []store.Range{{First: first, End: boundary}}}
			built, err := own.takePack(pack.TargetBytes)
			if err != nil || len(own.gaps) > 0 || built == nil || built.RawSize() > pack.TargetBytes {
				return backlogPack{}
			}
			// Skipped positions are not named, so only a pack without any can be shared.
			end := first + uint64(built.Len())
			if len(own.pending) > 0 && own.pending[0].First != end || len(own.pending) == 0 && end != boundary {
				return backlogPack{}
			}
			return backlogPack{built, end}
		})
		b.entries.Add(first, build)
	}
	b.mutex.Unlock()
	shared := build()
	if shared.Pack == nil || estimateWireBytes(shared.Pack) > sizeLimit {
		return nil
	}
	p.skipTo(shared.end)
	return shared.Pack
}
