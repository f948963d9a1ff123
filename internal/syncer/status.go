package syncer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// Counters are totals since New.
type Counters struct {
	BlocksReceived, BlocksDuplicate, WalksStarted, SnapshotsInstalled, BlocksSkipped, StagedBlocksSkipped, SourceChanges uint64
}

// totals are the atomic sources of Counters.
type totals struct {
	blocksReceived, blocksDuplicate, walksStarted, blocksSkipped, sourceChanges, layerInstallations atomic.Uint64
	// initialSnapshotCount is View.SnapshotCount at New. The count comes from the view, so that it changes together with the state.
	initialSnapshotCount uint64
}

// Counters returns the totals, without taking a lock.
func (r *Replica) Counters() Counters {
	return Counters{
		r.totals.blocksReceived.Load(), r.totals.blocksDuplicate.Load(), r.totals.walksStarted.Load(),
		r.store.View().SnapshotCount - r.totals.initialSnapshotCount, r.totals.blocksSkipped.Load(), r.store.CountStagedSkipped(), r.totals.sourceChanges.Load(),
	}
}

// Status describes the sync state of a replica.
type Status struct {
	Counters
	// SnapshotBytes is the durable size of the snapshot download in progress.
	SnapshotBytes        int64
	IsInstallingSnapshot bool
	// IsSnapshotSuspended says that the download has no sender, and awaits none.
	IsSnapshotSuspended bool
	// SnapshotFraction estimates the part of that download that has arrived.
	SnapshotFraction float64
	// IsDiskFull says that fetching is paused for lack of space, and that nothing can be pruned.
	IsDiskFull bool
	// LagBlocks estimates the most blocks that a peer has and this node lacks.
	LagBlocks uint64
	// BacklogBlockBytes is the mean size of those blocks, or 0 if no peer has told it.
	BacklogBlockBytes uint64
	// LacksRelayRoute says that this tablet knows of a relay, and reaches none, not even through other tablets.
	LacksRelayRoute bool
	// AheadOfRelaysSince is zero unless this node only reads the dataset, and has blocks that its relays lack.
	AheadOfRelaysSince time.Time
	// AwaitedDevices may hold what a replaced disk has shown, and delay its readiness. IsWaitingForRelays says that one is a relay.
	AwaitedDevices     []string
	IsWaitingForRelays bool
	// BlocksBelowMark is how many fewer blocks a replaced disk has than it had shown and shared.
	BlocksBelowMark uint64
	Peers           []PeerStatus
	Missing         []MissingStatus
	// AbandonedBlocks counts the missing blocks that no peer has offered for a long time.
	AbandonedBlocks uint64
}

// PeerStatus describes one session.
type PeerStatus struct {
	Peer
	// HasAnnounced is false until the peer has accepted the session and told its heads.
	HasAnnounced bool
	// State is that of the peer's last announcement.
	State       State
	Relation    Relation
	RoundTrip   time.Duration
	LastContact time.Time
	// Of this node's merged blocks, the peer had SharedCount and lacked LagBlocks at its last announcement. Both are estimates.
	SharedCount, LagBlocks uint64
	UnreplicatedBlocks     uint64
	// HasHoleAnswer says that the peer has answered whether it has the state that a rebuild of the index would discard.
	HasHoleAnswer bool
	// These are the evidence for Replica.CanRebuild.
	isReady, hasMergedHoles bool
	mergedHoleHeads         []block.Ref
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
	status := Status{Counters: r.Counters(), SnapshotBytes: r.snapshotFiles.savedBytes.Load()}
	status.SnapshotFraction = float64(r.snapshotFiles.permille.Load()) / wire.MaxPermille
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status.IsSnapshotSuspended = status.SnapshotBytes > 0 && !r.isDownloading() && !r.snapshotClient.AwaitsSender(r.nextCheck)
	status.IsInstallingSnapshot = r.snapshotClient.GetStep() == download.StepInstalling
	if layers := r.layerClient.GetStatus(); layers.SavedBytes > 0 && (layers.IsActive || status.SnapshotBytes == 0) {
		status.SnapshotBytes, status.SnapshotFraction = layers.SavedBytes, float64(layers.ReceivedBytes)/float64(max(1, layers.TotalBytes))
		status.IsSnapshotSuspended, status.IsInstallingSnapshot = !layers.IsActive, layers.IsInstalling
	}
	status.AwaitedDevices, status.BlocksBelowMark = r.readiness.machine.ListAwaited(), r.readiness.machine.CountBelowMark(view.BlockCount)
	status.IsWaitingForRelays = slices.ContainsFunc(status.AwaitedDevices, r.devices.table.IsRelay)
	status.IsDiskFull, status.AheadOfRelaysSince = r.space.isFull, r.surplus.since
	status.LagBlocks = r.countLagBlocks(view)
	for _, s := range r.sessions {
		status.Peers = append(status.Peers, s.describePeer(view))
		if s.fetch.Phase() != schedule.PhaseIdle && !s.hasMergedLatest(view) {
			status.BacklogBlockBytes = max(status.BacklogBlockBytes, s.offer.latest.BacklogBlockBytes)
		}
	}
	_, knowsRelay := r.devices.table.FindOtherRelay()
	status.LacksRelayRoute = knowsRelay && !r.tree.ReachesRelay() && !r.hasRelaySession()
	if view.MissingCount > 0 {
		missing := r.store.Tips().Missing
		status.AbandonedBlocks = min(r.abandonedCount.Load(), uint64(len(missing)))
		for _, entry := range missing[:min(len(missing), maxMissing)] {
			record := r.gaps.records[entry.Ref()]
			status.Missing = append(status.Missing, MissingStatus{entry.Hash, entry.Since, record.attempts, record.reportedBy})
		}
	}
	return status
}

func (r *Replica) hasRelaySession() bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.peer.IsRelay && s.offer.hasAnnouncement })
}

// HasIndirectRelayRoute reports whether this tablet reaches a relay, and only through other tablets.
func (r *Replica) HasIndirectRelayRoute() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.config.IsRelay && r.tree.ReachesRelay() && !r.hasRelaySession()
}

func (s *Session) describePeer(view *store.View) PeerStatus {
	sharedCount := s.countSharedBlocks(view)
	return PeerStatus{
		Peer: s.peer, HasAnnounced: s.hasAnnounced(), State: s.offer.latest.State, Relation: s.fetch.Relation, RoundTrip: s.edge.GetRoundTrip(), LastContact: s.getLastReceived(),
		SharedCount: sharedCount, LagBlocks: view.BlockCount - sharedCount, UnreplicatedBlocks: s.countUnsentBlocks(view) + s.offer.latest.SalvagedBlocks,
		HasHoleAnswer: s.holeQuery.hasAnswer, isReady: s.isPeerReady(), hasMergedHoles: s.hasMergedHoles(view), mergedHoleHeads: s.holeQuery.mergedHeads,
	}
}
