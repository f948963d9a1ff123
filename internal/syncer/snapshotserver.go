package syncer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// targetLagTimeout is how long a sender waits to merge the target of a download that it takes over. It usually lags by milliseconds.
	targetLagTimeout = 2 * time.Second
	// readAheadChunks are compressed in parallel while cores are idle.
	readAheadChunks = 3
	// snapshotProgressInterval spaces the estimates that a sender makes for the receiver's status.
	snapshotProgressInterval = time.Second
	// maxTailBlocks, four minutes of the fleet's peak, bounds the index reads of measureTail.
	maxTailBlocks = 1 << (wire.MaxTailCount - 1)
)

// snapshotSession is the snapshot state of one session. Replica.mutex guards it.
type snapshotSession struct {
	// request is the peer's last snapshot message, until Next takes it. A wire.SnapshotOpen has waited since requestedAt.
	request     wire.Message
	requestedAt time.Time
	// refusals are those of the peer as a sender.
	refusals download.Refusals
	// damageCount counts the requests of the peer that damage has failed, the last one at damageAt.
	damageCount int
	damageAt    time.Time
}

// offersOptionalState holds only at a relay: a tablet's blocks may be the only ones, and the relays need them.
func (r *Replica) offersOptionalState() bool {
	return r.config.IsRelay && r.config.SnapshotMinBytes > 0 && r.State() == StateReady && !r.withholdsState.Load()
}

// getPackEstimator returns what the peer would receive for a stored pack. A relay gets whole values, and so does a tablet with staged blocks.
func (h senderHost) getPackEstimator() func(positions store.Range, storedBytes int) int64 {
	if h.sender.AcceptsDeltas() {
		return h.replica.server.EstimateCompactBytes
	}
	return func(_ store.Range, storedBytes int) int64 { return int64(storedBytes) }
}

func (h senderHost) PrefersSnapshot(backlog store.Range) (prefers, isFinal bool) {
	r := h.replica
	if !r.offersOptionalState() {
		return false, false
	}
	return snapshot.IsCheaper(r.store, backlog, r.config.SnapshotMinBytes, h.getPackEstimator()), true
}

// handleSnapshotRequest may replace a SnapshotClose that Next has not taken: that one has no reply to wait for.
func (s *Session) handleSnapshotRequest(now time.Time, m wire.Message) error {
	if _, isClose := s.snapshot.request.(*wire.SnapshotClose); s.snapshot.request != nil && !isClose {
		return errors.New("peer sent a snapshot request before the previous one was served")
	}
	s.snapshot.request = m
	if _, isOpen := m.(*wire.SnapshotOpen); isOpen {
		s.snapshot.requestedAt = s.recordUnansweredOpen(now)
	}
	s.driver.Wake()
	return nil
}

// takeSnapshotRequest returns nil if there is none, or it must wait. It takes the mutex itself.
func (s *Session) takeSnapshotRequest(now time.Time) wire.Message {
	r := s.replica
	r.mutex.Lock()
	request, requestedAt := s.snapshot.request, s.snapshot.requestedAt
	open, isOpen := request.(*wire.SnapshotOpen)
	if !isOpen {
		s.snapshot.request = nil
	}
	r.mutex.Unlock()
	if !isOpen {
		return request
	}
	if now.Sub(requestedAt) < targetLagTimeout && !r.areMerged(open.Heads) {
		return nil
	}
	// No other request can have replaced a SnapshotOpen meanwhile.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.snapshot.request, r.carryover.unansweredOpens = nil, slices.DeleteFunc(r.carryover.unansweredOpens, s.isOwnOpen)
	return request
}

// stepSnapshot starts the next chunk, and reports whether the peer has asked for any.
func (s *Session) stepSnapshot(now time.Time) bool {
	var err error
	switch request := s.takeSnapshotRequest(now).(type) {
	case *wire.SnapshotOpen:
		s.closeSnapshot(now)
		if err = s.replica.store.CheckStateIsMigrated(); err == nil {
			err = s.startTarget(now, request)
		}
	case *wire.SnapshotRequest:
		if err = s.replica.store.CheckStateIsMigrated(); err == nil {
			err = s.startRequest(now, request)
		}
	case *wire.SnapshotClose:
		s.closeSnapshot(now)
	default:
		if s.producer == nil {
			return false
		}
		err = s.startChunk(now, nil)
	}
	if err != nil {
		s.replica.logger.Info("cannot serve a snapshot", "peer", s.peer.Name, "error", err)
		// A correction may have removed the damaged version since the view was pinned.
		isCorrected := s.openView != nil && s.openView.View.CorrectionCount != s.replica.store.View().CorrectionCount
		if errors.Is(err, store.ErrPruned) && s.openView != nil || errors.Is(err, store.ErrDamaged) && isCorrected {
			s.replica.markPinUnreadable(s.openView)
		}
		if errors.Is(err, store.ErrDamaged) {
			s.recordSnapshotDamage(now)
		}
		s.closeSnapshot(now)
		s.queueUnlocked(&wire.SnapshotRefused{})
	}
	return true
}

func (r *Replica) checkStateIsServable() error {
	if r.withholdsState.Load() || r.store.View().End == 0 || defect.IsEnabled(defect.NoStateFromTablets) && !r.config.IsRelay {
		return errors.New("the node has no blocks, or withholds some by fault injection")
	}
	return nil
}

func (s *Session) startTarget(now time.Time, request *wire.SnapshotOpen) error {
	r := s.replica
	if err := r.checkStateIsServable(); err != nil {
		return err
	}
	if len(request.Gaps) > 0 && !slices.ContainsFunc(request.Gaps, func(ref block.Ref) bool { return !r.server.IsReadable(ref.ID) }) {
		return errors.New("the blocks that the snapshot would replace are readable again")
	}
	if request.MaxBytes > 0 && !snapshot.Fits(r.store, request.End, request.MaxBytes) {
		return fmt.Errorf("the snapshot is estimated to exceed the %d bytes that fit on the peer's disk", request.MaxBytes)
	}
	view, err := r.acquirePin(now, request)
	if err != nil {
		return err
	}
	s.openView, s.isViewResumed = view, request.Digest == view.digest
	backlogCount := min(view.View.BlockCount-min(view.View.BlockCount, request.End), maxTailBlocks)
	s.unmeasuredTail = store.Range{First: max(view.View.Horizon.End, view.View.End-min(view.View.End, backlogCount)), End: view.View.End}
	// A loss changes no head, so the peer may have this target from before it.
	if err := s.sendLostVersions(); err != nil {
		return err
	}
	if request.NeedsTarget || request.Digest != view.digest {
		target := snapshot.NewTarget(view.View)
		s.sender.StartChunk(target.EncodeChunk(), true, request.Partials)
		return nil
	}
	// A target of thousands of heads would not fit into a short connection each time.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.queue(&wire.SnapshotResumed{})
	return nil
}

func (s *Session) startRequest(now time.Time, m *wire.SnapshotRequest) error {
	view := s.openView
	if view == nil {
		return errors.New("no snapshot is open")
	}
	request, err := snapshot.DecodeRequest(m.Request)
	if err != nil {
		return err
	}
	s.closeProducer()
	release := s.replica.server.AcquireBulkSlot()
	s.producer, err = snapshot.NewProducer(s.replica.store, view.Pin, request)
	if release(); err != nil {
		return err
	}
	s.producer.OmitsGroups = !s.hasCapability(wire.CapabilityLayers)
	return s.startChunk(now, m)
}

// startChunk takes the request for its first chunk, and nil for the others.
func (s *Session) startChunk(now time.Time, request *wire.SnapshotRequest) error {
	r, sizeLimit, readAheadCount := s.replica, s.sender.GetSizeLimit(), 0
	if err := r.checkStateIsServable(); err != nil {
		return err
	}
	if s.openView.isEvicted.Load() {
		return errPinEvicted
	}
	defer r.server.AcquireBulkSlot()()
	// The chunks of one view are the same on every attempt, so a cut costs none of their bytes. A peer that gets another view
	// on each connection can resume only the first chunk of a request, and needs sizes that grow with the connection's bytes.
	switch {
	case s.isViewResumed:
		sizeLimit = pack.TargetBytes
	case request != nil:
		sizeLimit = transfer.FirstPackBytes
	}
	if r.config.IsRelay && sizeLimit >= pack.TargetBytes && r.server.HasIdleCores() {
		readAheadCount = readAheadChunks
	}
	var partials []wire.Partial
	if request != nil {
		partials = request.Partials
		s.progressSentAt = now
	} else if now.Sub(s.progressSentAt) >= snapshotProgressInterval {
		s.progressSentAt = now
		s.queueUnlocked(&wire.SnapshotProgress{Permille: uint64(wire.MaxPermille * s.producer.EstimateFraction()), TailBytes: s.measureTail()})
	}
	chunk, isLast, err := s.producer.Next(sizeLimit, readAheadCount)
	if err != nil {
		return err
	}
	if s.sender.StartChunk(chunk, request != nil || sizeLimit >= pack.TargetBytes, partials); isLast {
		s.closeProducer()
	}
	return nil
}

// measureTail returns wire.SnapshotProgress.TailBytes once for each open snapshot, and then nil.
func (s *Session) measureTail() (tailBytes []uint64) {
	tail, byteCount := s.unmeasuredTail, int64(0)
	for count := uint64(1); count <= tail.Len(); count *= 2 {
		byteCount += measureBytes(s.replica.store, store.Range{First: tail.End - count, End: tail.End - count/2})
		tailBytes = append(tailBytes, uint64(byteCount))
	}
	s.unmeasuredTail = store.Range{}
	return tailBytes
}

func (s *Session) closeProducer() {
	if s.producer != nil {
		s.producer.Close()
		s.producer = nil
	}
}

func (s *Session) closeSnapshot(now time.Time) {
	s.closeProducer()
	if s.openView != nil {
		s.replica.releasePin(now, s.openView)
		s.openView = nil
	}
}

// answerSnapshotQuery runs in Next, which owns the open snapshot.
func (s *Session) answerSnapshotQuery(query *wire.Query) *wire.Answer {
	view := s.openView
	if view == nil {
		return query.Refuse()
	}
	var err error
	answer := query.Evaluate(func(ref block.Ref) (isContained bool) {
		if err == nil {
			isContained, err = view.Contains(ref)
		}
		return isContained
	})
	if err != nil {
		return query.Refuse()
	}
	return answer
}
