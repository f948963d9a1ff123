package syncer

import (
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/download"
)

// lateDelivery is a set of ways in which what a session has delivered may merge after its end. The session counts
// as open until it has merged or is discarded, since the heads from its end must include it.
type lateDelivery uint8

const (
	lateStagedBlocks lateDelivery = 1 << iota
	lateSnapshot
	lateLayers
)

// findPendingDelivery returns what this replica has received from any peer, and may merge without a connection.
func (r *Replica) findPendingDelivery() (late lateDelivery) {
	if view := r.store.GetLatestView(); view.StagedCount > 0 || view.IsRestaging {
		late |= lateStagedBlocks
	}
	if r.snapshotClient.GetStep() >= download.StepDraining {
		late |= lateSnapshot
	}
	if r.layerClient.GetStatus().HasPlan {
		late |= lateLayers
	}
	return late
}

// findLateDelivery returns the part of findPendingDelivery that the peer may have sent.
func (s *Session) findLateDelivery() lateDelivery {
	late := s.replica.findPendingDelivery()
	if !s.rows.hasStaged.Load() {
		late &^= lateStagedBlocks
	}
	if s.replica.snapshotClient.GetSenderName() != s.peer.Name {
		late &^= lateSnapshot
	}
	if !s.peer.IsRelay {
		late &^= lateLayers
	}
	return late
}

// delaySessionEnd keeps the session with the incarnation peerID open while any of late is pending.
func (r *Replica) delaySessionEnd(peerID uint64, late lateDelivery) {
	if late == 0 {
		return
	}
	if r.rows.lateSessions[peerID] == 0 {
		r.rows.endingCounts[peerID]++
	}
	r.rows.lateSessions[peerID] |= late
}

func (r *Replica) endLateSessions() {
	if len(r.rows.lateSessions) == 0 {
		return
	}
	pending := r.findPendingDelivery()
	for _, peerID := range slices.Sorted(maps.Keys(r.rows.lateSessions)) {
		if r.rows.lateSessions[peerID] &= pending; r.rows.lateSessions[peerID] == 0 {
			delete(r.rows.lateSessions, peerID)
			r.finishSessionEnd(peerID)
		}
	}
}
