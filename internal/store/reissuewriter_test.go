package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// alternateWritesWithReissues makes a write after each of batchCount batches of a reissue with raised times, and returns the writers of those writes.
func alternateWritesWithReissues(t *testing.T, batchCount int) (writers []block.Writer, blockTime uint64) {
	s := newSectorFixture(t).store
	now := s.Store.options.Now()
	blockTime = uint64(now.UnixMilli())
	pass := &reissuePass{superseded: recovery.SupersededTimes{}}
	for i := range batchCount {
		original := block.Block{Time: blockTime, Author: []byte(s.options.Author), Operations: []block.Operation{
			{Key: fmt.Appendf(nil, "meter/%d", i), Value: []byte("raised"), Supersedes: []block.Version{{Time: blockTime - 1}}},
		}}
		requireNoError(t, s.withCommitLock(func() error { return s.reissue([]block.Block{original}, pass) }))
		if reissue := s.lastLocal.Dot; reissue.Sequence == 0 || !reissue.Writer.IsCreatedAfter(blockTime) {
			t.Fatalf("the reissue of batch %d has the dot %v, expected a block of a writer of a later hour", i, reissue)
		}
		write := makePut("order", "new")
		write.Now = now
		requireNoError(t, s.Write(write))
		writers = append(writers, write.Dot.Writer)
		for _, entry := range s.View().Replication.Outbox {
			requireNoError(t, s.SaveConfirmation(ConfirmEntry(entry, true)))
		}
	}
	return writers, blockTime
}

func TestWriteDuringAReissueDoesNotCountAsReissued(t *testing.T) {
	writers, blockTime := alternateWritesWithReissues(t, 3)
	for i, writer := range writers {
		if writer.IsCreatedAfter(blockTime) {
			t.Errorf("a revert takes the write after batch %d of a reissue for a reissue", i)
		}
	}
}

func TestWritesDuringAReissueAddALimitedNumberOfWriters(t *testing.T) {
	writers, _ := alternateWritesWithReissues(t, 40)
	if first, last := writers[maxWritersPerHour], writers[len(writers)-1]; first != last {
		t.Errorf("the last write has the writer %x, expected %x, which followed the first %d writers", last, first, maxWritersPerHour)
	}
}

func TestKnownFaultWriteAfterManyBatchesOfAReissueCountsAsReissued(t *testing.T) {
	writers, blockTime := alternateWritesWithReissues(t, maxWritersPerHour+1)
	knownfault.ExpectFailure(t, !writers[maxWritersPerHour].IsCreatedAfter(blockTime), "a revert takes a write between two batches of a reissue for a reissue")
}

func TestWriteAfterAClockCorrectionDoesNotCountAsReissued(t *testing.T) {
	s := newSectorFixture(t).store
	first, second := makePut("meter", "ahead"), makePut("order", "new")
	first.Now, second.Now = testTime.Add(24*time.Hour), testTime
	requireNoError(t, s.Write(first))
	requireNoError(t, s.Write(second))
	if second.Dot.Writer.IsCreatedAfter(uint64(testTime.UnixMilli())) {
		t.Error("a revert takes a write after the clock was set back for a reissue")
	}
}

// No writer has an hour before 1, so a new one would not help a clock that starts at the Unix epoch.
func TestAlternatingOrUnsetClockKeepsItsWriter(t *testing.T) {
	for _, earlyTime := range []time.Time{testTime, time.UnixMilli(1)} {
		t.Run(earlyTime.UTC().Format(time.DateOnly), func(t *testing.T) {
			s := newSectorFixture(t).store
			var writers []block.Writer
			for _, now := range []time.Time{earlyTime, earlyTime, testTime.Add(24 * time.Hour), earlyTime} {
				write := makePut("order", "new")
				write.Now = now
				requireNoError(t, s.Write(write))
				if writers = append(writers, write.Dot.Writer); write.Dot.Writer != writers[0] {
					t.Fatalf("the writes have the writers %x, expected one", writers)
				}
			}
		})
	}
}
