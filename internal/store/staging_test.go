package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

// The blocks that fill the gaps are staged after all the others. A sweep that searched for each of them would take gapCount² steps.
func TestSweepOfManyGapsIsLinear(t *testing.T) {
	const gapCount, runLength = 200, 5
	h := newHistory(t)
	for i := range gapCount * runLength {
		h.add(t, block.Block{Time: uint64(2 + i), Author: []byte("writer")}, h.blocks[i].hash)
	}
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 0))
	s.deliver(h.blocks[:1], 1)
	var gaps []*testBlock
	for i := 1; i < len(h.blocks); i += runLength {
		gaps = append(gaps, h.blocks[i])
		s.deliver(h.blocks[i+1:i+runLength], runLength)
	}
	s.deliver(gaps, 1)
	stepCount := 0
	for ; s.View().StagedCount > 0; stepCount++ {
		_, err := s.Maintain()
		requireNoError(t, errors.Join(err, s.Sync()))
	}
	if stepCount > 4*gapCount {
		t.Errorf("the sweep of %d packs took %d steps", 2*gapCount, stepCount)
	}
	s.requireStored(h, makeSet(h.blocks))
}

func TestFindStoredDotCoversStagedBlocks(t *testing.T) {
	h := generateChain(t, 12, 10)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 0))
	s.deliver(h.blocks[:4], 3)
	s.deliver(h.blocks[5:], 3)
	for i, b := range h.blocks {
		if dot, found, err := s.FindStoredDot(b.hash.ID()); err != nil || found != (i != 4) || found && dot != b.Dot {
			t.Errorf("FindStoredDot of block %d = %s, %t, %v, expected %s", i, dot, found, err, b.Dot)
		}
	}
}

// Consecutive gaps are filled by different packs, which have arrived in two rounds.
func TestSweepOfGapsThatFillInTwoRoundsIsLinear(t *testing.T) {
	const gapCount, runLength = 200, 5
	h := newHistory(t)
	for i := range gapCount * runLength {
		h.add(t, block.Block{Time: uint64(2 + i), Author: []byte("writer")}, h.blocks[i].hash)
	}
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 0))
	s.deliver(h.blocks[:1], 1)
	var rounds [2][]*testBlock
	for i := 1; i < len(h.blocks); i += runLength {
		rounds[i%2] = append(rounds[i%2], h.blocks[i])
		s.deliver(h.blocks[i+1:i+runLength], runLength)
	}
	s.deliver(rounds[0], 1)
	s.deliver(rounds[1][1:], 1)
	s.deliver(rounds[1][:1], 1)
	stepCount := 0
	for ; s.View().StagedCount > 0; stepCount++ {
		_, err := s.Maintain()
		requireNoError(t, errors.Join(err, s.Sync()))
	}
	if stepCount > 4*gapCount {
		t.Errorf("the sweep of %d packs took %d steps", 2*gapCount, stepCount)
	}
	s.requireStored(h, makeSet(h.blocks))
}
