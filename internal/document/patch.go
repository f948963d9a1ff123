package document

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// PatchOptions describes a patch. Its paths are JSON Pointers.
type PatchOptions struct {
	// Object is a merge patch as in RFC 7396. Nil is the empty one.
	Object []byte
	// IsWhole says that Object is a whole value, in which null removes nothing. It requires Previous.
	IsWhole bool
	// Ranks has the ranks of members of Object, by top-level name or else by path. Leaves inherit them; the default is 0.
	Ranks map[string]uint32
	// Replace has the paths of objects in Object that replace the document's: omitted members are removed, and null is a value.
	Replace []string
	// Add has the amounts to add to integers.
	Add map[string]int64
	// Previous, unless nil, is the object from which the caller has derived Object. The patch has only the leaves in which they differ.
	Previous []byte
}

// Patch is a valid PatchOptions.
type Patch struct {
	// IsNewEdit says that p is no row of an import, which may be repeated. A concurrent edit then counts even if the leaf has an equal one.
	IsNewEdit bool
	// YieldsToHigherRanks makes a patch with a previous value leave a conflict where it would fail with ErrLowerRank.
	YieldsToHigherRanks bool
	// ConcurrentBefore says that p may be older than the edits before that time. It replaces none of them, so the loser of each leaf is a conflict.
	ConcurrentBefore uint64
	// RepeatPolicy applies to a patch with a previous value.
	RepeatPolicy RepeatPolicy

	object, previous []byte
	isWhole          bool
	root             pathOptions
	additions        []addition
	rowDigest        uint64
}

// RepeatPolicy says which edits of a row become conflicts that cannot win, because the document's values may have replaced an earlier import of that row.
type RepeatPolicy uint8

const (
	// YieldNoLeaves is for a row that is no repeat.
	YieldNoLeaves RepeatPolicy = iota
	// YieldChangedLeaves selects the leaves that no longer have their previous value, unless the row has a higher rank.
	YieldChangedLeaves
	// YieldAllLeaves changes no visible value.
	YieldAllLeaves
)

// pathOptions has the options of one member of a patch, and of its descendants.
type pathOptions struct {
	rank              uint32
	hasRank, replaces bool
	children          map[string]*pathOptions
}

type addition struct {
	path   string
	names  []string
	amount int64
}

var pointerPattern = regexp.MustCompile(`^(/([^/~]|~[01])*)*$`)

func splitPointer(pointer string) []string {
	names := strings.Split(pointer, "/")[1:]
	for i, name := range names {
		names[i] = pointerUnescaper.Replace(name)
	}
	return names
}

func parsePointer(pointer string) ([]string, error) {
	if !pointerPattern.MatchString(pointer) || strings.ToValidUTF8(pointer, "") != pointer {
		return nil, fmt.Errorf(`path %.64q is not a JSON Pointer such as "/stock/valves"`, pointer)
	}
	return splitPointer(pointer), nil
}

// ParsePatch validates options, and aliases their JSON.
func ParsePatch(options PatchOptions) (patch *Patch, err error) {
	patch = &Patch{object: []byte("{}"), isWhole: options.IsWhole, rowDigest: computeRowDigest(&options)}
	if options.Object != nil {
		if patch.object, err = parseCallerObject(options.Object); err != nil {
			return nil, fmt.Errorf("the patch %w", err)
		}
	}
	if options.Previous != nil {
		if len(options.Add)+len(options.Replace) > 0 {
			return nil, errors.New("a patch with a previous value takes no additions and no replacements")
		}
		if patch.previous, err = parseCallerObject(options.Previous); err != nil {
			return nil, fmt.Errorf("the previous value %w", err)
		}
	}
	if len(options.Ranks)+len(options.Replace)+len(options.Add) == 0 {
		return patch, nil
	}
	root := &node{value: patch.object}
	if err := patch.parseRanks(root, options.Ranks); err != nil {
		return nil, err
	}
	for _, path := range options.Replace {
		names, err := parsePointer(path)
		if err != nil {
			return nil, err
		}
		if _, depth := root.findDeepest(names); depth < len(names) {
			return nil, fmt.Errorf("path %.64q is to be replaced, and is not in the patch", path)
		}
		patch.root.ensurePath(names).replaces = true
	}
	return patch, patch.parseAdditions(root, options.Add)
}

func parseCallerObject(text []byte) ([]byte, error) {
	object, _, err := compactObject(removeByteOrderMark(text))
	if err == nil && mayNameStamps(object) {
		for member := range splitMembers(object) {
			if string(member.name) == StampsName {
				return nil, fmt.Errorf("has the member %q, which is reserved for stamps", StampsName)
			}
		}
	}
	return object, err
}

// findDeepest returns the descendant of n at the longest prefix of names that exists, and the length of that prefix.
func (n *node) findDeepest(names []string) (found *node, depth int) {
	for found = n; depth < len(names); depth++ {
		child := found.expand().children.findMember([]byte(names[depth]))
		if child == nil {
			break
		}
		found = child
	}
	return found, depth
}

func (o *pathOptions) ensurePath(names []string) *pathOptions {
	for _, name := range names {
		if o.children == nil {
			o.children = make(map[string]*pathOptions)
		}
		if o.children[name] == nil {
			o.children[name] = new(pathOptions)
		}
		o = o.children[name]
	}
	return o
}

func (p *Patch) parseRanks(root *node, ranks map[string]uint32) error {
	for _, path := range slices.Sorted(maps.Keys(ranks)) {
		names := []string{path}
		if _, depth := root.findDeepest(names); depth == 0 && strings.HasPrefix(path, "/") {
			names = splitPointer(path)
		}
		if _, depth := root.findDeepest(names); depth < len(names) {
			return fmt.Errorf("member %.64q has a rank, and is not in the patch", path)
		}
		options := p.root.ensurePath(names)
		if options.hasRank {
			return fmt.Errorf("member %.64q has two ranks", path)
		}
		options.rank, options.hasRank = ranks[path], true
	}
	return nil
}

func (p *Patch) parseAdditions(root *node, amounts map[string]int64) error {
	for _, path := range slices.Sorted(maps.Keys(amounts)) {
		names, err := parsePointer(path)
		if err != nil {
			return err
		}
		if len(names) == 0 || names[0] == StampsName {
			return fmt.Errorf("path %.64q of an addition names no member of the document", path)
		}
		found, depth := root.findDeepest(names)
		isSet := depth == len(names) || !found.isObject()
		for options, i := &p.root, 0; options != nil && i < len(names); options, i = options.children[names[i]], i+1 {
			isSet = isSet || options.replaces
		}
		if isSet {
			return fmt.Errorf("the patch both sets and adds to %.64q", path)
		}
		p.additions = append(p.additions, addition{path, names, amounts[path]})
	}
	return nil
}

// IsEmpty reports whether p is the patch {}, without options that change a member.
func (p *Patch) IsEmpty() bool { return p.HasOnlyAdditions() && len(p.additions) == 0 }

// HasOnlyAdditions reports whether p sets and removes no member.
func (p *Patch) HasOnlyAdditions() bool {
	return isEmptyObject(p.object) && p.previous == nil && !p.root.replaces
}

// HasDifference reports false for a patch whose object equals its previous value.
func (p *Patch) HasDifference() bool {
	return p.previous == nil || !areValuesEquivalent(p.object, p.previous)
}

// IgnorePrevious makes p write all its leaves, which suits a key without a value. It reports whether the previous value had a member.
func (p *Patch) IgnorePrevious() (hadMembers bool) {
	hadMembers, p.previous = p.previous != nil && !isEmptyObject(p.previous), nil
	return hadMembers
}
