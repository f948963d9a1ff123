package document

import (
	"bytes"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// MaxUndoneOrigins bounds the reverted puts and deletes whose late patches merge with a document. It keeps the newest ones.
const MaxUndoneOrigins = 64

// NewTombstoneOrigin returns the origin of the patches that follow a tombstone of the time originTime.
func NewTombstoneOrigin(originTime uint64) Origin {
	return Origin{time: originTime, checksum: computeChecksum(nil)}
}

// HasUndoneOrigin reports whether a revert has undone the put or delete origin, so that its patches merge with d.
func (d *Document) HasUndoneOrigin(origin Origin) bool {
	return slices.ContainsFunc(d.undoneOrigins, origin.Matches) || d.HasUndoneTime(origin)
}

// computeAuthorDigest is never 0. It has 16 bits, since a collision only leaves a conflict.
func computeAuthorDigest(author []byte) uint64 { return xxhash.Sum64(author)%math.MaxUint16 + 1 }

// timeRange includes both times. It is limited to the origins of one author, unless that is 0. The zero value is empty.
type timeRange struct{ first, last, author uint64 }

func (r *timeRange) addRange(other timeRange) {
	switch {
	case other.last == 0 || other.first > other.last:
	case r.last == 0:
		*r = other
	default:
		if r.first, r.last = min(r.first, other.first), max(r.last, other.last); r.author != other.author {
			r.author = 0
		}
	}
}

func (r *timeRange) mayContain(origin Origin) bool {
	return origin.time >= max(r.first, 1) && origin.time <= r.last && (r.author == origin.author || r.author == 0 || origin.author == 0)
}

// HasUndoneTime reports whether d knows only that origin has the time of undone writes, and no other author. It may be an offline put that nobody has reverted.
// So a patch of it merges, and must also stay a conflict as a whole.
func (d *Document) HasUndoneTime(origin Origin) bool {
	return d.undoneTimes.mayContain(origin) && !d.origin.Matches(origin) && !slices.ContainsFunc(d.undoneOrigins, origin.Matches)
}

// HasUndoneTimes reports whether HasUndoneTime may hold for any origin.
func (d *Document) HasUndoneTimes() bool { return d.undoneTimes.last > 0 }

// AddUndoneTimes is AddUndoneOrigins for all origins of author with times from first to last.
func (d *Document) AddUndoneTimes(author string, first, last uint64) {
	d.undoneTimes.addRange(timeRange{first, last, computeAuthorDigest([]byte(author))})
}

// HasUndoneOrigins reports whether HasUndoneOrigin holds for any origin.
func (d *Document) HasUndoneOrigins() bool { return len(d.undoneOrigins) > 0 || d.HasUndoneTimes() }

// AddUndoneOrigins makes the patches of origins, which are reverted puts and deletes, merge with d and with its later patches.
func (d *Document) AddUndoneOrigins(origins ...Origin) {
	if len(origins) == 0 {
		return
	}
	merged := slices.DeleteFunc(slices.Concat(d.undoneOrigins, origins), d.origin.Matches)
	slices.SortFunc(merged, func(a, b Origin) int { return compareDots(Dot{b.time, b.checksum}, Dot{a.time, a.checksum}) })
	merged = slices.Compact(merged)
	d.undoneOrigins = merged[:min(len(merged), MaxUndoneOrigins)]
}

// EditSet has the time of the last patch of each writer. The zero value is empty.
type EditSet map[uint64]uint64

// AddLastEdit returns s with the patch that wrote the parsed version.
func (s EditSet) AddLastEdit(version *Document) EditSet {
	if s == nil {
		s = make(EditSet)
	}
	for _, dot := range version.lastEdits {
		s[dot.writer] = max(s[dot.writer], dot.time)
	}
	return s
}

// AddUndoneEdits marks edits, the reverted patches of an undone origin, as replaced, so that no late patch brings them back.
// It leaves half of MaxWriters to further patches.
func (d *Document) AddUndoneEdits(edits EditSet) {
	for writer, time := range edits {
		if len(d.vector.dots) < MaxWriters/2 {
			d.vector.addDot(Dot{writer, time})
		}
	}
}

// canAdopt reports whether other is a patch of an origin that d has undone. The stamps of release 47eee03 do not tell which edits d has seen.
func (d *Document) canAdopt(other *Document) bool {
	// A version that stays live beside the patch that has merged it is no sign of a cloned writer.
	isMerged := d.HasUndoneTime(other.origin) && len(other.lastEdits) > 0 && len(d.listCoveredWriters(other.lastEdits)) == len(other.lastEdits)
	return other.IsPatched() && !other.hasLegacyEdits() && !isMerged && d.HasUndoneOrigin(other.origin)
}

// alignOrigins prepares the merge of other, which is parsed from value, and has another origin than d. It reports false if they do not merge.
// Otherwise d is then the one that has undone or replaced the origin of other, and other has only the entries of its patches.
func (d *Document) alignOrigins(other *Document, value []byte, versionTime uint64) bool {
	if !d.canAdopt(other) && !d.canAdoptReplaced(other) {
		if !other.canAdopt(d) && !other.canAdoptReplaced(d) || other.Parse(bytes.Clone(value), versionTime) != nil {
			return false
		}
		*d, *other = *other, *d
	}
	d.restoreUndoneEdits()
	isChanged := d.listChangedNames(other.origin)
	for _, member := range other.members.All() {
		if isChanged[string(member.name)] {
			member.removeBaseLeaves() // The edits are concurrent with the leaves of the row, so those stay.
		} else {
			transferEdits(d.members.ensureCopy(member), member, causalContext{vector: &d.vector}, -1)
		}
	}
	return true
}

// transferEdits removes the leaves of the undone put from source. Where an edit that seen lacks has replaced those, it removes the leaves
// of the restored put from target, unless their rank is higher. ancestorRank is the greatest rank of such edits that hide the node, or -1.
// It returns that of the node and its descendants.
func transferEdits(target, source *node, seen causalContext, ancestorRank int64) (greatestRank int64) {
	if source.branch == nil && source.dot == baseDot {
		source.collapse(entry{})
	}
	if source.isEmpty() && (ancestorRank < 0 || target.isEmpty()) {
		return -1
	}
	targetBranch, sourceBranch, greatestRank, hidingRank := target.expand(), source.expand(), int64(-1), ancestorRank
	isBase := func(e *entry) bool { return e.dot == baseDot }
	// An edit beside a leaf of the put has lost to it, or is concurrent with it.
	keepsBase := slices.ContainsFunc(sourceBranch.entries, func(e entry) bool { return isBase(&e) })
	sourceBranch.removeEntries(isBase)
	for i := range sourceBranch.entries {
		if e := &sourceBranch.entries[i]; e.canWin() && !keepsBase && !seen.coversDot(e.dot) {
			if greatestRank = max(greatestRank, int64(e.rank)); !isObject(e.value) {
				hidingRank = max(hidingRank, int64(e.rank))
			}
		}
	}
	for _, child := range sourceBranch.children.All() {
		targetBranch.children.ensureCopy(child)
	}
	for _, child := range targetBranch.children.All() {
		greatestRank = max(greatestRank, transferEdits(child, sourceBranch.children.findMemberOrEmpty(child.name), seen, hidingRank))
	}
	targetBranch.removeEntries(func(e *entry) bool { return isBase(e) && int64(e.rank) <= max(greatestRank, ancestorRank) })
	return greatestRank
}
