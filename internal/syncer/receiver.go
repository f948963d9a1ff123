package syncer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// maxClaims limits the blocks that concurrent fetches have reserved.
	maxClaims = 64 << 10
	// claimTimeout frees the claims of a fetch that makes no progress.
	claimTimeout = 3 * time.Second
)

// ErrOvertaken ends a session whose stalled stream resumes after another peer has taken over.
var ErrOvertaken = errors.New("another peer has delivered the blocks that this connection delayed")

var errNoFetch = errors.New("peer sent part of a fetch that was not requested")

// startFetch sends the replica's sync position, from which any peer can resume exactly.
func (s *Session) startFetch(now time.Time, exclusive, follow bool) {
	r := s.replica
	tips := r.store.Tips()
	request := fetchRequest{exclusive: exclusive, follow: follow, partials: r.partials.listOffers(s.peer.Name)}
	horizon := r.store.View().Horizon
	request.horizon, request.horizonEnd, request.acceptsSnapshot = listIDs(horizon.Heads), horizon.End, s.peer.IsRelay && r.acceptsSnapshot(now)
	s.horizon, s.fetch.isOutdated = horizonState{requestedEnd: horizon.End}, false
	for _, hash := range tips.Staged {
		request.Have = append(request.Have, hash.ID())
	}
	for _, head := range slices.Backward(tips.Heads) {
		request.Have = append(request.Have, head.Hash.ID())
	}
	request.Complete = len(request.Have) <= maxHaveCount
	request.Have = append(request.Have, r.listHints()...)
	request.Have = request.Have[:min(len(request.Have), maxHaveCount)]
	// The blocks that this peer can read go first, in case the list is cut short.
	request.Missing = slices.DeleteFunc(slices.Clone(s.gaps.readable), r.isStored)
	for _, missing := range tips.Missing[:min(len(tips.Missing), maxMissingCount-len(request.Missing))] {
		request.Missing = append(request.Missing, missing.Hash.ID())
	}
	s.excludeUnusable(&request)
	if defect.IsEnabled(defect.RefetchAfterCut) && r.store.View().End > 20 {
		stale, _ := r.store.ReadHash(r.store.View().End - 21)
		request.Have, request.Complete = []block.ID{stale.ID()}, true
	}
	s.queue(&Message{kind: kindFetch, fetch: request})
	if !s.offer.hasAnnouncement || s.offer.latest.digest != r.store.View().Digest() {
		r.walksStarted.Add(1)
	}
	s.offer.fetchedDigest, s.offer.pendingSince, s.gaps.readable = s.offer.latest.digest, time.Time{}, nil
}

// listHints returns the parents of the oldest unreplicated write. A peer that
// lacks this node's writes probably has those, which shortens its discovery.
func (r *Replica) listHints() []block.ID {
	unreplicated := r.store.View().Replication.Unreplicated
	if len(unreplicated) == 0 {
		return nil
	}
	source, err := r.store.ReadPack(unreplicated[0].First, store.DepthLinks)
	if err != nil {
		return nil
	}
	var hints []block.ID
	for _, parent := range source.Parents(int(unreplicated[0].First - source.First)) {
		hints = append(hints, source.Table[parent].ID())
	}
	return hints
}

// isStored treats a block that cannot be looked up as absent, which at worst repeats a transfer.
func (r *Replica) isStored(id block.ID) bool {
	stored, _ := r.store.IsStored(id)
	return stored
}

func (s *Session) handleFragment(now time.Time, m *Message) error {
	r := s.replica
	r.mutex.Lock()
	isExpected, horizon, isRedundant := s.fetch.phase != phaseIdle, s.horizon, !m.flag && s.fetch.isRedundant()
	if c := &r.snapshotClient; m.flag {
		if isExpected = c.session == s && c.step == stepStreaming; isExpected {
			c.lastProgress = now
			c.preferRelay(now, s.peer.Name)
		}
	}
	r.mutex.Unlock()
	if !isExpected {
		return errNoFetch
	}
	if isRedundant {
		return ErrOvertaken
	}
	if m.chunk != nil {
		if err := s.handleChunk(now, m.chunk); err != nil {
			return err
		}
	}
	var result store.IngestResult
	if m.incoming != nil {
		p, err := m.incoming.Resolve()
		if err != nil {
			return err
		}
		defer p.Release()
		m.hashes = p.Hashes()
		if result, err = r.store.IngestAbove(horizon.getVerifiedHorizon(), p, s, now); err != nil {
			r.recordIngestFailure(now, err)
			return fmt.Errorf("store received blocks: %w", err)
		}
		r.blocksReceived.Add(uint64(p.Len()))
		r.blocksDuplicate.Add(uint64(result.Duplicates))
		if result.Duplicates > 0 {
			s.recordUnusable(now, p, horizon)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.consumedBytes += m.number; s.consumedBytes >= creditBytes {
		s.queue(&Message{kind: kindCredit, number: s.consumedBytes})
		s.consumedBytes = 0
	}
	if result.Staged > 0 {
		s.gaps.hasStaged, s.gaps.hasUnreportedStaging = true, true
	}
	s.fetch.recordProgress(now, m.number, result.Merged+result.Staged, result.Duplicates)
	return nil
}

// recordIngestFailure pauses fetching, so that a full disk does not download the same blocks in a loop.
func (r *Replica) recordIngestFailure(now time.Time, err error) {
	if errors.Is(err, store.ErrStorage) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.scheduler.pause(now)
	}
}

func (s *Session) handleFetchEvent(now time.Time, m *Message) error {
	r := s.replica
	if s.fetch.phase == phaseIdle {
		return errNoFetch
	}
	// A storm ends hundreds of uploads a second, and each evaluation of an offer reads the index under the mutex.
	isSharedUpload := r.scheduler.isUpload(&s.fetch) && !s.fetch.isBulk
	switch m.kind {
	case kindWorking:
		s.fetch.lastDelivery = now
	case kindGaps:
		s.recordGaps(now, m.ids)
	case kindCaughtUp:
		r.scheduler.recordCaughtUp(now, &s.fetch)
	case kindEnd:
		r.scheduler.recordEnd(now, &s.fetch, endReason(m.number))
		if m.number == uint64(endSnapshot) && r.acceptsSnapshot(now) {
			r.snapshotClient.isWanted = true
			r.snapshotClient.preferRelay(now, s.peer.Name)
		}
	default:
	}
	s.fetch.lastProgress = now
	if m.kind == kindCaughtUp || m.kind == kindEnd {
		r.releaseClaims(s)
		s.reportStagedToSource()
		s.gaps.probed, s.offer.isPruned = nil, m.kind == kindEnd && endReason(m.number) == endPruned
		for _, other := range r.sessions {
			if other == s || other.fetch.hasOffer && !isSharedUpload {
				other.evaluateOffer(now)
			}
		}
	}
	return nil
}

func (s *Session) handleQuery(now time.Time, m *Message) error {
	r := s.replica
	answer := &Message{kind: kindAnswer, number: m.number, answers: make([]bool, len(m.ids))}
	if m.number == uint64(queryReadable) {
		return s.queueReadQuery(m.ids)
	}
	switch m.number {
	case uint64(queryStored):
		for i, id := range m.ids {
			answer.answers[i] = r.isStored(id)
		}
	case uint64(queryMerged), uint64(queryOrphans):
		for i, id := range m.ids {
			answer.answers[i] = r.isRetained(id)
		}
		s.queueUnlocked(answer)
		return nil
	case uint64(querySnapshot):
		err := s.answerSnapshotQuery(m.ids, answer.answers)
		if err == nil {
			s.queueUnlocked(answer)
		}
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.fetch.phase == phaseIdle || m.number > uint64(queryReadable) {
		return errNoFetch
	}
	if m.number == uint64(queryClaim) {
		answer.flag = !s.grantClaim(m.ids, answer.answers)
	}
	s.answerUnusableAsStored(m.ids, answer.answers)
	// Each fetch from a standby restarts the source, whose first questions must not postpone the next one.
	if s.fetch.lastProgress = now; now.Sub(s.fetch.startedAt) >= stallTimeout {
		s.fetch.lastDelivery = now
	}
	s.queue(answer)
	return nil
}

// grantClaim reserves all of ids that are not stored, or none if another fetch may deliver one.
func (s *Session) grantClaim(ids []block.ID, stored []bool) bool {
	r := s.replica
	for i, id := range ids {
		if stored[i] = r.isStored(id); stored[i] {
			continue
		}
		if !r.scheduler.allowsClaims(&s.fetch) {
			s.fetch.wasRefused = true
			return false
		}
		if owner := r.claims[id]; owner != nil && owner != s || len(r.claims) >= maxClaims {
			s.fetch.lostClaim = true
			return false
		}
	}
	for i, id := range ids {
		if !stored[i] {
			r.claims[id], s.fetch.hasClaims = s, true
		}
	}
	return true
}

func (r *Replica) releaseClaims(s *Session) {
	if s.fetch.hasClaims {
		s.fetch.hasClaims = false
		maps.DeleteFunc(r.claims, func(_ block.ID, owner *Session) bool { return owner == s })
	}
}
