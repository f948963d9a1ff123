package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

func TestMissingBlockKeepsNoVerdicts(t *testing.T) {
	t.Parallel()
	h, s := newHistory(t), openTestStore(t, makeTestOptions(vfs.NewMem(), 64))
	genesis := h.blocks[0]
	missing := h.add(t, block.Block{Time: 1}, genesis.hash)
	s.deliver([]*testBlock{genesis, h.add(t, block.Block{Time: 2}, missing.hash)}, 1)
	s.undecided.findVerdict(block.UndecidedVersion{Key: []byte("key"), Version: block.Version{Time: 1, HashPrefix: 1}}, 0)
	requireNoError(t, s.Decide([]block.Verdict{{IsFinal: true}}))
	s.settle()
	s.ForgetVerdicts()
	if stagedCount, entryCount := s.View().StagedCount, len(s.undecided.verdicts)+len(s.undecided.falseWriters); stagedCount != 1 || entryCount > 0 {
		t.Errorf("the store has %d staged blocks and %d entries for verdicts, expected 1 and 0", stagedCount, entryCount)
	}
}
