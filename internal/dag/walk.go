package dag

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// maxPacksPerStep bounds the time for which a walk keeps the connection from sending.
const maxPacksPerStep = 256

func (p *Plan) markStored(position uint64) {
	if position >= p.cursor && !p.missing.Contains(position) && p.stored.CheckedAdd(position) {
		p.unvisited.Add(position)
	}
}

// walk marks the ancestors of the stored blocks, newest first. It stops early at
// a log prefix whose heads are all stored, so its cost follows the divergence, not the depth.
func (p *Plan) walk() (done bool, err error) {
	p.unvisited.RemoveRange(0, p.cursor)
	// The view of a fill has no heads.
	isUnsettled := func(head store.Head) bool { return !p.isSettled(head.Position) }
	if !p.unvisited.IsEmpty() && len(p.view.Heads) > 0 && !slices.ContainsFunc(p.view.Heads, isUnsettled) {
		p.skipStoredPrefix(p.view.End)
	}
	for range maxPacksPerStep {
		if p.unvisited.IsEmpty() {
			return true, nil
		}
		newest := p.unvisited.Maximum()
		if hole, _ := p.log.View().FindNextHole(newest); hole.Contains(newest) {
			p.unvisited.RemoveRange(hole.First, hole.End)
			if horizon := &p.view.Horizon; horizon.End == hole.End && len(p.listUnsettled(horizon.Heads)) == 0 {
				p.skipStoredPrefix(horizon.End)
			}
			continue
		}
		source, err := p.log.ReadPack(newest, store.DecodeLinks)
		if damage, ok := errors.AsType[*store.DamageError](err); ok {
			// The ancestors behind unreadable links stay unmarked, and have to be asked about.
			p.unvisited.RemoveRange(damage.Positions.First, damage.Positions.End)
			p.exact = false
			continue
		}
		if err != nil {
			return false, err
		}
		p.visitPack(source)
		end, heads, err := p.log.ReadPrefixHeads(source.First)
		if err != nil {
			return false, err
		}
		if !slices.ContainsFunc(heads, func(head uint64) bool { return !p.isSettled(head) }) {
			p.skipStoredPrefix(end)
		}
	}
	return false, nil
}

// skipStoredPrefix is given the end of a prefix whose heads are all stored.
func (p *Plan) skipStoredPrefix(end uint64) {
	if end > p.cursor && (p.missing.IsEmpty() || p.missing.Minimum() >= end) {
		p.cursor = end
		p.unvisited.RemoveRange(0, end)
	}
}

func (p *Plan) visitPack(source *store.LogPack) {
	isParent := make([]bool, len(source.Table))
	for index := source.Len() - 1; index >= 0; index-- {
		position := source.First + uint64(index)
		isNew := isParent[source.ExternalCount+index] && !p.missing.Contains(position) && p.stored.CheckedAdd(position)
		if isNew || p.unvisited.Contains(position) {
			for _, parent := range source.Parents(index) {
				isParent[parent] = true
			}
		}
	}
	p.unvisited.RemoveRange(source.First, source.Range().End)
	for index, position := range source.ExternalPositions {
		if isParent[index] {
			p.markStored(position)
		}
	}
}
