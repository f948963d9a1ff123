package syncer

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const maxTargetHeads = 64 << 10

// syncTarget is the heads of one peer at first contact, or in a barrier. It is frozen, so live writes cannot outrun it.
type syncTarget struct {
	peer Peer
	// runID is the peer's run. A later one may have another disk, without those heads.
	runID uint64
	// heads are those not yet merged.
	heads      []block.ID
	isComplete bool
	// isFromReady says that the peer was ready. A recovering one may be as old as this node.
	isFromReady bool
	lastSeen    time.Time
}

func (s *Session) sendHeads() {
	for _, part := range s.splitHeads() {
		s.queue(&part)
	}
}

// splitHeads returns all heads in at least one message.
func (s *Session) splitHeads() (parts []wire.Heads) {
	ids := listIDs(s.replica.store.View().Heads)
	for ; len(ids) > wire.MaxHeadsPerFrame; ids = ids[wire.MaxHeadsPerFrame:] {
		parts = append(parts, wire.Heads{IDs: ids[:wire.MaxHeadsPerFrame]})
	}
	return append(parts, wire.Heads{IDs: ids, IsLast: true})
}

// addHeads ignores heads that were not requested, for which t is nil or complete.
func (t *syncTarget) addHeads(ids []block.ID, isLast bool) error {
	if t == nil || t.isComplete {
		return nil
	}
	if t.heads, t.isComplete = append(t.heads, ids...), isLast; len(t.heads) > maxTargetHeads {
		return errors.New("peer sent too many heads")
	}
	return nil
}

// isReached drops the merged heads, and reports whether the peer has named all and none is left. t may be nil.
func (t *syncTarget) isReached(replicaStore *store.Store) bool {
	for t != nil && len(t.heads) > 0 {
		if _, merged, _ := replicaStore.FindPosition(t.heads[0]); !merged {
			return false
		}
		t.heads = t.heads[1:]
	}
	return t != nil && t.isComplete
}

// isLost reports whether the wait for the peer is over. One that left before it named its heads gets only the time to redial.
func (t *syncTarget) isLost(now time.Time) bool {
	absence := now.Sub(t.lastSeen)
	return absence >= lostTargetTimeout || !t.isComplete && absence >= inboundWait
}
