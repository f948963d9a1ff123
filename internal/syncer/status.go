package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// Counters are totals since New.
type Counters struct {
	BlocksReceived, BlocksDuplicate, WalksStarted, SnapshotsInstalled, BlocksSkipped, StagedBlocksSkipped uint64
}

// Counters returns the totals, without taking a lock.
func (r *Replica) Counters() Counters {
	return Counters{
		r.blocksReceived.Load(), r.blocksDuplicate.Load(), r.walksStarted.Load(),
		r.snapshotsInstalled.Load(), r.blocksSkipped.Load(), r.snapshotClient.stagedBlocksSkipped.Load(),
	}
}

// Status describes the sync state of a replica.
type Status struct {
	Counters
	// SnapshotBytes is the durable size of the snapshot download in progress.
	SnapshotBytes        int64
	IsInstallingSnapshot bool
	// LagBlocks is how many more blocks the furthest peer has merged.
	LagBlocks uint64
	// IsBehindHorizon says that every peer that is ahead, of at least one, has pruned blocks that this node lacks.
	IsBehindHorizon bool
	// IsWaitingForRelays says that a replaced disk waits for a relay that may hold what it has shown.
	IsWaitingForRelays bool
	Peers              []PeerStatus
	Missing            []MissingStatus
}

// PeerStatus describes one session.
type PeerStatus struct {
	Peer
	// HasAnnounced is false until the peer has accepted the session and told its heads.
	HasAnnounced bool
	Relation     Relation
	RoundTrip    time.Duration
	LastContact  time.Time
	// LagBlocks is how many fewer blocks the peer had merged than this node, at its last announcement.
	LagBlocks          uint64
	UnreplicatedBlocks uint64
}

// MissingStatus describes a missing block.
type MissingStatus struct {
	Hash  block.Hash
	Since time.Time
	// Attempts counts the fetches in this run in which ReportedBy or another peer could not read the block.
	Attempts   int
	ReportedBy string
}

// Status returns the counters, the sessions and the oldest maxMissing missing blocks.
func (r *Replica) Status(maxMissing int) Status {
	view := r.store.View()
	status := Status{Counters: r.Counters(), SnapshotBytes: r.snapshotClient.savedBytes.Load()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status.IsInstallingSnapshot = r.snapshotClient.step == stepInstalling
	status.IsWaitingForRelays = r.isWaitingForRelays()
	hasSupplier := false
	for _, s := range r.sessions {
		announced := &s.offer.latest
		hasSupplier = hasSupplier || announced.End > view.End && !s.offer.isPruned && s.findUnusable() == nil
		status.LagBlocks = max(status.LagBlocks, announced.End-min(announced.End, view.End))
		status.Peers = append(status.Peers, s.describePeer(view.End))
	}
	status.IsBehindHorizon = status.LagBlocks > 0 && !hasSupplier
	if view.MissingCount > 0 {
		missing := r.store.Tips().Missing
		for _, entry := range missing[:min(len(missing), maxMissing)] {
			record := r.gapRecords[entry.Hash.ID()]
			status.Missing = append(status.Missing, MissingStatus{entry.Hash, entry.Since, record.attempts, record.reportedBy})
		}
	}
	return status
}

func (s *Session) describePeer(end uint64) PeerStatus {
	announced := &s.offer.latest
	return PeerStatus{
		Peer: s.peer, HasAnnounced: s.offer.hasAnnouncement, Relation: s.fetch.Relation, RoundTrip: s.keepalive.roundTrip, LastContact: s.getLastReceived(),
		LagBlocks: end - min(announced.End, end), UnreplicatedBlocks: announced.UnreplicatedBlocks,
	}
}
