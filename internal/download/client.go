// Package download decides from which peer a node takes state, when it retries, and when its fetches must pause for that.
// It is a state machine that takes the time as an argument, does no I/O, and is not safe for concurrent use.
// Package snapshot has the chunks and their merge.
package download

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/selection"
)

const (
	// SenderReturnTimeout is how long a download waits for its sender after a cut.
	// Another sender has another view, which costs a pass over the finished keys.
	SenderReturnTimeout = backoff.ConvergenceTime / 12
	// MaxRetryDelay ends the backoff after a sender's refusal, and after a failure of the local disk.
	MaxRetryDelay = backoff.MaxConvergenceDelay
	// refusalTimeout is how long a tablet with chunks waits out refusals. It then fetches blocks, which repeat those chunks.
	refusalTimeout = backoff.MaxConvergenceDelay
	// maxFailedNames limits Client.failedNames.
	maxFailedNames = 64
)

var retryPolicy = backoff.Policy{Min: 400 * time.Millisecond, Max: MaxRetryDelay}

var errNoProgress = errors.New("snapshot download made no progress")

// Step is the state of a Client. From StepWaiting on, it has a sender.
type Step uint8

const (
	// StepNone has no sender, and may have chunks.
	StepNone Step = iota
	// StepWaiting lets the fetches drain before an exclusive download. A complete one first awaits its carried blocks.
	StepWaiting
	// StepOpening waits for the target.
	StepOpening
	// StepStreaming waits for the chunks of a request.
	StepStreaming
	// StepAsking waits for an answer.
	StepAsking
	// StepWorking processes what has arrived, for any length of time.
	StepWorking
	// StepDraining has all chunks, and lets the fetches drain. It and StepInstalling outlast the sender's connection.
	StepDraining
	// StepInstalling merges the chunks.
	StepInstalling
)

// awaitsReply reports whether a request is open at the sender.
func (step Step) awaitsReply() bool { return step >= StepOpening && step <= StepAsking }

// Purpose says why a state is requested. Only PurposeCatchUp pauses the fetches before the installation.
type Purpose uint8

const (
	// PurposeCatchUp replaces blocks that a fetch would repeat.
	PurposeCatchUp Purpose = iota
	// PurposeGap replaces a block that the sender cannot read. Its disk may fail for the state too, which must not stop the fetches.
	PurposeGap
	// PurposeVerification compares the state with that of one peer. Blocks are fetched meanwhile.
	PurposeVerification
)

// Peer is one connection. Its values must be comparable.
type Peer interface {
	GetName() string
	IsRelay() bool
	IsUpstream() bool
	HasFailed() bool
	// GetRefusals returns the record that the connection keeps for the Client.
	GetRefusals() *Refusals
	// GetReplyTimeout returns the silence after which a request has failed.
	GetReplyTimeout(now time.Time) time.Duration
	// CanSend allows a request for the peer's state, and CanResume the continuation of another peer's download.
	CanSend(now time.Time) bool
	CanResume(now time.Time) bool
	// IsStateNeeded reports whether the node would request the peer's state if it had no download.
	IsStateNeeded(now time.Time) bool
	// OffersOptionalState reports whether the node may take the peer's state in place of blocks that the peer has.
	OffersOptionalState(now time.Time) bool
	// GetBlockCount returns the merged blocks that the peer has announced, or 0.
	GetBlockCount() uint64
	SendOpen()
	SendClose()
	Abort(cause error)
}

// Host is the node of a Client.
type Host interface {
	// FindPeer returns the newest connection to name, or nil.
	FindPeer(name string) Peer
	ListPeers() iter.Seq[Peer]
	// HasTarget reports whether an unfinished download exists.
	HasTarget() bool
	GetProgress() Progress
	// AllowsDownload is false while a chunk could not be stored.
	AllowsDownload() bool
	// PrefersBlocks holds on a relay that takes no optional snapshot. It goes on fetching until the installation.
	PrefersBlocks() bool
	// IsDrained reports whether no block can merge any more while the fetches are paused.
	IsDrained(now time.Time) bool
	// AwaitCarriedBlocks reports whether blocks that travel with a complete download are still being fetched.
	AwaitCarriedBlocks(now time.Time) bool
	// StartInstallation reports whether it has. Finish, PostponeInstallation, RetryExclusively or RecordFailure then follows.
	StartInstallation(now time.Time) bool
}

// Refusals is the backoff after the refusals of one peer.
type Refusals struct {
	backoff backoff.Backoff
	// needsNewFetch says that a catch-up may have started during the backoff, without accepting a snapshot.
	needsNewFetch bool
}

// IsDue reports whether the peer may be asked again.
func (r *Refusals) IsDue(now time.Time) bool { return r.backoff.IsDue(now) }

// HasFailed reports whether the peer has refused since it last sent keys.
func (r *Refusals) HasFailed() bool { return r.backoff.HasFailed() }

// GetDeadline returns the end of the backoff, or zero.
func (r *Refusals) GetDeadline() time.Time { return r.backoff.GetDeadline() }

// TakeNeedsNewFetch reports once that the peer has refused.
func (r *Refusals) TakeNeedsNewFetch() (needsNewFetch bool) {
	needsNewFetch, r.needsNewFetch = r.needsNewFetch, false
	return needsNewFetch
}

// Client takes state from one peer at a time.
type Client struct {
	host    Host
	isRelay bool

	step    Step
	sender  Peer
	purpose Purpose
	// isExclusive says that the fetches are paused before the download is complete.
	isExclusive bool
	// needsPause says that a download is complete, and has yet to be compared with the target while the fetches are paused.
	needsPause   bool
	pauses       pauseBackoff
	lastProgress time.Time
	// senderName is the peer whose state is needed, or empty. It was last heard from at senderHeardAt.
	senderName    string
	senderHeardAt time.Time
	// chosenAt is when a request last changed senderName.
	chosenAt time.Time
	// refusedSince is the time of the first refusal since the last chunk of keys, or zero.
	refusedSince time.Time
	// deferredSince is when preferTargetHolder first deferred a sender since the last reply of any, or zero.
	deferredSince time.Time
	// failures are those of the local disk, and malformed chunks.
	failures backoff.Backoff
	// failedNames are the peers whose state has failed since it was last installed, ordered by their latest failure.
	failedNames []string
	// measured is the peer senderName, and chosenName the last choice of selector.
	selector   selection.Selector
	measured   selection.Sender
	chosenName string
	takeovers  takeoverBackoff
}

// NewClient returns the client of a relay or a tablet.
func NewClient(now time.Time, host Host, isRelay bool) *Client {
	return &Client{host: host, isRelay: isRelay, senderHeardAt: now}
}

// GetStep returns the current step.
func (c *Client) GetStep() Step { return c.step }

// GetPurpose returns that of the latest request.
func (c *Client) GetPurpose() Purpose { return c.purpose }

// GetSender returns the connection of the download, or nil.
func (c *Client) GetSender() Peer { return c.sender }

// GetSenderName returns the peer whose state is needed, also between its connections, or "".
func (c *Client) GetSenderName() string { return c.senderName }

// GetLastContact returns when a sender was last chosen or heard from.
func (c *Client) GetLastContact() time.Time { return c.senderHeardAt }

// IsDue is false during the backoff after RecordFailure.
func (c *Client) IsDue(now time.Time) bool { return c.failures.IsDue(now) }

// GetFailureRank returns 0 unless the state of the peer name has failed, and otherwise a number that is highest for the latest failure.
func (c *Client) GetFailureRank(name string) int { return 1 + slices.Index(c.failedNames, name) }

// AwaitsSender reports whether the sender's connection has ended within SenderReturnTimeout.
func (c *Client) AwaitsSender(now time.Time) bool {
	if c.senderName == "" || now.Sub(c.senderHeardAt) >= SenderReturnTimeout {
		return false
	}
	sender := c.host.FindPeer(c.senderName)
	return sender == nil || sender.HasFailed()
}

// Request makes name the sender, unless a download is running, or has a target and awaits another sender.
// Two senders on short connections would otherwise alternate, and each would repeat the questions about its own target.
func (c *Client) Request(now time.Time, name string, purpose Purpose) {
	if c.step == StepNone && (name == c.senderName || !c.AwaitsSender(now) || !c.host.HasTarget()) {
		if name != c.senderName {
			c.chosenAt = now
		}
		c.senderName, c.senderHeardAt, c.purpose = name, now, purpose
	}
}

// Update advances the steps that wait for the host, and reports whether its fetches must pause.
func (c *Client) Update(now time.Time) (pausesFetches bool) {
	if c.step < StepWorking && c.sender != nil && c.sender.HasFailed() {
		c.step, c.sender = StepNone, nil
	}
	if !c.host.HasTarget() {
		c.takeovers, c.deferredSince = takeoverBackoff{}, time.Time{}
	}
	if c.step == StepNone && c.host.AllowsDownload() {
		if c.sender, pausesFetches = c.chooseSender(now); c.sender != nil {
			c.sender, pausesFetches = c.preferTargetHolder(now, c.sender)
		}
		if c.sender != nil {
			c.step, c.needsPause, c.isExclusive = StepWaiting, false, c.purpose == PurposeCatchUp && !c.host.PrefersBlocks()
		}
	}
	switch c.step {
	case StepWaiting:
		if c.needsPause {
			c.startPause(now)
		}
		if !c.needsPause && (!c.isExclusive || c.host.IsDrained(now)) {
			c.step, c.lastProgress, c.pauses.openedAt = StepOpening, now, now
			c.sender.SendOpen()
		}
	case StepOpening, StepStreaming, StepAsking:
		if c.limitPause(now); c.lastProgress.IsZero() {
			c.lastProgress = now
		} else if now.Sub(c.lastProgress) > c.sender.GetReplyTimeout(now) {
			c.sender.Abort(errNoProgress)
		}
	case StepDraining:
		if c.host.StartInstallation(now) {
			c.step = StepInstalling
		}
	case StepNone, StepWorking, StepInstalling:
	}
	return pausesFetches || c.step != StepNone && c.isExclusive || c.step >= StepDraining
}

// chooseSender returns the peer whose state is needed. Without that peer, a download that has
// a target continues with one that is far ahead. isAwaited says that it is too early to fetch blocks instead.
func (c *Client) chooseSender(now time.Time) (best Peer, isAwaited bool) {
	sender, isRecent := c.host.FindPeer(c.senderName), now.Sub(c.senderHeardAt) < SenderReturnTimeout
	mayPause := !c.isRelay && c.purpose == PurposeCatchUp
	switch {
	case sender != nil && sender.CanSend(now) && (isRecent || c.host.HasTarget()):
		return sender, false
	case c.AwaitsSender(now):
		return nil, mayPause && c.failures.IsDue(now)
	case !c.host.HasTarget():
		return nil, false
	}
	best = c.findPreferredPeer(func(peer Peer) bool { return peer.CanResume(now) })
	return best, best == nil && mayPause && now.Sub(c.refusedSince) < refusalTimeout
}

// findPreferredPeer returns an accepted peer, the upstream if that is one, or nil.
func (c *Client) findPreferredPeer(accept func(Peer) bool) (best Peer) {
	for peer := range c.host.ListPeers() {
		if accept(peer) && (best == nil || peer.IsUpstream()) {
			best = peer
		}
	}
	return best
}

// RecordBytes takes a fragment of a chunk, or new bytes of an incomplete frame with a byteCount of 0.
// It reports false if no chunk was requested from peer.
func (c *Client) RecordBytes(now time.Time, peer Peer, byteCount uint64) bool {
	if c.sender != peer {
		return false
	}
	c.lastProgress, c.measured.ByteCount = now, c.measured.ByteCount+byteCount
	if byteCount > 0 {
		c.senderName, c.senderHeardAt = peer.GetName(), now
	}
	return c.step == StepOpening || c.step == StepStreaming
}

// StartWork enters StepWorking, if the client is at expected with peer. isExclusive says that no peer's block can merge meanwhile.
func (c *Client) StartWork(peer Peer, expected Step) (isExclusive, isExpected bool) {
	if isExpected = c.sender == peer && c.step == expected; isExpected {
		c.step = StepWorking
	}
	return c.isExclusive, isExpected
}

// FinishWork leaves StepWorking for next, which awaits a reply, or is StepDraining once all chunks have arrived.
func (c *Client) FinishWork(now time.Time, next Step) {
	// The blocks that have merged during the download are compared with the target once no more can.
	if next == StepDraining && !c.isExclusive {
		next, c.needsPause = StepWaiting, true
	}
	// The work may have taken any time, so the timeout starts at the next Update.
	c.step, c.lastProgress, c.senderName, c.senderHeardAt = next, time.Time{}, c.sender.GetName(), now
	c.deferredSince = time.Time{}
}

// RecordKeys ends the sender's backoff. Only keys do: a sender that cannot read a value still sends its context.
func (c *Client) RecordKeys() {
	c.refusedSince = time.Time{}
	if c.sender.GetRefusals().backoff.Reset(); c.GetFailureRank(c.senderName) == 0 {
		c.failures.Reset() // The failures were those of other peers.
	}
}

// HandleRefusal takes a peer's refusal of the open request. It reports false if there is none.
func (c *Client) HandleRefusal(now time.Time, peer Peer) bool {
	if c.sender != peer || !c.step.awaitsReply() {
		return false
	}
	if c.refusedSince.IsZero() {
		c.refusedSince = now
	}
	c.RejectSender(now)
	return true
}

// RejectSender leaves a sender that cannot serve the download now, and delays the next attempt with it.
func (c *Client) RejectSender(now time.Time) {
	policy, refusals := retryPolicy, c.sender.GetRefusals()
	if c.purpose == PurposeGap {
		policy.Min = policy.Max // The peer's disk has already failed for a whole grace period.
	}
	refusals.backoff.RecordFailure(now, policy)
	refusals.needsNewFetch = true
	c.Leave()
}

// RecordFailure leaves the sender, and delays the next attempt with any peer.
func (c *Client) RecordFailure(now time.Time) {
	c.failures.RecordFailure(now, retryPolicy)
	c.removeFailedSender()
	c.failedNames = append(c.failedNames[max(0, len(c.failedNames)+1-maxFailedNames):], c.senderName)
	c.Leave()
}

func (c *Client) removeFailedSender() {
	c.failedNames = slices.DeleteFunc(c.failedNames, func(name string) bool { return name == c.senderName })
}

// Leave releases the sender's view, and lets blocks be fetched until a peer is chosen again. The chunks are the host's, and stay.
func (c *Client) Leave() {
	if c.sender != nil && !c.sender.HasFailed() {
		c.sender.SendClose()
	}
	c.step, c.sender, c.senderName = StepNone, nil, ""
}

// RetryExclusively follows an installation that has become outdated. The download goes on with the same
// peer, and the fetches stay paused: the slow one whose blocks have outdated the installation would start again.
func (c *Client) RetryExclusively(now time.Time) {
	sender, name := c.sender, c.senderName
	c.Leave()
	c.Request(now, name, c.purpose)
	c.step, c.sender = StepWaiting, sender
}

// PostponeInstallation follows one that has changed nothing, and must wait for Host.StartInstallation again.
func (c *Client) PostponeInstallation() { c.step = StepDraining }

// Finish follows an installation.
func (c *Client) Finish() {
	c.removeFailedSender()
	c.Leave()
	c.ResetBackoffs()
	c.selector, c.chosenName, c.pauses = selection.Selector{}, "", pauseBackoff{}
	for peer := range c.host.ListPeers() {
		peer.GetRefusals().needsNewFetch = false
	}
}

// ResetBackoffs follows an event that may have ended the cause of the failures and refusals.
func (c *Client) ResetBackoffs() {
	c.failures.Reset()
	for peer := range c.host.ListPeers() {
		peer.GetRefusals().backoff.Reset()
	}
}
