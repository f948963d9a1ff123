package transfer

import (
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// A compact pack is cached by its positions. The packs of a backlog therefore end at multiples of the pack size, or of that size divided
// by a power of alignmentRatio. A relay then encodes a block once per size, whatever its tablets' positions and size limits.
// See journal/shared-backlog-packs.md.
const alignmentRatio = 4

// maxReuseDivisor limits how much shorter than a new pack an encoded one may be to replace it.
const maxReuseDivisor = 2 * alignmentRatio

// selectCompactPositions returns the start of pending that the next compact pack should have.
// push is the range that all followers get together, or empty.
func (s *segmentSet) selectCompactPositions(pending []store.Range, push store.Range) []store.Range {
	first, end, packBlocks := pending[0].First, pending[len(pending)-1].End, s.getPackBlocks()
	if end-first <= packBlocks/alignmentRatio || push.Contains(first) && push.Len() <= packBlocks {
		return clipRanges(pending, s.getSegmentEnd(first))
	}
	positions := clipRanges(pending, s.getPackEnd(first))
	isShared := len(positions) == 1 && (positions[0].Len() == packBlocks ||
		push.Contains(first) && (first == push.First || first%packBlocks == 0) && positions[0].End == min(push.End, s.getPackEnd(first)))
	// With so many holes, few of the smaller packs would be shared either.
	if isShared || len(positions) > alignmentRatio {
		return positions
	}
	return clipAligned(positions, packBlocks/alignmentRatio)
}

// preferEncodedPositions replaces positions, which start the pending ones, with those of a pack that another peer has been sent.
// A tablet that has missed some pushes then gets those. It does not take a much shorter pack, which has more bytes per block.
func (d *Sender) preferEncodedPositions(positions []store.Range, dictionary *pack.Dictionary) []store.Range {
	encoded := d.server.cache.findLongestCompact(d.fetch.packer.pending[0], dictionary, d.GetSizeLimit())
	if encoded.Len()*maxReuseDivisor < countPositions(positions) {
		return positions
	}
	return []store.Range{encoded}
}

// shortenPositions returns an aligned start of positions that has fewer than blockCount blocks, which must be at least 2.
func (s *segmentSet) shortenPositions(positions []store.Range, blockCount uint64) []store.Range {
	alignment := s.getPackBlocks()
	for alignment >= blockCount {
		alignment /= alignmentRatio
	}
	return clipAligned(positions, alignment)
}

// clipAligned ends positions at the first multiple of alignment above their start. An alignment of 0 counts as 1.
func clipAligned(positions []store.Range, alignment uint64) []store.Range {
	alignment = max(alignment, 1)
	return clipRanges(positions, (positions[0].First/alignment+1)*alignment)
}
