package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

// Staging keeps whole packs on disk, numbered in arrival order. When a missing
// block merges, a sweep goes through the packs from its first waiter on, and
// merges what has become ready, one pack per commit.
const (
	// MaxMissing and maxStagedTips limit the width of the staging area, not its
	// depth. A pack that would exceed either is dropped and fetched again later.
	MaxMissing    = 16384
	maxStagedTips = 65536
)

// stagedPackState is what changes about a staged pack.
type stagedPackState struct {
	// firstWaiter is the lowest earlier pack that waits for one of these blocks, or noStagedPack.
	firstWaiter uint64
	// merged has one byte per block, or is empty if none is merged.
	merged []byte
}

func (s stagedPackState) encode() []byte {
	return append(codec.AppendUints(nil, s.firstWaiter), s.merged...)
}

// sweepHint names the pack that probably fills the next gap: the one that filled the last, or its
// successor. Such packs arrive last, so without it a sweep reads every staged pack once per gap.
type sweepHint struct {
	number uint64
	// isDue says that blocks have merged since that pack was tried.
	isDue bool
}

// resolveMissing removes the blocks of arrived from the missing set, and returns the first pack that waits for one.
func (s *Store) resolveMissing(c *commit, arrived *pack.Pack) uint64 {
	firstWaiter := uint64(noStagedPack)
	if len(s.frontier.missing) == 0 {
		return firstWaiter
	}
	for _, hash := range arrived.Hashes() {
		if entry, found := s.frontier.missing[hash]; found {
			firstWaiter = min(firstWaiter, entry.firstWaiter)
			c.mutations = append(c.mutations, mutation{makeBytesKey(prefixMissing, hash[:]), nil})
		}
	}
	return firstWaiter
}

// stage adds the staging of p to c and staging, unless that would exceed the limits.
func (s *Store) stage(c *commit, staging *stagingState, p *pack.Pack, externalStates []blockState, now time.Time) bool {
	number, missingCount, tipCount := staging.nextPack, len(s.frontier.missing), len(s.frontier.stagedTips)
	var mutations []mutation
	for i, hash := range p.Table {
		_, isMissing := s.frontier.missing[hash]
		_, isTip := s.frontier.stagedTips[hash]
		switch {
		case i >= p.ExternalCount:
			mutations = append(mutations, mutation{makeIDKey(prefixStagedBlock, hash.ID()), present})
			if isMissing {
				missingCount--
			} else if !p.HasChild[i] {
				mutations = append(mutations, mutation{makeBytesKey(prefixStagedTip, hash[:]), present})
				tipCount++
			}
		case isTip:
			mutations = append(mutations, mutation{makeBytesKey(prefixStagedTip, hash[:]), nil})
			tipCount--
		case externalStates[i] == stateAbsent && !isMissing:
			entry := missingEntry{number, uint64(max(now.UnixMilli(), 0))}.encode()
			mutations = append(mutations, mutation{makeBytesKey(prefixMissing, hash[:]), entry})
			missingCount++
		}
	}
	if missingCount > MaxMissing || tipCount > maxStagedTips {
		return false
	}
	state := stagedPackState{firstWaiter: s.resolveMissing(c, p)}
	c.mutations = append(append(c.mutations, mutations...),
		mutation{makeNumberKey(prefixStagedState, number), state.encode()},
		mutation{makeNumberKey(prefixStagedPack, number), append(p.AppendHeader(nil), p.Payload...)})
	staging.nextPack++
	staging.blockCount += uint64(p.Len())
	return true
}

// sweepStaging examines the pack at the cursor. It reports false if no sweep is due. The caller holds commitMutex.
func (s *Store) sweepStaging() (bool, error) {
	staging := s.frontier.staging
	if staging.cursor == noStagedPack {
		return false, nil
	}
	if staging.cursor >= staging.nextPack || staging.blockCount == 0 {
		staging.cursor = noStagedPack
		return true, s.commit(&commit{mutations: []mutation{staging.makeMutation()}}, nil)
	}
	number := staging.cursor
	staging.cursor++
	c, err := s.promote(number, &staging)
	if hint := &s.sweepHint; err == nil && c.merged == nil && hint.isDue && hint.number > number {
		number, hint.isDue = hint.number, false
		c, err = s.promote(number, &staging)
	}
	switch {
	case err != nil:
		return false, fmt.Errorf("merge staged pack %d: %w", number, err)
	case c.merged == nil:
		// The committed cursor stays behind, which only repeats this check after a restart.
		s.mutex.Lock()
		s.frontier.staging = staging
		s.mutex.Unlock()
		return true, nil
	}
	c.mutations = append(c.mutations, staging.makeMutation())
	return true, s.commit(c, nil)
}

// promote returns the commit that merges the ready blocks of a staged pack. It merges nothing if there are none.
func (s *Store) promote(number uint64, staging *stagingState) (*commit, error) {
	c := &commit{}
	p, state, err := s.readStagedPack(number)
	if p == nil || err != nil {
		return c, err
	}
	positions, isMerged := make([]uint64, len(p.Table)), make([]bool, len(p.Table))
	ready, nextPosition := make([]bool, p.Len()), s.frontier.end
	for i, hash := range p.Table {
		index := i - p.ExternalCount
		if index < 0 || state.merged[index] == 1 {
			if positions[i], isMerged[i], err = s.findMerged(hash.ID(), 0); err != nil {
				return nil, err
			}
		} else if !slices.ContainsFunc(p.Parents(index), func(parent uint16) bool { return !isMerged[parent] }) {
			positions[i], isMerged[i], ready[index], state.merged[index] = nextPosition, true, true, 1
			nextPosition++
		}
	}
	toMerge, err := p.Select(func(i int) bool { return ready[i] })
	if toMerge == nil || err != nil {
		return c, err
	}
	c.merged = &LogPack{Pack: toMerge, First: s.frontier.end, ExternalPositions: selectExternals(p, toMerge, positions)}
	for _, hash := range toMerge.Hashes() {
		c.mutations = append(c.mutations, mutation{makeIDKey(prefixStagedBlock, hash.ID()), nil})
		if _, isTip := s.frontier.stagedTips[hash]; isTip {
			c.mutations = append(c.mutations, mutation{makeBytesKey(prefixStagedTip, hash[:]), nil})
		}
	}
	stateKey, nextNumber := makeNumberKey(prefixStagedState, number), number
	if slices.Contains(state.merged, 0) {
		c.mutations = append(c.mutations, mutation{stateKey, state.encode()})
	} else {
		c.mutations = append(c.mutations, mutation{stateKey, nil}, mutation{makeNumberKey(prefixStagedPack, number), nil})
		nextNumber++
	}
	if s.sweepHint.isDue = true; state.firstWaiter != noStagedPack {
		s.sweepHint.number = nextNumber
	}
	staging.blockCount -= uint64(toMerge.Len())
	staging.cursor = min(staging.cursor, state.firstWaiter)
	return c, toMerge.DecodeKeys()
}

// ReadStaged returns the unmerged blocks of the first staged pack numbered *cursor or
// higher, decoded, and advances the cursor. It returns nil at the end.
func (s *Store) ReadStaged(cursor *uint64) (*pack.Pack, error) {
	s.mutex.RLock()
	end := s.frontier.staging.nextPack
	s.mutex.RUnlock()
	for *cursor < end {
		p, state, err := s.readStagedPack(*cursor)
		*cursor++
		if p != nil && err == nil {
			p, err = p.Select(func(i int) bool { return state.merged[i] == 0 })
		}
		if err != nil {
			return nil, err
		}
		if p != nil {
			return p, p.DecodeValues()
		}
	}
	return nil, nil
}

// readStagedPack returns a nil pack if all its blocks have merged.
func (s *Store) readStagedPack(number uint64) (*pack.Pack, stagedPackState, error) {
	encodedState, err := s.getLatest(makeNumberKey(prefixStagedState, number))
	if encodedState == nil || err != nil {
		return nil, stagedPackState{}, err
	}
	encodedPack, err := s.getLatest(makeNumberKey(prefixStagedPack, number))
	// A reader without commitMutex can lose the pack to a sweep between the two lookups.
	if encodedPack == nil || err != nil {
		return nil, stagedPackState{}, err
	}
	packReader, stateReader := codec.NewReader(encodedPack), codec.NewReader(encodedState)
	p := pack.ReadHeader(packReader)
	p.Payload = packReader.Rest()
	state := stagedPackState{firstWaiter: stateReader.Uint(), merged: make([]byte, p.Len())}
	copy(state.merged, stateReader.Rest())
	return p, state, errors.Join(packReader.Err(), stateReader.Err(), p.DecodeLinks())
}
