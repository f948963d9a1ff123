package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

// maxUpstreamLagBlocks exceeds what a tenfold peak writes between two announcements.
const maxUpstreamLagBlocks = 4096

// updateSchedule visits every session. From minCoalescedSessions on, messages cause at most one call
// per scheduleIntervalPerSession and session, so that its share of the CPU does not grow with their number.
const (
	minCoalescedSessions       = 16
	scheduleIntervalPerSession = 50 * time.Microsecond
)

// Relation is the role of a connection in the spanning tree.
type Relation = tree.Relation

// The relations of a peer to this node. The API calls the upstream the source.
const (
	RelationStandby    = tree.RelationStandby
	RelationSource     = tree.RelationUpstream
	RelationSubscriber = tree.RelationSubscriber
)

// Link is what the layers below a session know of its connection. Its methods are called under Replica.mutex, and make no system call.
type Link interface {
	// GetLastRead returns when bytes last arrived, and whether they belong to a frame that is not yet complete.
	GetLastRead() (at time.Time, isMidFrame bool)
	// GetHandshakeRoundTrip returns 0 if the round trip is unknown.
	GetHandshakeRoundTrip() time.Duration
	GetLoad() tree.Load
	// SetReport is called whenever the report changes.
	SetReport(tree.Report)
}

// FrameLink is the Link of a connection that delivers whole frames and measures nothing.
type FrameLink struct{}

// GetLastRead leaves liveness to the frames.
func (FrameLink) GetLastRead() (time.Time, bool) { return time.Time{}, false }

// GetHandshakeRoundTrip returns 0.
func (FrameLink) GetHandshakeRoundTrip() time.Duration { return 0 }

// GetLoad returns tree.LoadUnknown.
func (FrameLink) GetLoad() tree.Load { return tree.LoadUnknown }

// SetReport does nothing.
func (FrameLink) SetReport(tree.Report) {}

// setEdgeInput gives the tree the current state of the session.
func (s *Session) setEdgeInput() {
	r := s.replica
	_, isMidFrame := s.driver.Link.GetLastRead()
	phase, isDownloading := s.fetch.Phase(), s.isSnapshotSender() || s.isLayerSender()
	s.edge.Input = tree.Input{
		LastReceived: s.getLastReceived(), IsMidFrame: isMidFrame, HasFailed: s.hasFailed, HasQueuedMessages: len(s.outbox) > 0,
		LastActivity: r.startedAt.Add(time.Duration(s.lastActivity.Load())), IsUploadOnly: s.hello.IsUploadOnly || s.peer.IsReadOnly, IsFull: s.offer.latest.IsFull,
		IsFetching: phase != schedule.PhaseIdle || isDownloading, IsCatchingUp: s.fetch.IsExclusive(), NeedsPing: s.fetch.NeedsPing(),
		AwaitsReply: phase != schedule.PhaseIdle && phase != schedule.PhaseFollowing || isDownloading,
		IsBehind:    s.offer.latest.End+maxUpstreamLagBlocks < r.store.View().BlockCount,
		Load:        s.driver.Link.GetLoad(), IsMetered: s.isMetered(), IsLate: s.offer.latest.IsLate || !s.secondRelayRefusedAt.IsZero(),
	}
}

func (r *Replica) setEdgeInputs() {
	for _, s := range r.sessions {
		s.setEdgeInput()
	}
}

func (s *Session) queueEdgeMessages() {
	for _, m := range s.edge.TakeMessages() {
		if _, isRoute := m.(*wire.Route); !isRoute || !s.replaceQueued(m) {
			s.queue(m)
		}
	}
}

// replaceQueued overwrites an unsent message of the same kind as m, and reports whether there was one.
func (s *Session) replaceQueued(m wire.Message) bool {
	frame := wire.Encode(m)
	index := slices.IndexFunc(s.outbox, func(queued []byte) bool { return queued[0] == frame[0] })
	if index >= 0 {
		s.outbox[index], s.outboxBytes = frame, s.outboxBytes+len(frame)-len(s.outbox[index])
	}
	return index >= 0
}

// requestSchedule calls updateSchedule, or leaves that to Tick. Each edge keeps only its peer's latest route meanwhile.
func (r *Replica) requestSchedule(now time.Time) {
	if len(r.sessions) < minCoalescedSessions || !now.Before(r.nextSchedule) {
		r.updateSchedule(now)
	} else if !r.isScheduleStale {
		r.isScheduleStale = true
		sendSignal(r.tickRequests)
	}
}

// updateTree lets the tree choose the upstream, and passes the result to the scheduler and the peers.
func (r *Replica) updateTree(now time.Time) {
	r.expireStandbyRequests(now)
	r.setEdgeInputs()
	if probed := r.tree.Update(now); probed != nil {
		r.sessions[slices.IndexFunc(r.sessions, func(s *Session) bool { return s.edge == probed })].queueEdgeMessages()
	}
	r.upstream = nil
	for _, s := range r.sessions {
		edge, liveness := s.edge, s.edge.GetLiveness(now)
		if edge.GetRelation() == RelationSource {
			r.upstream = s
		}
		if s.peer.IsRelay && s.fetch.Relation == RelationStandby && edge.GetRelation() != RelationStandby {
			s.driver.Wake() // GetConditions holds back the live blocks of a standby.
		}
		s.fetch.Link = schedule.Link{
			Relation: edge.GetRelation(), IsEligible: edge.HasRoute() && !s.hasFailed && s.mayFetch() && !s.awaitsResumedUpload(now),
			SharesRoot: edge.SharesRoot() || edge.HasLeftUpstream(), CellularHopCount: edge.CountCellularHops(),
			RoundTrip: edge.GetRoundTrip(), ReplyDelay: edge.GetReplyDelay(now), Silence: now.Sub(edge.LastReceived),
			IsSilent: liveness != tree.LivenessResponsive, IsLost: liveness == tree.LivenessSuspect || edge.IsLagging(),
			IsSlow: edge.IsSlow || r.config.IsRelay && edge.IsLagging(),
		}
		// The scheduler fetches the offer of a standby only once that is responsive.
		offer := &s.fetch.Offer
		if s.fetch.IsSilent && s.mayFetch() && s.fetch.Relation == RelationStandby && offer.HasNewBlocks &&
			(offer.FillsGap || now.Sub(offer.Since) >= schedule.AntiEntropyDelay) {
			edge.Probe(now)
		}
		// The tree judges the upstream by a standby that keeps announcing, which a sparse one does only when it is pinged.
		if !r.config.IsRelay && s.isSparse(now) && s.fetch.Relation == RelationStandby && offer.HasNewBlocks &&
			min(now.Sub(offer.Since), now.Sub(edge.LastReceived)) >= announceInterval {
			edge.Probe(now)
		}
		edge.QueueRoute(now)
		s.queueEdgeMessages()
		if report := edge.GetReport(now); report != s.sentReport {
			s.sentReport = report
			s.driver.Link.SetReport(report)
		}
	}
}

func (r *Replica) logUpstream() {
	name, route := "", r.tree.GetRoute()
	if r.upstream != nil {
		name = r.upstream.peer.Name
	}
	r.logger.Debug("source changed", "source", name, "root_rank", route.Path[0], "cost", route.Cost)
}

// checkLiveness sends the pings and keepalives that are due, and ends the sessions that have timed out.
func (r *Replica) checkLiveness(now time.Time) {
	r.endHistory.addSample(now, r.countDeliveredBlocks())
	for _, s := range r.sessions {
		// The reader may be waiting for this node's store, and then reads nothing.
		if s.fetch.QueuedFragmentCount.Load() > 0 {
			s.recordReceived(now)
		}
		s.recordPartialFrame(now)
		s.setEdgeInput()
		s.edge.Delivery = s.describeDelivery(now)
	}
	r.tree.Check(now)
	for _, s := range r.sessions {
		err := s.edge.Check(now)
		s.queueEdgeMessages()
		if err != nil {
			s.abort(err)
		}
	}
}

// SetUploadOnly stops or resumes all fetches. The mode is part of the hello, so a change ends every session.
func (r *Replica) SetUploadOnly(isUploadOnly bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isUploadOnly == r.isUploadOnly {
		return
	}
	r.isUploadOnly = isUploadOnly
	r.tree.SetUploadOnly(isUploadOnly)
	r.abortForSyncMode()
}

// ForgetNetwork discards the timeouts that the node has learned on its previous network.
func (r *Replica) ForgetNetwork() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tree.ForgetNetwork()
}

// recordPartialFrame counts new bytes of an incomplete frame as progress of the session's transfers.
// On a slow link one frame takes longer than their timeouts.
func (s *Session) recordPartialFrame(now time.Time) {
	readAt, isMidFrame := s.driver.Link.GetLastRead()
	if !isMidFrame || !readAt.After(s.lastPartialRead) {
		return
	}
	s.lastPartialRead = readAt
	if s.fetch.Phase() != schedule.PhaseIdle {
		s.fetch.RecordWorking(now)
	}
	s.replica.snapshotClient.RecordBytes(now, downloadPeer{s}, 0)
}

func (s *Session) handlePong(now time.Time, m *wire.Pong) {
	if s.edge.HandlePong(now, m) {
		s.sender.RecordRoundTrip(s.edge.GetRoundTrip())
		s.driver.Wake() // The round trip selects the pacer.
	}
}

// isActivity reports whether m is anything but a liveness message. A fragment is nil.
func isActivity(m wire.Message) bool {
	switch m.(type) {
	case *wire.Ping, *wire.Pong, *wire.Keepalive:
		return false
	default:
		return true
	}
}

func (s *Session) recordActivity(now time.Time) {
	s.lastActivity.Store(int64(now.Sub(s.replica.startedAt)))
}

func (s *Session) recordReceived(now time.Time) {
	s.lastReceived.Store(int64(now.Sub(s.replica.startedAt)))
}

// getLastReceived returns the time of the last frame, or of any later bytes.
func (s *Session) getLastReceived() time.Time {
	frameAt := s.replica.startedAt.Add(time.Duration(s.lastReceived.Load()))
	if readAt, _ := s.driver.Link.GetLastRead(); readAt.After(frameAt) {
		return readAt
	}
	return frameAt
}
