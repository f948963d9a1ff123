package transfer

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A pack travels as its header and payload, cut into fragments between which other messages can pass.
const (
	// FragmentBytes is the size of a fragment, unless ConnectionSize lowers it.
	FragmentBytes = 8 << 10
	// FirstPackBytes is the size limit of a connection's first pack, with the same exception.
	FirstPackBytes = 8 << 10
	// maxRepairBytes, per round trip, is a repair's share of the link, unless one block is larger.
	maxRepairBytes = 64 << 10
	// maxSharedLiveBlocks is the longest range that is treated as live rather than bulk.
	maxSharedLiveBlocks = 1024
)

// digestPayload returns the digest of the concatenation of parts.
func digestPayload(parts ...[]byte) block.ID {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(part)
	}
	return block.Hash(hash.Sum(nil)).ID()
}

// outgoingPack is the unsent remainder of a pack.
type outgoingPack struct {
	// start is nil once the first frame is taken.
	start           *wire.PackStart
	header, payload []byte
	// reservation covers a large payload. Without one, unreadBytes follow payload in the stored pack at position, which has payloadSize.
	reservation              reservation
	position                 uint64
	payloadSize, unreadBytes int
}

// newOutgoing starts a pack, or a snapshot chunk if header is empty. isRepeatable
// says that the next connection would produce the same payload.
func (d *Sender) newOutgoing(header, payload []byte, isRepeatable bool, partials []wire.Partial) *outgoingPack {
	start := &wire.PackStart{HeaderSize: len(header), PayloadSize: len(payload)}
	// A header depends on the earlier packs of the stream. But a block that no connection completes becomes the first pack of each.
	start.ResumesHeader = isRepeatable && d.fetch.mayResumeHeaders && d.Size.isLargeHeader(len(header)) && len(header)+len(payload) <= wire.MaxPayloadBytes
	var resumedHeader []byte
	if start.ResumesHeader {
		resumedHeader = header
	}
	if isRepeatable && start.CountResumableBytes() > d.Size.getFragmentBytes() {
		start.Digest = digestPayload(resumedHeader, payload)
		index := slices.IndexFunc(partials, func(partial wire.Partial) bool { return partial.Digest == start.Digest })
		if index >= 0 && !defect.IsEnabled(defect.RestartLargeBlock) {
			start.Offset = min(partials[index].Size, start.CountResumableBytes()-1)
		}
	}
	headerOffset := min(start.Offset, len(resumedHeader))
	return &outgoingPack{start: start, header: header[headerOffset:], payload: payload[start.Offset-headerOffset:]}
}

func (o *outgoingPack) hasFrame() bool { return len(o.header)+len(o.payload) > 0 }

func (o *outgoingPack) takeFrame(fragmentBytes int) []byte {
	headerSize := min(len(o.header), fragmentBytes)
	payloadSize := min(len(o.payload), fragmentBytes-headerSize)
	if defect.IsEnabled(defect.UnfragmentedPack) {
		payloadSize = len(o.payload)
	}
	data := o.payload[:payloadSize]
	if headerSize > 0 {
		data = slices.Concat(o.header[:headerSize], data)
	}
	start := o.start
	o.start, o.header, o.payload = nil, o.header[headerSize:], o.payload[payloadSize:]
	if start == nil {
		return wire.Encode(&wire.Fragment{Data: data})
	}
	start.Data = data
	return wire.Encode(start)
}

// buildPack consumes the next pending positions, and reports those that cannot be read. built.Pack may be nil.
func (d *Sender) buildPack() (built *pack.Shared, hasGaps bool, err error) {
	p, sizeLimit, push := &d.fetch.packer, d.GetSizeLimit(), d.fetch.partialPush
	isShareable := !p.isAtLargePack()
	if d.fetch.partialPush = (store.Range{}); push.Len() > 0 && isShareable {
		if partial := d.server.takePartialPush(p, push, sizeLimit); partial != nil {
			return &pack.Shared{Pack: partial, IsPartial: true}, false, nil
		}
	}
	if isShareable {
		built = d.server.takeSharedPack(p, sizeLimit, d.phase == PhaseFollowing)
	}
	if built == nil {
		built = new(pack.Shared)
		d.runThrottled(d.server.config.Store.View().End-p.pending[0].First, nil, func() { built.Pack, err = p.takePack(sizeLimit) })
	}
	if hasGaps = len(p.gaps) > 0; hasGaps {
		d.host.Queue(&wire.Gaps{Refs: p.gaps})
		p.gaps = nil
	}
	return built, hasGaps, err
}

func (d *Sender) encodePack(built *pack.Shared, partials []wire.Partial) *outgoingPack {
	if built.IsPartial {
		built = d.server.cache.sampler.ShareByBlock(built.Pack)
	}
	header, payload := d.encoder.EncodeShared(built)
	return d.newOutgoing(header, payload, built.Len() == 1, partials)
}

// encodeReferencedPack returns the form of p with back references, or nil if that does not pay.
func (d *Sender) encodeReferencedPack(p *pack.Pack, positions store.Range) *outgoingPack {
	// Only a payload that every sender would produce can be resumed.
	if !d.server.config.IsRelay || uint64(p.Len()) != positions.Len() || p.Len() == 1 && len(p.Payload) > d.Size.getFragmentBytes() {
		return nil
	}
	floor, isUseful := d.encoder.FindFloor(p, positions.First)
	if !isUseful {
		return nil
	}
	referenced := d.server.cache.getReferencedPack(p, positions.First, floor)
	if referenced == nil {
		return nil
	}
	return d.newOutgoing(d.encoder.AppendReferencedHeader(nil, p, positions.First, referenced), referenced.Payload, false, nil)
}

// StartRepair starts the pack that answers request, while IsSending is false. It refuses if the first block cannot be read.
func (d *Sender) StartRepair(request *wire.Repair) {
	var builder pack.Builder
	for _, id := range request.IDs {
		stored, index, err := d.server.readBlock(id, store.DecodeValues)
		if err != nil {
			break
		}
		next := &stored.Blocks[index]
		if !builder.HasRoom(next, min(d.GetSizeLimit(), maxRepairBytes)-builder.CountExternals()*pack.ExternalBytes-builder.EstimateMetadataBytes(next)) {
			break
		}
		builder.AddFrom(stored.Pack, index)
	}
	if builder.Len() > 0 {
		if built, err := builder.Build(); err == nil {
			d.current = d.encodePack(&pack.Shared{Pack: built}, request.Partials)
			d.current.start.IsRepair = true
			return
		}
	}
	d.host.Queue(&wire.RepairRefused{})
}

// StartJournalPack starts p, which is decoded and from the journal, while IsSending is false.
func (d *Sender) StartJournalPack(p *pack.Pack) {
	d.current = d.encodePack(&pack.Shared{Pack: p}, nil)
	d.current.start.IsJournal = true
}

// StartChunk starts a snapshot chunk, while IsSending is false. isRepeatable says that the next connection would produce the same.
func (d *Sender) StartChunk(chunk []byte, isRepeatable bool, partials []wire.Partial) {
	d.current = d.newOutgoing(nil, chunk, isRepeatable, partials)
}

// IsSending reports whether a pack or a chunk has fragments left.
func (d *Sender) IsSending() bool { return d.current != nil }

// TakeFragments returns as much of the current pack as the window allows.
func (d *Sender) TakeFragments(now time.Time) (frames [][]byte) {
	d.mutex.Lock()
	room := d.flow.getSendLimit()
	d.mutex.Unlock()
	for size := 0; size < room && d.current != nil && d.current.hasFrame(); {
		frame := d.current.takeFrame(d.Size.getFragmentBytes())
		frames, size = append(frames, frame), size+len(frame)
		if !d.current.hasFrame() && d.current.unreadBytes == 0 {
			d.current.reservation.release()
			d.current = nil
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, frame := range frames {
		d.flow.recordSend(now, len(frame))
	}
	return frames
}
