package store

import (
	"testing"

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
