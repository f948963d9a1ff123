// Package nodestatus has the status of a node and of the devices of a fleet, and derives their health from it.
package nodestatus

import (
	"time"

	"github.com/norvane/dagkv/internal/api"
)

// State says whether a node serves data.
type State string

// The states of a node.
const (
	StateJoining    State = "joining"
	StateRecovering State = "recovering"
	StateReady      State = "ready"
)

// Status describes a node. Its JSON form is the body of GET /v1/status.
type Status struct {
	Name  string `json:"name"`
	Role  string `json:"role"`
	State State  `json:"state"`
	// Health summarizes the other fields; see DeriveHealth.
	Health   Health   `json:"health"`
	SyncMode SyncMode `json:"sync_mode"`
	// PacketsPerMinute estimates the dials and the packets with data, in both directions, of the last minute.
	PacketsPerMinute uint64 `json:"packets_per_minute"`
	// CertificateExpiryTime is zero for a relay; see Node.CertificateExpiryTime.
	CertificateExpiryTime time.Time `json:"certificate_expiry_time,omitzero"`
	// Dataset is the CID of the genesis block. It is empty until the node has one.
	Dataset   api.BlockID `json:"dataset"`
	HeadCount int         `json:"head_count"`
	// HeadsDigest is equal on two nodes exactly when their merged histories are.
	HeadsDigest   string `json:"heads_digest"`
	MergedBlocks  uint64 `json:"merged_blocks"`
	StagedBlocks  uint64 `json:"staged_blocks"`
	MissingBlocks uint64 `json:"missing_blocks"`
	DamagedBlocks uint64 `json:"damaged_blocks"`
	// AbandonedBlocks counts those of MissingBlocks that have waited for 10 minutes, and that no connected peer has.
	AbandonedBlocks uint64 `json:"abandoned_blocks"`
	// LostBlocks is a lower bound of the blocks that damage destroyed here, and that no peer in reach had.
	// ReissuedBlocks counts the later local writes, which were written again. Node.AcknowledgeLoss resets both.
	LostBlocks     uint64 `json:"lost_blocks"`
	ReissuedBlocks uint64 `json:"reissued_blocks"`
	// Format1Blocks counts the merged blocks of the first release, which MergedBlocks omits. It omits those of a snapshot.
	Format1Blocks uint64 `json:"format_1_blocks,omitempty"`
	// PrunedBlocks counts the merged blocks that were pruned, or that a snapshot stood in for.
	PrunedBlocks uint64 `json:"pruned_blocks"`
	// HistoryIncomplete says that there are such blocks. The state is complete nonetheless, but ExportHistory fails.
	HistoryIncomplete bool `json:"history_incomplete"`
	// BehindHorizon is always false.
	//
	// Deprecated: A node catches up from any peer, whatever that has pruned.
	BehindHorizon bool `json:"behind_horizon"`
	// WaitingForRelays says that this device's disk was replaced, and that a relay that may hold what it had shown has not answered.
	WaitingForRelays bool `json:"waiting_for_relays"`
	// AwaitedDevices names those relays, and any tablet that the node waits for in the same way. No timeout ends that wait.
	AwaitedDevices []string `json:"awaited_devices"`
	// UnrecoveredBlocks is how many fewer blocks a replaced disk has than this device had shown and its peers held.
	UnrecoveredBlocks uint64 `json:"unrecovered_blocks"`
	// Revoked says that a peer has shown this device its revocation, signed by the fleet CA.
	Revoked bool `json:"revoked"`
	// SnapshotBytes is how much of a snapshot is on stable storage, or 0 if none is being downloaded.
	SnapshotBytes int64 `json:"snapshot_bytes"`
	// SnapshotSuspended says that no peer is continuing that download. A node that is current without it removes it after an hour.
	SnapshotSuspended bool `json:"snapshot_suspended"`
	// SnapshotInstalling says that the download is complete and is being joined with the local state.
	SnapshotInstalling bool `json:"snapshot_installing"`
	// UnreplicatedBlocks counts local writes that no peer is known to hold.
	UnreplicatedBlocks uint64 `json:"unreplicated_blocks"`
	// UnconfirmedBlocks counts local writes that no relay is known to hold, although another tablet may. It is 0 on a relay.
	UnconfirmedBlocks uint64 `json:"unconfirmed_blocks"`
	// UnreplicatedAttachmentBytes is the content of attachments that no relay is known to hold; on a relay, no other relay.
	// PinnedAttachmentBytes includes what only one relay holds, if the dataset has several. WaitUntilCurrent waits for all of that.
	UnreplicatedAttachmentBytes int64 `json:"unreplicated_attachment_bytes"`
	PinnedAttachmentBytes       int64 `json:"pinned_attachment_bytes"`
	// DamagedAttachments counts those that have failed a read, and are not yet fetched again.
	DamagedAttachments int `json:"damaged_attachments"`
	// MissingAttachments counts those that a value refers to and a relay does not have. It is 0 on a tablet.
	// LostAttachments counts those of them that have vanished from its disk, or that no peer has sent for 3 days.
	// That is 10 minutes for one from before the relay's set-up, restore or upgrade.
	MissingAttachments int `json:"missing_attachments"`
	LostAttachments    int `json:"lost_attachments"`
	// AttachmentsRefused says that a relay has had no room for an attachment in the last 30 s.
	AttachmentsRefused bool `json:"attachments_refused"`
	// NoRelaySince is when a tablet that knows of relays lost its last route to one, or started without it. It is zero while it has a route.
	NoRelaySince time.Time `json:"no_relay_since,omitzero"`
	// AheadOfRelaysSince is zero unless the device may only read the dataset, and has blocks that its relays lack.
	AheadOfRelaysSince time.Time `json:"ahead_of_relays_since,omitzero"`
	// StalledSeconds is how long the node has been connected without progress of the download or upload that it waits for.
	StalledSeconds float64 `json:"stalled_seconds"`
	// UnreplicatedBytes bounds the size of UnreplicatedBlocks, or is -1 if some predate this start. The oldest has waited UnreplicatedSeconds in this run.
	UnreplicatedBytes   int64   `json:"unreplicated_bytes"`
	UnreplicatedSeconds float64 `json:"unreplicated_seconds"`
	// ReplicatedBlocks counts the blocks that were merged before the oldest of those writes, or all merged blocks if there is none.
	ReplicatedBlocks uint64 `json:"replicated_blocks"`
	// LagBlocks estimates how many blocks the connected peers have and this node lacks.
	LagBlocks uint64 `json:"lag_blocks"`
	// LagBytes bounds their size, or is -1 until the node has caught up once on the connection that delivers them, and at the end of a large backlog.
	// LagSeconds is the age of the oldest announcement of a peer that the node has not merged.
	LagBytes   int64   `json:"lag_bytes"`
	LagSeconds float64 `json:"lag_seconds"`
	// Progress is the part of the present catch-up that is done, from 0 to 1. It covers the download, a snapshot and the upload.
	Progress float64 `json:"progress"`
	// SecondsLeft estimates the time until all three have ended. It is -1 while one of them has not progressed for long enough.
	SecondsLeft float64 `json:"seconds_left"`
	// IndexDamaged holds from a failed checksum of the index until the end of its rebuild.
	IndexDamaged bool `json:"index_damaged,omitempty"`
	// DiskAvailableBytes is the free space of the data directory's file system, or -1 if that reports none.
	DiskAvailableBytes int64 `json:"disk_available_bytes"`
	// DiskFull says that the node fetches no blocks, since its disk is nearly full and it can prune nothing more.
	DiskFull bool `json:"disk_full"`
	// DiskDaysLeft extrapolates a relay's growth of the last day to a full disk. It is -1 without an estimate.
	// DiskFilling says that under 14 days are left.
	DiskDaysLeft float64 `json:"disk_days_left"`
	DiskFilling  bool    `json:"disk_filling"`
	// ErasureOverdue says that the node still stores values that Options.RetentionAge should have removed.
	ErasureOverdue bool `json:"erasure_overdue"`
	// StorageError is the disk failure that currently blocks writes, if any.
	StorageError string       `json:"storage_error,omitempty"`
	Counters     Counters     `json:"counters"`
	Peers        []PeerStatus `json:"peers"`
	// Missing details at most 100 of the missing blocks, oldest first.
	Missing []MissingBlock `json:"missing"`
}

// Counters count events since the node was opened.
type Counters struct {
	BlocksReceived uint64 `json:"blocks_received"`
	// BlocksDuplicate counts received blocks that were already stored.
	BlocksDuplicate uint64 `json:"blocks_duplicate"`
	BlocksMerged    uint64 `json:"blocks_merged"`
	// WalksStarted counts the fetches that this node requested.
	WalksStarted       uint64 `json:"walks_started"`
	SnapshotsInstalled uint64 `json:"snapshots_installed"`
	// BlocksSkipped counts the blocks that those snapshots stood in for. BlocksMerged omits them.
	BlocksSkipped uint64 `json:"blocks_skipped"`
	// IndexRebuilds counts the rebuilds of a damaged index that have ended. BlocksMerged omits their merges.
	IndexRebuilds uint64 `json:"index_rebuilds"`
	// StagedBlocksSkipped counts those of BlocksSkipped that had been received and were staged.
	StagedBlocksSkipped uint64 `json:"staged_blocks_skipped"`
	// SourceChanges counts how often the node has taken another connection as its source.
	SourceChanges uint64 `json:"source_changes"`
	// BytesReceived and BytesSent count peer traffic, TLS overhead included.
	BytesReceived uint64 `json:"bytes_received"`
	BytesSent     uint64 `json:"bytes_sent"`
}

// PeerStatus describes a connected peer, or an address whose last connection failed.
type PeerStatus struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Address string `json:"address"`
	// Direction is "inbound" or "outbound".
	Direction string `json:"direction"`
	Connected bool   `json:"connected"`
	// State is empty unless the peer is connected.
	State State `json:"state,omitempty"`
	// ReadOnly says that the peer's grant lets it only read, so it never holds a copy for this node.
	ReadOnly bool `json:"read_only,omitempty"`
	// Relation is "source" (this node follows it), "subscriber" (it follows this node) or "standby".
	Relation              string  `json:"relation,omitempty"`
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	// CongestionControl is the TCP algorithm with which this node sends to the peer: "bbr" where
	// the kernel offers it. It is empty if the system does not say, as any but Linux and Android.
	CongestionControl string `json:"congestion_control,omitempty"`
	// LagBlocks estimates how many of this node's blocks the peer lacks. It keeps growing after a disconnect.
	LagBlocks          uint64    `json:"lag_blocks"`
	UnreplicatedBlocks uint64    `json:"unreplicated_blocks"`
	BytesReceived      uint64    `json:"bytes_received"`
	BytesSent          uint64    `json:"bytes_sent"`
	LastContact        time.Time `json:"last_contact,omitzero"`
	LastError          string    `json:"last_error"`
	// DisconnectTime is when the last connection ended. It is zero while the peer is connected, or if it never was.
	DisconnectTime time.Time `json:"disconnect_time,omitzero"`
	// Refusal is set when LastError is not a network failure, so that a retry alone cannot succeed.
	Refusal Refusal `json:"refusal,omitempty"`
}

// Refusal is a stable name for the reason why two nodes refuse to sync.
type Refusal string

// The refusals.
const (
	// RefusalOwnCertificate means that the peer rejected this device's certificate.
	RefusalOwnCertificate Refusal = "own_certificate"
	// RefusalPeerCertificate means that this node rejected the peer's certificate.
	RefusalPeerCertificate Refusal = "peer_certificate"
	RefusalProtocol        Refusal = "protocol"
	RefusalDataset         Refusal = "dataset"
	// RefusalGrant means that one of the two nodes has no grant for the dataset, or does not hold it.
	RefusalGrant Refusal = "grant"
	// RefusalNotDagkv means that another program answers at the address, such as a captive portal.
	RefusalNotDagkv Refusal = "not_dagkv"
	// RefusalProxy means that a proxy or a reverse proxy does not allow the connection, or that the proxy is misconfigured.
	RefusalProxy Refusal = "proxy"
)

// MissingBlock describes a block that is known to exist and could not be fetched.
type MissingBlock struct {
	Block       api.BlockID `json:"block"`
	Since       time.Time   `json:"since"`
	Attempts    int         `json:"attempts"`
	LastError   string      `json:"last_error"`
	AnnouncedBy string      `json:"announced_by"`
}

// SyncMode says which traffic a node allows. Local reads and writes work in every mode.
type SyncMode string

// The sync modes.
const (
	SyncFull SyncMode = "full"
	// SyncMetered receives everything with less traffic: in pushes up to 5 s apart, and from one relay. A tablet's own writes leave at once.
	SyncMetered SyncMode = "metered"
	// SyncUploadOnly sends a tablet's writes and downloads no others, for an app in the background.
	SyncUploadOnly SyncMode = "upload_only"
	// SyncOff closes every socket of the peer protocol and of mDNS, and then sends no packet.
	SyncOff SyncMode = "off"
)

// FleetDevice is what the relays know of one device. Its JSON form is a line of GET /v1/fleet.
type FleetDevice struct {
	// Dataset is set only in a list of several datasets, which has a row for each that the device has connected to.
	Dataset string `json:"dataset,omitzero"`
	Name    string `json:"name"`
	Role    string `json:"role"`
	// Version is the device's release of dagkv.
	Version string `json:"version"`
	// IsConnected says that the device has a connection to some relay.
	IsConnected bool `json:"is_connected"`
	// Relay is the relay that reports the device, or did so last. A relay reports itself.
	Relay       string    `json:"relay"`
	LastContact time.Time `json:"last_contact"`
	// LagBlocks is how many blocks the device lacks. It keeps growing while the device is disconnected.
	LagBlocks uint64 `json:"lag_blocks"`
	// UnreplicatedBlocks counts the writes whose only copy was on the device at LastContact.
	UnreplicatedBlocks uint64 `json:"unreplicated_blocks"`
	// UnreplicatedAttachmentBytes is that field of the device's Status at LastContact.
	UnreplicatedAttachmentBytes uint64     `json:"unreplicated_attachment_bytes,omitzero"`
	Health                      HealthCode `json:"health"`
	// IsBlocked says that the device has refused data calls for 30 s, and waits for something that needs an operator.
	IsBlocked bool `json:"is_blocked"`
	// AwaitedCount counts the devices that a wiped or restored device waits for. AwaitedDevices has the first three of them.
	AwaitedCount   uint64   `json:"awaited_count,omitempty"`
	AwaitedDevices []string `json:"awaited_devices,omitempty"`
	// NeedsUpgrade says that the device last connected with a protocol that this relay refuses.
	NeedsUpgrade bool `json:"needs_upgrade"`
	// Condition summarizes the other fields; see DeriveCondition.
	Condition Condition `json:"condition"`
}

// DescribeDirection returns a PeerStatus.Direction.
func DescribeDirection(isOutbound bool) string {
	if isOutbound {
		return "outbound"
	}
	return "inbound"
}
