package syncer

import (
	"iter"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

// minResumeBlocks is how far ahead a peer that lacks the target must be to continue a download without having proposed one.
const minResumeBlocks = 1024

// maxOptionalHoles is the number of holes from which a tablet takes blocks although a snapshot would be cheaper.
// Each hole ends the watches, and costs a round trip in a peer's discovery. holeBudgetBytes, and not this, limits their memory.
const maxOptionalHoles = 32

// downloadHost is the download.Host of a replica. Its methods run under Replica.mutex.
type downloadHost struct{ *Replica }

func (h downloadHost) FindPeer(name string) download.Peer {
	if s := h.sessionsByName[name]; s != nil {
		return downloadPeer{s}
	}
	return nil
}

func (h downloadHost) ListPeers() iter.Seq[download.Peer] {
	return func(yield func(download.Peer) bool) {
		for _, s := range h.sessions {
			if !yield(downloadPeer{s}) {
				return
			}
		}
	}
}

func (h downloadHost) AllowsDownload() bool {
	return h.allowsDownload() && !h.layerClient.GetStatus().IsActive
}
func (h downloadHost) PrefersBlocks() bool { return h.config.IsRelay && !h.acceptsOptionalState() }

// HasTarget is false for the download of a verification once another state is needed.
func (h downloadHost) HasTarget() bool {
	f := &h.snapshotFiles
	return f.resume.Digest != block.ID{} && (f.verifiedName != "") == h.isVerifying()
}

func (r *Replica) isVerifying() bool {
	return r.snapshotClient.GetPurpose() == download.PurposeVerification
}

// getVerifiedName returns the snapshotFiles.verifiedName of a download from the peer for the current purpose.
func (s *Session) getVerifiedName() string {
	if s.replica.isVerifying() {
		return s.peer.Name
	}
	return ""
}

func (h downloadHost) GetProgress() download.Progress {
	f := &h.snapshotFiles
	if !h.HasTarget() {
		return download.Progress{}
	}
	return download.Progress{
		LocalBlockCount: h.store.View().BlockCount, TargetBlockCount: f.targetBlockCount,
		SavedBytes: f.savedBytes.Load(), Fraction: float64(f.permille.Load()) / wire.MaxPermille, TailBytes: f.tailBytes,
		LaterBytes: max(0, f.savedBytes.Load()-f.permilleBytes),
	}
}

// IsDrained also waits for the sweep, which would merge staged blocks under an installation.
func (h downloadHost) IsDrained(now time.Time) bool {
	return h.scheduler.IsDrained(now) && !h.store.View().IsSweeping
}

func (h downloadHost) AwaitCarriedBlocks(now time.Time) bool {
	return h.PrefersBlocks() && h.awaitCarriedBlocks(now)
}

func (h downloadHost) StartInstallation(now time.Time) bool {
	if h.awaitCarriedBlocks(now) || !h.IsDrained(now) || len(h.store.ListUndecided()) > 0 {
		return false
	}
	h.requestMaintenance()
	return true
}

// downloadPeer is the download.Peer of a session. Its methods run under Replica.mutex.
type downloadPeer struct{ *Session }

func (p downloadPeer) GetName() string                        { return p.peer.Name }
func (p downloadPeer) IsRelay() bool                          { return p.peer.IsRelay }
func (p downloadPeer) IsUpstream() bool                       { return p.Session == p.replica.upstream }
func (p downloadPeer) HasFailed() bool                        { return p.hasFailed }
func (p downloadPeer) GetRefusals() *download.Refusals        { return &p.snapshot.refusals }
func (p downloadPeer) CanSend(now time.Time) bool             { return p.canSendSnapshot(now) }
func (p downloadPeer) OffersOptionalState(now time.Time) bool { return p.acceptsSnapshot(now) }
func (p downloadPeer) GetBlockCount() uint64                  { return p.offer.latest.End }
func (p downloadPeer) SendOpen()                              { p.sendSnapshotOpen(false) }
func (p downloadPeer) SendClose()                             { p.queue(&wire.SnapshotClose{}) }
func (p downloadPeer) Abort(cause error)                      { p.abort(cause) }

// IsStateNeeded is false for a peer that would replace the sender's chunks, and gets a download of its own instead.
func (p downloadPeer) IsStateNeeded(now time.Time) bool {
	return p.isStateNeeded(now) && !p.needsOwnSlice()
}

func (p downloadPeer) GetReplyTimeout(now time.Time) time.Duration {
	return schedule.StopTimeout + p.edge.GetReplyDelay(now)
}

// CanResume holds only between a tablet and a relay.
// A relay prefers blocks from any other peer, and a tablet prefers them to another tablet's state.
func (p downloadPeer) CanResume(now time.Time) bool {
	r, peerCount, localCount := p.replica, p.offer.latest.End, p.replica.store.View().BlockCount
	hasTarget := peerCount > localCount && peerCount >= r.snapshotFiles.targetBlockCount
	return !r.isVerifying() && p.acceptsSnapshot(now) && (hasTarget || peerCount > localCount+minResumeBlocks)
}

// requestState makes the peer the sender, unless a download is running.
func (s *Session) requestState(now time.Time, purpose download.Purpose) {
	s.replica.snapshotClient.Request(now, s.peer.Name, purpose)
}

// isDownloading reports whether a download by key ranges has a sender, or a catch-up by layers is active.
func (r *Replica) isDownloading() bool {
	return r.snapshotClient.GetStep() != download.StepNone || r.layerClient.GetStatus().IsActive
}

// hasSavedSnapshot reports whether a download by key ranges that is no verification has begun.
func (r *Replica) hasSavedSnapshot() bool {
	return r.snapshotFiles.resume.Digest != block.ID{} && r.snapshotFiles.verifiedName == ""
}

func (s *Session) isSnapshotSender() bool {
	return s.replica.snapshotClient.GetSender() == downloadPeer{s}
}

// acceptsSnapshot reports whether the peer may replace blocks that it has with a cheaper snapshot.
func (s *Session) acceptsSnapshot(now time.Time) bool {
	return s.peer.IsRelay && s.replica.acceptsOptionalState() && s.canSendSnapshot(now)
}

func (r *Replica) acceptsOptionalState() bool {
	config := &r.config
	// A relay's hole makes its own peers take state. One that prunes anyway can start with a hole, before it has any.
	mayTakeState := !config.IsRelay || config.RetentionBytes > 0 && r.State() != StateReady
	return mayTakeState && config.SnapshotMinBytes > 0
}

func (s *Session) canSendSnapshot(now time.Time) bool {
	r := s.replica
	return !s.hasFailed && s.mayFetch() && s.snapshot.refusals.IsDue(now) && r.snapshotClient.IsDue(now) &&
		!r.snapshotClient.DelaysTakeover(now, s.peer.Name, s.edge.GetConnectTime())
}

// endRefusalBackoff restarts a catch-up that began during the backoff, since only its request can accept a snapshot.
func (s *Session) endRefusalBackoff(now time.Time) {
	if s.acceptsSnapshot(now) && s.snapshot.refusals.TakeNeedsNewFetch() {
		s.fetch.RestartCatchUp()
	}
}

// reviewBacklog restarts a fetch that has fallen far behind, since only a new request can be answered with state.
func (s *Session) reviewBacklog(now time.Time) {
	r := s.replica
	if s.offer.hasAnnouncement && s.acceptsSnapshot(now) && !r.layerClient.GetStatus().HasPlan && s.fetch.ReviewBacklog(s.offer.latest.End) {
		r.logger.Debug("a fetch has fallen behind, and restarts", "peer", s.peer.Name, "lead_blocks", s.fetch.Offer.LeadBlocks)
	}
}

// updateDownload advances the download, and suspends the scheduler while anything needs that.
func (r *Replica) updateDownload(now time.Time) {
	// The chunks stay, and the next relay continues with them.
	if c := r.snapshotClient; c.GetStep() == download.StepDraining && r.awaitsVerdictOfRelay() && now.Sub(c.GetLastContact()) >= download.SenderReturnTimeout {
		c.RecordFailure(now)
	}
	pausesFetches := r.updateLayers(now)
	pausesFetches = r.snapshotClient.Update(now) || pausesFetches
	r.scheduler.IsSuspended = pausesFetches || r.space.suspendsFetches || r.store.View().IsRestaging
}

func (r *Replica) reviewSender(now time.Time) {
	if previous := r.snapshotClient.GetSenderName(); !r.reviewSlice(now) && r.snapshotClient.ReviewSender(now) {
		r.logger.Info("a snapshot is slow, and continues from another peer", "peer", previous, "next_peer", r.snapshotClient.GetSenderName())
	}
}

func (s *Session) sendSnapshotOpen(needsTarget bool) {
	r, request := s.replica, s.selectDownload()
	request.End, request.Partials, request.NeedsTarget = r.store.View().BlockCount, r.partials.List(s.peer.Name), needsTarget
	if request.IsVerification = r.isVerifying(); !request.IsVerification {
		request.MaxBytes = r.limitState()
	} else if request.Digest == (block.ID{}) && s.offer.latest.StateDigest != 0 {
		request.Heads = s.offer.latest.Heads // Nothing is in flight, so the latest view costs no wait.
	}
	gaps := r.listReplacedGaps()
	request.Gaps = gaps[:min(len(gaps), wire.MaxPreferredHeads)]
	s.queue(&request)
}

// listReplacedGaps returns the unreadable blocks that are the only reason for a download which has not begun, or nil.
// The sender refuses the download if it can read them again, and the receiver if another peer has delivered them.
func (r *Replica) listReplacedGaps() []block.Ref {
	if r.snapshotClient.GetPurpose() != download.PurposeGap || (downloadHost{r}).HasTarget() {
		return nil
	}
	return r.gaps.unreadable
}

func (s *Session) handleSnapshotProgress(m *wire.SnapshotProgress) {
	if f := &s.replica.snapshotFiles; s.isSnapshotSender() {
		f.permille.Store(m.Permille)
		if f.permilleBytes = f.savedBytes.Load(); len(m.TailBytes) > 0 {
			f.tailBytes = m.TailBytes
		}
	}
}

func (s *Session) handleSnapshotRefusal(now time.Time) error {
	if !s.replica.snapshotClient.HandleRefusal(now, downloadPeer{s}) {
		return errUnrequestedSnapshot
	}
	return nil
}
