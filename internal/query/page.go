package query

import (
	"cmp"
	"slices"
)

// entryOverheadBytes is the memory of a candidate or of a map entry, besides its strings.
const entryOverheadBytes = 64

// candidate is a key that may have sortKey.
type candidate struct {
	sortKey   string
	keyOffset int
}

func makeCandidate(members, key string) candidate { return candidate{members + key, len(members)} }

func (c candidate) getKey() string { return c.sortKey[c.keyOffset:] }

// page collects the least candidates of a selection, from sources in any order. It lowers the selection's upper bound to stay within its limits.
type page struct {
	Selection
	maxBytes, maxCount int
	candidates         []candidate
	sizeBytes          int
}

func (p *page) addCandidate(added candidate) {
	if !p.contains(added.sortKey) {
		return
	}
	p.candidates, p.sizeBytes = append(p.candidates, added), p.sizeBytes+entryOverheadBytes+len(added.sortKey)
	if p.sizeBytes > 2*p.maxBytes || len(p.candidates) > 2*p.maxCount {
		p.trim()
	}
}

// trim sorts the candidates, and removes the repeated ones and those beyond the limits. It keeps at least one.
func (p *page) trim() {
	slices.SortFunc(p.candidates, func(a, b candidate) int { return cmp.Compare(a.sortKey, b.sortKey) })
	p.candidates, p.sizeBytes = slices.Compact(p.candidates), 0
	for i, kept := range p.candidates {
		if p.sizeBytes >= p.maxBytes || i == p.maxCount {
			p.upper, p.candidates = kept.sortKey, slices.Delete(p.candidates, i, len(p.candidates))
			return
		}
		p.sizeBytes += entryOverheadBytes + len(kept.sortKey)
	}
}
