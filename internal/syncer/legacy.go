package syncer

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A format 1 block has no dot. Behind the store's legacy horizon, only a peer that has the block can recognise it.

// legacyHorizonState describes the current fetch of a session.
type legacyHorizonState struct {
	// requestedEnd is the end of the legacy horizon when the fetch started.
	requestedEnd uint64
	// isVerified says that the peer has that horizon, and sends nothing from behind it.
	isVerified bool
	// hasUnplaced says that the store has dropped a block that may be behind it.
	hasUnplaced bool
}

// getVerifiedEnd returns the argument for Store.IngestAbove.
func (h legacyHorizonState) getVerifiedEnd() uint64 {
	if h.isVerified {
		return h.requestedEnd
	}
	return 0
}

func (s *Session) describeLegacyHorizon(request *wire.Fetch) {
	horizon := s.replica.store.View().LegacyHorizon
	s.legacy = legacyHorizonState{requestedEnd: horizon.End}
	if len(horizon.Heads) <= wire.MaxHorizonHeads {
		request.LegacyHorizon, request.LegacyHorizonEnd = store.ListRefs(horizon.Heads), horizon.End
	}
}

// checkLegacyHorizon restarts a fetch whose format 1 blocks the store cannot use.
func (s *Session) checkLegacyHorizon() {
	if s.legacy.requestedEnd != s.replica.store.View().LegacyHorizon.End || s.legacy.hasUnplaced {
		s.fetch.MarkOutdated()
	}
}

// isProbablyBehindLegacyHorizon is for a head of a peer. If the head is new after all, it is fetched once that peer has caught up.
func (r *Replica) isProbablyBehindLegacyHorizon(a *wire.Announce, head block.Ref) bool {
	return head.Dot.IsLegacy() && a.End < r.store.View().LegacyHorizon.End
}

// handlePruned runs without Replica.mutex. This node cannot check what it says of format 1 blocks.
func (s *Session) handlePruned(m *wire.Pruned) error {
	r := s.replica
	r.mutex.Lock()
	s.legacy.isVerified = s.legacy.isVerified || m.IsHorizonVerified
	r.mutex.Unlock()
	var ids []block.ID
	for _, ref := range m.Refs {
		if ref.Dot.IsLegacy() && r.store.View().LegacyHorizon.End == 0 {
			return errors.New("peer reports a pruned format 1 block, and nothing is pruned here")
		}
		if ref.Dot.IsLegacy() || r.isInHole(ref) {
			ids = append(ids, ref.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return r.store.MarkPruned(ids)
}
