package syncer

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// downloadSaveInterval bounds what a crash loses. A cut loses no complete chunk.
	downloadSaveInterval = time.Second
	// A relay that refuses is asked again after refusalDelay, since it may only lag. After
	// refusalTimeout, or maxRefusals with no download to lose, the tablet fetches blocks for snapshotBackoff.
	refusalDelay    = 400 * time.Millisecond
	refusalTimeout  = 15 * time.Second
	maxRefusals     = 8
	snapshotBackoff = time.Minute
	// relayReturnTimeout is how long a download waits for its relay after a cut.
	// Another relay has another view, which costs a pass over the finished keys.
	relayReturnTimeout = 5 * time.Second
	// maxAskedBlocks keeps one question within a short connection.
	maxAskedBlocks = min(1024, wire.MaxQueryCount)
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
	isRequested  bool
	step         downloadStep
	session      *Session
	lastProgress time.Time
	required     []block.ID
	proposedBase store.Horizon
	// relayName proposed the snapshot or answered for it, most recently at relayHeardAt.
	relayName    string
	relayHeardAt time.Time
	// refusalCount counts the refusals in a row since refusedSince.
	refusalCount                           int
	refusedBy                              string
	refusedSince, notBefore, disabledUntil time.Time

	// mutex guards the next fields, since the download's methods do I/O. It is taken before Replica.mutex.
	mutex    sync.Mutex
	download *snapshot.Download
	savedAt  time.Time
	// contains has the answers for the current target, which are needed up to log position askedEnd.
	contains   []bool
	askedEnd   uint64
	hasAsked   bool
	askedCount int
	// coverage takes the answers about staged blocks. It is nil until contains and the download are complete.
	coverage *store.StagedCoverage
	// wasPostponed says that refusals have led to a backoff since the last chunk.
	wasPostponed bool

	// isStarted mirrors download != nil, and savedBytes its durable size.
	isStarted  atomic.Bool
	savedBytes atomic.Int64
	// stagedBlocksSkipped is Counters.StagedBlocksSkipped.
	stagedBlocksSkipped atomic.Uint64
}

func (c *snapshotClient) preferRelay(now time.Time, name string) {
	c.relayName, c.relayHeardAt = name, now
}

func (c *snapshotClient) forgetAnswers() { c.contains, c.hasAsked, c.coverage = nil, false, nil }

func (c *snapshotClient) save(now time.Time) error {
	err := c.download.Save()
	if err == nil {
		c.savedAt = now
		c.savedBytes.Store(c.download.Size())
	}
	return err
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
	c.download, c.isRequested, c.required = download, true, download.ListRequiredHeads()
	c.isStarted.Store(true)
	c.savedBytes.Store(download.Size())
	return nil
}

func (r *Replica) acceptsSnapshot(now time.Time) bool {
	return !r.config.IsRelay && !r.isUploadOnly && r.config.SnapshotMinBytes > 0 && !now.Before(r.snapshotClient.disabledUntil)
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
	// A catch-up asks for a snapshot only at its start, so it is stopped once when the backoff ends.
	stopsFetches := !c.disabledUntil.IsZero() && !now.Before(c.disabledUntil)
	if stopsFetches {
		c.disabledUntil = time.Time{}
	}
	if c.session == nil {
		c.step = stepNone
		if r.sessionsByName[c.relayName] == nil && now.Sub(c.relayHeardAt) >= relayReturnTimeout && c.savedBytes.Load() == 0 {
			// Nothing has arrived, and the next relay makes its own estimate.
			c.isRequested = false
		}
		if c.isRequested && r.acceptsSnapshot(now) {
			awaitsRelay := c.relayName != c.refusedBy && now.Sub(c.relayHeardAt) < relayReturnTimeout
			c.session = r.chooseSnapshotRelay(awaitsRelay)
			if c.session != nil {
				c.step = stepWaiting
			}
			stopsFetches = stopsFetches || awaitsRelay
		}
	}
	r.scheduler.IsSuspended = c.step != stepNone || stopsFetches || r.isHorizonDue() || r.orphans.suspendsFetches.Load()
	switch {
	case c.step == stepNone && r.isHorizonDue() && r.scheduler.IsDrained(now):
		r.requestMaintenance()
	case c.step == stepWaiting && !now.Before(c.notBefore) && c.session.fetch.Phase() == schedule.PhaseIdle && r.scheduler.IsDrained(now):
		r.openDownload(now)
	case c.step > stepWaiting && now.Sub(c.lastProgress) > schedule.StopTimeout+c.session.edge.GetReplyDelay(now):
		c.refusedBy = c.session.peer.Name
		c.session.abort(errors.New("snapshot download made no progress"))
	}
}

// chooseSnapshotRelay prefers the upstream, unless that has just refused. With awaitsRelay it takes only the last relay.
func (r *Replica) chooseSnapshotRelay(awaitsRelay bool) *Session {
	var best *Session
	refusedBy := r.snapshotClient.refusedBy
	for _, s := range r.sessions {
		if awaitsRelay && s.peer.Name != r.snapshotClient.relayName {
			continue
		}
		if s.peer.IsRelay && !s.hasFailed && (best == nil || best.peer.Name == refusedBy || s == r.upstream && s.peer.Name != refusedBy) {
			best = s
		}
	}
	return best
}

func (r *Replica) openDownload(now time.Time) {
	c := &r.snapshotClient
	if !c.isStarted.Load() {
		if r.store.View().IsSweeping {
			return // The snapshot would replace the staged blocks that are about to merge.
		}
		var err error
		if c.proposedBase, err = r.proposeBase(); err != nil {
			r.logger.Info("fetching blocks instead of a snapshot", "reason", err)
			r.postponeSnapshot(now)
			return
		}
		c.required = listIDs(c.proposedBase.Heads)
	}
	c.step, c.lastProgress = stepOpening, now
	c.session.queue(&wire.SnapshotOpen{RequiredHeads: c.required, IsResumed: c.isStarted.Load()})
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
	if err == nil && (len(base.Heads) > maxSnapshotHeads || view.End-base.End > store.MaxSnapshotTail) {
		err = fmt.Errorf("the common history has %d heads, and %d local blocks follow it", len(base.Heads), view.End-base.End)
	}
	return base, err
}

func (r *Replica) postponeSnapshot(now time.Time) {
	c := &r.snapshotClient
	c.isRequested, c.step, c.session, c.refusalCount, c.disabledUntil = c.isStarted.Load(), stepNone, nil, 0, now.Add(snapshotBackoff)
	r.scheduler.IsSuspended = false
}
