package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// The index has the only local copy of the effects of the blocks in holes, and a rebuild retires it. So a node with
// a damaged index prunes no further, and asks each peer whether it has merged the heads of the holes.

// holeQuery is the last such question on a session. Replica.mutex guards it.
type holeQuery struct {
	// prunedEnd and horizonEnd identify the holes at that time, and peerDigest is what the peer had announced.
	prunedEnd, horizonEnd uint64
	peerDigest            block.ID
	// ownDigest is that of this node's heads at that time.
	ownDigest block.ID
	// openCount is the number of its queries that are not answered yet. isDenied says that an answer lacks a head.
	openCount int
	isDenied  bool
	// hasUnknown says that the peer cannot look up a head of a hole, and hasAskedForHeads that it is asked for the current heads instead.
	hasUnknown, hasAskedForHeads bool
	// mergedHeads are the heads that the answers have confirmed.
	mergedHeads []block.Ref
	// hasAnswer says that the peer has answered any question of this session in full.
	hasAnswer bool
}

func (q *holeQuery) coversHoles(view *store.View) bool {
	return q.prunedEnd == view.GetPrunedEnd() && q.horizonEnd == view.Horizon.End
}

// CanRebuild reports whether the store may be retired. Unless its log is whole, it serves its intact keys until a catch-up is possible:
// a ready relay is connected, or ready peers and recentPeers have its holes between them. The disk must have room for the successor.
func (r *Replica) CanRebuild(recentPeers ...PeerStatus) bool {
	r.mutex.Lock()
	isPruning := r.pruning.isApproved
	r.mutex.Unlock()
	if isPruning {
		return false // A step that began before the damage was found may still add a hole.
	}
	return (r.store.HasWholeLog() || canReplaceHoles(slices.Concat(r.Status(0).Peers, recentPeers), r.store.View(), r.State() == StateReady)) && r.store.HasRoomToRebuild()
}

// canReplaceHoles reports whether peers include a ready relay, or have every block in the holes of view between them.
// A replica that is not serving loses nothing by its retirement, so it also accepts peers that wait for it.
func canReplaceHoles(peers []PeerStatus, view *store.View, isServing bool) bool {
	isMerged := make(map[block.Ref]bool)
	for _, peer := range peers {
		if isServing && !peer.isReady {
			continue
		}
		if peer.IsRelay && peer.isReady || peer.hasMergedHoles {
			return true
		}
		for _, head := range peer.mergedHoleHeads {
			isMerged[head] = true
		}
	}
	return len(isMerged) > 0 && !slices.ContainsFunc(store.ListHoleHeads(view.History), func(head block.Ref) bool { return !isMerged[head] })
}

// hasMergedHoles reports whether the peer is known to have every block in the holes of view.
func (s *Session) hasMergedHoles(view *store.View) bool {
	q := &s.holeQuery
	isConfirmed := q.coversHoles(view) && q.openCount == 0 && !q.isDenied
	return s.offer.hasAnnouncement && (isConfirmed || s.offer.latest.Digest == view.Digest())
}

// askAboutHoles asks when the index is damaged, and again after the holes or the heads of a peer that has denied one change.
func (s *Session) askAboutHoles() {
	r, q, view := s.replica, &s.holeQuery, s.replica.store.View()
	isOutdated := !q.coversHoles(view) || q.isDenied && (q.peerDigest != s.offer.latest.Digest || q.hasAskedForHeads && q.ownDigest != view.Digest())
	if !isOutdated || q.openCount > 0 || !r.store.HasDamagedIndex() {
		return
	}
	*q = holeQuery{prunedEnd: view.GetPrunedEnd(), horizonEnd: view.Horizon.End, peerDigest: s.offer.latest.Digest, hasAnswer: q.hasAnswer}
	q.ownDigest = view.Digest()
	s.sendHoleQueries(store.ListHoleHeads(view.History))
}

func (s *Session) sendHoleQueries(heads []block.Ref) {
	for refs := range slices.Chunk(heads, wire.MaxQueryCount) {
		s.holeQuery.openCount++
		onAnswer := func(_ time.Time, answer *wire.Answer) { s.handleHoleAnswer(refs, answer) }
		s.sendQuery(&wire.Query{Predicate: wire.PredicateMerged, Refs: refs}, s.replica.makeLockedHandler(onAnswer))
	}
}

func (s *Session) handleHoleAnswer(refs []block.Ref, answer *wire.Answer) {
	q := &s.holeQuery
	q.isDenied = q.isDenied || answer.IsRefused
	q.mergedHeads = append(q.mergedHeads, wire.SelectRefs(refs, answer.Bits)...)
	for i, isMerged := range answer.Bits {
		isUnknown := i < len(answer.UnknownBits) && answer.UnknownBits[i] && !q.hasAskedForHeads
		q.hasUnknown, q.isDenied = q.hasUnknown || isUnknown, q.isDenied || !isMerged && !isUnknown
	}
	// A peer cannot name the format 1 or forked blocks that it has pruned. This node's current heads descend from all of them.
	if q.openCount--; q.openCount == 0 && q.hasUnknown && !q.isDenied && !q.hasAskedForHeads {
		q.hasAskedForHeads = true
		s.sendHoleQueries(store.ListRefs(s.replica.store.View().Heads))
	}
	if q.openCount == 0 {
		q.hasAnswer = true
		s.driver.Wake()
	}
}

// awaitsHoleAnswer delays the session's first transfer, which may read the damage and end the session before the answer.
// It takes the mutex itself.
func (s *Session) awaitsHoleAnswer() bool {
	if !s.replica.store.HasDamagedIndex() {
		return false
	}
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	return s.holeQuery.openCount > 0 && !s.holeQuery.hasAnswer
}
