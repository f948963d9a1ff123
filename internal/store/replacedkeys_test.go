package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

func TestWriteAfterARestartRecordsTheReplacementOfAStagedKey(t *testing.T) {
	for _, isKept := range []bool{false, true} {
		s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
		if isKept {
			s.dropStaged()
		}
		s.reopen()
		s.settle()
		staged, unrelated := block.Operation{}, block.Operation{Key: []byte("unrelated")}
		for _, b := range h.blocks {
			if own[b.hash] {
				staged = b.Operations[0]
			}
		}
		const timeMillis = 1 << 40
		requireNoError(t, s.Write(&Write{Author: s.options.Author, Now: time.UnixMilli(timeMillis), Operations: []Operation{{Key: staged.Key}, {Key: unrelated.Key}}}))
		s.reopen()
		for _, check := range []struct {
			operation *block.Operation
			time      uint64
			expected  bool
		}{{&staged, timeMillis, true}, {&staged, timeMillis + 1, false}, {&unrelated, 1, false}} {
			if isReplaced, err := s.hasRecordedReplacement(check.operation, check.time); isReplaced != check.expected || err != nil {
				t.Errorf("isKept = %t: hasRecordedReplacement(%q, %d) = %t, %v, expected %t", isKept, check.operation.Key, check.time, isReplaced, err, check.expected)
			}
		}
	}
}

func TestMaintenanceReleasesTheKeysOfMergedStagedBlocks(t *testing.T) {
	s, h, _ := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	if s.settle(); len(s.ownStagedKeys.hashes) == 0 {
		t.Fatal("ownStagedKeys is empty while own blocks are staged")
	}
	s.deliver(h.blocks[1:10], 1)
	if s.settle(); len(s.ownStagedKeys.hashes) > 0 {
		t.Errorf("ownStagedKeys has %d keys without a staged or kept block, expected 0", len(s.ownStagedKeys.hashes))
	}
}
