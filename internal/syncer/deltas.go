package syncer

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/wire"
)

// A relay sends a tablet its values as edits of the versions that they supersede. The tablet withdraws that permission while
// it would lack many bases. If it lacks one nonetheless, it asks for that value. The later packs name the block by a hash
// that depends on the value, so they wait for the reply, together with the messages that are ordered with them.
const (
	// maxPostponedBytes is twice the largest send window, which limits the postponed fragments.
	maxPostponedBytes = 8 << 20
	// postponedMessageOverhead is the memory of a postponed message beyond its frame.
	postponedMessageOverhead = 64
	// maxBacklogRequests limits the round trips for the values of one backlog of postponed packs; see valueBacklog.
	maxBacklogRequests = 16
	// maxDiscardedBytesPerRequest limits the postponed packs that a reconnect may discard for each round trip that it saves.
	maxDiscardedBytesPerRequest = 4 << 10
)

var errManyMissingBases = errors.New("too many postponed packs lack the bases of their edits")

// valueBacklog counts the value requests and the handled postponed messages since no pack was unresolved.
type valueBacklog struct{ requestCount, handledCount int }

// isTooSlow reports whether the backlog has taken maxBacklogRequests, and postponedCount messages would take more than that again at its rate.
func (b valueBacklog) isTooSlow(postponedCount int) bool {
	return b.requestCount >= maxBacklogRequests && postponedCount*b.requestCount > maxBacklogRequests*b.handledCount
}

// deltaTotals belongs to a replica, whose mutex guards it.
type deltaTotals struct {
	requestedCount uint64
	// wholeValueEnd is the log's end once it has a pack that a connection has left unresolved. Values come whole
	// until then, so that neither short connections nor a wrong edit stop the progress.
	wholeValueEnd uint64
}

// deltaSession belongs to Handle, except for isAccepted and the atomic fields.
type deltaSession struct {
	// isAccepted is what the peer has been told. Replica.mutex guards it.
	isAccepted bool
	// unresolved is the pack that lacks values, or nil. isAwaitingValues says that Decode should postpone fragments too.
	unresolved       *Message
	isAwaitingValues atomic.Bool
	postponed        []*Message
	postponedBytes   int
	backlog          valueBacklog
	// undecodedCount counts the fragments that Decode has left to Handle, since a decoded pack takes twenty times the memory.
	// Handle owns the receiver's decoder while there are any.
	undecodedCount atomic.Int32
	// hasUndecodablePack says that a compact pack has ended the connection. The peer may have it stored, and would send it again.
	hasUndecodablePack atomic.Bool
}

func (d *deltaSession) shouldDiscardBacklog() bool {
	remainingRequests := len(d.postponed) * d.backlog.requestCount / max(1, d.backlog.handledCount)
	return d.backlog.isTooSlow(len(d.postponed)) && d.postponedBytes/maxDiscardedBytesPerRequest <= remainingRequests
}

// updateDeltas tells the peer of a change. Staged blocks are no bases, and later blocks descend from them.
func (s *Session) updateDeltas() {
	r := s.replica
	if r.config.IsRelay || !s.peer.IsRelay || !s.hasCapability(wire.CapabilityEdits) {
		return
	}
	view := r.store.View()
	isAccepted := view.StagedCount == 0 && view.End >= r.deltas.wholeValueEnd
	if isAccepted != s.deltas.isAccepted {
		s.deltas.isAccepted = isAccepted
		s.queue(&wire.Deltas{IsAccepted: isAccepted, Dictionaries: s.receiver.OfferDictionaries()})
	}
}

// CountDeltas returns how many packs this node has encoded with edits, and how many values it has requested for a missing base.
func (r *Replica) CountDeltas() (compactPackCount, missingBaseCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.server.CountCompactPacks(), r.deltas.requestedCount
}

// suspendPack takes the message whose pack has failed with cause, and requests the values that it lacks. It takes the mutex itself.
func (s *Session) suspendPack(now time.Time, m *Message, cause error) {
	r := s.replica
	s.deltas.unresolved = m
	s.deltas.isAwaitingValues.Store(true)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !errors.Is(cause, pack.ErrMissingBase) {
		s.abort(cause)
		return
	}
	if s.deltas.shouldDiscardBacklog() {
		s.abort(errManyMissingBases)
		return
	}
	s.deltas.backlog.requestCount++
	missing, request := m.fragment.Pack.ListMissing(), &wire.ValueRequest{PackNumber: m.fragment.Pack.CompactNumber}
	for _, value := range missing[:min(len(missing), wire.MaxValueRefs)] {
		ref := wire.ValueRef{BlockIndex: value.BlockIndex, OperationIndex: value.OperationIndex, Selector: int(value.Selector)}
		request.Refs = append(request.Refs, ref)
	}
	r.deltas.requestedCount += uint64(len(request.Refs))
	s.fetch.RecordWorking(now)
	s.queue(request)
}

// followsPacks reports whether the peer's sender orders a message with its fragments. Any other may overtake them anyway.
func followsPacks(m *Message) bool {
	switch m.control.(type) {
	case nil, *wire.Query, *wire.Gaps, *wire.Pruned, *wire.Working, *wire.CaughtUp, *wire.End, *wire.RepairRefused,
		*wire.FillRefused, *wire.FillAvailable, *wire.SnapshotRefused, *wire.SnapshotResumed, *wire.SnapshotProgress:
		return true
	default:
		return false
	}
}

// postponeMessage keeps m until the unresolved pack is stored. It takes the mutex itself.
func (s *Session) postponeMessage(now time.Time, m *Message) error {
	d := &s.deltas
	if d.postponedBytes += m.frameSize + postponedMessageOverhead; d.postponedBytes > maxPostponedBytes {
		return fmt.Errorf("peer sent more than %d bytes before its reply to a value request", maxPostponedBytes)
	}
	d.postponed = append(d.postponed, m)
	if m.control == nil {
		s.replica.mutex.Lock()
		defer s.replica.mutex.Unlock()
		s.fetch.RecordWorking(now)
	}
	return nil
}

// handleValues resolves the pack that waits for reply, and then handles the postponed messages until another pack must wait.
func (s *Session) handleValues(now time.Time, reply *wire.Values) error {
	d, m := &s.deltas, s.deltas.unresolved
	if m == nil {
		return errors.New("peer sent values that were not requested")
	}
	values, err := pack.DecodeWholeValues(reply.Section)
	if err != nil {
		return fmt.Errorf("decode the requested values: %w", err)
	}
	if len(values) == 0 {
		s.suspendPack(now, m, errors.New("peer cannot read the value of an edit whose base is missing"))
		return nil
	}
	m.fragment.Pack.SupplyValues(values)
	d.unresolved = nil
	d.isAwaitingValues.Store(false)
	for err = s.Handle(now, m); err == nil && d.unresolved == nil && len(d.postponed) > 0; err = s.Handle(now, m) {
		m, d.postponed[0], d.postponed = d.postponed[0], nil, d.postponed[1:]
		d.postponedBytes -= m.frameSize + postponedMessageOverhead
		d.backlog.handledCount++
	}
	if d.unresolved == nil {
		d.backlog = valueBacklog{}
	}
	return err
}

// recordUnresolvedPack runs when the session ends.
func (s *Session) recordUnresolvedPack() {
	if d := &s.deltas; d.unresolved != nil && !d.shouldDiscardBacklog() {
		s.replica.deltas.wholeValueEnd = s.replica.store.View().End + uint64(d.unresolved.fragment.Pack.Len())
	} else if d.unresolved != nil || d.hasUndecodablePack.Load() {
		s.replica.deltas.wholeValueEnd = s.replica.store.View().End + pack.MaxBlocks
	}
}
