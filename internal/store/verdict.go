package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// JudgeVersions returns this replica's verdict on each of versions, which a peer cannot decide.
func (s *Store) JudgeVersions(versions []block.UndecidedVersion) ([]block.Verdict, error) {
	verdicts, successorDots := make([]block.Verdict, len(versions)), make([][]block.Dot, len(versions))
	err := s.withCommitLock(func() error {
		names, err := s.state.NewNameReader()
		if err != nil {
			return err
		}
		for i := 0; i < len(versions) && err == nil; i++ {
			var entries []Entry
			entries, err = s.state.FindCommittedEntries(versions[i].Key)
			verdicts[i], successorDots[i] = judgeByNames(versions[i], entries, names)
		}
		return errors.Join(err, names.Close())
	})
	for i := 0; i < len(versions) && err == nil; i++ {
		if err = s.addWitnesses(&verdicts[i], versions[i]); len(successorDots[i]) > 0 {
			verdicts[i].AddWitness(successorDots[i])
		}
	}
	return verdicts, err
}

// judgeByNames has the empty witness if u is named although this replica has no entry above it beyond the later versions.
// Otherwise the dots of those entries are a witness, since one of them follows the write that has superseded u.
func judgeByNames(u block.UndecidedVersion, entries []Entry, names *NameReader) (_ block.Verdict, successorDots []block.Dot) {
	successors := slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return !mayFollow(entry.Version, u.Version) })
	if len(successors) > 0 && !hasVersion(entries, u.Version) && names.IsNamed(u.Key, u.Version) {
		for _, entry := range successors {
			if !slices.Contains(u.Later, entry.Version) {
				successorDots = append(successorDots, entry.Dot)
			}
		}
		if len(successorDots) == 0 {
			return block.Verdict{Witnesses: [][]block.Dot{nil}, IsFinal: true}, nil
		}
	}
	isUnmerged := func(version block.Version) bool {
		return !hasVersion(entries, version) && !names.IsNamed(u.Key, version)
	}
	return block.Verdict{IsFinal: len(u.Later) > 0 && !slices.ContainsFunc(u.Later, isUnmerged) && !names.MayHaveLost(u.Key, MakeName(u.Version))}, successorDots
}

// addWitnesses adds the dots of the blocks that have written u, or of descendants. The verdict is not final if this replica has named u
// and has no such block. It is if u has an original with a dot, which the merge has compared with the context, and no carrier.
func (s *Store) addWitnesses(verdict *block.Verdict, u block.UndecidedVersion) error {
	positions, err := s.FindVersionPositions(u.Key, u.Version)
	carrier, isCarried, carrierError := s.state.FindCarrier(u.Key, u.Version)
	repeats, repeatError := s.state.FindRepeatingCarriers(u.Key, u.Version)
	isNamed, nameError := s.IsSuperseded(u.Key, u.Version, block.Dot{})
	hasOriginalDot := false
	for _, position := range positions {
		link, err := s.ReadLink(position)
		isOriginal := link.Hash.ID().HashPrefix() == u.Version.HashPrefix
		switch {
		case err != nil: // The block is pruned or damaged.
		case isOriginal && link.Dot.IsLegacy():
			var witness []block.Dot
			for _, ref := range s.FindDotlessWitness([]uint64{position}) {
				witness = append(witness, ref.Dot)
			}
			verdict.AddWitness(witness)
		case isOriginal:
			hasOriginalDot = true
		}
	}
	if !carrier.Dot.IsLegacy() {
		verdict.AddWitness([]block.Dot{carrier.Dot})
	}
	verdict.IsFinal = hasOriginalDot && !isCarried || verdict.IsFinal && (!isNamed || len(verdict.Witnesses) > 0)
	for _, dot := range repeats {
		verdict.AddWitness([]block.Dot{dot})
	}
	return cmp.Or(err, carrierError, repeatError, nameError)
}

// countsDot reports whether the peer is known to count dot, which this replica may lack. The last block of its writer tells whether the base has it.
func (in *Installation) countsDot(dot block.Dot) bool {
	entry, err := in.store.FindContextEntry(dot.Writer)
	if !entry.Covers(dot) {
		entry.Position = noPosition
	}
	return err == nil && in.keys.remote.countsBlock(dot, entry.Position)
}
