package store

import (
	"slices"
	"sort"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/retirement"
	"github.com/norvane/dagkv/internal/store/state"
)

// A block of format 1 has the zero dot, which no context counts. A store without a hole knows all its blocks by hash, and merges such
// a block like any other. A store with a hole drops it, since the hole may have it. A block with a dot then stays staged above an unknown
// parent of format 1, until a peer names a merged descendant of that parent, or a state merge brings both.
// The blocks of format 1 that were staged before the first hole wait for their ancestors in the same way, and are then carried.

// JoinDotlessHeads durably commits a join block above all heads if one of them has the zero dot. A replica with a hole merges
// no such block, so its heads could never equal these.
func (s *Store) JoinDotlessHeads() error {
	if !hasDotlessHead(s.GetLatestView().Heads) {
		return nil
	}
	return s.JoinHeads()
}

// JoinHeads durably commits join blocks that leave one head.
func (s *Store) JoinHeads() error {
	return s.commitDurably(func() error { return s.commitAboveHeads(&block.Block{}) })
}

// HasDotless reports whether the dataset has blocks of format 1.
func (v *View) HasDotless() bool { return v.DotlessEnd > 0 }

// ListDotless returns the readable blocks of format 1 among positions.
func (s *Store) ListDotless(positions Range) (dotless []Range) {
	positions.End = min(positions.End, s.View().DotlessEnd)
	// The caller meets a failed read again.
	_ = s.visitLogBackward(positions, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
		position, last := source.First+uint64(index), len(dotless)-1
		switch {
		case !source.GetBlockLink(index).Dot.IsLegacy():
		case last >= 0 && dotless[last].First == position+1:
			dotless[last].First = position
		default:
			dotless = append(dotless, Range{First: position, End: position + 1})
		}
		return true
	})
	slices.Reverse(dotless)
	return dotless
}

// CountDotless returns the number of log positions that the context does not count, in a dataset with blocks of format 1.
// It is exact without a state merge.
func (v *View) CountDotless() uint64 {
	if !v.HasDotless() {
		return 0
	}
	return v.End - min(v.End, v.BlockCount)
}

// FindDotlessWitness returns the heads of a short prefix of the log that includes positions, with dots if possible.
// A peer that has merged them has the blocks at positions, although it may not know their hashes.
func (s *Store) FindDotlessWitness(positions []uint64) []block.Ref {
	var end uint64
	for _, position := range positions {
		if IsFilledPosition(position) {
			position = GetFilledHoleEnd(position) - 1
		}
		end = max(end, position+1)
	}
	view := s.View()
	witness := view.Heads
	sort.Search(int(view.End-min(view.End, end)), func(offset int) bool {
		prefix, err := s.ReadPrefix(end + uint64(offset))
		isWitness := err == nil && prefix.End >= end && !hasDotlessHead(prefix.Heads)
		if isWitness {
			witness = prefix.Heads
		}
		return isWitness
	})
	return ListRefs(witness)
}

// dotlessProofs finds the local versions with the zero dot that the peer of an installation has merged, since it counts descendants of them.
type dotlessProofs struct {
	installation *Installation
	// The peer has the prefixes of the log that end at provenEnd or before, and none that includes position unprovenFirst.
	provenEnd, unprovenFirst uint64
}

func (p *dotlessProofs) isMergedRemotely(held Entry) bool {
	in := p.installation
	countsAll := func(refs []block.Ref) bool {
		return len(refs) > 0 && !slices.ContainsFunc(refs, func(ref block.Ref) bool {
			return ref.Dot.IsLegacy() || !in.countsDot(ref.Dot)
		})
	}
	// The heads of a state merge stand for its versions, without the local writes before them.
	isOwnHole := func(hole Hole) bool {
		return hole.First > 0 && hole.Stamp == held.Position && countsAll(ListRefs(hole.Heads))
	}
	if held.Position < p.provenEnd || held.IsInstalled() && slices.ContainsFunc(in.start.Holes, isOwnHole) {
		return true
	}
	if last := held.Position | (frontier.PrefixHeadsInterval - 1); held.Position < p.unprovenFirst {
		if countsAll(in.store.FindDotlessWitness([]uint64{min(last, in.start.End-1)})) {
			p.provenEnd = min(last+1, in.start.End)
		} else {
			p.unprovenFirst = held.Position - held.Position%frontier.PrefixHeadsInterval
		}
	}
	return held.Position < p.provenEnd
}

func hasDotlessHead(heads []Head) bool {
	return slices.ContainsFunc(heads, func(head Head) bool { return head.Dot.IsLegacy() })
}

// restageForHole has the staged blocks ingested again, if a hole may now cover some by their zero dot.
// The caller holds commitMutex.
func (s *Store) restageForHole() error {
	if s.frontier.DotlessEnd == 0 || !s.frontier.CoversZeroDot() {
		return nil
	}
	return s.restage()
}

// addHole is withCommitLock for a change that may make the first hole.
func (s *Store) addHole(change func() error) error {
	return s.withCommitLock(func() error {
		hadHole := s.frontier.CoversZeroDot()
		if err := change(); err != nil || hadHole {
			return err
		}
		return s.restageForHole()
	})
}

// resolveDotless decodes the keys of p, a staged pack. In a store with a hole it marks those of its blocks of format 1 as merged whose
// versions are known here, or whose parents are merged. It carries the latter, since no peer may have them. The caller holds commitMutex.
func (s *Store) resolveDotless(p *pack.Pack) (hasCommitted bool, err error) {
	if err := p.DecodeKeys(); err != nil || !s.frontier.CoversZeroDot() {
		return false, err
	}
	isMerged, isReady := make([]bool, len(p.Table)), make([]bool, p.Len())
	var resolved []block.ID
	for i := range p.Table {
		ref, index := p.GetLink(i).Ref(), i-p.ExternalCount
		if _, isMerged[i], err = s.findMerged(ref, 0); err != nil {
			return false, err
		}
		if isMerged[i] || index < 0 || !ref.Dot.IsLegacy() {
			continue
		}
		isReady[index] = !slices.ContainsFunc(p.Parents(index), func(parent uint16) bool { return !isMerged[parent] })
		// The versions of the blocks behind an undecided one join its query.
		if isReady[index] || len(s.ListUndecided()) > 0 {
			isUndecided, err := s.isOriginalUndecided(p, index)
			if isReady[index] = isReady[index] && !isUndecided; err != nil {
				return false, err
			}
		}
		if isMerged[i] = isReady[index]; !isMerged[i] {
			if isMerged[i], err = s.hasVersionsOf(&p.Blocks[index], &p.Table[i]); err != nil {
				return false, err
			}
		}
		if isMerged[i] {
			resolved = append(resolved, ref.ID)
		}
	}
	if len(resolved) == 0 {
		return false, nil
	}
	carriers, err := p.ListCarriers(func(index int) bool { return isReady[index] })
	if err == nil {
		_, err = s.carryUnmerged(carriers)
	}
	if err != nil {
		return false, err
	}
	return true, s.markPruned(resolved)
}

// markKnownAncestors marks the ancestors of the known blocks of format 1 in p, a staged pack, as merged. Their names may
// be forgotten, so that a carrier would revive their versions. The caller holds commitMutex.
func (s *Store) markKnownAncestors(p *pack.Pack) error {
	if !slices.ContainsFunc(p.Dots[p.ExternalCount:], block.Dot.IsLegacy) {
		return nil
	}
	if err := p.DecodeKeys(); err != nil {
		return err
	}
	isAncestor := make([]bool, len(p.Table))
	var ancestors []block.ID
	for index := p.Len() - 1; index >= 0; index-- {
		i := p.ExternalCount + index
		if !p.Dots[i].IsLegacy() {
			continue
		}
		isKnown := isAncestor[i]
		var err error
		if !isKnown {
			_, isKnown, err = s.findMerged(p.GetLink(i).Ref(), 0)
		}
		if !isKnown && err == nil {
			isKnown, err = s.hasVersionsOf(&p.Blocks[index], &p.Table[i])
		}
		if err != nil {
			return err
		}
		for _, parent := range p.Parents(index) {
			if isKnown && !isAncestor[parent] {
				isAncestor[parent], ancestors = true, append(ancestors, p.Table[parent].ID())
			}
		}
	}
	return s.markPruned(ancestors)
}

// hasVersionsOf reports whether content writes a version, and each one is live or named. The caller holds commitMutex.
func (s *Store) hasVersionsOf(content *block.Block, hash *block.Hash) (bool, error) {
	for i := range content.Operations {
		if outcome, _, err := s.findCarryOutcome(content, hash, i, nil, nil); err != nil || outcome == state.OutcomeAdded {
			return false, err
		}
	}
	return len(content.Operations) > 0, nil
}

// resolveJournalParents marks the parents of format 1 of the journal's blocks as merged. A catch-up has brought the writes below them,
// except the device's unconfirmed ones, which it therefore first carries again.
func (s *Store) resolveJournalParents() error {
	view := s.View()
	if !view.CoversZeroDot() {
		return nil
	}
	unmerged, err := s.listUnmergedRuns(false)
	var parents []block.ID
	for i := 0; i < len(unmerged) && err == nil; i++ {
		err = s.visitSpan(unmerged[i].getSpan(), func(p *pack.Pack) error {
			for index := range p.ExternalCount {
				if p.Dots[index].IsLegacy() {
					parents = append(parents, p.Table[index].ID())
				}
			}
			carriers, err := p.ListCarriers(func(index int) bool { return p.Blocks[index].IsCarrier() && p.Blocks[index].Origin.IsAncestor })
			if len(carriers) == 0 || err != nil {
				return err
			}
			if err := s.requireSpace(localCopyCount*int64(len(p.Payload)), SpaceCritical); err != nil {
				return err
			}
			return s.withGeneration(view.Generation, func() error {
				_, err := s.carryUnmerged(carriers)
				return err
			})
		})
	}
	if len(parents) == 0 || err != nil {
		return err
	}
	return s.withGeneration(view.Generation, func() error { return s.markPruned(parents) })
}

// countDeliveredOriginals returns the number of carriers whose loss costs no write, since the store has their originals.
func (s *Store) countDeliveredOriginals(originals journal.Originals) (uint64, error) {
	if originals.CarrierCount == 0 {
		return 0, nil
	}
	live, err := s.FindVersions([]byte(originals.Key))
	// A carrier that has added the version proves nothing about the earlier ones.
	isMerged := slices.ContainsFunc(live, func(entry Entry) bool { return entry.Version == originals.Version && entry.Dot.IsLegacy() })
	if !isMerged && err == nil {
		isMerged, err = s.IsSuperseded([]byte(originals.Key), originals.Version, block.Dot{})
	}
	if !isMerged {
		return 0, err
	}
	return originals.CarrierCount, nil
}

// unmergedDotlessSetting has the highest count of recordUnmergedDotless.
const unmergedDotlessSetting = "unmerged-dotless"

// recordUnmergedDotless counts the local writes without a dot in p, a retired pack with statuses, that cannot merge. The journal cannot number them.
func (s *Store) recordUnmergedDotless(p *pack.Pack, statuses []retirement.BlockStatus) error {
	for i, status := range statuses {
		if status == retirement.StatusUnmerged && p.Blocks[i].Dot.IsLegacy() && s.isOwn(&p.Blocks[i]) {
			if s.own.unmergedDotless == nil {
				s.own.unmergedDotless = make(map[block.ID]bool)
			}
			s.own.unmergedDotless[p.Hashes()[i].ID()] = true
		}
	}
	count := uint64(len(s.own.unmergedDotless))
	if count <= s.own.dotlessCount.Load() {
		return nil
	}
	s.own.dotlessCount.Store(count)
	return s.PutSettings(Setting{unmergedDotlessSetting, codec.AppendUints(nil, count)})
}

// loadUnmergedDotless follows openRetired. The count lasts until the retired stores are carried.
func (s *Store) loadUnmergedDotless() {
	value, _ := s.GetSetting(unmergedDotlessSetting) // The next merge of the retired stores counts again.
	s.own.dotlessCount.Store(max(s.own.dotlessCount.Load(), codec.NewReader(value).Uint()))
	s.own.retired.Store(s.retired)
}
