package syncer

import (
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// A peer fetches only merged blocks, and the blocks of the journal merge into a new store only after its catch-up. A disk without room
// for that would keep them for ever. So the node pushes them to one peer, whose counts confirm them and free their space.

// journalUploadPolicy spaces the passes over the journal, which a peer without their ancestors never confirms.
var journalUploadPolicy = backoff.Policy{Min: fullStateInterval, Max: 10 * time.Minute}

// journalUpload is that push on one session. Replica.mutex guards it.
type journalUpload struct {
	// sentNumber is that of the last block of the current pass.
	sentNumber uint64
	passes     backoff.Backoff
}

func (s *Session) acceptsJournal() bool {
	return s.confirm.hasCounts && s.isPeerReady() && !s.offer.latest.IsFull && !s.hasFailed
}

// isJournalUploadDue needs Replica.mutex. It holds for the first relay that accepts the blocks, or else for the first such tablet.
func (s *Session) isJournalUploadDue(now time.Time) bool {
	r := s.replica
	if !r.space.suspendsFetches || r.store.View().Replication.UnmergedCount == 0 || !s.journalUpload.passes.IsDue(now) {
		return false
	}
	index := slices.IndexFunc(r.sessions, func(other *Session) bool { return other.peer.IsRelay && other.acceptsJournal() })
	if index < 0 {
		index = slices.IndexFunc(r.sessions, (*Session).acceptsJournal)
	}
	return index >= 0 && r.sessions[index] == s
}

// uploadJournal starts the next pack if that is due, and reports whether it has. It runs in Next, and takes the mutex itself.
func (s *Session) uploadJournal(now time.Time) bool {
	r := s.replica
	if r.store.View().Replication.UnmergedCount == 0 {
		return false
	}
	r.mutex.Lock()
	isDue, cursor := s.isJournalUploadDue(now), max(s.journalUpload.sentNumber, r.store.GetJournal().GetConfirmedNumber(s.getHolder()))
	r.mutex.Unlock()
	if !isDue {
		return false
	}
	p, err := r.store.ReadUnmergedWrites(&cursor)
	if err != nil {
		r.logger.Debug("cannot read the journal for its upload", "error", err)
	}
	if p != nil {
		s.sender.StartJournalPack(p)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rows.hasUploadedJournal = r.rows.hasUploadedJournal || p != nil
	if s.journalUpload.sentNumber = cursor; p == nil {
		s.journalUpload.sentNumber = 0
		s.journalUpload.passes.RecordFailure(now, journalUploadPolicy)
	}
	return p != nil
}

// handleJournalFragment merges the blocks of the pack that m completes, as far as their ancestors are merged. It takes the mutex itself.
func (s *Session) handleJournalFragment(now time.Time, m *Message) error {
	r := s.replica
	if m.fragment.Pack == nil {
		return nil
	}
	p, err := s.resolvePack(m)
	if err == nil {
		err = s.verifyPurgeBlocks(p)
	}
	r.mutex.Lock()
	isAccepted := r.State() == StateReady && !r.space.suspendsFetches && !r.isDownloading()
	r.mutex.Unlock()
	if err != nil || !isAccepted {
		return err
	}
	result, err := r.store.IngestMergeable(p, now)
	if err != nil {
		return fmt.Errorf("store the blocks of the peer's journal: %w", err)
	}
	r.totals.blocksReceived.Add(uint64(p.Len()))
	r.totals.blocksDuplicate.Add(uint64(result.Duplicates))
	return nil
}
