package syncer

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// downloadSaveInterval bounds what a crash loses. A cut loses no complete chunk.
	downloadSaveInterval = time.Second
	// abandonedDownloadTimeout frees the disk space of a download that no peer has continued, once the node is current without it.
	abandonedDownloadTimeout = time.Hour
)

var errUnrequestedSnapshot = errors.New("peer sent part of a snapshot that was not requested")

// transition is the part of a step that runs under Replica.mutex.
type transition func()

func (r *Replica) getDownloadDirectory() string {
	return r.config.FS.PathJoin(r.config.Directory, "snapshot")
}

func (r *Replica) resumeDownload(now time.Time) error {
	download, err := snapshot.Resume(r.config.FS, r.getDownloadDirectory(), r.store)
	if errors.Is(err, fs.ErrNotExist) {
		return r.config.FS.RemoveAll(r.getDownloadDirectory())
	}
	if err == nil {
		c := &r.snapshotClient
		c.download, c.senderHeardAt = download, now
		c.savedBytes.Store(download.Size())
		c.describeTarget()
	}
	return err
}

// describeTarget needs both mutexes.
func (c *snapshotClient) describeTarget() {
	if c.download == nil {
		c.resume = wire.SnapshotOpen{}
	} else if target := c.download.GetTarget(); target.Digest != c.resume.Digest {
		c.resume = wire.SnapshotOpen{Digest: target.Digest, Heads: block.ListRefs(target.Heads[max(0, len(target.Heads)-wire.MaxPreferredHeads):])}
	}
}

func (c *snapshotClient) save(now time.Time) error {
	err := c.download.Save()
	if err == nil {
		c.savedAt = now
		c.savedBytes.Store(c.download.Size())
	}
	return err
}

func (c *snapshotClient) discard() {
	if c.download != nil {
		_ = c.download.Discard() // The next start removes what remains.
		c.download = nil
		c.savedBytes.Store(0)
	}
}

// advanceDownload runs work, under the client's mutex alone, if this session's download is at expectedStep.
// An error ends the session, since more chunks may be in flight. Only damage to the saved chunks discards them.
func (s *Session) advanceDownload(now time.Time, expectedStep downloadStep, work func(isExclusive bool) (transition, error)) error {
	r, c := s.replica, &s.replica.snapshotClient
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.mutex.Lock()
	isExpected, isExclusive := c.session == s && c.step == expectedStep, c.isExclusive
	if isExpected {
		c.step = stepWorking
	}
	r.mutex.Unlock()
	if !isExpected {
		return errUnrequestedSnapshot
	}
	next, err := work(isExclusive)
	if errors.Is(err, snapshot.ErrDamaged) {
		c.discard()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.describeTarget()
	if err != nil {
		r.recordDownloadFailure(now, err)
		return err
	}
	next()
	// The work may have taken any time, so the timeout starts at the next check.
	c.lastProgress = time.Time{}
	if c.step != stepNone {
		c.senderName, c.senderHeardAt = s.peer.Name, now
	}
	if c.step <= stepWaiting || c.step == stepDraining {
		r.updateSchedule(now)
	}
	return nil
}

func (r *Replica) recordDownloadFailure(now time.Time, cause error) {
	if !errors.Is(cause, codec.ErrMalformed) && !errors.Is(cause, context.Canceled) {
		r.logger.Warn("cannot merge a peer's state yet", "error", cause)
	}
	r.snapshotClient.backoff.recordFailure(now)
	r.leaveSender()
}

// handleSnapshotFragment takes a nil chunk for each fragment but the last.
func (s *Session) handleSnapshotFragment(now time.Time, chunk *snapshot.Chunk) error {
	r, c := s.replica, &s.replica.snapshotClient
	switch {
	case chunk == nil:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if c.session != s || c.step != stepOpening && c.step != stepStreaming {
			return errUnrequestedSnapshot
		}
		c.senderName, c.senderHeardAt, c.lastProgress = s.peer.Name, now, now
		return nil
	case chunk.Target != nil:
		return s.advanceDownload(now, stepOpening, func(isExclusive bool) (transition, error) { return s.addTarget(now, chunk, isExclusive) })
	default:
		return s.advanceDownload(now, stepStreaming, func(isExclusive bool) (transition, error) { return s.addChunk(now, chunk, isExclusive) })
	}
}

func (s *Session) addTarget(now time.Time, chunk *snapshot.Chunk, isExclusive bool) (next transition, err error) {
	r, c := s.replica, &s.replica.snapshotClient
	if !r.store.View().IsInexact && r.areMerged(block.ListRefs(chunk.Target.Heads)) {
		// The blocks have arrived meanwhile, or the sender has no room for a newer view.
		return func() { s.backOffFromSender(now) }, nil
	}
	if c.download == nil {
		if c.download, err = snapshot.Start(r.config.FS, r.getDownloadDirectory(), r.store); err != nil {
			return nil, err
		}
		r.logger.Info("downloading a snapshot", "peer", s.peer.Name, "merged_blocks", r.store.View().End, "peer_blocks", chunk.Target.BlockCount)
	}
	if _, err := c.download.Add(chunk); err != nil {
		return nil, err
	}
	return s.continueDownload(now, isExclusive)
}

func (s *Session) handleSnapshotResumed(now time.Time) error {
	c := &s.replica.snapshotClient
	return s.advanceDownload(now, stepOpening, func(isExclusive bool) (transition, error) {
		if c.download == nil {
			return nil, errUnrequestedSnapshot
		}
		return s.continueDownload(now, isExclusive)
	})
}

func (s *Session) addChunk(now time.Time, chunk *snapshot.Chunk, isExclusive bool) (transition, error) {
	c := &s.replica.snapshotClient
	if err := s.replica.requireSpaceForChunk(); err != nil {
		return nil, err
	}
	isLast, err := c.download.Add(chunk)
	if err == nil && (isLast || now.Sub(c.savedAt) >= downloadSaveInterval) {
		err = c.save(now)
	}
	next := func() { c.step = stepStreaming }
	if err == nil && isLast {
		next, err = s.continueDownload(now, isExclusive)
	}
	return func() {
		// Only keys count as progress: a sender that cannot read a value still sends its context.
		if len(chunk.Versions) > 0 {
			c.refusedSince, s.snapshot.refusals = time.Time{}, backoff{}
		}
		next()
	}, err
}

// continueDownload takes the download's next step.
func (s *Session) continueDownload(now time.Time, isExclusive bool) (transition, error) {
	r, c := s.replica, &s.replica.snapshotClient
	step, err := c.download.Next(context.Background(), isExclusive)
	return func() {
		switch {
		case step.IsComplete && !isExclusive:
			// The blocks that have merged meanwhile are compared with the target once no more can.
			c.step, c.isExclusive = stepWaiting, true
		case step.IsComplete:
			c.step = stepDraining
		case step.NeedsReopening:
			s.openSnapshot(now, true)
		case step.Request != nil:
			c.step = stepStreaming
			s.queue(&wire.SnapshotRequest{Request: step.Request.Encode(), Partials: r.partials.List(s.peer.Name)})
		default:
			c.step = stepAsking
			s.sendQuery(&wire.Query{Predicate: wire.PredicateInSnapshot, Refs: step.Ask}, s.handleSnapshotAnswer)
		}
	}, err
}

func (s *Session) handleSnapshotAnswer(now time.Time, answer *wire.Answer) error {
	r := s.replica
	return s.advanceDownload(now, stepAsking, func(isExclusive bool) (transition, error) {
		if answer.IsRefused {
			return func() { s.backOffFromSender(now) }, nil
		}
		if err := r.snapshotClient.download.Answer(answer.Bits); err != nil {
			return nil, err
		}
		return s.continueDownload(now, isExclusive)
	})
}

// saveDownload makes the chunks of a connection that has ended durable.
func (s *Session) saveDownload() {
	r, c := s.replica, &s.replica.snapshotClient
	r.mutex.Lock()
	isDownloading := c.step < stepDraining && (c.session == s || c.senderName == s.peer.Name && c.session == nil)
	r.mutex.Unlock()
	if !isDownloading {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.download != nil {
		_ = c.save(c.savedAt) // The next chunk saves again, and reports a failure.
	}
}

// installSnapshot merges a complete download.
func (r *Replica) installSnapshot(ctx context.Context, now time.Time) {
	c := &r.snapshotClient
	c.mutex.Lock()
	defer c.mutex.Unlock()
	snapshotCount := r.store.View().SnapshotCount
	skippedCount, err := c.download.Install(ctx)
	if r.store.View().SnapshotCount > snapshotCount {
		r.logger.Info("installed a snapshot", "merged_blocks", r.store.View().End, "downloaded_bytes", c.download.Size())
		r.totals.snapshotsInstalled.Add(1)
		r.totals.blocksSkipped.Add(skippedCount)
	}
	if err == nil || errors.Is(err, snapshot.ErrDamaged) || errors.Is(err, codec.ErrMalformed) || errors.Is(err, store.ErrMissingContent) {
		c.discard()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer sendSignal(r.tickRequests)
	c.describeTarget()
	switch {
	case err == nil:
		r.finishDownload(now)
	case errors.Is(err, store.ErrSnapshotOutdated):
		c.step, c.session, c.senderHeardAt = stepNone, nil, now
	default:
		r.recordDownloadFailure(now, err)
	}
	r.nextCheck = time.Time{}
}

func (r *Replica) finishDownload(now time.Time) {
	if c := &r.snapshotClient; c.isForExactness {
		c.inexactRound.recordMerge(c.senderName)
	}
	r.leaveSender()
	r.snapshotClient.backoff = backoff{}
	clear(r.stateNeeds)
	if view := r.store.View(); view.LegacyHorizon.End > 0 || len(view.Forks) > 0 {
		r.resetTargets()
	}
	r.orphans.isSettled = false
	for _, s := range r.sessions {
		s.snapshot.refusals, s.gaps.crossing.isInHole = backoff{}, false
		s.gaps.reported = slices.DeleteFunc(s.gaps.reported, r.isStored)
		// Fetches that ended at a hole can go on at once, and each follower must be asked about the new hole.
		s.fetch.DelayUntil(now)
		s.driver.Wake()
	}
}

// discardUnneededDownload removes a download whose target has arrived as blocks, or that is abandoned.
func (r *Replica) discardUnneededDownload(now time.Time) {
	c := &r.snapshotClient
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.download == nil {
		return
	}
	isObsolete, _ := c.download.IsObsolete()
	r.mutex.Lock()
	view := r.store.View()
	isAbandoned := now.Sub(c.senderHeardAt) > abandonedDownloadTimeout && r.upstream != nil && r.upstream.offer.hasAnnouncement && r.upstream.hasMergedLatest(view)
	isUnneeded := c.step == stepNone && (isObsolete || isAbandoned)
	if isUnneeded {
		c.resume, c.senderName = wire.SnapshotOpen{}, ""
	}
	r.mutex.Unlock()
	if isUnneeded {
		c.discard()
	}
}
