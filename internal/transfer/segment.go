package transfer

import (
	"context"
	"slices"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// defaultSegmentBlocks is 16 s at peak load. A catch-up starts with half a segment, on average, that is encoded for it.
	defaultSegmentBlocks = 4096
	// packsPerSegment sets the positions at which the compact packs of a backlog end.
	packsPerSegment = 16
	// maxEditedPackBytes is uncompressed, and has room for 256 work orders.
	maxEditedPackBytes = 3 * pack.TargetBytes / 2
	// maxSegmentEditBytes limits the edits of a segment. Its later blocks are sent with whole values.
	maxSegmentEditBytes = 8 << 20
	// maxGroupEditBytes, and packsPerSegment, limit the packs that are encoded together.
	maxGroupEditBytes = 1 << 20
	// editOverheadBytes is the memory of a block or an edit beyond its instructions.
	editOverheadBytes = 48
	// A version and a parent outside the stream's window take versionBytes and parentBytes. Values shrink by about wholeValueCompression.
	versionBytes, parentBytes, wholeValueCompression = 9, 33, 4
	// Edits justify a tablet's reads of the bases if they are at most maxEditShare of the values before compression, or maxCompactShare after it.
	maxEditShare, maxCompactShare = 1.0 / 3, 2.0 / 3
	minLargeGainBytes             = 64
)

// editGain says how much the edits of a segment save.
type editGain uint8

const (
	gainNone editGain = iota
	// gainSmall is under minLargeGainBytes per block. A local network delivers those far sooner than a tablet decodes the edit.
	gainSmall
	gainLarge
)

// segment has the edits of the log between two multiples of the segment size, or from the horizon on. It is immutable.
type segment struct {
	positions store.Range
	// edits starts at positions.First. It ends early if gain is gainNone, or at maxSegmentEditBytes.
	edits     []blockEdits
	editBytes int
	// gain is that of the previous segment until the first blocks have been measured, which sets isMeasured.
	gain       editGain
	isMeasured bool
	// packs is in log order, and empty until the segment is sealed. It omits the blocks that have no compact form.
	packs []segmentPack
}

// segmentPack is an encoded compact pack. Unless its groupIndex is 0, a stream can send it only after the previous one.
type segmentPack struct {
	first uint64
	compactPack
}

// getEdits returns edits that are nil if the block at position has none.
func (g *segment) getEdits(position uint64) blockEdits {
	if index := position - g.positions.First; index < uint64(len(g.edits)) {
		return g.edits[index]
	}
	return blockEdits{}
}

// selectEdited returns the positions that have edits.
func (g *segment) selectEdited(ranges ...store.Range) []store.Range {
	var unedited []store.Range
	for position := ranges[0].First; position < ranges[len(ranges)-1].End; position++ {
		if g.getEdits(position).edits == nil {
			unedited = append(unedited, store.Range{First: position, End: position + 1})
		}
	}
	return subtractRanges(ranges, unedited)
}

// extendSegment returns a copy of g that ends at end, or earlier if ctx ends. g must not be extended again.
func (s *Server) extendSegment(ctx context.Context, g segment, end uint64, isLive bool) *segment {
	for g.positions.End < end && ctx.Err() == nil {
		if g.isMeasured && g.gain == gainNone || g.editBytes >= maxSegmentEditBytes {
			g.positions.End = end
			break
		}
		batch, scanCount := store.Range{First: g.positions.End, End: end}, uint64(0)
		sampleEnd := min(g.positions.First+s.segments.getPackBlocks(), s.segments.getSegmentEnd(g.positions.First))
		if !g.isMeasured {
			batch.End = min(end, sampleEnd)
		}
		if !isLive {
			scanCount = concurrencyScanFactor * batch.Len()
		}
		for _, result := range s.computeEdits(batch, scanCount) {
			if g.positions.End++; g.editBytes < maxSegmentEditBytes {
				g.edits, g.editBytes = append(g.edits, result), g.editBytes+result.countBytes()
			}
		}
		// A batch that ends early has many megabytes, which are enough to decide.
		if !g.isMeasured && (g.positions.End == sampleEnd || g.positions.End < batch.End) {
			g.gain, g.isMeasured = s.measureEditGain(&g), true
		}
	}
	return &g
}

// measureEditGain compares the two forms of the first blocks of g, so that data which gains nothing costs a sixteenth of its edits.
func (s *Server) measureEditGain(g *segment) editGain {
	if s.config.UsesAllEdits {
		return gainLarge
	}
	positions := g.selectEdited(g.positions)
	if 2*countPositions(positions) < g.positions.Len() {
		return gainNone
	}
	built, edited := s.buildEditedPack(g, positions)
	if edited == nil || built.Decode() != nil {
		return gainNone
	}
	// A long pack of few keys compresses well without edits too, but the short ones of live traffic do not.
	if float64(edited.CountEditBytes()) <= maxEditShare*float64(built.RawSize()) {
		return gainLarge
	}
	var builder pack.Builder
	for index := range built.Len() {
		builder.AddFrom(built, index)
	}
	plain, err := builder.Build()
	compact := edited.Encode(nil)
	switch {
	case err != nil || compact == nil || float64(len(compact.Payload)) > maxCompactShare*float64(len(plain.Payload)+len(plain.Links)):
		return gainNone
	case len(plain.Payload)+len(plain.Links)-len(compact.Payload) < minLargeGainBytes*plain.Len():
		return gainSmall
	default:
		return gainLarge
	}
}

// buildEditedPack returns an uncompressed pack of the first positions, and its edits. edited is nil if that has no compact form.
func (s *Server) buildEditedPack(g *segment, positions []store.Range) (built *pack.Pack, edited *pack.Edited) {
	if !slices.Equal(g.selectEdited(positions...), positions) {
		return nil, nil
	}
	own := packer{server: s, pending: slices.Clone(positions), isForEdits: true}
	built, err := own.takePack(pack.MaxCompactRawBytes)
	if err != nil || built == nil {
		return nil, nil
	}
	var edits [][]pack.Edit
	for _, part := range takePositions(positions, uint64(built.Len())) {
		for position := part.First; position < part.End; position++ {
			found := g.getEdits(position)
			if found.hashPrefix != built.Hashes()[len(edits)].ID().HashPrefix() {
				return nil, nil
			}
			edits = append(edits, found.edits)
		}
	}
	if isDominatedByLinks(built.RawSize(), countConcurrentVersions(built)*versionBytes) {
		return nil, nil
	}
	return built, pack.NewEdited(built, edits)
}

// isDominatedByLinks reports whether old parents or versions take more bytes than the whole values of a pack with rawSize.
// Only a pack with whole values can name them by back references.
func isDominatedByLinks(rawSize, linkBytes int) bool {
	return linkBytes > rawSize/wholeValueCompression
}

// countConcurrentVersions counts the superseded versions of p beyond one per operation.
func countConcurrentVersions(p *pack.Pack) (count int) {
	for _, b := range p.Blocks {
		for _, operation := range b.Operations {
			count += max(0, len(operation.Supersedes)-1)
		}
	}
	return count
}

// sealSegment returns a copy of the complete segment g with its packs.
func (s *Server) sealSegment(g segment) *segment {
	var group []segmentPack
	var groupEdits []*pack.Edited
	groupBytes := 0
	encodeGroup := func() {
		for index, payload := range pack.EncodeSegment(groupEdits) {
			group[index].groupIndex, group[index].Compact = index, &pack.Compact{Payload: payload}
			g.packs = append(g.packs, group[index])
		}
		group, groupEdits, groupBytes = nil, nil, 0
	}
	for first := g.positions.First; g.gain > gainNone && first < g.positions.End; {
		positions := store.Range{First: first, End: s.segments.getPackEnd(first)}
		if built, edited := s.buildEditedPack(&g, []store.Range{positions}); edited != nil {
			group, groupEdits = append(group, segmentPack{first, compactPack{table: copyTable(built)}}), append(groupEdits, edited)
			positions.End, groupBytes = first+uint64(built.Len()), groupBytes+edited.CountEditBytes()
		}
		if first = positions.End; len(group) > 0 && (len(group) == packsPerSegment || groupBytes >= maxGroupEditBytes || first == g.positions.End) {
			encodeGroup()
		}
	}
	s.compactCount.Add(uint64(len(g.packs)))
	return &g
}

// copyTable returns the part of p that a stream header needs. The decoded blocks are many times its size.
func copyTable(p *pack.Pack) *pack.Pack {
	return &pack.Pack{Table: p.Table, Dots: p.Dots, ExternalCount: p.ExternalCount, Links: p.Links, HasChild: p.HasChild}
}
