package store

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultWriteDuringAReissueCountsAsReissued(t *testing.T) {
	f := newSectorFixture(t)
	s := f.store
	now := s.Store.options.Now()
	blockTime := uint64(now.UnixMilli())
	original := block.Block{Time: blockTime, Author: []byte(s.options.Author), Operations: []block.Operation{
		{Key: []byte("meter"), Value: []byte("raised"), Supersedes: []block.Version{{Time: blockTime - 1}}},
	}}
	pass := &reissuePass{superseded: recovery.SupersededTimes{}}
	requireNoError(t, s.withCommitLock(func() error { return s.reissue([]block.Block{original}, pass) }))
	write := makePut("order", "new")
	write.Now = now
	requireNoError(t, s.Write(write))
	knownfault.ExpectFailure(t, !write.Dot.Writer.IsCreatedAfter(blockTime), "a revert takes a write between two batches of a reissue for a reissue")
}

func TestKnownFaultWriteAfterAClockCorrectionCountsAsReissued(t *testing.T) {
	s := newSectorFixture(t).store
	first, second := makePut("meter", "ahead"), makePut("order", "new")
	first.Now, second.Now = testTime.Add(24*time.Hour), testTime
	requireNoError(t, s.Write(first))
	requireNoError(t, s.Write(second))
	knownfault.ExpectFailure(t, !second.Dot.Writer.IsCreatedAfter(uint64(testTime.UnixMilli())), "a revert takes a write after the clock was set back for a reissue")
}
