package transfer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// The blocks after a gap may be staged, and are then no bases. A peer reports that within gapReportDelay of receiving them.
	gapReportDelay = 3 * time.Second
	// No cellular link has a round trip below maxLocalRoundTrip.
	maxLocalRoundTrip = 10 * time.Millisecond
	// minLaggingPackBlocks is the least pack that can start a run of back references.
	minLaggingPackBlocks = 32
)

// compactStream is what a Sender keeps across fetches to send compact packs.
type compactStream struct {
	handshakeRoundTrip time.Duration
	// plainUntil follows a gap.
	plainUntil time.Time
	// untrainedBytes have been sent without the node's dictionary. It is sent once they equal its size, so a short connection never pays for it.
	untrainedBytes int
}

// compactPack has the first blocks of the positions that it was built for. table has no payload.
type compactPack struct {
	table *pack.Pack
	*pack.Compact
	// rawSize is that of the blocks with whole values. groupIndex is 0 unless the pack is a segmentPack.
	rawSize, groupIndex int
}

// fits reports whether the pack is within sizeLimit, or can be no smaller.
func (p compactPack) fits(sizeLimit int) bool {
	return p.table.Len() == 1 || len(p.Payload)+p.table.ExternalCount*pack.ExternalBytes <= sizeLimit
}

// startPack starts a pack of the next pending positions, unless it must wait. It uses their edits if deltas is not nil.
func (d *Sender) startPack(now time.Time, deltas *wire.Deltas) error {
	f, set := &d.fetch, d.server.segments
	pending, end := slices.Clone(f.packer.pending), uint64(math.MaxUint64)
	// The bases of edits are found by log position, which a filled block lacks.
	switch first := pending[0].First; {
	case store.IsFilledPosition(first) || now.Before(d.compact.plainUntil):
	case !d.server.config.IsRelay:
		if d.startEditedUpload(pending[0]) {
			return nil
		}
	case deltas != nil:
		if pending[len(pending)-1].End-first > set.getPackBlocks() {
			end = set.findPlainEnd(first, d.getMinGain())
		}
		if d.startStoredPack() || d.startCompactPack(set.selectCompactPositions(pending, f.push), deltas.Dictionaries) {
			return nil
		}
	}
	f.packer.pending = clipRanges(pending, end)
	defer d.server.reserveRead(pending[0].First).release()
	built, hasGaps, err := d.buildPack()
	if len(f.packer.pending) > 0 {
		end = f.packer.pending[0].First
	}
	f.packer.pending = subtractRanges(pending, []store.Range{{End: end}})
	if hasGaps {
		d.compact.plainUntil = now.Add(gapReportDelay + 2*d.MinRoundTrip())
	}
	if err != nil || built.Pack == nil {
		return err
	}
	if positions := subtractRanges(pending, f.packer.pending); !hasGaps && len(positions) == 1 && !built.IsPartial {
		d.current = d.encodeReferencedPack(built.Pack, positions[0])
	}
	if d.current == nil {
		d.current = d.encodePack(built, f.request.Partials)
	}
	if len(built.Payload) > maxUnreservedBytes {
		f.packer.current = nil
		d.limitPayload(pending[0].First)
	}
	return nil
}

// SetHandshakeRoundTrip gives a new sender a sample of the round trip that no backlog has delayed, or 0.
func (d *Sender) SetHandshakeRoundTrip(roundTrip time.Duration) {
	d.compact.handshakeRoundTrip = roundTrip
}

// getMinGain returns the least gain for which the peer gets edits. A link is cellular until its round trip is known.
func (d *Sender) getMinGain() editGain {
	for _, roundTrip := range []time.Duration{d.compact.handshakeRoundTrip, d.MinRoundTrip()} {
		if roundTrip > 0 && roundTrip < maxLocalRoundTrip {
			return gainLarge
		}
	}
	return gainSmall
}

// startStoredPack starts the next pack of a sealed segment, if the peer lacks all of its blocks and can decode it.
func (d *Sender) startStoredPack() bool {
	f, next := &d.fetch, d.fetch.packer.pending[0]
	file, found := d.server.segments.findFile(next.First, d.getMinGain())
	// Injected faults apply to the reads of the log.
	if !found || d.server.faults.Load() != nil {
		return false
	}
	// A rebuilt segment may have other payloads, so a group continues in the one that it started in.
	g := f.segment
	if g == nil || !g.positions.Contains(next.First) {
		if g = d.server.loadSegment(file); g == nil {
			return false
		}
		f.segment, f.segmentPackCount = g, 0
	}
	index, found := slices.BinarySearchFunc(g.packs, next.First, func(p segmentPack, first uint64) int { return cmp.Compare(p.first, first) })
	if !found || g.packs[index].groupIndex > 0 && index != f.segmentPackCount {
		return false
	}
	p := g.packs[index].compactPack
	positions := store.Range{First: next.First, End: next.First + uint64(p.table.Len())}
	if positions.End > next.End || !p.fits(d.GetSizeLimit()) || !p.isSendable(d.Size.getFragmentBytes()) {
		return false
	}
	d.sendCompactPack(p, []store.Range{positions}, false)
	if f.segmentPackCount = index + 1; f.segmentPackCount == len(g.packs) {
		f.segment = nil
	}
	return true
}

// selectDictionary returns the dictionary for the next pack, or nil, and whether the peer has it.
func (d *Sender) selectDictionary(heldDictionaries []block.ID) (dictionary *pack.Dictionary, isHeld bool) {
	dictionary = d.server.trainer.getDictionary()
	isHeld = dictionary != nil && (d.encoder.HasDictionary(dictionary) || slices.Contains(heldDictionaries, dictionary.ID))
	if dictionary != nil && !isHeld && d.compact.untrainedBytes < dictionary.WireSize() {
		return nil, false
	}
	return dictionary, isHeld
}

// isSendable is false for a large block, since only a payload that every sender would produce can be resumed.
func (p compactPack) isSendable(fragmentBytes int) bool {
	return p.Compact != nil && (p.table.Len() > 1 || len(p.Payload) <= fragmentBytes)
}

// startCompactPack encodes the first of positions from their edits. It reports false if they need whole values,
// and starts no pack if it must be tried again.
func (d *Sender) startCompactPack(positions []store.Range, heldDictionaries []block.ID) bool {
	s, first, minGain := d.server, positions[0].First, d.getMinGain()
	if !s.waitForEdits(positions[len(positions)-1].End, minGain) {
		d.host.Queue(&wire.Working{})
		return true
	}
	g := s.segments.findRecent(first)
	if g == nil {
		if file, found := s.segments.findFile(first, minGain); found {
			g = s.loadSegment(file)
		}
	}
	if g == nil || g.gain < minGain || g.positions.End < positions[len(positions)-1].End {
		return false
	}
	stream := &d.compact
	dictionary, isHeld := d.selectDictionary(heldDictionaries)
	positions = d.preferEncodedPositions(positions, dictionary)
	p, isReady := d.getCompactPack(g, positions, dictionary)
	for p.Compact != nil && !p.fits(d.GetSizeLimit()) {
		positions = s.segments.shortenPositions(positions, uint64(p.table.Len()))
		p, isReady = d.getCompactPack(g, positions, dictionary)
	}
	if !p.isSendable(d.Size.getFragmentBytes()) || d.isDominatedByForgottenParents(p) {
		return !isReady
	}
	if stream.untrainedBytes += len(p.Payload); dictionary != nil {
		stream.untrainedBytes = 0
	}
	if d.fetch.segment = nil; dictionary != nil {
		d.decoder.AcceptDictionary(dictionary)
	}
	d.sendCompactPack(p, takePositions(positions, uint64(p.table.Len())), isHeld)
	return true
}

// isDominatedByForgottenParents considers the parents that the stream must introduce although its window is full, as when writers lag.
func (d *Sender) isDominatedByForgottenParents(p compactPack) bool {
	if !d.encoder.IsWindowFull() || p.table.Len() < minLaggingPackBlocks {
		return false
	}
	// A lookup costs several cache misses, so they end once the remaining parents cannot change the result.
	maxCount := p.table.ExternalCount
	for index := 0; index < p.table.ExternalCount && isDominatedByLinks(p.rawSize, maxCount*parentBytes); index++ {
		if d.encoder.Knows(p.table.GetLink(index)) {
			maxCount--
		}
	}
	return isDominatedByLinks(p.rawSize, maxCount*parentBytes)
}

// sendCompactPack makes p the current pack, and consumes its positions.
func (d *Sender) sendCompactPack(p compactPack, positions []store.Range, peerHasDictionary bool) {
	d.fetch.packer.skipTo(positions[len(positions)-1].End)
	d.fetch.partialPush = store.Range{}
	d.recordCompactPack(positions)
	header := d.encoder.AppendCompactHeader(nil, p.table, p.Compact, p.groupIndex, peerHasDictionary)
	d.current = d.newOutgoing(header, p.Payload, p.table.Len() == 1, d.fetch.request.Partials)
}

// getCompactPack encodes a range of the log once for all peers. p is zero if positions have no compact form, or if isReady
// is false and the call must be repeated. Only the sender that encodes a pack needs a slot for it.
func (d *Sender) getCompactPack(g *segment, positions []store.Range, dictionary *pack.Dictionary) (p compactPack, isReady bool) {
	s, lag := d.server, d.server.config.Store.View().End-positions[0].First
	if len(positions) > 1 {
		isReady = d.runThrottled(lag, nil, func() { p = s.buildCompactPack(g, positions, dictionary) })
		return p, isReady
	}
	key := makeCompactKey(positions[0], dictionary)
	entry := s.cache.getEntry(key)
	encode := func() {
		entry.once.Do(func() {
			close(entry.started)
			if entry.compact = s.buildCompactPack(g, positions, dictionary); entry.compact.Compact != nil {
				s.cache.addSize(key, entry, len(entry.compact.Payload)+len(entry.compact.table.Table)*tableEntryBytes)
				s.cache.listCompact(key)
			}
		})
	}
	if !d.runThrottled(lag, entry.started, encode) {
		return p, false
	}
	encode()
	return entry.compact, true
}

func (s *Server) buildCompactPack(g *segment, positions []store.Range, dictionary *pack.Dictionary) compactPack {
	built, edited := s.buildEditedPack(g, positions)
	if edited == nil {
		return compactPack{}
	}
	if positions = takePositions(positions, uint64(built.Len())); s.config.IsRelay {
		s.trainer.addSample(&s.config, edited, store.Range{First: positions[0].First, End: positions[len(positions)-1].End})
	}
	s.compactCount.Add(1)
	if compact := edited.Encode(dictionary); compact != nil && len(compact.Payload) < len(built.Payload)+len(built.Links) {
		return compactPack{table: copyTable(built), Compact: compact, rawSize: built.RawSize()}
	}
	return compactPack{}
}
