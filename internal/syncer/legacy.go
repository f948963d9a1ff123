package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A format 1 block has no dot. Behind the store's legacy horizon, only a peer that has the block can recognise it.

// maxShortHorizonHeads leaves most of a 50 kB connection to the blocks.
const maxShortHorizonHeads = 64

// maxUnplacedNames limits upgradeState.unplacedNames. The oldest goes first.
const maxUnplacedNames = 64

// legacyHorizonState describes the current fetch of a session.
type legacyHorizonState struct {
	// requestedEnd is the end of the legacy horizon when the fetch started.
	requestedEnd uint64
	// isVerified says that the peer has that horizon, and sends nothing from behind it.
	isVerified bool
	// hasUnplaced says that the store has dropped a block that may be behind it.
	hasUnplaced bool
	// digests are those of both nodes when the fetch started, and endReason is why it has ended.
	digests   [2]block.ID
	endReason wire.EndReason
}

// getVerifiedEnd returns the argument for Store.IngestAbove.
func (h legacyHorizonState) getVerifiedEnd() uint64 {
	if h.isVerified {
		return h.requestedEnd
	}
	return 0
}

func (s *Session) describeLegacyHorizon(request *wire.Fetch) {
	view := s.replica.store.View()
	refs := store.ListRefs(view.LegacyHorizon.Heads)
	// The ancestors of the witness include the same format 1 blocks. It is the second choice, since fewer peers have it.
	if len(refs) > maxShortHorizonHeads && len(view.Legacy.Witness) < len(refs) {
		refs = view.Legacy.Witness
	}
	s.legacy = legacyHorizonState{requestedEnd: view.LegacyHorizon.End, digests: s.getDigests()}
	if digests := s.legacy.digests; len(refs) > maxShortHorizonHeads && s.offer.hasAnnouncement && digests[0] == digests[1] {
		// The peer has the same heads, whose ancestors include the horizon, so their digest replaces the list.
		request.Digest, request.LegacyHorizonEnd = digests[0], view.LegacyHorizon.End
	} else if len(refs) <= wire.MaxHorizonHeads {
		request.LegacyHorizon, request.LegacyHorizonEnd = refs, view.LegacyHorizon.End
		request.RequiresLegacyHorizon = len(refs) > 0 && s.replica.upgrade.refusals[s.peer.Name] != nil
	}
}

// checkLegacyHorizon restarts a fetch whose format 1 blocks the store cannot use.
func (s *Session) checkLegacyHorizon() {
	if s.legacy.requestedEnd != s.replica.store.View().LegacyHorizon.End || s.legacy.hasUnplaced {
		s.fetch.MarkOutdated()
	}
}

// recordUnplaced follows a pack with a block that may be in a hole. Only a state merge can decide that.
func (s *Session) recordUnplaced(now time.Time) {
	s.legacy.hasUnplaced = true
	s.recordDroppedPack()
	s.requestState(now, download.PurposeCatchUp)
}

// recordDroppedPack follows a pack that the next fetch from the peer would carry again, as long as no state has been merged.
func (s *Session) recordDroppedPack() {
	if u := &s.replica.upgrade; !slices.Contains(u.unplacedNames, s.peer.Name) {
		u.unplacedNames = append(u.unplacedNames[max(0, len(u.unplacedNames)+1-maxUnplacedNames):], s.peer.Name)
	}
}

// delayUnplacedFetch keeps a new connection from carrying the dropped blocks again while a state is downloaded.
func (s *Session) delayUnplacedFetch(now time.Time) {
	r := s.replica
	if slices.Contains(r.upgrade.unplacedNames, s.peer.Name) && (r.isDownloading() || r.snapshotClient.GetSenderName() == s.peer.Name) {
		s.fetch.DelayUntil(now.Add(download.SenderReturnTimeout))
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
