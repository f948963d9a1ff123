package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// holderRetryInterval spaces the questions to a relay that did not hold the heads yet.
const holderRetryInterval = 200 * time.Millisecond

// holderCheck counts the relays that have durably merged a set of heads. History
// may leave a tablet only when the loss of one relay's disk cannot lose it.
type holderCheck struct {
	heads   []block.ID
	holders []string
	askedAt time.Time
}

func newHolderCheck(heads []store.Head) *holderCheck { return &holderCheck{heads: listIDs(heads)} }

func listIDs(heads []store.Head) []block.ID {
	ids := make([]block.ID, len(heads))
	for i, head := range heads {
		ids[i] = head.Hash.ID()
	}
	return ids
}

// askHolders asks a few connected relays that have not confirmed yet, and reports whether there is any.
func (r *Replica) askHolders(now time.Time, check *holderCheck) (hasCandidate bool) {
	const maxAsked = 4
	isDue, askedCount := now.Sub(check.askedAt) >= holderRetryInterval, 0
	// Tree neighbours are the likeliest to have recent blocks.
	for _, isNeighbour := range []bool{true, false} {
		for _, s := range r.sessions {
			if !s.peer.IsRelay || (s.fetch.Relation != RelationStandby) != isNeighbour || slices.Contains(check.holders, s.peer.Name) {
				continue
			}
			if hasCandidate = true; isDue && s.holderCheck == nil && askedCount < maxAsked {
				s.holderCheck, check.askedAt = check, now
				s.sendQuery(&wire.Query{Predicate: wire.PredicateOnRelay, IDs: check.heads}, r.makeLockedHandler(s.handleHolderAnswer))
				askedCount++
			}
		}
	}
	return hasCandidate
}

func (s *Session) handleHolderAnswer(_ time.Time, answer *wire.Answer) {
	if check := s.holderCheck; answer.HoldsForAll() {
		check.holders = append(check.holders, s.peer.Name)
	}
	s.holderCheck = nil
	for _, other := range s.replica.sessions {
		if other.snapshot.isOpening {
			other.driver.Wake()
		}
	}
}

// isRetained reports whether a block is durably merged here, with all of its ancestors.
func (r *Replica) isRetained(id block.ID) bool {
	return r.isMerged(id) && r.store.View().Horizon.End == 0
}

// lacksSecondRelay reports whether a snapshot needs another relay's confirmation, and none is connected. A tablet cannot
// upload the history that a snapshot has replaced, so the loss of this disk would leave the fleet without it.
func (r *Replica) lacksSecondRelay() bool {
	isExempt := r.config.UnconfirmedSnapshots && len(r.devices.table.ListRelays()) == 0
	return !isExempt && !slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.peer.IsRelay })
}
