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

	// A relay with minEchoSessions sessions does not cut a tablet's own blocks out of a push of
	// backlogAlignment blocks or more, if they are at most one in echoRatio. In a burst every
	// tablet has some in each push, and a pack for each tablet would take dozens of cores.
	minEchoSessions = 64
	echoRatio       = 64
)

// backlogPacks joins the small packs of a relay's recent log once for all peers.
// After an outage dozens of tablets need the same blocks at the same moment.
type backlogPacks struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[store.Range, func() backlogPack]
}

// backlogPack has the positions up to end. Pack is nil if one of them is unreadable.
type backlogPack struct {
	*pack.Pack
	end uint64
}

func newBacklogPacks() *backlogPacks {
	entries, _ := simplelru.NewLRU[store.Range, func() backlogPack](backlogPackCount, nil) // It fails only for a size below 1.
	return &backlogPacks{entries: entries}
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
	if stored, err := p.source.store.FindPackRange(first); err != nil || stored.Len() >= backlogAlignment/2 {
		return nil
	}
	b.mutex.Lock()
	positions := store.Range{First: first, End: boundary}
	build, found := b.entries.Get(positions)
	if !found {
		build = sync.OnceValue(func() backlogPack {
			own := packer{source: p.source, pending: []store.Range{positions}}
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
		b.entries.Add(positions, build)
	}
	b.mutex.Unlock()
	shared := build()
	if shared.Pack == nil || estimateWireBytes(shared.Pack) > sizeLimit {
		return nil
	}
	p.skipTo(shared.end)
	return shared.Pack
}

// toleratesEcho reports whether s gets all of positions, although it lacks only pending.
func (s *Session) toleratesEcho(positions store.Range, pending []store.Range) bool {
	r, echoCount := s.replica, positions.Len()
	for _, lacking := range pending {
		echoCount -= lacking.Len()
	}
	return r.scheduler.isUpload(&s.fetch) && len(r.sessions) >= minEchoSessions &&
		positions.Len() >= backlogAlignment && echoCount*echoRatio <= positions.Len()
}
