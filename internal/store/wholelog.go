package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// discardedLog describes the log whose index this store has discarded as it started. The zero value proves nothing.
type discardedLog struct {
	// hasPredecessor says that Rebuild has started this store. digest is then that of the previous heads, unless those were salvaged.
	hasPredecessor bool
	digest         block.ID
	// hasIntactTail says that its segments have replayed without damage. end is then the position after their last block, or 0.
	hasIntactTail bool
	end           uint64
	// isEndConfirmed is set by ConfirmLogEnd.
	isEndConfirmed bool
}

// endReplayer is a mergelog.Replayer that only follows the log position.
type endReplayer struct{ end uint64 }

func (r *endReplayer) StartSegment(uint64) {}

func (r *endReplayer) GetEnd() uint64 { return r.end }

func (r *endReplayer) Apply(record *mergelog.Record, _ mergelog.Location) {
	if record.Merged != nil {
		r.end += uint64(record.Merged.Len())
	}
}

// inspectDiscardedLog precedes the discard of an index that could not be opened. Only a replay tells a damaged last record from a torn one.
func (s *Store) inspectDiscardedLog() {
	if s.discarded.hasPredecessor {
		return
	}
	isResumed, salvageError := s.directory.Contains(layout.SalvageDirectoryName)
	numbers, err := s.files.ListSegments(0)
	if isResumed || s.IsRebuilt() || errors.Join(err, salvageError) != nil || len(numbers) == 0 {
		return
	}
	first, err := s.findFirstPosition(numbers)
	if err != nil {
		return
	}
	replayer := endReplayer{end: first}
	result, err := s.files.Replay(numbers[0], 0, &replayer)
	s.discarded.hasIntactTail, s.discarded.end = err == nil && result.Damage == nil, replayer.end
}

// findFirstPosition returns the log position of the first block in the segments numbers, or 0.
func (s *Store) findFirstPosition(numbers []uint64) (uint64, error) {
	for _, number := range numbers {
		records, err := s.files.NewScanner(mergelog.FileID{Number: number}.GetName())
		if err != nil {
			return 0, err
		}
		record, err := records.Next()
		for record != nil && record.Merged == nil {
			record, err = records.Next()
		}
		if err = errors.Join(err, records.Close()); err != nil {
			return 0, err
		}
		if record != nil {
			return record.Merged.First, nil
		}
	}
	return 0, nil
}

// ConfirmLogEnd reports that evidence outside the store shows no longer log than the current one. It must precede concurrent use.
func (s *Store) ConfirmLogEnd() { s.discarded.isEndConfirmed = true }

// IsRebuiltWhole reports whether the rebuild at the start of s has merged every block of the previous log. It needs ConfirmLogEnd.
func (s *Store) IsRebuiltWhole() bool {
	log, view := &s.discarded, s.View()
	// The rebuilt log has only blocks of the previous one, so an equal length proves an equal set.
	return log.isEndConfirmed && view.End > 0 && !s.HasOrphans() && (log.digest == view.Digest() || log.hasIntactTail && view.End >= log.end)
}
