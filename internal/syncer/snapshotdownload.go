package syncer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// withDownload runs advance if the download is at one of steps on this session.
// advance holds only the client's mutex, and returns what to do under the replica's.
func (s *Session) withDownload(now time.Time, advance func() (func(), error), steps ...downloadStep) error {
	r, c := s.replica, &s.replica.snapshotClient
	r.mutex.Lock()
	isExpected := c.session == s && slices.Contains(steps, c.step)
	r.mutex.Unlock()
	if !isExpected {
		return errors.New("peer sent part of a snapshot that was not requested")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	apply, err := advance()
	// A malformed message costs only its connection. A damaged local record is malformed too.
	if err != nil && (!errors.Is(err, codec.ErrMalformed) || errors.Is(err, store.ErrDamaged)) {
		r.abandonDownload(now, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.download != nil {
		c.required = c.download.ListRequiredHeads()
	}
	if err == nil && c.session == s {
		c.lastProgress = now
		c.preferRelay(now, s.peer.Name)
		apply()
	}
	return err
}

// abandonDownload deletes the download. The caller holds the client's mutex.
func (r *Replica) abandonDownload(now time.Time, cause error) {
	r.logger.Info("abandoning the snapshot download", "reason", cause)
	r.discardDownload()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.postponeSnapshot(now)
}

func (r *Replica) discardDownload() {
	if c := &r.snapshotClient; c.download != nil {
		_ = c.download.Discard() // The next start removes what remains.
		c.download = nil
		c.isStarted.Store(false)
		c.savedBytes.Store(0)
		c.forgetAnswers()
	}
}

// discardUnrequestedDownload removes a download that ended before its first chunk.
func (r *Replica) discardUnrequestedDownload() {
	c := &r.snapshotClient
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !c.isRequested && c.step == stepNone {
		r.discardDownload()
	}
}

func (s *Session) handleSnapshotTarget(now time.Time, target snapshot.Target) error {
	r, c := s.replica, &s.replica.snapshotClient
	if len(target.Heads) == 0 {
		return s.handleSnapshotRefusal(now)
	}
	err := s.withDownload(now, func() (_ func(), err error) {
		if c.download == nil {
			if c.download, err = snapshot.Start(r.config.FS, r.getDownloadDirectory(), c.proposedBase.End, listIDs(c.proposedBase.Heads)); err != nil {
				return nil, err
			}
			c.isStarted.Store(true)
			r.logger.Info("downloading a snapshot", "peer", s.peer.Name, "blocks_replaced", target.BlockCount-c.proposedBase.End)
		}
		if isObsolete(c.download, target, r.store.View().End) {
			return nil, store.ErrSnapshotObsolete
		}
		if c.download.SetTarget(target) {
			c.forgetAnswers()
		}
		return s.continueDownload()
	}, stepOpening)
	if errors.Is(err, store.ErrSnapshotObsolete) {
		return nil // Nothing is in flight, so the connection can carry the blocks.
	}
	return err
}

// isObsolete reports whether a log of end blocks cannot install target, which must be longer than that log.
// Local writes go on during a download, so a new one needs a margin.
func isObsolete(download *snapshot.Download, target snapshot.Target, end uint64) bool {
	const marginDivisor = 8
	tailCount := end - download.BaseEnd()
	if download.Size() == 0 {
		end += tailCount / marginDivisor
	}
	return tailCount > store.MaxSnapshotTail || end >= target.BlockCount
}

func (s *Session) handleSnapshotRefusal(now time.Time) error {
	r, c := s.replica, &s.replica.snapshotClient
	return s.withDownload(now, func() (func(), error) {
		// No relay may have the target any more, and a download that is kept prevents pruning.
		if c.download != nil && (c.download.Size() == 0 || c.wasPostponed) {
			r.discardDownload()
		}
		return func() {
			c.step, c.refusedBy, c.notBefore = stepWaiting, s.peer.Name, now.Add(refusalDelay)
			if c.refusalCount++; c.refusalCount == 1 {
				c.refusedSince = now
			}
			if c.refusalCount >= maxRefusals && c.download == nil || now.Sub(c.refusedSince) > refusalTimeout {
				r.postponeSnapshot(now)
				c.wasPostponed = true
			}
		}, nil
	}, stepOpening, stepStreaming)
}

// handleSnapshotFragment takes a nil chunk for each fragment but the last.
func (s *Session) handleSnapshotFragment(now time.Time, chunk *snapshot.Chunk) error {
	r, c := s.replica, &s.replica.snapshotClient
	r.mutex.Lock()
	isExpected := c.session == s && c.step == stepStreaming
	if isExpected {
		c.lastProgress = now
		c.preferRelay(now, s.peer.Name)
	}
	r.mutex.Unlock()
	switch {
	case !isExpected:
		return errNoFetch
	case chunk == nil:
		return nil
	default:
		return s.handleChunk(now, chunk)
	}
}

func (s *Session) handleChunk(now time.Time, chunk *snapshot.Chunk) error {
	c := &s.replica.snapshotClient
	return s.withDownload(now, func() (func(), error) {
		isLast, err := c.download.Add(chunk)
		c.wasPostponed = false
		if err == nil && (isLast || now.Sub(c.savedAt) >= downloadSaveInterval) {
			err = c.save(now)
		}
		next := func() {}
		if err == nil && isLast {
			next, err = s.continueDownload()
		}
		return func() { c.refusalCount, c.refusedBy = 0, ""; next() }, err
	}, stepStreaming)
}

// continueDownload requests the next range, or else starts the installation. The
// answers about local blocks are needed for that, and let a new download install as it arrives.
func (s *Session) continueDownload() (func(), error) {
	r, c := s.replica, &s.replica.snapshotClient
	request, isUnfinished := c.download.NextRequest()
	if !isUnfinished || c.download.Size() == 0 {
		ids, err := r.listUnansweredBlocks()
		if len(ids) == 0 && err == nil && !isUnfinished {
			if c.coverage == nil {
				c.coverage = r.store.NewStagedCoverage(c.download.BaseEnd())
			}
			ids, err = c.coverage.NextQuery(maxAskedBlocks)
		}
		c.askedCount = len(ids)
		if len(ids) > 0 || err != nil {
			return func() {
				c.step = stepAsking
				s.sendQuery(&wire.Query{Predicate: wire.PredicateInSnapshot, IDs: ids}, s.handleSnapshotAnswer)
			}, err
		}
	}
	if !isUnfinished {
		return func() { c.step = stepInstalling; r.requestMaintenance() }, nil
	}
	m := &wire.SnapshotRange{After: request.After, Through: request.Through, Base: request.Base, Partials: r.partials.List(s.peer.Name)}
	return func() { c.step = stepStreaming; s.queue(m) }, c.download.Prepare(r.store, c.contains)
}

// listUnansweredBlocks returns the next local blocks that the target may contain.
func (r *Replica) listUnansweredBlocks() (ids []block.ID, err error) {
	c := &r.snapshotClient
	if !c.hasAsked {
		if err := r.store.Sync(); err != nil {
			return nil, err
		}
		// Later local writes cannot be in the target.
		c.askedEnd, c.hasAsked = r.store.View().End, true
	}
	first := c.download.BaseEnd() + uint64(len(c.contains))
	for position := first; position < min(c.askedEnd, first+maxAskedBlocks); position++ {
		hash, err := r.store.ReadHash(position)
		if err != nil {
			return nil, err
		}
		ids = append(ids, hash.ID())
	}
	return ids, nil
}

func (s *Session) handleSnapshotAnswer(now time.Time, answer *wire.Answer) error {
	c, answers := &s.replica.snapshotClient, answer.Bits
	return s.withDownload(now, func() (func(), error) {
		if len(answers) != c.askedCount {
			return nil, fmt.Errorf("%w: peer answered for %d blocks, expected %d", codec.ErrMalformed, len(answers), c.askedCount)
		}
		if c.coverage != nil {
			c.coverage.Answer(answers)
		} else {
			c.contains = append(c.contains, answers...)
		}
		return s.continueDownload()
	}, stepAsking)
}

// saveDownload makes the chunks of a connection that has ended durable.
func (s *Session) saveDownload() {
	r, c := s.replica, &s.replica.snapshotClient
	r.mutex.Lock()
	isStreaming := c.session == s && c.step == stepStreaming
	r.mutex.Unlock()
	if !isStreaming {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.download != nil {
		_ = c.save(c.savedAt) // The next chunk saves again, and reports a failure.
	}
}

// installSnapshot joins a finished download with the local state.
func (r *Replica) installSnapshot(ctx context.Context, now time.Time) {
	c := &r.snapshotClient
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result, err := c.download.Install(ctx, r.store, c.contains, c.coverage)
	c.forgetAnswers()
	switch {
	case err == nil:
		r.logger.Info("installed a snapshot", "merged_blocks", r.store.View().End, "downloaded_bytes", c.download.Size())
		r.totals.snapshotsInstalled.Add(1)
		r.totals.blocksSkipped.Add(result.SkippedCount)
		c.stagedBlocksSkipped.Add(result.StagedSkippedCount)
		r.discardDownload()
	case errors.Is(err, store.ErrSnapshotObsolete) || errors.Is(err, codec.ErrMalformed):
		r.abandonDownload(now, err)
	case ctx.Err() == nil && !errors.Is(err, store.ErrSnapshotOutdated):
		r.logger.Warn("cannot install the snapshot yet", "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.isRequested, c.step, c.session, c.refusalCount, c.notBefore = c.download != nil, stepNone, nil, 0, now.Add(refusalDelay)
	if err == nil {
		r.resetTargets()
		r.orphans.isSettled = false // The snapshot may have dropped staged orphans.
		r.abortStaleSessions(r.store.View())
	}
}
