package syncer

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

// A read-only peer is served like any other, but nothing is fetched from it, and it counts as no copy of a block.
// Its session never has offer.hasAnnouncement, so whatever waits for a peer's blocks or believes its answers passes it over.

var errReadOnlyUpload = errors.New("the peer sends blocks, and its grant lets it only read")

// handleReadOnly takes the messages with which a read-only peer would offer or vouch for blocks, and the requests of one that is leaving.
// It takes the mutex itself.
func (s *Session) handleReadOnly(now time.Time, message *Message) (isHandled bool, err error) {
	switch m := message.control.(type) {
	case nil:
		// A block that repairs or fills is one that this node has merged, and has asked for by its hash.
		if f := message.fragment; f == nil || f.Purpose != transfer.PurposeRepair && f.Purpose != transfer.PurposeFill {
			return true, errReadOnlyUpload
		}
	case *wire.Announce:
		s.replica.mutex.Lock()
		defer s.replica.mutex.Unlock()
		isFirst := !s.hasReadOnlyAnnouncement
		s.hasReadOnlyAnnouncement, s.offer.receivedAt = true, now
		s.offer.latest = newAnnouncement(&wire.Announce{Digest: m.Digest, State: m.State, Epoch: m.Epoch, End: m.End, OwnHealth: m.OwnHealth})
		s.recordDevice(now, isFirst)
		return true, nil
	case *wire.Heads:
		// A recovery may await the peer for a session from before its demotion. It can supply nothing, and answers only for itself.
		m.Refs = nil
		return m.Name != s.peer.Name || m.IsRelay, nil
	case *wire.Counts, *wire.Pruned, *wire.Gaps, *wire.VerifyRequest, *wire.LostVersions:
		return true, nil
	case *wire.Hello, *wire.Ping, *wire.Pong, *wire.Route, *wire.Rows, *wire.Mark, *wire.HeadsRequest:
		return false, nil
	case *wire.AttachmentQuery, *wire.AttachmentAnswer:
		return false, nil // A reader that is leaving asks about its cache, and these carry no content.
	case *wire.Query:
		return s.peer.IsLeavingReader && m.Predicate != wire.PredicateMerged && m.Predicate != wire.PredicateOnTwoRelays, nil
	}
	return s.peer.IsLeavingReader, nil
}

// hasAnnounced reports whether the peer has accepted the session and described itself, also if it is read-only.
func (s *Session) hasAnnounced() bool { return s.offer.hasAnnouncement || s.hasReadOnlyAnnouncement }

// isHolderReadOnly reports whether a tablet's entry for the session would make a reader a holder, which it never is.
func (s *Session) isHolderReadOnly() bool {
	return s.peer.IsReadOnly || s.peer.IsSelfReadOnly && s.peer.IsRelay
}

// mayFetch reports whether blocks or state may be taken from the peer now.
func (s *Session) mayFetch() bool {
	return !s.peer.IsReadOnly && !s.replica.isUploadOnly && !s.replica.isDownloadPaused.Load()
}

// SetDownloadsPaused starts no fetch until it is undone. Unlike SetUploadOnly it keeps the sessions, and the peers go on announcing. It does not block.
func (r *Replica) SetDownloadsPaused(isPaused bool) {
	if r.isDownloadPaused.Swap(isPaused) != isPaused {
		sendSignal(r.tickRequests)
	}
}

// surplusCheck finds out whether this node, as a reader, has blocks that the connected relays lack. They take none from it, so that
// lasts if their only other copy is lost. Replica.mutex guards it.
type surplusCheck struct {
	// check is nil once a relay has confirmed the heads.
	check *CopyCheck
	// since is zero unless a relay has denied them.
	since time.Time
}

// restartSurplusCheck runs at the start and at the end of the session. A relay loses no block during one.
func (s *Session) restartSurplusCheck() {
	switch r := s.replica; {
	case s.peer.IsRelay && s.peer.IsSelfReadOnly:
		r.surplus.check = r.NewCopyCheck()
		r.surplus.check.RequireRelays(1)
	case s.peer.IsRelay:
		r.surplus = surplusCheck{}
	}
}

func (r *Replica) updateSurplus(now time.Time) {
	c := &r.surplus
	if c.check == nil || c.check.advanceProofs(now) {
		*c = surplusCheck{}
		return
	}
	for _, proof := range c.check.proofs {
		if proof.lacksBlocks && c.since.IsZero() {
			c.since = now
		}
	}
}
