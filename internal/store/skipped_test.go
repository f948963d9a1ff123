package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFailedValueRunWithASkippedPackLosesNoValue(t *testing.T) {
	t.Parallel()
	for _, skippedPositions := range [][]uint64{{50}, {50, 20}} {
		var isFull atomic.Bool
		options := makeTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "values") {
				return syscall.ENOSPC
			}
			return nil
		})), 10_000)
		options.CacheBytes, options.ValueRunBytes = 1, 1<<20
		s := openTestStore(t, options)
		s.deliver(newHistory(t).blocks, 1)
		for i := range 100 {
			requireNoError(t, s.Write(makePut(strings.Repeat("k", i+1), "value")))
		}
		isFull.Store(true)
		for _, position := range skippedPositions {
			at := s.damagePack(position, false)
			if s.state.CopyValues() == nil || s.CountDamaged() == 0 {
				t.Fatal("expected copyValues to skip a pack and then fail")
			}
			s.damagePack(position, false) // The second flip repairs it.
			s.removeDamage(at.Positions)
		}
		isFull.Store(false)
		s.state.RetrySkipped(s.ListDamage())
		requireNoError(t, s.Checkpoint())
		s.pruneAll()
		s.requireVerified()
	}
}

func TestValueSupersededByALostBlockSurvivesPruning(t *testing.T) {
	t.Parallel()
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 10_000))
	s.deliver(newHistory(t).blocks, 1)
	lost := makePut("a", "lost")
	for _, write := range []*Write{makePut("a", "kept"), lost} {
		requireNoError(t, s.Write(write))
	}
	requireNoError(t, s.state.CopyValues())
	s.damagePack(lost.Position, false)
	if s.reopen(); !s.IsRebuilt() {
		t.Fatal("IsRebuilt = false, expected true")
	}
	requireNoError(t, s.Checkpoint())
	s.pruneAll()
	s.requireVerified()
}
