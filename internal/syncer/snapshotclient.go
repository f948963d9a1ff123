package syncer

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// senderReturnTimeout is how long a download waits for its sender after a cut.
	// Another sender has another view, which costs a pass over the finished keys.
	senderReturnTimeout = 5 * time.Second
	// The delay after a sender's refusal, or a failure of the local disk, doubles between these.
	minSnapshotRetryDelay, maxSnapshotRetryDelay = 400 * time.Millisecond, time.Minute
	// refusalTimeout is how long a tablet with chunks waits out refusals. It then fetches blocks, which repeat those chunks.
	refusalTimeout = 15 * time.Second
	// minResumeBlocks is how far ahead another peer must be to continue a download without having asked for one.
	minResumeBlocks = 1024
)

// downloadStep is the state of the snapshot client. From stepWaiting on, it has a session.
type downloadStep uint8

const (
	stepNone downloadStep = iota
	// stepWaiting lets the fetches drain before an exclusive download.
	stepWaiting
	// stepOpening waits for the target.
	stepOpening
	// stepStreaming waits for the chunks of a request, and stepAsking for an answer.
	stepStreaming
	stepAsking
	// stepWorking processes what has arrived, for any length of time.
	stepWorking
	// stepDraining has all chunks, and lets the fetches drain. It and stepInstalling outlast the session.
	stepDraining
	stepInstalling
)

// awaitsReply reports whether a request is open at the sender.
func (step downloadStep) awaitsReply() bool { return step >= stepOpening && step <= stepAsking }

// snapshotClient takes a peer's state. A tablet fetches no blocks meanwhile, since the snapshot
// has them. A ready relay goes on fetching until the installation, since its tablets depend on that.
type snapshotClient struct {
	// Replica.mutex guards these.
	step         downloadStep
	session      *Session
	isExclusive  bool
	lastProgress time.Time
	// senderName is the peer whose state is needed, or empty. It was last heard from at senderHeardAt.
	senderName    string
	senderHeardAt time.Time
	// refusedSince is the time of the first refusal since the last chunk, or zero.
	refusedSince time.Time
	// resume describes the download's target for the next sender.
	resume  wire.SnapshotOpen
	backoff backoff
	// isForExactness says that inexactRound has chosen senderName. Blocks are fetched meanwhile, so that the merge leaves no hole.
	isForExactness bool
	inexactRound   inexactRound

	// mutex guards the next fields, since the download's methods do I/O. It is taken before Replica.mutex.
	mutex    sync.Mutex
	download *snapshot.Download
	savedAt  time.Time

	// savedBytes is the durable size of download.
	savedBytes atomic.Int64
}

// backoff delays the next attempt after failures in a row.
type backoff struct {
	delay     time.Duration
	notBefore time.Time
}

func (b *backoff) recordFailure(now time.Time) {
	b.delay = min(max(2*b.delay, minSnapshotRetryDelay), maxSnapshotRetryDelay)
	b.notBefore = now.Add(b.delay)
}

// request makes name the sender, unless a download is running.
func (c *snapshotClient) request(now time.Time, name string) {
	if c.step == stepNone {
		c.senderName, c.senderHeardAt, c.isForExactness = name, now, false
	}
}

// acceptsSnapshot reports whether the peer may replace blocks that it has with a cheaper snapshot.
func (s *Session) acceptsSnapshot(now time.Time) bool {
	config := &s.replica.config
	return s.peer.IsRelay && !config.IsRelay && config.SnapshotMinBytes > 0 && s.canSendSnapshot(now)
}

func (s *Session) canSendSnapshot(now time.Time) bool {
	return !s.hasFailed && !s.replica.isUploadOnly && !now.Before(s.snapshot.refusals.notBefore) && !now.Before(s.replica.snapshotClient.backoff.notBefore)
}

// endRefusalBackoff restarts a catch-up that began during the backoff, since only its request can accept a snapshot.
func (s *Session) endRefusalBackoff(now time.Time) {
	if refusals := &s.snapshot.refusals; !refusals.notBefore.IsZero() && s.acceptsSnapshot(now) {
		refusals.notBefore = time.Time{}
		s.fetch.RestartCatchUp()
	}
}

// updateDownload advances the steps that wait for other parts of the replica, and suspends the scheduler as they need.
func (r *Replica) updateDownload(now time.Time) {
	c := &r.snapshotClient
	if c.step < stepDraining && c.session != nil && c.session.hasFailed && c.step != stepWorking {
		c.step, c.session = stepNone, nil
	}
	awaitsSender := false
	if c.step == stepNone {
		if c.session, awaitsSender = r.chooseSender(now); c.session != nil {
			c.step, c.isExclusive = stepWaiting, !c.isForExactness && (!r.config.IsRelay || r.State() != StateReady)
		}
	}
	r.scheduler.IsSuspended = c.step != stepNone && c.isExclusive || c.step >= stepDraining || awaitsSender || r.space.suspendsFetches || r.orphans.suspendsFetches.Load() ||
		r.store.View().IsRestaging
	// The sweep would merge staged blocks under an installation.
	isDrained := func() bool { return r.scheduler.IsDrained(now) && !r.store.View().IsSweeping }
	switch c.step {
	case stepWaiting:
		if !c.isExclusive || isDrained() {
			c.session.openSnapshot(now, false)
		}
	case stepOpening, stepStreaming, stepAsking:
		if c.lastProgress.IsZero() {
			c.lastProgress = now
		} else if now.Sub(c.lastProgress) > schedule.StopTimeout+c.session.edge.GetReplyDelay(now) {
			c.session.abort(errors.New("snapshot download made no progress"))
		}
	case stepDraining:
		if isDrained() {
			c.step = stepInstalling
			r.requestMaintenance()
		}
	case stepNone, stepWorking, stepInstalling:
	}
}

// chooseSender returns the peer whose state is needed. Without that peer, a download that has
// chunks continues with one that is far ahead. isAwaited says that it is too early for that.
func (r *Replica) chooseSender(now time.Time) (best *Session, isAwaited bool) {
	c := &r.snapshotClient
	sender, isRecent := r.sessionsByName[c.senderName], now.Sub(c.senderHeardAt) < senderReturnTimeout
	isStarted := c.resume.Digest != block.ID{}
	switch {
	case sender != nil && sender.canSendSnapshot(now) && (isRecent || isStarted):
		return sender, false
	case c.senderName != "" && isRecent && (sender == nil || sender.hasFailed):
		return nil, !r.config.IsRelay && !c.isForExactness && !now.Before(c.backoff.notBefore)
	case !isStarted:
		return nil, false
	}
	// A relay prefers blocks from any other peer, and a tablet prefers them to another tablet's state.
	minEnd := r.store.View().End + minResumeBlocks
	for _, s := range r.sessions {
		if s.acceptsSnapshot(now) && s.offer.latest.End > minEnd && (best == nil || s == r.upstream) {
			best = s
		}
	}
	return best, best == nil && !r.config.IsRelay && !c.isForExactness && now.Sub(c.refusedSince) < refusalTimeout
}

func (s *Session) openSnapshot(now time.Time, needsTarget bool) {
	r, c := s.replica, &s.replica.snapshotClient
	request := c.resume
	request.End, request.Partials, request.NeedsTarget = r.store.View().End, r.partials.List(s.peer.Name), needsTarget
	request.MaxBytes = r.limitState()
	c.step, c.lastProgress = stepOpening, now
	s.sendForks()
	s.queue(&request)
}

// leaveSender keeps the chunks, and lets blocks be fetched until a peer is chosen again.
func (r *Replica) leaveSender() {
	c := &r.snapshotClient
	if c.session != nil && !c.session.hasFailed {
		c.session.queue(&wire.SnapshotClose{})
	}
	c.step, c.session, c.senderName = stepNone, nil, ""
}

func (s *Session) handleSnapshotRefusal(now time.Time) error {
	c := &s.replica.snapshotClient
	if c.session != s || !c.step.awaitsReply() {
		return errUnrequestedSnapshot
	}
	if c.refusedSince.IsZero() {
		c.refusedSince = now
	}
	s.backOffFromSender(now)
	return nil
}

// backOffFromSender leaves this session's peer, which cannot serve the download now, and delays the next attempt with it.
func (s *Session) backOffFromSender(now time.Time) {
	s.snapshot.refusals.recordFailure(now)
	s.replica.leaveSender()
}
