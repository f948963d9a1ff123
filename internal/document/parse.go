package document

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// maxDepth bounds the nesting of a document, so that JSON parsers accept it inside a batch or a line of a scan.
const maxDepth = 1000

// spareMembers is how many members a patch can add before the list is copied.
const spareMembers = 4

// Parse replaces d by the winning version of a key, and aliases value. A value without stamps has the origin versionTime, with its own checksum.
// Of two members with one name the later counts, as in most JSON parsers.
func (d *Document) Parse(value []byte, versionTime uint64) error {
	d.Reset(versionTime)
	var stamps []byte
	// A stored value was not checked when it was written. The second option admits the escape of half a surrogate pair.
	object, memberCount, err := compactObject(value, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return fmt.Errorf("%w: it %w", ErrNotDocument, err)
	}
	d.members.head = slices.Grow(d.members.head, memberCount+spareMembers)
	for parsed := range splitMembers(object) {
		if string(parsed.name) == StampsName {
			stamps = parsed.value
		} else if current := d.findMember(parsed.name); current != nil {
			current.value = parsed.value
		} else {
			d.addMember(parsed)
		}
	}
	if d.hasStamps = stamps != nil; !d.hasStamps {
		d.originChecksum = computeOriginChecksum(object)
	} else if d.originChecksum = 0; !d.parseStamps(stamps) {
		return fmt.Errorf("%w: its member %q is reserved for stamps, and has something else", ErrNotDocument, StampsName)
	}
	return nil
}

// HasStamps reports whether value is a document that has been patched.
func HasStamps(value []byte) bool {
	var parsed Document
	return bytes.Contains(value, []byte(StampsName)) && parsed.Parse(value, 0) == nil && parsed.hasStamps
}

// parseStamps ignores unknown members of stamps, which a later release may add.
func (d *Document) parseStamps(stamps []byte) (isValid bool) {
	if stamps[0] != '{' {
		return false
	}
	for field := range splitMembers(stamps) {
		switch string(field.name) {
		case "origin":
			d.origin, isValid = parseNumber(field.value, maxTime)
		case "checksum":
			if checksum, isNumber := parseNumber(field.value, maxTime); isNumber {
				d.originChecksum = checksum
			}
		case "times":
			if !d.parseNumbers(field.value, maxTime, func(m *member, time uint64) { m.time = time }) {
				return false
			}
		case "ranks":
			if !d.parseNumbers(field.value, math.MaxUint32, func(m *member, rank uint64) { m.rank = uint32(rank) }) {
				return false
			}
		}
	}
	return isValid
}

func (d *Document) parseNumbers(object []byte, maximum uint64, setNumber func(*member, uint64)) bool {
	if object[0] != '{' {
		return false
	}
	for stamp := range splitMembers(object) {
		number, isValid := parseNumber(stamp.value, maximum)
		if !isValid || string(stamp.name) == StampsName {
			return false
		}
		current := d.findMember(stamp.name)
		if current == nil {
			current = d.addMember(member{name: stamp.name, quotedName: stamp.quotedName})
		}
		setNumber(current, number)
	}
	return true
}

func parseNumber(text []byte, maximum uint64) (number uint64, isValid bool) {
	number, err := strconv.ParseUint(string(text), 10, 64)
	return number, err == nil && number <= maximum
}

// Patch is a set of changes to top-level members.
type Patch struct{ members []member }

// ParsePatch parses a JSON object, in which null removes a member, and aliases text. A member that ranks omits has rank 0.
func ParsePatch(text []byte, ranks map[string]uint32) (*Patch, error) {
	object, memberCount, err := compactObject(text)
	if err != nil {
		return nil, fmt.Errorf("the patch %w", err)
	}
	patch, rankedCount := &Patch{members: make([]member, 0, memberCount)}, 0
	for change := range splitMembers(object) {
		if string(change.name) == StampsName {
			return nil, fmt.Errorf("the patch has the member %q, which is reserved for stamps", StampsName)
		}
		if string(change.value) == "null" {
			change.value = nil
		}
		if rank, isRanked := ranks[string(change.name)]; isRanked {
			change.rank = rank
			rankedCount++
		}
		patch.members = append(patch.members, change)
	}
	if rankedCount < len(ranks) {
		return nil, fmt.Errorf("member %.64q has a rank, and is not in the patch", patch.findUnusedRank(ranks))
	}
	return patch, nil
}

func (p *Patch) findUnusedRank(ranks map[string]uint32) string {
	unused := maps.Clone(ranks)
	for i := range p.members {
		delete(unused, string(p.members[i].name))
	}
	return slices.Min(slices.Collect(maps.Keys(unused)))
}

// compactObject validates text, and returns it without whitespace between tokens. The result aliases text if that has none.
func compactObject(text []byte, options ...jsontext.Options) (object []byte, memberCount int, err error) {
	switch value := jsontext.Value(text); {
	case value.Kind() != '{':
		return nil, 0, errors.New("is not a JSON object")
	case !utf8.Valid(text):
		return nil, 0, errors.New("is not UTF-8")
	case !value.IsValid(options...):
		return nil, 0, describeSyntaxError(text, options)
	}
	var compact []byte
	copiedEnd, depth := 0, 0
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i = findStringEnd(text, i) - 1
		case ':':
			if depth == 1 {
				memberCount++
			}
		case '{', '[':
			if depth++; depth > maxDepth {
				return nil, 0, fmt.Errorf("is nested more than %d levels deep", maxDepth)
			}
		case '}', ']':
			depth--
		case ' ', '\t', '\r', '\n':
			if compact == nil {
				compact = make([]byte, 0, len(text))
			}
			compact, copiedEnd = append(compact, text[copiedEnd:i]...), i+1
		}
	}
	if compact == nil {
		return text, memberCount, nil
	}
	return append(compact, text[copiedEnd:]...), memberCount, nil
}

func describeSyntaxError(text []byte, options []jsontext.Options) error {
	_, err := jsontext.NewDecoder(bytes.NewReader(text), options...).ReadValue()
	syntaxError, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case !isSyntaxError:
		return errors.New("has data after the JSON object")
	case errors.Is(err, jsontext.ErrDuplicateName):
		return fmt.Errorf("has the member %.64q twice", syntaxError.JSONPointer.LastToken())
	}
	return fmt.Errorf("is malformed JSON: %w at byte offset %d", syntaxError.Err, syntaxError.ByteOffset)
}

// splitMembers yields the unstamped members of an object that is valid and compact.
func splitMembers(object []byte) iter.Seq[member] {
	return func(yield func(member) bool) {
		for start := 1; start < len(object)-1; {
			nameEnd := findStringEnd(object, start)
			valueEnd := findValueEnd(object, nameEnd+1)
			parsed := member{name: object[start+1 : nameEnd-1], quotedName: object[start:nameEnd], value: object[nameEnd+1 : valueEnd]}
			if bytes.IndexByte(parsed.name, '\\') >= 0 {
				parsed.name, _ = jsontext.AppendUnquote(nil, parsed.quotedName) // Half a surrogate pair becomes U+FFFD.
			}
			if !yield(parsed) {
				return
			}
			start = valueEnd + 1
		}
	}
}

// findStringEnd returns the offset after the valid JSON string at start.
func findStringEnd(text []byte, start int) int {
	for end := start + 1; ; end++ {
		end += bytes.IndexByte(text[end:], '"')
		escapeStart := end
		for text[escapeStart-1] == '\\' {
			escapeStart--
		}
		if (end-escapeStart)%2 == 0 {
			return end + 1
		}
	}
}

// findValueEnd returns the offset of the comma or brace after the member value at start.
func findValueEnd(object []byte, start int) int {
	for i, depth := start, 0; ; i++ {
		switch object[i] {
		case '"':
			i = findStringEnd(object, i) - 1
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return i
			}
		case ',':
			if depth == 0 {
				return i
			}
		}
	}
}
