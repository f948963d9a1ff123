package transfer

import (
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// minStoredPackBytes is the uncompressed size from which a stored pack compresses well enough to send as it is.
	minStoredPackBytes = pack.TargetBytes / 4
	// livePackCount is how many live packs a node keeps for its subscribers to share.
	livePackCount = 32
)

// packer turns log positions into packs.
type packer struct {
	reader *blockReader
	// pending are the positions still to send, in log order.
	pending []store.Range
	// gaps are the latest blocks that could not be read.
	gaps []block.ID
	// current is the stored pack that was read last.
	current *store.LogPack
	// stopsAtBacklog ends a pack where a shared backlog pack can follow.
	stopsAtBacklog bool
}

func (p *packer) skipTo(position uint64) {
	for len(p.pending) > 0 && p.pending[0].End <= position {
		p.pending = p.pending[1:]
	}
	if len(p.pending) > 0 {
		p.pending[0].First = max(p.pending[0].First, position)
	} else {
		p.current = nil
	}
}

// takePack consumes positions for one pack of about sizeLimit bytes, or one
// larger block. It returns nil if the positions that it consumed were gaps.
func (p *packer) takePack(sizeLimit int) (*pack.Pack, error) {
	var builder pack.Builder
	for len(p.pending) > 0 {
		position := p.pending[0].First
		if horizonEnd := p.reader.store.View().Horizon.End; position < horizonEnd {
			p.skipTo(horizonEnd)
			continue
		}
		isAtBacklog := position%backlogAlignment == 0 && p.pending[0].Len() >= backlogAlignment
		if p.stopsAtBacklog && isAtBacklog && builder.Len() > 0 || !p.load(position) {
			break
		}
		stored := p.current
		if p.canSendStored(stored, sizeLimit, builder.Len() == 0) {
			if builder.Len() > 0 {
				break
			}
			p.skipTo(stored.Range().End)
			return stored.Pack, nil
		}
		if err := stored.DecodeValues(); err != nil {
			p.skipGaps(stored.Range())
			break
		}
		index := int(position - stored.First)
		if !builder.HasRoom(&stored.Blocks[index], min(sizeLimit-builder.CountExternals()*pack.ExternalBytes, pack.TargetBytes)) {
			break
		}
		p.skipTo(position + 1)
		if id := stored.Hashes()[index].ID(); p.reader.checkFaults(id) != nil {
			p.addGap(id)
			break
		}
		builder.AddFrom(stored.Pack, index)
	}
	if builder.Len() == 0 {
		return nil, nil //nolint:nilnil // The caller reports the gaps.
	}
	return builder.Build()
}

func (p *packer) load(position uint64) bool {
	if p.current != nil && p.current.Range().Contains(position) {
		return true
	}
	stored, positions, err := p.reader.readPack(position, store.DepthPayload)
	if p.current = stored; err != nil {
		p.skipGaps(positions)
	}
	return err == nil
}

// canSendStored reports whether the next positions are exactly stored, and re-encoding would gain little.
func (p *packer) canSendStored(stored *store.LogPack, sizeLimit int, isFirst bool) bool {
	next := p.pending[0]
	if next.First != stored.First || next.End < stored.Range().End {
		return false
	}
	isOnly := isFirst && len(p.pending) == 1 && next == stored.Range() && !stored.MayShrink()
	fits := stored.Len() == 1 || estimateWireBytes(stored.Pack) <= sizeLimit/2
	return fits && (isOnly || stored.RawSize() >= minStoredPackBytes) &&
		(p.reader.faults.Load() == nil || !slices.ContainsFunc(stored.Hashes(), p.reader.isWithheld))
}

// estimateWireBytes includes the header, which in a wide DAG can exceed the payload.
func estimateWireBytes(p *pack.Pack) int {
	return len(p.Payload) + len(p.Links) + p.ExternalCount*pack.ExternalBytes
}

func (b *blockReader) isWithheld(hash block.Hash) bool {
	faults := b.faults.Load()
	if faults == nil {
		return false
	}
	_, withheld := faults.withheld[hash.ID()]
	return withheld
}

// skipGaps skips the pending blocks of an unreadable pack, and names them if their hashes can be read.
func (p *packer) skipGaps(positions store.Range) {
	links, _, err := p.reader.readPack(positions.First, store.DepthLinks)
	for len(p.pending) > 0 && p.pending[0].First < positions.End {
		position := p.pending[0].First
		if err == nil && links.Range().Contains(position) {
			p.addGap(links.Hashes()[position-links.First].ID())
		}
		p.skipTo(position + 1)
	}
}

func (p *packer) addGap(id block.ID) {
	p.gaps = append(p.gaps[max(0, len(p.gaps)+1-wire.MaxGapCount):], id)
}

// livePacks encodes each range of live blocks once for all subscribers.
type livePacks struct {
	mutex   sync.Mutex
	entries []livePack
	sampler pack.Sampler
}

type livePack struct {
	positions store.Range
	// build returns nil unless the positions make exactly one pack.
	build func() *pack.Shared
}

func (l *livePacks) get(blocks *blockReader, positions store.Range) *pack.Shared {
	l.mutex.Lock()
	index := slices.IndexFunc(l.entries, func(entry livePack) bool { return entry.positions == positions })
	if index < 0 {
		if len(l.entries) == livePackCount && !defect.IsEnabled(defect.UnboundedLivePacks) {
			l.entries = slices.Delete(l.entries, 0, 1)
		}
		index, l.entries = len(l.entries), append(l.entries, livePack{positions, sync.OnceValue(func() *pack.Shared {
			own := packer{reader: blocks, pending: []store.Range{positions}}
			built, err := own.takePack(minStoredPackBytes * 2)
			if err != nil || len(own.pending)+len(own.gaps) > 0 || built == nil || built.RawSize() > pack.TargetBytes {
				return nil
			}
			return l.sampler.Share(built, positions.First)
		})})
	}
	build := l.entries[index].build
	l.mutex.Unlock()
	return build()
}
