package store

import (
	"bytes"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Fill is the blocks of one hole that are stored beside the log. Like staged packs, they are values of the index.
type Fill = frontier.Fill

// maxStagedFillBytes limits the staged blocks that move into a fill, since no fetch runs meanwhile. Peers can supply the others.
const maxStagedFillBytes = 8 << 20

// FollowLinks is frontier.FollowLinks.
func FollowLinks(missing []block.Link, p *pack.Pack, isExcluded func(tableIndex int) bool) ([]bool, []block.Link) {
	return frontier.FollowLinks(missing, p, isExcluded)
}

// ListIncompleteFills returns the fill of each hole that has missing blocks, oldest first. It includes commits that are not yet durable.
func (s *Store) ListIncompleteFills() []Fill { return s.GetLatestView().ListIncompleteFills() }

// FillHole stores, in one commit, the blocks of p that it reaches by hash from the missing blocks of hole. It merges nothing, and
// ignores all other blocks. p must have verified hashes. The result is the number of stored blocks, which the next Sync makes visible.
func (s *Store) FillHole(hole Range, p *pack.Pack) (storedCount int, err error) {
	// A refused pack claims no space, since that would stop the fetches for history that can wait.
	if err := s.requireSpace(int64(len(p.Payload))+s.getClaimedBytes(), SpaceFull); err != nil {
		return 0, err
	}
	s.waitForMemtable()
	err = s.withCommitLock(func() (err error) {
		storedCount, err = s.fillHole(hole, p)
		return err
	})
	return storedCount, err
}

// fillHole is FillHole for a caller that holds commitMutex.
func (s *Store) fillHole(positions Range, p *pack.Pack) (storedCount int, err error) {
	view := s.latest
	holeIndex := slices.IndexFunc(view.Holes, func(hole Hole) bool { return hole.Range == positions })
	// An obsolete fill may have the key and the positions that this one needs.
	if _, hasObsolete := view.Fills.FindObsolete(&view.History); holeIndex < 0 || hasObsolete {
		s.background.requestMaintenance()
		return 0, nil
	}
	fill, earlier := view.Fills.FindFill(view.Holes[holeIndex]), make(map[int][]block.Link)
	owners, err := s.findOwners(view, holeIndex, p)
	if err != nil {
		return 0, err
	}
	isSelected, missing := frontier.FollowLinks(fill.Missing, p, func(tableIndex int) bool {
		owner := owners[tableIndex]
		// The dot of a head may mislead, if its writer was cloned.
		if owner == holeIndex || owner == storedOwner || slices.Contains(fill.Missing, p.GetLink(tableIndex)) {
			return owner == storedOwner
		}
		earlier[owner] = append(earlier[owner], p.GetLink(tableIndex))
		return true
	})
	selected, err := p.Select(func(i int) bool { return isSelected[i] })
	isFull := fill.Positions.Len()+pack.MaxBlocks > frontier.MaxFillBlocks || len(missing) > max(len(fill.Missing), frontier.MaxMissingBlocks)
	if err != nil || selected == nil && len(missing) == len(fill.Missing) || isFull {
		return 0, err
	}
	record, isAdded := &mergelog.Record{}, make(map[block.Hash]bool)
	if selected != nil {
		if err := s.addFilledPack(record, &fill, selected); err != nil {
			return 0, err
		}
		for _, hash := range selected.Hashes() {
			isAdded[hash] = true
		}
	}
	fill.Missing = missing
	record.Mutations = append(record.Mutations, fill.MakeMutation())
	for index, hole := range view.Holes {
		other := view.Fills.FindFill(hole)
		if next := updateMissing(other.Missing, earlier[index], isAdded); index != holeIndex && !slices.Equal(next, other.Missing) {
			other.Missing = next
			record.Mutations = append(record.Mutations, other.MakeMutation())
		}
	}
	return len(isAdded), s.commit(record, nil)
}

// storedOwner is the result of findOwners for a block that is stored.
const storedOwner = -1

// findOwners returns, by table index, the index of the hole that lacks each block of p. That is valid for the ancestors of hole holeIndex.
//
// It reads the index for few blocks. The parents of a filled block are stored or missing, and those of a block in the log are in
// no later hole. So a block is not stored if it has a new parent: one that is certainly in this hole, and neither stored nor missing.
func (s *Store) findOwners(view *View, holeIndex int, p *pack.Pack) (owners []int, err error) {
	isMissing := make(map[block.Hash]bool)
	for _, fill := range view.ListIncompleteFills() {
		for _, link := range fill.Missing {
			isMissing[link.Hash] = true
		}
	}
	owners, isNew := make([]int, len(p.Table)), make([]bool, len(p.Table))
	for i, hash := range p.Table {
		if i >= p.ExternalCount && slices.ContainsFunc(p.Parents(i-p.ExternalCount), func(parent uint16) bool { return isNew[parent] }) {
			owners[i], isNew[i] = holeIndex, !isMissing[hash]
			continue
		}
		_, isStored, err := s.findStored(view, hash.ID())
		isCertain := false
		if owners[i] = storedOwner; !isStored && err == nil {
			owners[i], isCertain, err = s.findOwningHole(view.Holes[:holeIndex+1], p.Dots[i])
		}
		if err != nil {
			return nil, err
		}
		// A clone's dot can point to a hole that is complete without its block.
		if owner := owners[i]; owner != storedOwner && owner < holeIndex && view.Fills.CountUnstored(view.Holes[owner]) == 0 {
			owners[i], isCertain = holeIndex, false
		}
		isNew[i] = owners[i] == holeIndex && isCertain && !isMissing[hash]
	}
	return owners, nil
}

// updateMissing returns the union of missing and found, without the blocks in isStored.
func updateMissing(missing, found []block.Link, isStored map[block.Hash]bool) []block.Link {
	next := slices.Clone(missing)
	for _, link := range found {
		if len(next) < frontier.MaxMissingBlocks && !slices.Contains(next, link) {
			next = append(next, link)
		}
	}
	return slices.DeleteFunc(next, func(link block.Link) bool { return isStored[link.Hash] })
}

// addFilledPack adds to record the keys that store p below the other blocks of fill.
func (s *Store) addFilledPack(record *mergelog.Record, fill *Fill, p *pack.Pack) error {
	positions := Range{First: fill.Positions.First - uint64(p.Len()), End: fill.Positions.First}
	encoded := append(p.AppendHeader(nil), p.Payload...)
	put := func(key string, value []byte) {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: key, Value: value})
	}
	put(keyspace.MakeNumberKey(keyspace.FilledPack, positions.First), encoded)
	for bucket := positions.First / filledBucketSize; bucket <= (positions.End-1)/filledBucketSize; bucket++ {
		ranges, err := s.state.GetLatest(makeFilledBucketKey(bucket))
		if err != nil {
			return err
		}
		put(makeFilledBucketKey(bucket), codec.AppendUints(bytes.Clone(ranges), positions.First, positions.Len()))
	}
	for i, hash := range p.Hashes() {
		put(makeFilledBlockKey(hash.ID().HashPrefix()), encodeFilledBlock(hash.ID(), positions.First+uint64(i)))
	}
	fill.Positions.First, fill.ByteCount = positions.First, fill.ByteCount+uint64(len(encoded))
	return s.addFilledCarriers(record, p, positions.First)
}

// fillFromStaging moves one staged pack into the fill of the hole that a state merge has just appended, so that a
// staged block which the merge covers is neither dropped nor fetched again. It reports false if no missing block is staged.
// The caller holds commitMutex.
func (s *Store) fillFromStaging() (hasFilled bool, err error) {
	view := s.latest
	if len(view.Holes) == 0 || s.GetSpace().GetLevel() >= SpaceLow {
		return false, nil
	}
	hole := view.Holes[len(view.Holes)-1]
	fill := view.Fills.FindFill(hole)
	if fill.ByteCount >= maxStagedFillBytes || hole.End <= s.droppedFillEnd {
		return false, nil
	}
	staged, err := s.getStagingReader().FindNewestPack(fill.Missing)
	if staged == nil || err != nil {
		return false, err
	}
	storedCount, err := s.fillHole(hole.Range, staged)
	return storedCount > 0, err
}

// DropFills removes all filled blocks, and reports whether there were any. The holes keep their heads. Like FreeDeadBytes, which
// then frees the space, it is called by one goroutine. After a crash, maintenance removes the rest.
func (s *Store) DropFills() (hasDropped bool, err error) {
	err = s.withCommitLock(func() error {
		record := &mergelog.Record{}
		for _, fill := range s.frontier.Fills {
			s.droppedFillEnd = fill.Hole.End
			fill.Hole.First = fill.Hole.End // No hole is empty, so the fill is obsolete.
			record.Mutations = append(record.Mutations, fill.MakeMutation())
		}
		if hasDropped = len(record.Mutations) > 0; !hasDropped {
			return nil
		}
		return s.commit(record, nil)
	})
	for more := hasDropped; more && err == nil; {
		err = s.withCommitLock(func() (err error) {
			more, err = s.removeObsoleteFill()
			return err
		})
	}
	if !hasDropped || err != nil {
		return false, err
	}
	s.space.hasUncountedDeletions = true
	return true, s.Checkpoint()
}

// removeObsoleteFill removes one pack of a fill whose hole has become part of a larger one, and reports whether there was such a fill.
// The caller holds commitMutex.
func (s *Store) removeObsoleteFill() (found bool, err error) {
	fill, found := s.frontier.Fills.FindObsolete(&s.frontier.History)
	if !found {
		return false, nil
	}
	if fill.Positions.Len() == 0 {
		mutation := mergelog.Mutation{Key: fill.MakeKey()}
		// A larger hole with the same end takes the key over, with the missing blocks. Those of DropFills have an empty Hole.
		if hole, _ := s.frontier.FindNextHole(fill.Hole.First); hole.End == fill.Hole.End && fill.Hole.Len() > 0 && len(fill.Missing) > 0 {
			successor := s.frontier.Fills.FindFill(hole)
			successor.Missing = updateMissing(successor.Missing, fill.Missing, nil)
			mutation = successor.MakeMutation()
		}
		return true, s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{mutation}}, nil)
	}
	source, err := s.loadFilledPack(fill.Positions.First)
	if err != nil {
		return false, err
	}
	keys, end := []string{keyspace.MakeNumberKey(keyspace.FilledPack, source.First)}, source.Range().End
	for i, hash := range source.Hashes() {
		key := makeFilledBlockKey(hash.ID().HashPrefix())
		if value, err := s.state.GetLatest(key); err != nil {
			return false, err
		} else if bytes.Equal(value, encodeFilledBlock(hash.ID(), source.First+uint64(i))) {
			keys = append(keys, key)
		}
	}
	// The last bucket also lists the next pack, if there is one.
	for bucket := source.First / filledBucketSize; bucket < end/filledBucketSize; bucket++ {
		keys = append(keys, makeFilledBucketKey(bucket))
	}
	if end == fill.Positions.End {
		keys = append(keys, makeFilledBucketKey(end/filledBucketSize))
	}
	fill.Positions.First = end
	record := &mergelog.Record{Mutations: []mergelog.Mutation{fill.MakeMutation()}}
	for _, key := range keys {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: key})
	}
	return true, s.commit(record, nil)
}
