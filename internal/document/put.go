package document

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ListRanks returns the ranks of the visible leaves that have one, in the form that PreparePut takes. It lists at most MaxMergedBytes of paths.
func (d *Document) ListRanks() (ranks map[string]uint32) {
	d.ensureResolved()
	sizeBytes := 0
	visitNodes(&d.members, nil, func(path []byte, n *node) bool {
		rank := n.rank
		if n.branch != nil {
			if rank = 0; n.branch.winner >= 0 && !n.branch.hasVisibleChild {
				rank = n.branch.entries[n.branch.winner].rank
			}
		}
		if rank == 0 || !n.isPresent() {
			return true
		}
		if ranks == nil {
			ranks = make(map[string]uint32)
		}
		if bytes.Equal(path[1:], n.name) {
			path = n.name
		}
		ranks[string(path)] = rank
		sizeBytes += len(path)
		return sizeBytes < MaxMergedBytes
	})
	return ranks
}

// mayNameStamps reports false only if value has no member StampsName, also not with escapes or in UTF-16.
func mayNameStamps(value []byte) bool {
	text := bytes.TrimLeft(value, " \t\r\n")
	if len(text) == 0 || text[0] != '{' && text[0] < 0xef {
		return false
	}
	if text[0] != '{' || bytes.Contains(text, []byte(StampsName)) {
		return true
	}
	for found := true; found; {
		if _, text, found = bytes.Cut(text, []byte(`\u00`)); found && len(text) > 0 && text[0] >= '5' && text[0] <= '7' {
			return true
		}
	}
	return false
}

// PreparePut returns what a put of value at the time clock stores. That always starts a new origin: of stamps in value, it keeps only the ranks.
// ranks adds further ones, as in PatchOptions. Any other value is returned as it is.
func PreparePut(value []byte, ranks map[string]uint32, clock int64, maxBytes int) ([]byte, error) {
	if len(ranks) == 0 && !mayNameStamps(value) {
		return value, nil
	}
	var d Document
	if err := d.Parse(value, 0); len(ranks) == 0 && (err != nil || !d.hasStamps) {
		return value, nil
	} else if err != nil {
		return nil, fmt.Errorf("the put has ranks, and %w", err)
	}
	storedRanks, object := d.ListRanks(), d.EncodeObject()
	if len(storedRanks)+len(ranks) == 0 {
		return object, nil
	}
	if err := d.Parse(object, uint64(min(max(clock, 1), maxTime))); err != nil {
		return nil, err
	}
	for _, ranks := range []map[string]uint32{storedRanks, ranks} {
		for _, path := range slices.Sorted(maps.Keys(ranks)) {
			member := d.members.findMember([]byte(path))
			if member == nil && strings.HasPrefix(path, "/") {
				member = d.findVisibleNode(splitPointer(path))
			}
			if member == nil {
				return nil, fmt.Errorf("member %.64q has a rank, and is not in the value", path)
			}
			member.setRank(ranks[path])
		}
	}
	return d.EncodeStored(maxBytes)
}

// setRank changes all leaves of n, which has never been patched.
func (n *node) setRank(rank uint32) {
	if n.rank = rank; n.branch != nil {
		for _, child := range n.branch.children.All() {
			child.setRank(rank)
		}
	}
}

// findVisibleNode returns nil unless the member at names is present.
func (d *Document) findVisibleNode(names []string) (found *node) {
	for _, name := range names {
		members := &d.members
		if found != nil {
			if !found.isObject() {
				return nil
			}
			members = &found.expand().children
		}
		if found = members.findMember([]byte(name)); found == nil || !found.isPresent() {
			return nil
		}
	}
	return found
}
