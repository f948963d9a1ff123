package syncer

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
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
}

// Driver connects a session to its connection. The functions must not block or call the replica.
type Driver struct {
	// Wake asks for a call of Session.Next.
	Wake func()
	// Abort asks to close the connection.
	Abort func(error)
}

// Session is the sync protocol on one connection, in both directions. It does no
// network I/O: a driver passes each received frame to Decode and then to Handle,
// sends what Next returns, and calls Close when none of those is running.
// Decode, Handle and Next may each have their own goroutine.
type Session struct {
	replica *Replica
	peer    Peer
	driver  Driver

	// Decode owns assembly and decoder, Handle owns consumedBytes, and Next owns sender.
	assembly      *assembly
	decoder       pack.StreamDecoder
	consumedBytes uint64
	sender        sender
	lastReceived  atomic.Int64

	// Replica.mutex guards the rest.
	outbox      [][]byte
	outboxBytes int
	failed      bool
	hasHello    bool
	hello       hello
	keepalive   keepaliveState
	send        sendControl
	fetch       fetchState
	offer       offerState
	gaps        gapState
	confirm     confirmState
	burst       burstCounter
	tree        treeState
	target      *syncTarget
	barrier     barrierSession
	horizon     horizonState
	snapshot    snapshotService
	repair      repairSession
	// holderCheck is the check that this peer is being asked about.
	holderCheck *holderCheck
	// reportedDeviceCount is how many known devices the peer has been sent.
	reportedDeviceCount int
}

// AddSession starts the protocol on a new connection.
func (r *Replica) AddSession(now time.Time, peer Peer, driver Driver) *Session {
	s := &Session{replica: r, peer: peer, driver: driver, tree: treeState{connectedAt: now}}
	s.sender = sender{session: s, packer: packer{source: &r.source}}
	s.recordReceived(now)
	remembered := r.counters.load(r.store, peer.Name)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if peer.IsRelay && !slices.ContainsFunc(r.sessions, func(other *Session) bool { return other.peer.IsRelay && other.isResponsive(now, standbySilenceTimeout) }) {
		r.renewRank(now)
	}
	r.sessions, r.sessionsByName[peer.Name] = append(r.sessions, s), s
	r.scheduler.add(&s.fetch)
	s.fetch.owner, s.fetch.isBetweenRelays, s.keepalive.lastSent = s, peer.IsRelay && r.config.IsRelay, now
	s.send.flow.window = initialWindowBytes
	if r.lastWindow.peerName == peer.Name {
		s.send.flow.window = r.lastWindow.size
	}
	s.queue(&Message{kind: kindHello, hello: hello{r.store.View().Genesis.ID(), r.config.RunID, r.sharedCounters.findGreater(peer.Name, remembered)}})
	s.sendPing(now)
	s.announce(now)
	s.assumeRoute(now)
	r.update(now)
	return s
}

// Close ends the session, and saves a partly received block.
func (s *Session) Close(now time.Time) {
	s.savePartial()
	s.saveDownload()
	s.sender.closeProducer()
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessions = slices.DeleteFunc(r.sessions, func(other *Session) bool { return other == s })
	if r.sessionsByName[s.peer.Name] == s {
		delete(r.sessionsByName, s.peer.Name)
	}
	if s.send.flow.window != initialWindowBytes {
		r.lastWindow.peerName, r.lastWindow.size = s.peer.Name, s.send.flow.window
	}
	s.saveDiscovery()
	s.failed = true
	s.saveOffer(now)
	s.queueLastCounter()
	s.reportStagedToSource()
	r.releaseClaims(s)
	r.scheduler.remove(&s.fetch)
	r.update(now)
}

// queue adds a control message. Control messages overtake the fragments that are not yet sent.
func (s *Session) queue(m *Message) {
	frame := m.encode()
	if s.outboxBytes += len(frame) + queuedFrameOverhead; s.outboxBytes > maxQueuedBytes {
		s.abort(errors.New("peer does not read its replies"))
		return
	}
	s.outbox = append(s.outbox, frame)
	s.driver.Wake()
}

func (s *Session) queueUnlocked(m *Message) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.queue(m)
}

func (s *Session) abort(err error) {
	if !s.failed {
		s.failed = true
		s.driver.Abort(err)
	}
}

// Next returns the frames to send. more says to call it again without waiting for Wake.
func (s *Session) Next(now time.Time) (frames [][]byte, more bool, err error) {
	s.answerReadQueries(now)
	s.answerRepairRequest()
	if s.sender.current == nil {
		if more, err = s.sender.step(now); err != nil {
			return nil, false, err
		}
	}
	var fragments [][]byte
	if s.sender.current != nil {
		fragments = s.sender.takeFragments(now)
		more = len(fragments) > 0
	}
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	frames = slices.Concat(s.outbox, fragments)
	if s.outbox, s.outboxBytes = nil, 0; len(frames) > 0 {
		s.keepalive.lastSent = now
	}
	return frames, more, nil
}

// Handle acts on a decoded message. An error ends the session.
func (s *Session) Handle(now time.Time, m *Message) error {
	// Only Handle writes hasHello, so it needs no lock to read it.
	if s.hasHello == (m.kind == kindHello) {
		return errors.New("the first message, and only the first, must be a hello")
	}
	switch m.kind {
	case kindFragment:
		return s.handleFragment(now, m)
	case kindQuery:
		return s.handleQuery(now, m)
	case kindConfirmed:
		return s.handleConfirmed()
	case kindDevices:
		s.replica.rememberDevices(m.ids)
		return nil
	case kindPruned:
		return s.handlePruned(m)
	case kindSnapshotTarget:
		return s.handleSnapshotTarget(now, m.snapshot.target)
	case kindAnswer:
		if m.number == uint64(querySnapshot) {
			return s.handleSnapshotAnswer(now, m.answers)
		}
	default:
	}
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	changed, err := s.handleControl(now, m)
	if changed && err == nil {
		r.update(now)
	}
	return err
}

// handleControl reports whether the message can change the tree or the schedule.
func (s *Session) handleControl(now time.Time, m *Message) (changed bool, err error) {
	switch m.kind {
	case kindHello:
		s.hasHello, s.hello = true, m.hello
		if err = s.checkDataset(); err == nil {
			s.replica.checkRollback(now, m.hello.remembered)
		}
	case kindAnnounce:
		return s.handleAnnouncement(now, m.announcement), nil
	case kindRoute:
		s.handleRoute(now, m.route, m.flag)
		return true, nil
	case kindPing:
		s.queue(&Message{kind: kindPong, number: m.number})
	case kindPong:
		s.handlePong(now, m.number)
		return true, nil
	case kindHeadsRequest:
		s.handleHeadsRequest(now)
		return s.barrier.isWaiting, nil
	case kindHeads:
		err = s.target.addHeads(m.ids, m.flag)
	case kindCounters:
		s.replica.sharedCounters.add(m.ids, m.counters)
	case kindNeedsRelay:
		s.replica.readiness.isKnown = true
	case kindBarrierRequest:
		s.sendHeads(kindBarrierHeads)
	case kindBarrierHeads:
		err = s.handleBarrierHeads(m)
	case kindFetch, kindStop, kindCredit:
		err = s.handleSendControl(now, m)
	case kindRepairRequest, kindRepairData:
		err = s.handleRepairMessage(m)
	case kindSnapshotOpen, kindSnapshotRange:
		err = s.handleSnapshotRequest(m)
	case kindAnswer:
		return s.handleAnswer(now, m), nil
	case kindWorking, kindCaughtUp, kindEnd, kindGaps:
		return m.kind == kindCaughtUp || m.kind == kindEnd, s.handleFetchEvent(now, m)
	case kindProbe:
		s.gaps.watched, s.gaps.nextCheck = m.ids, now
		s.driver.Wake()
	case kindReadable:
		// The probe also lists blocks that are only awaited, which the tree will bring.
		awaited := s.replica.listPossiblyPruned()
		s.gaps.readable = slices.DeleteFunc(m.ids, func(id block.ID) bool { return slices.Contains(awaited, id) && !s.replica.gapSet[id] })
		s.evaluateOffer(now)
		return true, nil
	case kindConfirm:
		s.confirm.awaited = m.ids
		s.answerConfirmation()
	case kindRelayQuery:
		s.handleRelayQuery(m)
	case kindRelayed:
		s.handleRelayed(m)
	default:
	}
	return false, err
}

func (s *Session) handleSendControl(now time.Time, m *Message) error {
	defer s.driver.Wake()
	switch {
	case m.kind == kindCredit:
		return s.send.flow.recordCredit(now, m.number, s.send.following)
	case m.kind == kindStop:
		s.send.stop = s.send.active
	case s.send.active:
		return errors.New("peer started a fetch before the previous one ended")
	default:
		s.send.active, s.send.request = true, &m.fetch
	}
	return nil
}

func (s *Session) handleAnswer(now time.Time, m *Message) (changed bool) {
	if queryKind(m.number) == queryReadable {
		s.replica.scheduler.recordCover(now, &s.fetch, !slices.Contains(m.answers, false))
		return true
	}
	if queryKind(m.number) == queryMerged {
		s.handleHolderAnswer(m.answers)
		return false
	}
	if queryKind(m.number) == queryOrphans {
		s.handleOrphanAnswer(m)
		return false
	}
	s.send.answer = m
	s.driver.Wake()
	return false
}

// ErrOtherDataset ends a session with a peer that has another genesis block.
var ErrOtherDataset = errors.New("peer holds another dataset")

func (s *Session) checkDataset() error {
	genesis := s.replica.store.View().Genesis
	if genesis != (block.Hash{}) && s.hello.genesis != (block.ID{}) && s.hello.genesis != genesis.ID() {
		return fmt.Errorf("%w than %s", ErrOtherDataset, genesis)
	}
	return nil
}
