package syncer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
)

const (
	downloadSaveInterval = 250 * time.Millisecond
	// A relay that refuses is asked again after refusalDelay, since it may only lag.
	// After maxRefusals in a row the tablet fetches blocks instead, for snapshotBackoff.
	refusalDelay    = 400 * time.Millisecond
	maxRefusals     = 8
	snapshotBackoff = time.Minute
)

type downloadStep uint8

const (
	// stepNone: blocks are fetched as usual.
	stepNone downloadStep = iota
	// stepWaiting: fetches are stopping, or a refusal is being waited out.
	stepWaiting
	stepOpening
	stepStreaming
	// stepAsking: the relay tells which local blocks the snapshot contains.
	stepAsking
	stepInstalling
)

// snapshotClient is the tablet's side. While it has a relay, no blocks are
// fetched, so only local writes extend the log. Uploads go on.
type snapshotClient struct {
	// Replica.mutex guards these.
	isWanted      bool
	step          downloadStep
	session       *Session
	refusalCount  int
	refusedBy     string
	notBefore     time.Time
	lastProgress  time.Time
	required      []block.ID
	proposedBase  store.Horizon
	contains      []bool
	askedCount    int
	disabledUntil time.Time

	// mutex guards the download, whose methods do I/O. It is taken before Replica.mutex.
	mutex    sync.Mutex
	download *snapshot.Download
	savedAt  time.Time
	// isStarted mirrors download != nil.
	isStarted       atomic.Bool
	downloadedBytes atomic.Int64
}

func (r *Replica) getDownloadDirectory() string {
	return r.config.FS.PathJoin(r.config.Directory, "snapshot")
}

func (r *Replica) resumeDownload() error {
	download, err := snapshot.Resume(r.config.FS, r.getDownloadDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return r.config.FS.RemoveAll(r.getDownloadDirectory())
	}
	if err != nil {
		return err
	}
	view := r.store.View()
	// A crash can come between the installation and the removal of the download.
	if r.config.IsRelay || r.config.SnapshotMinBytes == 0 || download.BaseEnd() < view.Horizon.End || download.BaseEnd() > view.End {
		return download.Discard()
	}
	c := &r.snapshotClient
	c.download, c.isWanted, c.required = download, true, download.ListRequiredHeads()
	c.isStarted.Store(true)
	c.downloadedBytes.Store(download.Size())
	return nil
}

func (r *Replica) acceptsSnapshot(now time.Time) bool {
	return !r.config.IsRelay && r.config.SnapshotMinBytes > 0 && !now.Before(r.snapshotClient.disabledUntil)
}

// updateDownload chooses the relay to download from, and suspends the scheduler while there is one.
func (r *Replica) updateDownload(now time.Time) {
	c := &r.snapshotClient
	if c.step == stepInstalling {
		return
	}
	if c.session != nil && (c.step == stepWaiting || !slices.Contains(r.sessions, c.session)) {
		c.session = nil
	}
	if c.session == nil {
		c.step = stepNone
		if c.isWanted && r.acceptsSnapshot(now) {
			if c.session = r.chooseSnapshotRelay(); c.session != nil {
				c.step = stepWaiting
			}
		}
	}
	r.scheduler.isSuspended = c.step != stepNone || r.isHorizonDue()
	switch {
	case c.step == stepNone && r.scheduler.isSuspended && r.scheduler.isDrained(now):
		r.requestMaintenance()
	case c.step == stepWaiting && !now.Before(c.notBefore) && c.session.fetch.phase == phaseIdle && r.scheduler.isDrained(now):
		r.openDownload(now)
	case c.step > stepWaiting && now.Sub(c.lastProgress) > stopTimeout:
		c.refusedBy = c.session.peer.Name
		c.session.abort(errors.New("snapshot download made no progress"))
	}
}

// chooseSnapshotRelay prefers the source, unless that has just refused.
func (r *Replica) chooseSnapshotRelay() *Session {
	var best *Session
	refusedBy := r.snapshotClient.refusedBy
	for _, s := range r.sessions {
		if s.peer.IsRelay && !s.failed && (best == nil || best.peer.Name == refusedBy || s == r.parent && s.peer.Name != refusedBy) {
			best = s
		}
	}
	return best
}

func (r *Replica) openDownload(now time.Time) {
	c := &r.snapshotClient
	if !c.isStarted.Load() {
		var err error
		if c.proposedBase, err = r.proposeBase(); err != nil {
			r.logger.Info("fetching blocks instead of a snapshot", "reason", err)
			r.postponeSnapshot(now)
			return
		}
		c.required = listIDs(c.proposedBase.Heads)
	}
	c.step, c.lastProgress, c.contains = stepOpening, now, nil
	c.session.queue(&Message{kind: kindSnapshotOpen, ids: c.required, flag: c.isStarted.Load()})
}

// proposeBase returns a prefix of the log that the relay probably has, and an earlier one after each refusal.
func (r *Replica) proposeBase() (store.Horizon, error) {
	view := r.store.View()
	end := view.End
	if len(view.Replication.Unreplicated) > 0 {
		end = view.Replication.Unreplicated[0].First
	}
	if count := r.snapshotClient.refusalCount; count > 0 {
		end -= min(end, 512<<count)
	}
	base, err := r.store.ReadPrefix(end)
	if err == nil && (len(base.Heads) > snapshot.MaxHeads || view.End-base.End > store.MaxSnapshotTail) {
		err = fmt.Errorf("the common history has %d heads, and %d local blocks follow it", len(base.Heads), view.End-base.End)
	}
	return base, err
}

func (r *Replica) postponeSnapshot(now time.Time) {
	c := &r.snapshotClient
	c.isWanted, c.step, c.session, c.refusalCount, c.disabledUntil = c.isStarted.Load(), stepNone, nil, 0, now.Add(snapshotBackoff)
	r.scheduler.isSuspended = false
}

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
	if err != nil && !errors.Is(err, codec.ErrMalformed) {
		r.abandonDownload(now, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.download != nil {
		c.required = c.download.ListRequiredHeads()
	}
	if err == nil && c.session == s {
		c.lastProgress = now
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
		c.downloadedBytes.Store(0)
	}
}

func (s *Session) handleSnapshotTarget(now time.Time, target snapshot.Target) error {
	r, c := s.replica, &s.replica.snapshotClient
	if len(target.Heads) == 0 {
		return s.withDownload(now, func() (func(), error) {
			return func() {
				c.step, c.refusedBy, c.notBefore = stepWaiting, s.peer.Name, now.Add(refusalDelay)
				if c.refusalCount++; c.refusalCount >= maxRefusals {
					r.postponeSnapshot(now)
				}
			}, nil
		}, stepOpening, stepStreaming)
	}
	return s.withDownload(now, func() (_ func(), err error) {
		if c.download == nil {
			if c.download, err = snapshot.Start(r.config.FS, r.getDownloadDirectory(), c.proposedBase.End, listIDs(c.proposedBase.Heads)); err != nil {
				return nil, err
			}
			c.isStarted.Store(true)
			r.logger.Info("downloading a snapshot", "peer", s.peer.Name, "blocks_replaced", target.BlockCount-c.proposedBase.End)
		}
		if view := r.store.View(); view.End-c.download.BaseEnd() > store.MaxSnapshotTail || view.End >= target.BlockCount {
			return nil, store.ErrSnapshotObsolete
		}
		c.download.SetTarget(target)
		return s.continueDownload()
	}, stepOpening)
}

func (s *Session) handleChunk(now time.Time, chunk *snapshot.Chunk) error {
	c := &s.replica.snapshotClient
	return s.withDownload(now, func() (func(), error) {
		isLast, err := c.download.Add(chunk)
		if c.downloadedBytes.Store(c.download.Size()); err == nil && (isLast || now.Sub(c.savedAt) >= downloadSaveInterval) {
			c.savedAt, err = now, c.download.Save()
		}
		if err != nil || !isLast {
			return func() {}, err
		}
		return s.continueDownload()
	}, stepStreaming)
}

// continueDownload requests the next range, or else asks about the next local blocks, or else starts the installation.
func (s *Session) continueDownload() (func(), error) {
	r, c := s.replica, &s.replica.snapshotClient
	if request, found := c.download.NextRequest(); found {
		m := &Message{kind: kindSnapshotRange, snapshot: snapshotMessage{request: request, partials: r.partials.listOffers(s.peer.Name)}}
		return func() { c.step = stepStreaming; s.queue(m) }, nil
	}
	if err := r.store.Sync(); err != nil {
		return nil, err
	}
	// Later local writes cannot be in the snapshot, so a short last batch ends the questions.
	first := c.download.BaseEnd() + uint64(len(c.contains))
	var ids []block.ID
	for position := first; position < min(r.store.View().End, first+maxQueryCount) && len(c.contains)%maxQueryCount == 0; position++ {
		hash, err := r.store.ReadHash(position)
		if err != nil {
			return nil, err
		}
		ids = append(ids, hash.ID())
	}
	if len(ids) == 0 {
		return func() { c.step = stepInstalling; r.requestMaintenance() }, nil
	}
	return func() {
		c.step, c.askedCount = stepAsking, len(ids)
		s.queue(&Message{kind: kindQuery, number: uint64(querySnapshot), ids: ids})
	}, nil
}

func (s *Session) handleSnapshotAnswer(now time.Time, answers []bool) error {
	c := &s.replica.snapshotClient
	return s.withDownload(now, func() (func(), error) {
		if len(answers) != c.askedCount {
			return nil, fmt.Errorf("%w: peer answered for %d blocks, expected %d", codec.ErrMalformed, len(answers), c.askedCount)
		}
		c.contains = append(c.contains, answers...)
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
		_ = c.download.Save() // The next chunk saves again, and reports a failure.
	}
}

// installSnapshot joins a finished download with the local state.
func (r *Replica) installSnapshot(ctx context.Context, now time.Time) {
	c := &r.snapshotClient
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.download.Install(ctx, r.store, c.contains)
	switch {
	case err == nil:
		r.logger.Info("installed a snapshot", "merged_blocks", r.store.View().End, "downloaded_bytes", c.download.Size())
		r.snapshotsInstalled.Add(1)
		r.discardDownload()
	case errors.Is(err, store.ErrSnapshotObsolete) || errors.Is(err, codec.ErrMalformed):
		r.abandonDownload(now, err)
	case ctx.Err() == nil && !errors.Is(err, store.ErrSnapshotOutdated):
		r.logger.Warn("cannot install the snapshot yet", "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.isWanted, c.step, c.session, c.refusalCount, c.notBefore = c.download != nil, stepNone, nil, 0, now.Add(refusalDelay)
	if err == nil {
		// Their heads may be behind the new horizon.
		r.readiness.targets = nil
		r.abortStaleSessions(r.store.View())
	}
}
