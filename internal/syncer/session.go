package syncer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// maxQueuedBytes ends a session whose peer sends requests and does not read the replies.
	maxQueuedBytes = 4 << 20
	// queuedFrameOverhead is the memory of a queued frame beyond its content.
	queuedFrameOverhead = 48
)

// Peer identifies the authenticated other end of a connection.
type Peer struct {
	Name    string
	IsRelay bool
	// IsUnsolicited says that the peer has dialled this node, which has seeds of its own.
	IsUnsolicited bool
	// IsReadOnly says that no block may be taken from the peer, and IsSelfReadOnly that the peer takes none from this node.
	IsReadOnly, IsSelfReadOnly bool
	// IsLeavingReader says that a read-only peer gets no data either, and may only ask which blocks are merged here.
	IsLeavingReader bool
	// Genesis, unless it is zero, is the only dataset that either end may have.
	Genesis block.ID
}

// Driver connects a session to its connection. The functions must not block or call the replica.
type Driver struct {
	// Wake asks for a call of Session.Next.
	Wake func()
	// Abort asks to close the connection.
	Abort func(error)
	// Link is optional. The default is FrameLink.
	Link Link
}

// Session is the sync protocol on one connection, in both directions. It does no
// network I/O: a driver passes each received frame to Decode and then to Handle,
// sends what Next returns, and calls Close when none of those is running.
// Decode, Handle and Next may each have their own goroutine.
type Session struct {
	replica *Replica
	peer    Peer
	driver  Driver

	// Next owns sender, openView, producer and chunkEncoding. A chunk is sent whenever sender has nothing to do.
	sender         *transfer.Sender
	openView       *pinnedView
	producer       *snapshot.Producer
	progressSentAt time.Time
	// isViewResumed says that the peer had the target of openView before it opened that.
	isViewResumed bool
	// unmeasuredTail is the part of openView whose size the next wire.SnapshotProgress reports.
	unmeasuredTail store.Range
	receiver       *transfer.Receiver
	files          *files.Peer
	// attachments is nil before the hello, and on a replica without that service. Handle owns it.
	attachments *attachment.Peer
	layerPeer   layer.Peer
	// lastReceived and lastActivity are offsets from Replica.startedAt, so that a change of the wall clock cannot end a session.
	lastReceived, lastActivity atomic.Int64

	// Replica.mutex guards the rest.
	outbox      [][]byte
	outboxBytes int
	hasFailed   bool
	hasHello    bool
	hello       wire.Hello
	// sentLostDigest is the last wire.LostVersions.Digest of this session.
	sentLostDigest uint64
	// hasReadOnlyAnnouncement replaces offer.hasAnnouncement for a read-only peer.
	hasReadOnlyAnnouncement bool
	// secondRelayRefusedAt is when the peer last refused wire.PredicateOnTwoRelays. It is zero again after standbyRequestDuration.
	secondRelayRefusedAt time.Time
	// capabilities are those that both ends have. Before the peer's hello they are this node's, so that
	// the first fetch need not wait for it. A node therefore ignores a request for a capability that it lacks.
	capabilities []wire.Capability
	edge         *tree.Edge
	sentReport   tree.Report
	// hasFollowed says that the peer's stream has been live since the peer became the upstream.
	hasFollowed bool
	// lastPartialRead is the last read that recordPartialFrame has counted.
	lastPartialRead time.Time
	// hasQueuedActivity says that outbox has a message that ends the connection's idle state.
	hasQueuedActivity bool
	delay             sendDelay
	fetch             *schedule.Peer
	offer             offerState
	queries           queryTable
	readQueries       []*wire.Query
	standingProbe     standingProbe
	// requestedComparison is the last one for which this connection has asked the peer to verify.
	requestedComparison stateComparison
	gaps                gapState
	confirm             confirmState
	counts              countState
	journalUpload       journalUpload
	backlog             backlogMeter
	deliveries          deliveryCounter
	device              deviceSession
	rows                rowSession
	lag                 lagState
	snapshot            snapshotSession
	layers              layerSession
	repair              repairSession
	fill                fillSession
	holeQuery           holeQuery
	// retiredQueryTime is when askAboutRetiredHeads last asked the peer.
	retiredQueryTime time.Time
	deltas           deltaSession
}

// AddSession starts the protocol on a new connection.
func (r *Replica) AddSession(now time.Time, peer Peer, driver Driver) *Session {
	if driver.Link == nil {
		driver.Link = FrameLink{}
	}
	s := &Session{replica: r, peer: peer, driver: driver, capabilities: r.config.listCapabilities()}
	s.sender = r.server.NewSender(senderHost{s}, peer.Name, peer.IsRelay)
	s.receiver = s.sender.NewReceiver(r.partials, &r.dictionaries, peer.Name)
	s.sender.SetHandshakeRoundTrip(driver.Link.GetHandshakeRoundTrip())
	s.files = r.files.AddPeer(now, files.PeerConfig{
		Name: peer.Name, IsRelay: peer.IsRelay, LinkName: s.getLinkName(), RoundTrip: driver.Link.GetHandshakeRoundTrip(), Wake: driver.Wake,
	})
	s.recordReceived(now)
	s.recordActivity(now)
	version1Mark, lostDigest := r.readVersion1Mark(peer.Name), r.store.GetLostDigest()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.edge = r.tree.AddEdge(now, peer.Name, peer.IsRelay, driver.Link.GetHandshakeRoundTrip())
	r.sessions, r.sessionsByName[peer.Name] = append(r.sessions, s), s
	s.restartSurplusCheck()
	s.fetch = r.scheduler.AddPeer(peer.Name, peer.IsRelay)
	s.receiver.WaitCount = &s.fetch.QueuedFragmentCount
	s.restoreWindow()
	s.delayDuplicateFetch(now)
	s.sender.Size.Expect(r.connectionSizes[s.getLinkName()])
	s.queue(s.makeHello(version1Mark, lostDigest))
	s.askAboutHoles()
	s.queueEdgeMessages()
	s.sendAnnouncement(now)
	s.requestConfirmation(now)
	r.requestSchedule(now)
	return s
}

// Close ends the session, and saves a partly received block.
func (s *Session) Close(now time.Time) {
	s.receiver.Close()
	s.sender.Close()
	s.saveConnectionSize()
	s.files.Close(now)
	if s.attachments != nil {
		s.attachments.Close()
	}
	s.saveDownload()
	s.closeSnapshot(now)
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.recordDisconnect(now)
	s.recordUnresolvedPack()
	s.closeLayers()
	r.sessions = slices.DeleteFunc(r.sessions, func(other *Session) bool { return other == s })
	s.restartSurplusCheck()
	if r.sessionsByName[s.peer.Name] == s {
		delete(r.sessionsByName, s.peer.Name)
	}
	s.endExchange(now)
	s.saveWindow()
	s.saveUploadEnd()
	s.saveDiscovery()
	s.hasFailed = true
	s.queries.close()
	s.saveOffer(now)
	s.recordInterruptedDelivery(now)
	s.reportStagedToUpstream()
	r.scheduler.RemovePeer(s.fetch)
	s.setEdgeInput()
	r.tree.RemoveEdge(now, s.edge)
	if s == r.upstream {
		r.updateSchedule(now)
	} else {
		r.requestSchedule(now)
	}
}

// hasCapability reports whether both ends have capability.
func (s *Session) hasCapability(capability wire.Capability) bool {
	return slices.Contains(s.capabilities, capability)
}

// queue adds a control message. Control messages overtake the fragments that are not yet sent.
func (s *Session) queue(m wire.Message) {
	frame := wire.Encode(m)
	s.outboxBytes += len(frame) + queuedFrameOverhead
	if s.outboxBytes > maxQueuedBytes {
		s.abort(errors.New("peer does not read its replies"))
		return
	}
	s.outbox, s.hasQueuedActivity = append(s.outbox, frame), s.hasQueuedActivity || isActivity(m)
	s.driver.Wake()
}

func (s *Session) queueUnlocked(m wire.Message) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.queue(m)
}

func (s *Session) abort(err error) {
	if !s.hasFailed {
		s.hasFailed = true
		s.driver.Abort(err)
	}
}

// Next returns the frames to send. more says to call it again without waiting for Wake.
func (s *Session) Next(now time.Time) (frames [][]byte, more bool, err error) {
	fragments, more, err := s.produceFragments(now)
	if err != nil {
		return nil, false, err
	}
	return s.takeFrames(now, fragments), more, nil
}

// produceFragments is the part of Next that reads the disk.
func (s *Session) produceFragments(now time.Time) (fragments [][]byte, more bool, err error) {
	s.answerReadQueries(now)
	s.readCounts(now)
	if !s.replica.config.IsRelay && !s.rows.maySendBlocks.Load() {
		return nil, false, nil
	}
	s.sender.AnswerValueRequest()
	if !s.sender.IsSending() {
		s.answerRepairRequest()
	}
	if !s.sender.IsSending() && !s.awaitsHoleAnswer() {
		if more, err = s.sender.Step(now); err != nil {
			return nil, false, err
		}
		// A push takes two steps. The announcement that was queued with it then shares its packet.
		if more && !s.sender.IsSending() && s.sender.Phase() == transfer.PhaseFollowing {
			if more, err = s.sender.Step(now); err != nil {
				return nil, false, err
			}
		}
		if !more && !s.sender.IsSending() {
			more = s.stepSnapshot(now) || s.serveFill(now) || s.uploadJournal(now)
		}
	}
	if s.sender.IsSending() {
		s.announceBacklog(now)
		if err := s.sender.ReadNextPart(); err != nil {
			return nil, false, err
		}
		fragments = s.sender.TakeFragments(now)
		// The blocks before a layer are no more urgent than its file, which can use the link while they wait for credit, or for their encoding.
		if more = len(fragments) > 0; more && s.sender.IsSending() || !s.sender.HasOfferedLayers() {
			return fragments, more, nil
		}
	}
	if frame := s.readContentReply(); frame != nil {
		fragments, more = append(fragments, frame), true
	} else if frame, hasRequests := s.files.ReadReply(s.sender.Size.GetMessageLimit()); frame != nil || hasRequests {
		// Files go one frame at a time, so that a new pack need not wait.
		if more = more || hasRequests; frame != nil {
			fragments = append(fragments, frame)
		}
	}
	return fragments, more, nil
}

// takeFrames returns the queued control messages, followed by fragments. It may run during produceFragments.
func (s *Session) takeFrames(now time.Time, fragments [][]byte) [][]byte {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	fragments = append(s.files.TakeRequests(now), fragments...)
	frames := slices.Concat(s.outbox, fragments)
	if s.hasQueuedActivity || len(fragments) > 0 {
		s.recordActivity(now)
	}
	s.outbox, s.outboxBytes, s.hasQueuedActivity = nil, 0, false
	for _, frame := range frames {
		s.edge.RecordSent(now)
		s.sender.Size.AddSent(len(frame))
	}
	return frames
}

// Handle acts on a decoded message. An error ends the session.
func (s *Session) Handle(now time.Time, message *Message) error {
	// Only Handle writes hasHello, so it needs no lock to read it.
	if _, isHello := message.control.(*wire.Hello); s.hasHello == isHello {
		return errors.New("the first message, and only the first, must be a hello")
	}
	if isActivity(message.control) {
		s.recordActivity(now)
	}
	if message.control == nil {
		s.saveReceivedRows()
	}
	if s.deltas.unresolved != nil && followsPacks(message) {
		return s.postponeMessage(now, message)
	}
	if message.undecoded != nil {
		decoded, err := s.decodeFrame(now, message.undecoded)
		if err != nil {
			return err
		}
		defer decoded.releaseMemory()
		message = decoded
		s.deltas.undecodedCount.Add(-1)
	}
	if s.peer.IsReadOnly {
		if isHandled, err := s.handleReadOnly(now, message); isHandled {
			return err
		}
	}
	// These handlers use the disk, so they take the mutex themselves.
	switch m := message.control.(type) {
	case nil:
		return s.handleFragment(now, message)
	case *wire.Announce:
		s.handleAnnouncement(now, m)
		return nil
	case *wire.CaughtUp, *wire.End:
		s.replica.lookUpHeads(func() []announcement { return s.replica.listAnnouncements(s.makeOfferFilter()) })
	case *wire.Query:
		return s.handleQuery(now, m)
	case *wire.Values:
		return s.handleValues(now, m)
	case *wire.Pruned:
		return s.handlePruned(m)
	case *wire.LostVersions:
		return s.replica.store.ReceiveLostVersions(m.Hashes, m.Digest)
	case *wire.SnapshotResumed:
		return s.handleSnapshotResumed(now)
	case *wire.Answer:
		return s.handleAnswer(now, m)
	case *wire.Hello, *wire.Mark:
		defer s.replica.saveRecord(now) // A new entry, or a mark that proves a rollback, is durable before the next message.
	case *wire.Rows:
		if !s.replica.config.IsRelay {
			defer s.replica.saveRecord(now)
		}
	case *wire.Counts:
		s.handleCounts(now, m)
		return nil
	case *wire.LayerOffer:
		return s.handleLayerOffer(now, m)
	case *wire.Contents:
		return s.handleContents(m)
	case *wire.LayerCatalog:
		return s.handleLayerCatalog(m)
	case *wire.FileRequest, *wire.FileData, *wire.FileRefused:
		return s.files.Handle(now, m)
	case *wire.AttachmentQuery, *wire.AttachmentAnswer, *wire.AttachmentChange:
		if s.attachments != nil {
			return s.attachments.Handle(m)
		}
	}
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	changed, err := s.handleControl(now, message.control)
	if changed && err == nil {
		r.requestSchedule(now)
	}
	return err
}

// handleControl reports whether the message can change the tree or the schedule.
func (s *Session) handleControl(now time.Time, message wire.Message) (changed bool, err error) {
	switch m := message.(type) {
	case *wire.Hello:
		if s.capabilities, err = m.Negotiate(s.capabilities); err != nil {
			return false, err
		}
		s.hasHello, s.hello = true, *m
		s.sender.Size.Expect(m.ExpectedBytes)
		if err = s.checkDataset(); err == nil {
			s.recordHello(now)
			s.replica.resumeFill(now)
			s.startAttachments()
		}
	case *wire.CountRequest:
		s.handleCountRequest(m)
	case *wire.Route:
		s.edge.HandleRoute(now, m)
		return true, nil
	case *wire.Ping:
		s.edge.HandlePing(now, m)
		if s.queueEdgeMessages(); s.replica.config.IsRelay && s.isSparse(now) {
			s.sendAnnouncement(now)
		}
	case *wire.Progress:
		s.handleProgress(m)
	case *wire.Pong:
		s.handlePong(now, m)
		return true, nil
	case *wire.HeadsRequest:
		s.handleHeadsRequest(m)
	case *wire.Heads:
		s.handleHeads(m)
	case *wire.Rows:
		err = s.handleRows(m)
	case *wire.Mark:
		s.handleMark(m.Mark)
	case *wire.SnapshotProgress:
		s.handleSnapshotProgress(m)
	case *wire.OtherRelay:
		s.replica.devices.table.AddRelay(m.Name)
	case *wire.Devices:
		err = s.handleDevices(now, m)
	case *wire.DeviceSummary:
		err = s.handleDeviceSummary(m)
	case *wire.Fetch, *wire.Stop, *wire.Credit, *wire.Deltas, *wire.ValueRequest:
		err = s.handleSendControl(now, m)
	case *wire.ContentRequest:
		err = s.handleContentRequest(m)
	case *wire.Repair:
		err = s.handleRepairRequest(m)
	case *wire.Fill:
		err = s.handleFillRequest(m)
	case *wire.FillRefused:
		err = s.finishFillRequest(now, false)
	case *wire.FillAvailable:
		s.handleFillAvailable(now)
	case *wire.RepairRefused:
		err = s.recordRepairReply(nil)
	case *wire.SnapshotOpen, *wire.SnapshotRequest, *wire.SnapshotClose:
		err = s.handleSnapshotRequest(now, m)
	case *wire.VerifyRequest:
		s.replica.verifier.getPeer(s.peer.Name).requestCount++
	case *wire.SnapshotRefused:
		return true, s.handleSnapshotRefusal(now)
	case *wire.Working, *wire.Gaps:
		err = s.handleFetchEvent(now, m)
	case *wire.CaughtUp, *wire.End:
		return true, s.handleFetchEvent(now, m)
	}
	return false, err
}

func (s *Session) handleSendControl(now time.Time, message wire.Message) error {
	defer s.driver.Wake()
	switch m := message.(type) {
	case *wire.Credit:
		return s.sender.HandleCredit(now, m)
	case *wire.Deltas:
		if s.hasCapability(wire.CapabilityEdits) {
			s.sender.HandleDeltas(m)
		}
	case *wire.ValueRequest:
		return s.sender.HandleValueRequest(m)
	case *wire.Stop:
		s.sender.HandleStop()
	case *wire.Fetch:
		return s.sender.HandleFetch(m)
	}
	return nil
}

// ErrOtherDataset ends a session with a peer that has another genesis block.
var ErrOtherDataset = errors.New("peer holds another dataset")

var errUnconfirmedDataset = errors.New("this empty relay awaits its seeds, and takes no dataset from a tablet that has never synced with a relay; " +
	"if dagkv init ran on that tablet, start this relay without seeds")

// getDataset returns the ID of the genesis block. Before that is merged, the marks in the device table determine the dataset.
func (r *Replica) getDataset() block.ID {
	return cmp.Or(r.store.View().Genesis.ID(), r.devices.dataset)
}

func (s *Session) checkDataset() error {
	r := s.replica
	switch dataset, described := r.getDataset(), s.peer.Genesis; {
	case described != block.ID{} && cmp.Or(dataset, described) != described:
		return fmt.Errorf("%w than this node, whose own does not match the descriptor", ErrOtherDataset)
	case described != block.ID{} && cmp.Or(s.hello.Genesis, described) != described:
		return fmt.Errorf("%w than the one in the descriptor", ErrOtherDataset)
	case described != block.ID{}:
	case s.hello.Genesis == block.ID{} || s.hello.Genesis == dataset:
	case r.store.View().End > 0:
		return fmt.Errorf("%w than %s", ErrOtherDataset, r.store.View().Genesis)
	case dataset != block.ID{}:
		return fmt.Errorf("%w than the one that this node has begun to join", ErrOtherDataset)
	case r.config.IsRelay && s.peer.IsUnsolicited && s.hello.HasMetNoRelay && !slices.ContainsFunc(r.sessions, (*Session).isEmptySeed):
		return errUnconfirmedDataset
	}
	return nil
}

// isEmptySeed reports whether the peer may be a seed of this node, and has no dataset either.
// Two relays share one connection, so a relay that has dialled this node counts too.
func (s *Session) isEmptySeed() bool {
	return (s.peer.IsRelay || !s.peer.IsUnsolicited) && s.hasHello && s.hello.Genesis == block.ID{} && s.offer.latest.End == 0
}
