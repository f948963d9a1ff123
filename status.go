package dagkv

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/nodestatus"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
	"github.com/norvane/dagkv/internal/topology"
	"github.com/norvane/dagkv/internal/transport"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// maxMissingDetails limits Status.Missing.
	maxMissingDetails = 100
	maxDepartedPeers  = 4096
)

// datasetCommands matches the commands in a Health that act on one dataset.
var datasetCommands = regexp.MustCompile(`dagkv (acknowledge-loss|drop-staged|export( --staged)?|force-ready)`)

// departedPeer is a peer at the end of its last connection. sharedCount is how many of this node's blocks it had.
type departedPeer struct {
	status      PeerStatus
	sharedCount uint64
}

// Status describes the node. It answers in every state, and reads nothing from disk.
func (n *Node) Status() Status {
	run := n.gate.GetRun()
	if errors.Is(context.Cause(run.Running), ErrUnknownDataset) {
		return n.describeLeftDataset()
	}
	// In this order, a download that has ended shows its installation.
	counters, sync := getCounters(run), run.Replica.Status(maxMissingDetails)
	view := run.Store.View()
	digest := view.Digest()
	status := Status{
		Name: n.credentials.Name, Role: string(n.credentials.Role), State: State(run.Replica.State().String()),
		CertificateExpiryTime: n.CertificateExpiryTime().UTC(),
		HeadCount:             len(view.Heads), HeadsDigest: hex.EncodeToString(digest[:]),
		MergedBlocks: view.BlockCount, StagedBlocks: view.StagedCount, MissingBlocks: uint64(view.MissingCount),
		UnreplicatedBlocks: view.Replication.UnreplicatedCount, LagBlocks: sync.LagBlocks,
		WaitingForRelays: sync.IsWaitingForRelays,
		DamagedBlocks:    run.Store.CountDamaged() + run.Store.CountDamagedLayers(), PrunedBlocks: view.CountUnstored(),
		Format1Blocks:     view.CountDotless(),
		HistoryIncomplete: view.CountUnstored() > 0,
		SnapshotBytes:     sync.SnapshotBytes, SnapshotSuspended: sync.IsSnapshotSuspended, SnapshotInstalling: sync.IsInstallingSnapshot,
		Counters: counters,
		Peers:    n.describePeers(sync.Peers, view.BlockCount), Missing: []MissingBlock{},
	}
	if n.credentials.Role != identity.RoleRelay {
		status.UnconfirmedBlocks = countUnconfirmedBlocks(run, &view.Replication)
	}
	download, upload := run.Replica.GetBacklogs(time.Now())
	status.LagBytes, status.LagSeconds = download.ByteCount, download.Age.Round(time.Millisecond).Seconds()
	status.UnreplicatedBytes, status.UnreplicatedSeconds = upload.ByteCount, upload.Age.Round(time.Millisecond).Seconds()
	status.AwaitedDevices, status.UnrecoveredBlocks = append([]string{}, sync.AwaitedDevices...), sync.BlocksBelowMark
	status.AheadOfRelaysSince = sync.AheadOfRelaysSince.UTC()
	status.Revoked = n.isRevoked(n.credentials.Name)
	status.SyncMode, status.PacketsPerMinute = n.getDatasetSyncMode(), n.overlay.CountRecentPackets()
	if mesh := n.mesh.Load(); mesh != nil {
		status.Counters.BytesReceived, status.Counters.BytesSent = mesh.ByteCounts()
	}
	status.ReplicatedBlocks = view.BlockCount - min(view.BlockCount, view.End-view.Replication.ReplicatedEnd)
	if errors.Is(context.Cause(run.Running), instance.ErrRebuilding) {
		status.State = StateRecovering
	}
	status.DiskFull, status.DiskAvailableBytes = sync.IsDiskFull, run.Store.GetSpace().AvailableBytes
	if status.DiskAvailableBytes == store.UnlimitedBytes {
		status.DiskAvailableBytes = -1
	}
	forecast := run.Replica.GetDiskForecast()
	status.DiskDaysLeft, status.DiskFilling = forecast.DaysLeft, forecast.IsFilling
	attachments := run.Attachments.GetStatus()
	status.UnreplicatedAttachmentBytes, status.PinnedAttachmentBytes = attachments.UnreplicatedBytes, attachments.PinnedBytes
	status.DamagedAttachments, status.AttachmentsRefused = attachments.DamagedCount, attachments.IsDiskFull
	status.MissingAttachments, status.LostAttachments = attachments.MissingCount, attachments.LostCount
	status.ErasureOverdue = run.Replica.IsErasureOverdue(time.Now()) || attachments.IsErasureOverdue || n.hasOverdueMembers.Load()
	loss := run.Store.GetLoss()
	status.AbandonedBlocks, status.LostBlocks, status.ReissuedBlocks = sync.AbandonedBlocks, loss.LostCount, loss.ReissuedCount
	status.IndexDamaged = run.Store.HasDamagedIndex()
	if view.End > 0 {
		status.Dataset = BlockID(view.Genesis.String())
	}
	if err := cmp.Or(run.Store.WriteError(), run.Store.GetMigrationError()); err != nil {
		status.StorageError = err.Error()
	}
	for _, missing := range sync.Missing {
		lastError := "no connected peer can read it"
		if missing.ReportedBy != "" {
			lastError = missing.ReportedBy + " has the block and could not read it"
		}
		status.Missing = append(status.Missing, MissingBlock{
			Block: BlockID(missing.Hash.String()), Since: missing.Since.UTC(),
			Attempts: missing.Attempts, LastError: lastError, AnnouncedBy: missing.ReportedBy,
		})
	}
	n.healthTimers.UpdateStatus(&status, sync.LacksRelayRoute, time.Now())
	status.Health = DeriveHealth(status, time.Now())
	if n.name != DefaultDataset {
		flag := "$0 --dataset " + n.name
		status.Health.Message, status.Health.Action = datasetCommands.ReplaceAllString(status.Health.Message, flag), datasetCommands.ReplaceAllString(status.Health.Action, flag)
	}
	switch rights := n.statements.Set.GetRights(n.describeSelf(), n.name); {
	case status.Health.Severity != SeverityError && !rights.MayConnect() && n.credentials.Role == identity.RoleRelay:
		status.Health.Action = "The dataset's descriptor does not name this relay, which keeps the dataset since it may have the only copy of writes. " +
			"Repeat dagkv fleet dataset with this relay among the others; it erases the dataset when a later descriptor omits it."
	case status.Health.Severity != SeverityError && !rights.MayConnect():
		status.Health.Action = "This device has no grant for the dataset, and keeps it since it may have the only copy of writes. " +
			"Grant it write access until it is current; it erases the dataset when that grant ends."
	case rights.IsLeavingReader && status.Health.Code == HealthUploadOnly:
		status.Health.Action = "This device is leaving the dataset, and keeps it until the relays have all its blocks and attachments. " +
			"If that lasts while they are running, it may have the last copy: grant it write access until it is current."
	case rights.IsLeaving() && (status.Health.Code == HealthUploadOnly || status.Health.Code == HealthCurrent):
		status.Health.Action = "This device is leaving the dataset, which waits until two relays have its writes, or the only one. " +
			"If that lasts, start the dataset's other relays, or revoke those that are gone for good."
	}
	n.estimateCatchUp(&status, sync.SnapshotFraction, sync.BacklogBlockBytes)
	return status
}

// describeClosedDataset returns the status of a dataset without a store, except for its health.
func (n *Node) describeClosedDataset(state State) Status {
	return Status{
		Name: n.credentials.Name, Role: string(n.credentials.Role), State: state, SyncMode: n.GetSyncMode(),
		CertificateExpiryTime: n.CertificateExpiryTime().UTC(), Revoked: n.isRevoked(n.credentials.Name),
		AwaitedDevices: []string{}, Peers: []PeerStatus{}, Missing: []MissingBlock{}, SecondsLeft: -1, DiskAvailableBytes: -1, DiskDaysLeft: -1,
	}
}

// describeFailedOpen returns the status of a dataset whose store cannot be opened.
func (n *Node) describeFailedOpen(err error) Status {
	status := n.describeClosedDataset(StateRecovering)
	status.StorageError = err.Error()
	status.Health = DeriveHealth(status, time.Now())
	return status
}

// describeLeftDataset returns the status of a Node whose dataset the device has erased.
func (n *Node) describeLeftDataset() Status {
	status := n.describeClosedDataset(StateJoining)
	status.Health = Health{Code: HealthLeft, Severity: SeverityWarning, Message: fmt.Sprintf("this device has left the dataset %q, and has erased it", n.name),
		Action: "Use one of the datasets that the device holds."}
	if status.Revoked {
		status.Health = DeriveHealth(status, time.Now())
	}
	return status
}

// getCounters returns the counters of this run and the earlier ones, without the bytes.
func getCounters(run *instance.Run) Counters {
	total, own := run.EarlierCounters, run.Replica.Counters()
	total.BlocksReceived += own.BlocksReceived
	total.BlocksDuplicate += own.BlocksDuplicate
	total.BlocksMerged += run.Store.MergedCount()
	total.WalksStarted += own.WalksStarted
	total.SourceChanges += own.SourceChanges
	total.SnapshotsInstalled += own.SnapshotsInstalled
	total.BlocksSkipped += own.BlocksSkipped
	total.StagedBlocksSkipped += own.StagedBlocksSkipped
	return total
}

func (n *Node) describePeers(sessions []syncer.PeerStatus, mergedCount uint64) []PeerStatus {
	peers := []PeerStatus{}
	for _, session := range sessions {
		value, _ := n.links.Load(session.Name)
		// Before the first announcement the lag is unknown, and a TLS 1.3 client does not even know whether it is refused.
		if link, found := value.(*overlay.Link); found && session.HasAnnounced {
			peer := describePeer(session, link)
			peer.Connected, peer.Relation, peer.State = true, session.Relation.String(), State(session.State.String())
			peers = append(peers, peer)
		}
	}
	var failures []topology.Failure
	if mesh := n.mesh.Load(); mesh != nil {
		failures = mesh.ListFailures()
	}
	for _, failure := range failures {
		departed, hasDeparted := n.departedPeers.Peek(failure.Name)
		peer := departed.status
		if hasDeparted {
			peer.LagBlocks = mergedCount - min(mergedCount, departed.sharedCount)
		}
		peer.Name, peer.Address, peer.Direction = failure.Name, failure.Address, nodestatus.DescribeDirection(!failure.IsInbound)
		peer.LastError, peer.Refusal = failure.Error.Error(), classifyRefusal(failure.Error)
		peers = append(peers, peer)
	}
	slices.SortFunc(peers, func(a, b PeerStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return peers
}

func describePeer(session syncer.PeerStatus, link *overlay.Link) PeerStatus {
	peer := PeerStatus{
		Name: session.Name, Role: string(link.PeerRole()), Address: link.Address(), Direction: nodestatus.DescribeDirection(link.IsOutbound()),
		RoundTripMilliseconds: float64(session.RoundTrip.Microseconds()) / 1000,
		LagBlocks:             session.LagBlocks, UnreplicatedBlocks: session.UnreplicatedBlocks, LastContact: session.LastContact.UTC(),
	}
	peer.CongestionControl, peer.ReadOnly = link.CongestionControl(), link.IsReadOnly()
	peer.BytesReceived, peer.BytesSent = link.ByteCounts()
	return peer
}

func classifyRefusal(err error) Refusal {
	_, isPeerCertificate := errors.AsType[*transport.CertificateError](err)
	switch {
	case isPeerCertificate:
		return RefusalPeerCertificate
	case errors.Is(err, transport.ErrRejected):
		return RefusalOwnCertificate
	case errors.Is(err, transport.ErrProtocolMismatch), errors.Is(err, wire.ErrRevisionMismatch):
		return RefusalProtocol
	case errors.Is(err, transport.ErrNotDagkv):
		return RefusalNotDagkv
	case errors.Is(err, transport.ErrProxyRefused), errors.Is(err, transport.ErrInvalidRoute):
		return RefusalProxy
	case errors.Is(err, syncer.ErrOtherDataset):
		return RefusalDataset
	case errors.Is(err, overlay.ErrNoGrant):
		return RefusalGrant
	}
	return ""
}
