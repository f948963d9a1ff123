package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/wire"
)

// A peer that has pruned further than this node cannot verify its horizon. A block from that peer is then
// unusable unless it has a parent above the horizon: it may be a pruned one, so the store drops it.
const (
	// maxUnusablePeers limits Replica.unusable. The oldest record goes first.
	maxUnusablePeers = 16
	// Past either limit, this node is far behind the peer's horizon, and fetches nothing more from it.
	maxUnusableBlocks = 4096
	maxPrerequisites  = 1024
	// unusableRetryDelay ends that suspension, since the peer may have become able to verify the horizon.
	unusableRetryDelay = 10 * time.Minute
)

// unusableRecord has the blocks that were dropped from one run of a peer. That peer is told that
// they are stored, so that it does not send them again. Replica.mutex guards it, and it outlives a session.
type unusableRecord struct {
	peerName          string
	runID, horizonEnd uint64
	dropped           map[block.ID]bool
	// prerequisites are the dropped blocks without a dropped parent, and the other absent parents.
	// Once one of them is stored, dropped blocks may be usable.
	prerequisites        []block.ID
	updatedAt, checkedAt time.Time
}

func (u *unusableRecord) isFull() bool {
	return len(u.dropped) >= maxUnusableBlocks || len(u.prerequisites) >= maxPrerequisites
}

func (u *unusableRecord) addPrerequisite(id block.ID) {
	if len(u.prerequisites) < maxPrerequisites && !slices.Contains(u.prerequisites, id) {
		u.prerequisites = append(u.prerequisites, id)
	}
}

// findUnusable returns nil if the peer has no record.
func (s *Session) findUnusable() *unusableRecord {
	for _, record := range s.replica.unusable {
		if record.peerName == s.peer.Name {
			return record
		}
	}
	return nil
}

func (s *Session) isUnusable(id block.ID) bool {
	record := s.findUnusable()
	return record != nil && record.dropped[id]
}

// isFetchUseless reports whether a fetch would bring more unusable blocks than can be recorded, and no prerequisite.
func (s *Session) isFetchUseless() bool {
	record := s.findUnusable()
	return record != nil && record.isFull() &&
		!slices.ContainsFunc(s.gaps.readable, func(id block.ID) bool { return slices.Contains(record.prerequisites, id) })
}

// recordUnusable follows the ingestion of a pack with duplicates. It takes the mutex itself.
func (s *Session) recordUnusable(now time.Time, p *pack.Pack, horizon horizonState) {
	r := s.replica
	if horizon.isVerified || horizon.requestedEnd == 0 {
		return
	}
	isStored := make([]bool, len(p.Table))
	for i, hash := range p.Table {
		isStored[i] = r.isStored(hash.ID())
	}
	if !slices.Contains(isStored[p.ExternalCount:], false) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := s.findUnusable()
	if record == nil {
		record = &unusableRecord{peerName: s.peer.Name, runID: s.hello.RunID, horizonEnd: horizon.requestedEnd, dropped: make(map[block.ID]bool)}
		r.unusable = append(r.unusable[max(0, len(r.unusable)+1-maxUnusablePeers):], record)
	}
	record.updatedAt = now
	for index, hash := range p.Hashes() {
		if isStored[p.ExternalCount+index] || record.isFull() && !slices.Contains(record.prerequisites, hash.ID()) {
			continue
		}
		hasDroppedParent := false
		for _, parent := range p.Parents(index) {
			if id := p.Table[parent].ID(); record.dropped[id] {
				hasDroppedParent = true
			} else if !isStored[parent] {
				record.addPrerequisite(id)
			}
		}
		if record.dropped[hash.ID()] = true; !hasDroppedParent {
			record.addPrerequisite(hash.ID())
		}
	}
}

// excludeUnusable makes the peer ask about the blocks that this node lacks, before it sends them.
func (s *Session) excludeUnusable(request *wire.Fetch) {
	if s.findUnusable() != nil {
		request.IsComplete, request.Missing = false, slices.DeleteFunc(request.Missing, s.isUnusable)
	}
}

// answerUnusableAsStored amends the answers to a sender's query.
func (s *Session) answerUnusableAsStored(ids []block.ID, isStored []bool) {
	if record := s.findUnusable(); record != nil {
		for i, id := range ids {
			isStored[i] = isStored[i] || record.dropped[id]
		}
	}
}

// checkUnusable removes the records whose blocks may have become usable, and restarts the fetches that omitted them.
func (r *Replica) checkUnusable(now time.Time) {
	r.unusable = slices.DeleteFunc(r.unusable, func(record *unusableRecord) bool {
		if now.Sub(record.checkedAt) < gapSubscriptionInterval {
			return false
		}
		record.checkedAt = now
		s := r.sessionsByName[record.peerName]
		hasPeerChanged := s != nil && s.hasHello && (s.hello.RunID != record.runID || s.horizon.isVerified)
		isExpired := record.isFull() && now.Sub(record.updatedAt) >= unusableRetryDelay
		isObsolete := hasPeerChanged || isExpired || record.horizonEnd != r.store.View().Horizon.End || slices.ContainsFunc(record.prerequisites, r.isStored)
		if isObsolete && s != nil {
			s.horizon.omitsUsableBlocks = true
		}
		return isObsolete
	})
}
