package document

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// digestStamp identifies the input of one edit. A merge keeps the stamp with the later time. A digest of 0 means that there is none.
type digestStamp struct{ time, digest uint64 }

// digestStamps let an import recognize its rows after patches have replaced their leaves. Release 2bb644c drops them.
type digestStamps struct {
	// object is that of the origin.
	object digestStamp
	// row is that of the last imported patch, if that has a previous value.
	row digestStamp
}

// limitDigest maps hash to the range from 1 to maxTime.
func limitDigest(hash uint64) uint64 { return hash%maxTime + 1 }

func computeDigest(object []byte) uint64 { return limitDigest(xxhash.Sum64(object)) }

// computeRowDigest returns 0 unless options has a previous value.
func computeRowDigest(options *PatchOptions) uint64 {
	if options.Previous == nil {
		return 0
	}
	hash := xxhash.New()
	suffix := strconv.AppendBool(nil, options.IsWhole)
	for _, path := range slices.Sorted(maps.Keys(options.Ranks)) {
		suffix = strconv.AppendUint(strconv.AppendQuote(suffix, path), uint64(options.Ranks[path]), 10)
	}
	for _, part := range [][]byte{options.Previous, options.Object, suffix} {
		_, _ = hash.Write(part) // It cannot fail.
	}
	return limitDigest(hash.Sum64())
}

func (s *digestStamp) mergeStamp(other digestStamp) {
	if cmp.Or(cmp.Compare(other.time, s.time), cmp.Compare(other.digest, s.digest)) > 0 {
		*s = other
	}
}

// setDigest dates digest after the stamp that it replaces, whatever the time of dot.
func (s *digestStamp) setDigest(digest uint64, dot Dot) {
	*s = digestStamp{min(max(dot.time, s.time+1), maxTime), digest}
}

func (s *digestStamps) mergeStamps(other digestStamps) {
	s.object.mergeStamp(other.object)
	s.row.mergeStamp(other.row)
}

// HasImportedRow reports whether patch, which has a previous value, is the last one that an import has applied to d.
func (d *Document) HasImportedRow(patch *Patch) bool {
	return patch.rowDigest != 0 && patch.rowDigest == d.digests.row.digest
}

// MayHaveLostImportedRow reports whether a put, or a patch by release 2bb644c, may have removed the stamp of an earlier import of patch.
// That is ruled out if d has the stamp of an imported row, or builds on the previous value of patch.
func (d *Document) MayHaveLostImportedRow(patch *Patch) bool {
	return patch.previous != nil && d.digests.row == digestStamp{} && d.digests.object.digest != computeDigest(patch.previous)
}

// RecordImportedRow follows the Apply of a patch of an import, under dot.
func (d *Document) RecordImportedRow(patch *Patch, dot Dot) {
	if patch.rowDigest != d.digests.row.digest {
		d.digests.row.setDigest(patch.rowDigest, dot)
	}
}

// appendDigest appends a comma and a member, or nothing for the zero stamp.
func (e *stampEncoder) appendDigest(name string, stamp digestStamp) *stampEncoder {
	if stamp == (digestStamp{}) {
		return e
	}
	return e.appendText(`,"`).appendText(name).appendText(`":[`).appendNumber(stamp.time).appendText(",").appendNumber(stamp.digest).appendText("]")
}

// readDigest returns the zero stamp for an absent array.
func (s *stampDecoder) readDigest(array []byte) digestStamp {
	if array == nil {
		return digestStamp{}
	}
	tuple := s.readTuple(array)
	return digestStamp{s.readNumber(tuple[0], maxTime), s.readNumber(tuple[1], maxTime)}
}
