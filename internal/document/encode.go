package document

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
)

// The indexes of the dots that have no writer in the version vector.
const baseIndex, legacyIndex = -1, -2

// EncodeStored returns the JSON object with its stamps, or ErrTooLarge above maxBytes. The stamps come last and in the order of
// the members, so that successive versions differ in few bytes, which is what sync sends.
func (d *Document) EncodeStored(maxBytes int) ([]byte, error) {
	const envelopeBytes, writerBytes = 512, 32
	if err := d.expandHiddenLeaves(); err != nil {
		return nil, err
	}
	absentCount := 0
	for _, member := range d.members.All() {
		count, _ := member.countAbsentDescendants()
		absentCount += count
	}
	if absentCount > maxNodeCount {
		return nil, fmt.Errorf("%w: it has %d nested members that are removed or hidden, limit %d", ErrTooLarge, absentCount, maxNodeCount)
	}
	e := &stampEncoder{vector: &d.vector, maxBytes: maxBytes}
	e.buffer = appendMembers(make([]byte, 0, countBytes(&d.members)+envelopeBytes+writerBytes*len(d.vector.dots)), &d.members)
	if len(e.buffer) > len("{") {
		e.appendText(",")
	}
	e.appendText(`"` + StampsName + `":{`).appendRevertStamp(d.revertStamp)
	e.appendText(`"base":`).appendOrigin(d.origin)
	e.appendReplacedOrigins(d.replacedOrigins)
	e.appendDigest("object", d.digests.object).appendDigest("row", d.digests.row)
	e.appendLegacyStamps(&d.members)
	e.appendWriters(d.lastEdits)
	e.appendRecentTimes()
	root := findRootStamp(&d.members)
	if compareStamps(&root, &entry{}) != 0 {
		e.appendText(`,"root":`).appendDot(root.dot, root.rank).appendText("]")
	}
	e.appendSection(`,"dots":{`, "}", func() {
		e.appendUndoneMarkers(d)
		e.appendDots(&d.members, nil, root)
	})
	e.appendSection(`,"totals":{`, "}", func() { visitNodes(&d.members, nil, e.appendTotals) })
	e.appendSection(`,"others":[`, "]", func() { visitNodes(&d.members, nil, e.appendOthers) })
	if e.appendText("}}"); e.isFull() {
		return nil, fmt.Errorf("%w: it has over %d bytes with its stamps and conflicts", ErrTooLarge, maxBytes)
	}
	return e.buffer, nil
}

// countAbsentDescendants returns how many nodes below n a parser adds for the stamps, and whether n or a descendant has an entry.
func (n *node) countAbsentDescendants() (count int, hasEntry bool) {
	if n.branch == nil {
		return 0, !n.isEmpty()
	}
	for _, child := range n.branch.children.All() {
		childCount, childHasEntry := child.countAbsentDescendants()
		if count += childCount; childHasEntry && !child.isPresent() {
			count++
		}
		hasEntry = hasEntry || childHasEntry
	}
	return count, hasEntry || len(n.branch.entries) > 0
}

type stampEncoder struct {
	vector   *versionVector
	buffer   []byte
	maxBytes int
	// opening precedes the next item of the current section.
	opening string
}

// isFull ends the encoding early, since paths repeat the names of their ancestors.
func (e *stampEncoder) isFull() bool { return len(e.buffer) > e.maxBytes }

func (e *stampEncoder) appendText(text string) *stampEncoder {
	e.buffer = append(e.buffer, text...)
	return e
}

func (e *stampEncoder) appendNumber(number uint64) *stampEncoder {
	e.buffer = strconv.AppendUint(e.buffer, number, 10)
	return e
}

// appendOptionalNumber appends a comma and number, unless that is 0.
func (e *stampEncoder) appendOptionalNumber(number uint64) *stampEncoder {
	if number == 0 {
		return e
	}
	return e.appendText(",").appendNumber(number)
}

func (e *stampEncoder) appendOrigin(origin Origin) *stampEncoder {
	return e.appendText("[").appendNumber(origin.time).appendText(",").appendNumber(origin.checksum).appendOptionalNumber(origin.author).appendText("]")
}

// appendPath appends a JSON Pointer as a string, without its first slash.
func (e *stampEncoder) appendPath(path []byte) *stampEncoder {
	e.buffer = quoteText(e.buffer, path[1:])
	return e
}

// appendSection appends nothing unless appendItems calls startItem.
func (e *stampEncoder) appendSection(opening, closing string, appendItems func()) {
	e.opening = opening
	if appendItems(); e.opening != opening {
		e.appendText(closing)
	}
}

func (e *stampEncoder) startItem() *stampEncoder {
	e.appendText(e.opening)
	e.opening = ","
	return e
}

// appendDot appends an array without its closing bracket. A legacy dot always has its own rank.
func (e *stampEncoder) appendDot(dot Dot, rank uint32) *stampEncoder {
	index := baseIndex
	if dot.isLegacy() {
		index, rank = legacyIndex, uint32(dot.writer)
	} else if dot.hasWriter() {
		index = e.vector.findWriter(dot.writer)
	}
	e.buffer = strconv.AppendInt(append(e.buffer, '['), int64(index), 10)
	if e.appendText(",").appendNumber(dot.time); rank > 0 {
		e.appendText(",").appendNumber(uint64(rank))
	}
	return e
}

func (e *stampEncoder) appendLegacyStamps(members *memberList) {
	appendNumbers := func(opening string, getNumber func(*node) uint64) {
		e.appendSection(opening, "}", func() {
			for _, member := range members.All() {
				if number := getNumber(member); number > 0 {
					e.startItem().appendText(string(member.quotedName)).appendText(":").appendNumber(number)
				}
			}
		})
	}
	appendNumbers(`,"times":{`, func(n *node) uint64 { return n.legacyTime })
	appendNumbers(`,"ranks":{`, func(n *node) uint64 { return uint64(n.legacyRank) })
}

// appendWriters names the writer of the last edit only if that is not the latest one.
func (e *stampEncoder) appendWriters(lastEdits []Dot) {
	e.appendSection(`,"writers":[`, "]", func() {
		for _, dot := range e.vector.dots {
			var writer [8]byte
			binary.BigEndian.PutUint64(writer[:], dot.writer)
			e.startItem().appendText(`["`)
			e.buffer = base64.RawURLEncoding.AppendEncode(e.buffer, writer[2:])
			e.appendText(`",`).appendNumber(dot.time).appendText("]")
		}
	})
	last := -1
	if len(lastEdits) == 1 {
		last = e.vector.findWriter(lastEdits[0].writer)
	}
	if last != e.vector.findLatest() {
		e.appendText(`,"last":`).appendText(strconv.Itoa(last))
	}
}

// findPlainWinner returns the winner of n if the visible value and one dot describe it. Any other entry is stored in full.
func (n *node) findPlainWinner() (winner entry, found bool) {
	if n.branch == nil {
		return n.getCollapsedEntry(), !n.isEmpty()
	}
	if n.branch.winner < 0 || n.branch.hasVisibleChild {
		return entry{}, false
	}
	for i := range n.branch.entries {
		if n.branch.entries[i].isCounted() {
			return entry{}, false
		}
	}
	return n.branch.entries[n.branch.winner], true
}

// findLeastStamp returns the least stamp of the visible leaves of n, which the others override.
func (n *node) findLeastStamp() (least entry, found bool) {
	if least, found = n.findPlainWinner(); found || !n.isObject() {
		return least, found && least.value != nil
	}
	for _, child := range n.branch.children.All() {
		if stamp, hasStamp := child.findLeastStamp(); hasStamp && (!found || compareStamps(&stamp, &least) < 0) {
			least, found = stamp, true
		}
	}
	return least, found
}

// findRootStamp returns the stamp that top-level members inherit. It is that of the value that was put, unless a patch has created the document.
func findRootStamp(members *memberList) (root entry) {
	sharedCount := 0
	for _, member := range members.All() {
		stamp, found := member.findLeastStamp()
		switch order := compareStamps(&stamp, &root); {
		case !found || member.getLegacyDot() != baseDot:
		case sharedCount == 0 || order < 0:
			root, sharedCount = stamp, 1
		case order == 0:
			sharedCount++
		}
	}
	if sharedCount < 2 {
		return entry{}
	}
	return root
}

// getInheritedStamp returns the dot and the rank that n has unless the stamps name others.
func (n *node) getInheritedStamp(parent entry) entry {
	if legacy := n.getLegacyDot(); legacy != baseDot {
		return entry{dot: legacy, rank: n.legacyRank}
	}
	return parent
}

// appendDots appends the dot of each removal, and of each member that does not have its parent's.
func (e *stampEncoder) appendDots(members *memberList, parentPath []byte, parent entry) {
	path := parentPath
	for _, member := range members.All() {
		if e.isFull() {
			return
		}
		inherited := member.getInheritedStamp(parent)
		path = appendPointer(path[:len(parentPath)], member.name)
		stamp, found := member.findPlainWinner()
		hasChildren := !found && member.isObject()
		if hasChildren {
			stamp, found = member.findLeastStamp()
		}
		if found && (stamp.value == nil || compareStamps(&stamp, &inherited) != 0) {
			e.startItem().appendPath(path).appendText(":").appendDot(stamp.dot, stamp.rank).appendText("]")
			inherited = stamp
		}
		if hasChildren {
			e.appendDots(&member.branch.children, path, inherited)
		}
	}
}

func (e *stampEncoder) appendTotals(path []byte, n *node) bool {
	hasTotal := false
	for i := 0; n.branch != nil && i < len(n.branch.entries); i++ {
		if total := &n.branch.entries[i]; total.isCounted() {
			if !hasTotal {
				e.startItem().appendPath(path).appendText(":[").appendDot(total.base, 0).appendText("]")
			}
			hasTotal = true
			e.appendText(",").appendDot(total.dot, 0).appendText(",").appendText(string(total.value)).appendText("]")
		}
	}
	if hasTotal {
		e.appendText("]")
	}
	return !e.isFull()
}

// appendOthers stores a value as its text, so that the stamps are not nested deeper than the document.
func (e *stampEncoder) appendOthers(path []byte, n *node) bool {
	if n.branch == nil {
		return true
	}
	_, hasPlainWinner := n.findPlainWinner()
	for i := 0; i < len(n.branch.entries) && !e.isFull(); i++ {
		other := &n.branch.entries[i]
		if other.isCounted() || hasPlainWinner && i == n.branch.winner {
			continue
		}
		e.startItem().appendText(`{"path":`).appendPath(path).appendText(`,"dot":`).appendDot(other.dot, other.rank).appendText("]")
		switch {
		case other.kind == kindTruncated:
			e.appendText(`,"truncated":true`)
		case other.kind == kindTotal:
			e.appendText(`,"total":`).appendText(string(other.value)).appendText(`,"base":`).appendDot(other.base, 0).appendText("]")
		case other.value != nil:
			e.appendText(`,"text":`)
			e.buffer = quoteText(e.buffer, other.value)
		}
		if other.isOverridden {
			e.appendText(`,"overridden":true`)
		}
		e.appendText("}")
	}
	return !e.isFull()
}
