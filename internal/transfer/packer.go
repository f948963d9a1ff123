package transfer

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// minStoredPackBytes is the uncompressed size from which a stored pack compresses well enough to send as it is.
const minStoredPackBytes = pack.TargetBytes / 4

// packer turns log positions into packs.
type packer struct {
	server *Server
	// pending are the positions still to send, in log order.
	pending []store.Range
	// gaps are the latest blocks that could not be read.
	gaps []block.Ref
	// current is the stored pack that reader returned last, of which the positions readable may be sent.
	current  *store.LogPack
	readable store.Range
	reader   blockReader
	// stopsAtBacklog ends a pack where a shared backlog pack can follow.
	stopsAtBacklog bool
	// skipsCompression leaves a small pack uncompressed.
	skipsCompression bool
	// isForEdits builds an uncompressed pack of up to maxEditedPackBytes, whose values will be replaced by edits.
	isForEdits bool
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

// isAtHole reports whether the next position has been pruned since it was planned.
func (p *packer) isAtHole() bool {
	return p.server.config.Store.View().IsUnstored(p.pending[0].First)
}

// isAtLargePack reports whether the next position starts a stored pack that must not be read without a reservation.
func (p *packer) isAtLargePack() bool {
	position := p.pending[0].First
	return !p.isForEdits && (p.current == nil || !p.readable.Contains(position)) && p.server.isLargePack(position)
}

// takePack consumes positions for one pack of about sizeLimit bytes, or one
// larger block. It stops at a hole, and returns nil if the positions that it consumed were gaps.
func (p *packer) takePack(sizeLimit int) (*pack.Pack, error) {
	var builder pack.Builder
	for len(p.pending) > 0 {
		position := p.pending[0].First
		if p.isAtHole() {
			break
		}
		isAtBacklog := position%backlogAlignment == 0 && p.pending[0].Len() >= backlogAlignment
		if builder.Len() > 0 && (p.stopsAtBacklog && isAtBacklog || p.isAtLargePack()) || !p.loadPack(position) {
			break
		}
		stored := p.current
		if !p.skipsCompression && !p.isForEdits && p.canSendStored(stored, sizeLimit, builder.Len() == 0) {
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
		targetBytes := min(sizeLimit-builder.CountExternals()*pack.ExternalBytes-builder.EstimateMetadataBytes(&stored.Blocks[index]), pack.TargetBytes)
		if p.isForEdits {
			targetBytes = maxEditedPackBytes
		}
		// A fill may have a parent after its child.
		if builder.Refers(stored.Hashes()[index]) || !builder.HasRoom(&stored.Blocks[index], targetBytes) {
			break
		}
		p.skipTo(position + 1)
		builder.AddFrom(stored.Pack, index)
	}
	if builder.Len() == 0 {
		return nil, nil //nolint:nilnil // The caller reports the gaps.
	}
	if p.isForEdits {
		return builder.BuildUncompressed()
	}
	if p.skipsCompression {
		return builder.BuildQuickly()
	}
	return builder.Build()
}

// loadPack makes current contain position, or else skips the positions that cannot be read and reports false.
func (p *packer) loadPack(position uint64) bool {
	reader := p.server.getReader()
	if p.current != nil && p.reader == reader && p.readable.Contains(position) {
		return true
	}
	stored, positions, err := reader.readPack(position, store.DecodePayload)
	p.current, p.readable, p.reader = stored, positions, reader
	if err != nil && !p.isAtHole() {
		p.skipGaps(positions)
	}
	return err == nil
}

// canSendStored reports whether the next positions are exactly stored, and re-encoding would gain little.
func (p *packer) canSendStored(stored *store.LogPack, sizeLimit int, isFirst bool) bool {
	next := p.pending[0]
	if next.First != stored.First || next.End < stored.Range().End || p.readable != stored.Range() {
		return false
	}
	isOnly := isFirst && len(p.pending) == 1 && next == stored.Range() && !stored.MayShrink()
	fits := stored.Len() == 1 || estimateWireBytes(stored.Pack) <= sizeLimit/2
	return fits && (isOnly || stored.RawSize() >= minStoredPackBytes)
}

// estimateWireBytes includes the header, which in a wide DAG can exceed the payload.
func estimateWireBytes(p *pack.Pack) int {
	return len(p.Payload) + len(p.Links) + p.ExternalCount*pack.ExternalBytes
}

// skipGaps skips the pending blocks of an unreadable pack, and names them if their hashes can be read.
func (p *packer) skipGaps(positions store.Range) {
	links, _, err := p.server.getReader().readPack(positions.First, store.DecodeLinks)
	for len(p.pending) > 0 && p.pending[0].First < positions.End {
		position := p.pending[0].First
		if err == nil && links.Range().Contains(position) {
			p.addGap(links.GetBlockLink(int(position - links.First)).Ref())
		}
		p.skipTo(position + 1)
	}
}

func (p *packer) addGap(ref block.Ref) {
	p.gaps = append(p.gaps[max(0, len(p.gaps)+1-wire.MaxGapCount):], ref)
}
