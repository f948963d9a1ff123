package nodestatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/readiness"
)

// HealthCode is a stable name for the condition of a node.
type HealthCode string

// The health codes, from the highest rank to the lowest. A node reports the
// first one that applies, so that a root cause hides its consequences.
const (
	HealthRevoked       HealthCode = "revoked"
	HealthLeft          HealthCode = "left" // The device's access to the dataset has ended.
	HealthStorageError  HealthCode = "storage_error"
	HealthJoining       HealthCode = "joining"
	HealthRecovering    HealthCode = "recovering"
	HealthDamagedBlocks HealthCode = "damaged_blocks"
	HealthLostWrites    HealthCode = "lost_writes"
	HealthSyncOff       HealthCode = "sync_off"
	HealthOffline       HealthCode = "offline"
	HealthReconnecting  HealthCode = "reconnecting"
	HealthUploadOnly    HealthCode = "upload_only"
	HealthMissingBlocks HealthCode = "missing_blocks"
	HealthNoRelay       HealthCode = "no_relay"
	HealthAheadOfRelays HealthCode = "ahead_of_relays"
	HealthCatchingUp    HealthCode = "catching_up"
	HealthUploading     HealthCode = "uploading"
	HealthCurrent       HealthCode = "current"
)

// Severity says whether a health code needs an operator.
type Severity string

// The severities. SeverityInfo ends without intervention: the condition passes, or becomes a SeverityWarning.
const (
	SeverityOK      Severity = "ok"
	SeverityInfo    Severity = "info"
	SeverityWarning Severity = "warning"
	SeverityError   Severity = "error"
)

// HealthGracePeriod keeps routine cellular drops below SeverityWarning.
const HealthGracePeriod = 30 * time.Second

// Health says whether a node is current and, if not, why and what to do.
// Programs match Code; the wording of Message and Action may change.
type Health struct {
	Code     HealthCode `json:"code"`
	Severity Severity   `json:"severity"`
	Message  string     `json:"message"`
	// Action is empty when the operator has nothing to do.
	Action string `json:"action,omitempty"`
}

// DeriveHealth computes the Health of status at the time now. It ignores status.Health.
func DeriveHealth(status Status, now time.Time) Health {
	health := deriveSyncHealth(status, now)
	if stalled := time.Duration(status.StalledSeconds) * time.Second; health.Severity == SeverityInfo && stalled >= stallTimeout {
		health.Severity, health.Action = SeverityWarning, stallAction
		health.Message += "; the transfer has made no progress for " + stalled.String()
	}
	return addStorageWarnings(health, status)
}

// IsInSyncWithPeers reports whether the health is HealthCurrent, or would be if the connected tablets had a route to a relay, and the attachments were uploaded.
func (s Status) IsInSyncWithPeers() bool {
	if s.Health.Code != HealthNoRelay && (s.Health.Code != HealthUploading || s.UnreplicatedAttachmentBytes == 0) {
		return s.Health.Code == HealthCurrent
	}
	s.NoRelaySince, s.UnreplicatedAttachmentBytes = time.Time{}, 0
	return deriveSyncHealth(s, time.Now()).Code == HealthCurrent
}

func deriveSyncHealth(status Status, now time.Time) Health {
	peers := summarizePeers(status.Peers)
	download := makeBacklog(status.LagBlocks, status.LagBytes, status.LagSeconds)
	upload := makeBacklog(status.UnreplicatedBlocks, status.UnreplicatedBytes, status.UnreplicatedSeconds)
	switch {
	case status.Revoked:
		return deriveRevokedHealth(status)
	case status.IndexDamaged:
		action := "Check the disk, and replace it if this repeats."
		if status.PrunedBlocks > 0 {
			action = "Connect a peer that has caught up, which a pruned node needs for the rebuild. " + action
		}
		if status.DiskFull || status.PrunedBlocks > 0 && status.UnreplicatedBlocks > 0 {
			action = "Free space on the disk if it is low, since the rebuild waits for room. " + action
		}
		return Health{HealthStorageError, SeverityError, status.StorageError, action}
	case status.StorageError != "":
		return Health{HealthStorageError, SeverityError, "writes fail: " + status.StorageError,
			"Free space in the data directory, or replace the disk."}
	case status.DiskFull:
		return Health{HealthStorageError, SeverityError,
			fmt.Sprintf("the disk is nearly full (%.1f MB free) and nothing more can be pruned, so this node fetches no blocks", float64(status.DiskAvailableBytes)/1e6),
			"Free space on the disk, delete keys that are not needed, or set --retention-bytes on a node that keeps all history. The node then resumes by itself."}
	case status.State != StateReady:
		return deriveStartupHealth(status, peers, now)
	case status.DamagedBlocks > 0:
		return Health{HealthDamagedBlocks, SeverityWarning,
			FormatCount(status.DamagedBlocks, "stored block") + " failed a checksum and will be fetched again",
			"Keep a peer connected, and check the disk."}
	case status.LostBlocks > 0:
		return Health{HealthLostWrites, SeverityWarning,
			fmt.Sprintf("damage to this disk has destroyed at least %s that no peer in reach had, and the node has restored %s",
				FormatCount(status.LostBlocks, "write"), FormatCount(status.ReissuedBlocks, "later write")),
			"Check this device's recent entries and its disk, and then run dagkv acknowledge-loss."}
	case status.SyncMode == SyncOff:
		return Health{HealthSyncOff, SeverityWarning, "sync is off, so reads may be stale" + describeWaitingWrites(status), syncModeAction}
	case peers.connectedCount == 0:
		return deriveOfflineHealth(status, peers, now)
	case status.SyncMode == SyncUploadOnly:
		return Health{HealthUploadOnly, SeverityWarning, "downloads are off, so reads may be stale" + describeWaitingWrites(status), syncModeAction}
	case hasStalledBlock(status, now):
		return Health{HealthMissingBlocks, SeverityWarning, describeOldestMissingBlock(status, now), missingBlockAction}
	case !status.NoRelaySince.IsZero():
		return deriveNoRelayHealth(status, peers, now)
	case !status.AheadOfRelaysSince.IsZero() && now.Sub(status.AheadOfRelaysSince) >= HealthGracePeriod:
		return Health{HealthAheadOfRelays, SeverityWarning, "this device shows writes that its relays lack, and cannot send them, since it may only read the dataset",
			"Connect the device that made them, or a relay that has them. If those are lost, grant this device write access until it is current."}
	case status.SnapshotBytes > 0 && !status.SnapshotSuspended:
		return Health{HealthCatchingUp, SeverityInfo, describeSnapshot(status), ""}
	case !download.IsInFlight() || status.MissingBlocks+status.StagedBlocks > 0 && !isAbandoned(status):
		return Health{HealthCatchingUp, SeverityInfo, fmt.Sprintf("about %s behind%s, %d waiting for earlier ones, %d missing",
			FormatCount(status.LagBlocks, "block"), describeBacklog(download), status.StagedBlocks, status.MissingBlocks), ""}
	case status.UnreplicatedBlocks > 0 && peers.readerCount == peers.connectedCount:
		return Health{HealthCurrent, SeverityOK, "in sync with " + FormatCount(peers.readerCount, "peer") + "; " + describeUnreplicatedBlocks(status) +
			", since a peer that only reads is no copy", ""}
	case !upload.IsInFlight():
		return Health{HealthUploading, SeverityInfo, describeUnreplicatedBlocks(status) + describeBacklog(upload) + describeAttachments(status), ""}
	case status.UnreplicatedAttachmentBytes > 0 && status.Role != string(identity.RoleRelay) && peers.hasRelay:
		return Health{HealthUploading, SeverityInfo, strings.TrimPrefix(describeAttachments(status), "; "), ""}
	}
	message := "in sync with " + FormatCount(peers.connectedCount, "peer")
	if inFlightCount := status.LagBlocks + status.UnreplicatedBlocks; inFlightCount > 0 {
		message += ", except for " + FormatCount(inFlightCount, "block") + " in flight"
	}
	if isAbandoned(status) {
		message += "; no peer offers the earlier writes that " + FormatCount(status.StagedBlocks, "received block") + " must wait for (dagkv export --staged, dagkv drop-staged)"
	}
	if status.Role == string(identity.RoleRelay) && status.PrunedBlocks > 0 {
		message += "; this relay has every value, but its history lacks " + FormatCount(status.PrunedBlocks, "block")
	}
	return Health{HealthCurrent, SeverityOK, message + describeAttachments(status), ""}
}

const (
	missingBlockAction = "Connect a peer that holds the block, or run dagkv verify on the peer that announced it. " +
		"If no copy is left, dagkv export --staged saves the writes that wait for it."
	replacedDiskAction = "Reconnect those devices, or revoke the ones that are gone for good (dagkv fleet revoke). " + newDeviceAction
	newDeviceAction    = "Or else enrol this device under a new name, or run dagkv force-ready to serve possibly older data."
	connectivityAction = "Check the network and the --peer addresses."
	syncModeAction     = "Set the sync mode to full."
	stallAction        = "Try another network, and check the peers' health. A path that drops large packets causes this; lower the MTU of this device or its VPN."
)

// refusalActions replace connectivityAction when a dialled peer was reached and the connection was refused.
var refusalActions = map[Refusal]string{
	RefusalOwnCertificate:  "Check this device's credentials: enrol it again if they have expired, and under a new name if it is revoked.",
	RefusalPeerCertificate: "Check that the peer's credentials are valid and from the same fleet as this device's, and check this device's clock.",
	RefusalProtocol:        "Upgrade the older of the two nodes.",
	RefusalNotDagkv:        "If this network has a captive portal, sign in. Otherwise check the --peer address, which must be wss://HOST/PATH behind an HTTPS reverse proxy.",
	RefusalProxy: "Check the proxy's URL and credentials, and that it allows this device to reach the peer's port. " +
		"If it allows only port 443, use a wss:// peer. If its certificate is refused, check this device's clock and trusted roots.",
	RefusalGrant: "Compare the device's grant and the dataset's relays with the fleet directory, and repeat dagkv fleet grant or dagkv fleet dataset.",
	RefusalDataset: "dagkv init must run on one node only. On the node that should join, export what must be kept, and start with an empty directory. " +
		"If dagkv fleet dataset has created this dataset again after a change of CA, keep the nodes that have its data, and repeat that command with --genesis.",
}

type peerSummary struct {
	// readerCount is the part of connectedCount that may only read.
	connectedCount, readerCount uint64
	hasRelay                    bool
	// joiningCount and recoveringCount are the parts of connectedCount in those states.
	joiningCount, recoveringCount uint64
	// lastContact is the latest time at which a peer is known to have been connected.
	lastContact time.Time
	// errorSuffix describes one failed connection, for the end of a message.
	errorSuffix string
	// refusalAction is set if that connection was refused.
	refusalAction string
}

func summarizePeers(peers []PeerStatus) peerSummary {
	var summary peerSummary
	for i := range peers {
		peer := &peers[i]
		// A refused inbound peer is that peer's problem.
		action := ""
		if peer.Direction != DescribeDirection(false) {
			action = refusalActions[peer.Refusal]
		}
		if peer.Connected {
			summary.hasRelay = summary.hasRelay || peer.Role == string(identity.RoleRelay)
			if summary.connectedCount++; peer.ReadOnly {
				summary.readerCount++
			}
			switch peer.State {
			case StateJoining:
				summary.joiningCount++
			case StateRecovering:
				summary.recoveringCount++
			case StateReady:
			}
		} else if peer.LastError != "" && (summary.errorSuffix == "" || summary.refusalAction == "" && action != "") {
			summary.errorSuffix, summary.refusalAction = fmt.Sprintf(" (%s: %s)", peer.Address, peer.LastError), action
		}
		summary.lastContact = slices.MaxFunc([]time.Time{summary.lastContact, peer.LastContact, peer.DisconnectTime}, time.Time.Compare)
	}
	return summary
}

func deriveStartupHealth(status Status, peers peerSummary, now time.Time) Health {
	health := Health{Code: HealthJoining, Severity: SeverityWarning, Message: "a new replica serves no data until it has caught up; "}
	offlineAction := connectivityAction + " On the first node of a fleet, run dagkv init before dagkv serve."
	if status.State == StateRecovering {
		health.Code, health.Message = HealthRecovering, "a restored replica serves no data until it has caught up; "
		offlineAction = connectivityAction + " To serve possibly older data, run dagkv force-ready."
	}
	switch {
	case status.SyncMode == SyncOff || status.SyncMode == SyncUploadOnly:
		health.Message += "the sync mode is " + string(status.SyncMode) + ", which downloads nothing"
		health.Action = syncModeAction
	case peers.connectedCount == 0:
		health.Message += "no peer is connected" + peers.errorSuffix
		health.Action = cmp.Or(peers.refusalAction, offlineAction)
		if len(status.AwaitedDevices) > 0 {
			health.Message += "; " + describeAwaitedDevices(status)
		}
	case hasStalledBlock(status, now):
		health.Message += describeOldestMissingBlock(status, now)
		health.Action = missingBlockAction
		if len(status.AwaitedDevices) > 0 {
			health.Message += "; " + describeAwaitedDevices(status)
			health.Action += " " + replacedDiskAction
		}
	case status.SnapshotBytes > 0 && !status.SnapshotSuspended:
		health.Severity = SeverityInfo
		health.Message += describeSnapshot(status)
	case len(status.AwaitedDevices) > 0:
		health.Message += describeAwaitedDevices(status)
		health.Action = replacedDiskAction
	case status.UnrecoveredBlocks > 0 && makeBacklog(status.LagBlocks, status.LagBytes, status.LagSeconds) == readiness.Backlog{}:
		health.Message += "it lacks " + FormatCount(status.UnrecoveredBlocks, "block") + " that this device had shown, and no peer in reach has more"
		health.Action = "Reconnect the devices that it last synced with. " + newDeviceAction
	case status.MergedBlocks+status.StagedBlocks+status.LagBlocks == 0:
		health.Message += "no connected peer has a dataset"
		health.Action = "Connect a peer that has the fleet's data. If the fleet is new, stop one node, and run dagkv init on its directory."
	case status.LagBlocks == 0 && status.State == StateRecovering && peers.joiningCount == peers.connectedCount:
		health.Message += "every connected peer is new, and so cannot show that it is current"
		health.Action = "Reconnect a device that it has synced with. To serve possibly older data, run dagkv force-ready."
	case status.LagBlocks == 0 && status.State == StateJoining && peers.joiningCount+peers.recoveringCount == peers.connectedCount:
		health.Message += "no connected peer has caught up itself"
		health.Action = "Connect a peer that is ready, or follow the advice of dagkv status on a connected peer."
	default:
		health.Severity = SeverityInfo
		health.Message += "about " + FormatCount(status.LagBlocks, "block") + " behind"
	}
	return health
}

func describeAwaitedDevices(status Status) string {
	const maxNameCount = 10
	names := strings.Join(status.AwaitedDevices[:min(len(status.AwaitedDevices), maxNameCount)], ", ")
	if count := len(status.AwaitedDevices) - maxNameCount; count > 0 {
		names += fmt.Sprintf(" and %d more", count)
	}
	return "this device has served data before, and waits for " + names + ", which may hold what it has shown"
}

func makeBacklog(blockCount uint64, byteCount int64, seconds float64) readiness.Backlog {
	return readiness.Backlog{BlockCount: blockCount, ByteCount: byteCount, Age: time.Duration(seconds * float64(time.Second))}
}

// describeBacklog names the size and the age of backlog, each only if it is past its bound.
func describeBacklog(backlog readiness.Backlog) (text string) {
	if backlog.ByteCount > readiness.MaxInFlightBytes {
		text += fmt.Sprintf(" (up to %.1f MB)", float64(backlog.ByteCount)/1e6)
	}
	if backlog.Age > readiness.MaxInFlightAge {
		text += " for " + backlog.Age.Round(time.Second).String()
	}
	return text
}

func deriveOfflineHealth(status Status, peers peerSummary, now time.Time) Health {
	message := "no peer is connected" + peers.errorSuffix + ", so reads may be stale" + describeWaitingWrites(status)
	if peers.refusalAction == "" && now.Sub(peers.lastContact) < HealthGracePeriod {
		return Health{HealthReconnecting, SeverityInfo, message, ""}
	}
	return Health{HealthOffline, SeverityWarning, message, cmp.Or(peers.refusalAction, connectivityAction)}
}

func deriveNoRelayHealth(status Status, peers peerSummary, now time.Time) Health {
	message := "only tablets are in reach, and none has a route to a relay" + peers.errorSuffix + ", so reads may be stale"
	if status.UnconfirmedBlocks > 0 {
		message += "; no relay has confirmed " + FormatCount(status.UnconfirmedBlocks, "local write")
	}
	message += describeWaitingWrites(status)
	if now.Sub(status.NoRelaySince) < HealthGracePeriod {
		return Health{HealthNoRelay, SeverityInfo, message, ""}
	}
	return Health{HealthNoRelay, SeverityWarning, message, cmp.Or(peers.refusalAction, connectivityAction)}
}

func deriveRevokedHealth(status Status) Health {
	// No peer answers a revoked device, so it cannot learn whether the fleet has the writes that it holds for other devices.
	content := "writes of other devices"
	if unsentCount := max(status.UnreplicatedBlocks, status.UnconfirmedBlocks); unsentCount > 0 {
		content = FormatCount(unsentCount, "write") + ", and of " + content
	}
	if status.PinnedAttachmentBytes > 0 {
		content = "attachments, of " + content
	}
	return Health{HealthRevoked, SeverityError, "the fleet has revoked this device, so its peers refuse it; it may have the only copy of " + content,
		"Keep its data directory. Enrol it under a new name and restart it with the same directory, which uploads those writes, or save them with dagkv export."}
}

func hasStalledBlock(status Status, now time.Time) bool {
	return len(status.Missing) > 0 && now.Sub(status.Missing[0].Since) >= HealthGracePeriod && !isAbandoned(status)
}

// isAbandoned reports whether the staged blocks wait only for blocks that no peer offers.
func isAbandoned(status Status) bool {
	return status.MissingBlocks > 0 && status.AbandonedBlocks >= status.MissingBlocks
}

func describeOldestMissingBlock(status Status, now time.Time) string {
	oldest := status.Missing[0]
	return fmt.Sprintf("%s missing, %d waiting for them; %s has been unavailable for %s (last error: %s)",
		FormatCount(status.MissingBlocks, "block"), status.StagedBlocks, oldest.Block, now.Sub(oldest.Since).Round(time.Second), oldest.LastError)
}

func describeSnapshot(status Status) string {
	megabytes := float64(status.SnapshotBytes) / 1e6
	if status.SnapshotInstalling {
		return fmt.Sprintf("installing a snapshot of %.1f MB", megabytes)
	}
	return fmt.Sprintf("downloading a snapshot instead of about %s, %.1f MB received", FormatCount(status.LagBlocks, "block"), megabytes)
}

// describeWaitingWrites returns the end of a message, or "" without unreplicated writes.
func describeWaitingWrites(status Status) string {
	if status.UnreplicatedBlocks == 0 {
		return describeAttachments(status)
	}
	return "; " + describeUnreplicatedBlocks(status) + describeAttachments(status)
}

// describeAttachments returns the end of a message, or "" without pinned attachments.
func describeAttachments(status Status) string {
	format := func(byteCount int64) string {
		return fmt.Sprintf("; %.1f MB of attachments", max(0.1, float64(byteCount)/1e6))
	}
	switch {
	case status.UnreplicatedAttachmentBytes > 0:
		return format(status.UnreplicatedAttachmentBytes) + " not yet replicated"
	case status.PinnedAttachmentBytes > 0:
		return format(status.PinnedAttachmentBytes) + " on only one relay"
	}
	return ""
}

func describeUnreplicatedBlocks(status Status) string {
	return FormatCount(status.UnreplicatedBlocks, "local write") + " not yet replicated"
}

// FormatCount returns count with noun in the singular or the plural.
func FormatCount(count uint64, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
