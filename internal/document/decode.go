package document

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// maxNodeCount bounds the nested members that only the stamps of a version have.
const maxNodeCount = 1 << 17

// stampDecoder reads the member StampsName into a document that has the visible members. After a failure its results are arbitrary.
type stampDecoder struct {
	document  *Document
	hasFailed bool
	// nodeCount bounds the memory of paths that are not in the visible object.
	nodeCount int
	// undoneOrigins are those that readUndoneMarker has found.
	undoneOrigins []Origin
}

var stampFieldNames = [...]string{
	"base", "writers", "dots", "totals", "others", "root", "last", "origin", "checksum", "times", "ranks", "recent",
	"undone", "undone_times", "replaced", "object", "row", revertStampName,
}

// parseStamps ignores unknown members of stamps, which a later release may add.
func (d *Document) parseStamps(stamps []byte) (isValid bool) {
	if !isObject(stamps) {
		return false
	}
	// Each read of a patched key comes here, so this allocates nothing.
	var fields [len(stampFieldNames)][]byte
	for field := range splitMembers(stamps) {
		if index := slices.IndexFunc(stampFieldNames[:], func(name string) bool { return name == string(field.name) }); index >= 0 {
			fields[index] = field.value
		}
	}
	getField := func(name string) []byte { return fields[slices.Index(stampFieldNames[:], name)] }
	s := &stampDecoder{document: d}
	s.readLegacyStamps(getField("times"), maxTime, func(n *node, time uint64) { n.legacyTime = time })
	s.readLegacyStamps(getField("ranks"), math.MaxUint32, func(n *node, rank uint64) { n.legacyRank = uint32(rank) })
	if getField("origin") != nil {
		for _, member := range d.members.All() {
			member.dot, member.rank = member.getLegacyDot(), member.legacyRank
		}
		d.origin = Origin{time: s.readNumber(getField("origin"), maxTime)}
		if checksum, err := strconv.ParseUint(string(getField("checksum")), 10, 53); err == nil {
			d.origin.checksum = checksum
		}
		return !s.hasFailed
	}
	d.origin, d.revertStamp = s.readOrigin(getField("base")), s.readRevertStamp(getField(revertStampName))
	d.digests = digestStamps{s.readDigest(getField("object")), s.readDigest(getField("row"))}
	s.readReplacedOrigins(getField("replaced"))
	s.readWriters(getField("writers"), getField("last"))
	s.visitElements(getField("recent"), s.readRecentTimes)
	var root entry
	if getField("root") != nil {
		root = s.readDot(s.readTuple(getField("root")))
	}
	for _, member := range d.members.All() {
		if stamp := member.getInheritedStamp(root); member.value != nil {
			member.dot, member.rank = stamp.dot, stamp.rank
		}
	}
	s.visitMembers(getField("dots"), s.readVisibleDot)
	s.readUndoneStamps(getField("undone"), getField("undone_times"))
	d.AddUndoneOrigins(s.undoneOrigins...)
	s.visitMembers(getField("totals"), s.readTotals)
	s.visitElements(getField("others"), s.readOther)
	return !s.hasFailed
}

func (s *stampDecoder) check(condition bool) bool {
	s.hasFailed = s.hasFailed || !condition
	return !s.hasFailed
}

// visitMembers accepts nil for an absent object.
func (s *stampDecoder) visitMembers(object []byte, visit func(member node)) {
	if object != nil && s.check(isObject(object)) {
		for member := range splitMembers(object) {
			if visit(member); s.hasFailed {
				return
			}
		}
	}
}

// visitElements accepts nil for an absent array.
func (s *stampDecoder) visitElements(array []byte, visit func(element []byte)) {
	if array != nil && s.check(array[0] == '[') {
		for element := range splitElements(array) {
			if visit(element); s.hasFailed {
				return
			}
		}
	}
}

// readTuple returns nil for the elements that array lacks.
func (s *stampDecoder) readTuple(array []byte) (tuple [3][]byte) {
	count := 0
	s.visitElements(array, func(element []byte) {
		if s.check(count < len(tuple)) {
			tuple[count] = element
			count++
		}
	})
	return tuple
}

func (s *stampDecoder) readNumber(text []byte, maximum uint64) uint64 {
	number, err := strconv.ParseUint(string(text), 10, 64)
	s.check(err == nil && number <= maximum)
	return number
}

func (s *stampDecoder) readOrigin(array []byte) Origin {
	tuple := s.readTuple(array)
	return Origin{s.readNumber(tuple[0], maxTime), s.readNumber(tuple[1], maxTime), s.readOptionalNumber(tuple[2])}
}

// readOptionalNumber returns 0 for an absent number.
func (s *stampDecoder) readOptionalNumber(text []byte) uint64 {
	if text == nil {
		return 0
	}
	return s.readNumber(text, maxTime)
}

func (s *stampDecoder) readString(quoted []byte) []byte {
	text, err := jsontext.AppendUnquote([]byte{}, quoted)
	s.check(err == nil)
	return text
}

func (s *stampDecoder) readLegacyStamps(object []byte, maximum uint64, setNumber func(*node, uint64)) {
	s.visitMembers(object, func(stamp node) {
		s.check(string(stamp.name) != StampsName)
		setNumber(s.document.members.ensureMember(stamp.name, stamp.quotedName), s.readNumber(stamp.value, maximum))
	})
}

func (s *stampDecoder) readWriters(array, lastText []byte) {
	vector := &s.document.vector
	s.visitElements(array, func(element []byte) {
		const quotedWriterBytes = 10
		var writer [8]byte
		tuple := s.readTuple(element)
		if s.check(len(tuple[0]) == quotedWriterBytes) {
			_, err := base64.RawURLEncoding.Decode(writer[2:], tuple[0][1:quotedWriterBytes-1])
			dot := Dot{binary.BigEndian.Uint64(writer[:]), s.readNumber(tuple[1], maxTime)}
			s.check(err == nil && dot.hasWriter() && vector.findWriter(dot.writer) < 0)
			vector.addDot(dot)
		}
	})
	last := vector.findLatest()
	if lastText != nil {
		last = s.readIndex(lastText)
	}
	if last >= 0 {
		s.document.lastEdits = []Dot{vector.dots[last]}
	}
}

func (s *stampDecoder) readIndex(text []byte) int {
	index, err := strconv.Atoi(string(text))
	if !s.check(err == nil && index >= legacyIndex && index < len(s.document.vector.dots)) {
		return baseIndex
	}
	return index
}

// readDot returns an entry without a value for a writer's index, a time and an optional rank.
func (s *stampDecoder) readDot(tuple [3][]byte) (e entry) {
	if e.dot.time = s.readNumber(tuple[1], maxTime); tuple[2] != nil {
		e.rank = uint32(s.readNumber(tuple[2], math.MaxUint32))
	}
	if index := s.readIndex(tuple[0]); index == legacyIndex {
		e.dot.writer = legacyWriter | uint64(e.rank)
	} else if index >= 0 {
		e.dot.writer = s.document.vector.dots[index].writer
	}
	return e
}

// findNode returns the node of a JSON Pointer without its first slash, and its parent, which is nil at the top level. It adds missing nodes.
func (s *stampDecoder) findNode(path []byte) (found, parent *node) {
	members, depth := &s.document.members, 0
	for segment := range bytes.SplitSeq(path, []byte("/")) {
		if parent = found; parent != nil {
			members = &parent.expand().children
		}
		count := members.count
		found = members.ensureMember(unescapeSegment(segment), nil)
		if depth++; depth > 1 {
			s.nodeCount += members.count - count
		}
		if !s.check(depth <= maxDepth && s.nodeCount <= maxNodeCount && (depth > 1 || string(found.name) != StampsName)) {
			break
		}
	}
	return found, parent
}

// readVisibleDot reads the dot of a member and of the leaves that inherit it, or that of a removal.
func (s *stampDecoder) readVisibleDot(stamp node) {
	if s.readUndoneMarker(stamp) {
		return
	}
	e := s.readDot(s.readTuple(stamp.value))
	found, parent := s.findNode(stamp.name)
	s.check(found.branch == nil)
	if found.dot, found.rank = e.dot, e.rank; found.value == nil && parent != nil {
		parent.branch.entries = nil // The parent is an object because of this removal.
	}
}

func (s *stampDecoder) readTotals(counter node) {
	found, _ := s.findNode(counter.name)
	s.check(found.branch == nil && !found.isObject())
	found.collapse(entry{}) // The visible value is the sum, and others has the base.
	b, base, hasBase := found.expand(), baseDot, false
	s.visitElements(counter.value, func(element []byte) {
		if tuple := s.readTuple(element); hasBase {
			b.entries = append(b.entries, s.makeTotal(s.readDot([3][]byte{tuple[0], tuple[1]}), base, tuple[2]))
		} else {
			base, hasBase = s.readDot(tuple).dot, true
		}
	})
}

func (s *stampDecoder) makeTotal(e entry, base Dot, total []byte) entry {
	_, err := strconv.ParseInt(string(total), 10, 64)
	s.check(err == nil)
	e.kind, e.base, e.value = kindTotal, base, total
	return e
}

func (s *stampDecoder) readOther(object []byte) {
	fields := parseMembers(object)
	getField := func(name string) []byte { return fields.findMemberOrEmpty([]byte(name)).value }
	e, path := s.readDot(s.readTuple(getField("dot"))), s.readString(getField("path"))
	switch e.isOverridden = getField("overridden") != nil; {
	case getField("truncated") != nil:
		e.kind = kindTruncated
	case getField("total") != nil:
		e = s.makeTotal(e, s.readDot(s.readTuple(getField("base"))).dot, getField("total"))
	case getField("text") != nil:
		e.value = s.readString(getField("text"))
		s.check(isCompactLeaf(e.value))
	}
	found, _ := s.findNode(path)
	b := found.expand()
	b.entries = append(b.entries, e)
}

func isCompactLeaf(text []byte) bool {
	wrapped := append(append([]byte(`{"":`), text...), '}')
	object, memberCount, err := compactObject(wrapped, storedOptions...)
	return err == nil && memberCount == 1 && len(object) == len(wrapped) && (!isObject(text) || isEmptyObject(text))
}
