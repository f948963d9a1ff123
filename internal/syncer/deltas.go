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
// Each request also covers the packs that are waiting already, so a backlog does not take a round trip per pack.
const (
	// maxPostponedBytes is twice the largest send window, which limits the postponed fragments.
	maxPostponedBytes = 8 << 20
	// postponedMessageOverhead is the memory of a postponed message beyond its frame.
	postponedMessageOverhead = 64
	// maxLookaheadBytes limits the uncompressed size of the postponed packs that are decoded for one request. Each counts for minLookaheadBytes at least.
	maxLookaheadBytes = 8 << 20
	minLookaheadBytes = maxLookaheadBytes / wire.MaxValueRefs
)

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
	// requested are the packs of the open request.
	requested []*pack.Incoming
	// undecodedCount counts the fragments that Decode has left to Handle, since a decoded pack takes twenty times the memory.
	// Handle owns the receiver's decoder while there are any.
	undecodedCount atomic.Int32
	// hasUndecodablePack says that a compact pack has ended the connection. The peer may have it stored, and would send it again.
	hasUndecodablePack atomic.Bool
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

// CountDeltas returns how many packs this node has encoded with edits, and how many values it has received for a missing base.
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
	m.releaseMemory() // decodeWaitingPacks may wait for the same budget.
	var request *wire.ValueRequest
	if errors.Is(cause, pack.ErrMissingBase) {
		if s.deltas.requested, cause = s.decodeWaitingPacks(now); cause == nil {
			request = s.receiver.RequestValues(s.deltas.requested)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cause != nil {
		s.abort(cause)
		return
	}
	s.fetch.RecordWorking(now)
	s.queue(request)
}

// decodeWaitingPacks returns the unresolved pack, and the compact ones among the first postponed messages.
func (s *Session) decodeWaitingPacks(now time.Time) (waiting []*pack.Incoming, err error) {
	d, size := &s.deltas, 0
	waiting = append(waiting, d.unresolved.fragment.Pack)
	for index := 0; index < len(d.postponed) && size < maxLookaheadBytes; index++ {
		m := d.postponed[index]
		if m.undecoded != nil {
			if m, err = s.decodeFrame(now, m.undecoded); err != nil {
				return nil, err
			}
			m.releaseMemory()
			d.postponed[index] = m
			d.undecodedCount.Add(-1)
		}
		if m.fragment != nil && m.fragment.Pack != nil {
			if size += max(m.fragment.Pack.RawSize, minLookaheadBytes); m.fragment.Pack.IsCompact {
				waiting = append(waiting, m.fragment.Pack)
			}
		}
	}
	return waiting, nil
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
	s.replica.mutex.Lock()
	s.replica.deltas.requestedCount += uint64(len(values))
	s.replica.mutex.Unlock()
	for _, incoming := range d.requested {
		values = incoming.SupplyValues(values)
	}
	d.unresolved, d.requested = nil, nil
	d.isAwaitingValues.Store(false)
	for err = s.Handle(now, m); err == nil && d.unresolved == nil && len(d.postponed) > 0; err = s.Handle(now, m) {
		m, d.postponed[0], d.postponed = d.postponed[0], nil, d.postponed[1:]
		d.postponedBytes -= m.frameSize + postponedMessageOverhead
	}
	return err
}

// recordUnresolvedPack runs when the session ends.
func (s *Session) recordUnresolvedPack() {
	if d := &s.deltas; d.unresolved != nil {
		s.replica.deltas.wholeValueEnd = s.replica.store.View().End + uint64(d.unresolved.fragment.Pack.Len())
	} else if d.hasUndecodablePack.Load() {
		s.replica.deltas.wholeValueEnd = s.replica.store.View().End + pack.MaxBlocks
	}
}
