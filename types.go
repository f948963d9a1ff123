package dagkv

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"
)

// Options configures a Node. DataDirectory and CredentialsFile are required.
type Options struct {
	// DataDirectory holds the replica. One process at a time may open it.
	DataDirectory string
	// CredentialsFile is the file that "dagkv fleet enroll" wrote for this device.
	CredentialsFile string
	// ListenAddress accepts peer connections. Empty accepts none.
	ListenAddress string
	// WebSocketListenAddress accepts peers that dial a wss:// address, from the reverse proxy that
	// ends their HTTPS. It takes any path. The fleet's mutual TLS runs inside. Empty accepts none.
	WebSocketListenAddress string
	// AdvertiseAddress is the address that peers learn, which may be a wss:// URL. Empty derives it from ListenAddress.
	AdvertiseAddress string
	// Peers lists seed addresses as host:port or wss://HOST[:PORT]/PATH.
	Peers []string
	// ProxyURL is the HTTP CONNECT proxy of outbound connections, as http://[USER:PASSWORD@]HOST[:PORT] or with https. Empty
	// uses HTTPS_PROXY. The hosts in NO_PROXY, loopback addresses, and private IP addresses that are not in Peers bypass it.
	ProxyURL string
	// TrustedRoots has PEM certificates that verify an https:// proxy and the reverse proxy of a wss:// peer,
	// besides the system's roots. They have no effect on which peers the node trusts.
	TrustedRoots []byte
	// Dial, if set, opens every outbound connection, to a peer or to the proxy. network is "tcp", and
	// address is an unresolved host:port. Only a result that implements syscall.Conn is switched to BBR.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// DisableDiscovery limits the node to Peers and inbound connections.
	DisableDiscovery bool
	// DisableMDNS turns off multicast discovery only.
	DisableMDNS bool
	// SyncMode is the mode until Node.SetSyncMode. Empty means SyncFull.
	SyncMode SyncMode
	// Indexes declares up to 16 indexes, which each dataset keeps for ScanIndex and WatchIndex. A start builds a new or changed one, and removes one that is no longer declared.
	Indexes []Index
	// ForceReady ends the joining or recovering state without waiting for
	// peers. Reads may then return older values than this device once did.
	ForceReady bool
	// RetentionBytes is how much history the node keeps on disk. A tablet keeps up to twice that while no relay has it.
	// A negative value keeps everything. Zero means 512 MiB on a tablet, and everything on a relay.
	RetentionBytes int64
	// RetentionAge, if positive, is how long the node keeps history. A value then leaves all its files within that time,
	// a quarter more and ten minutes after the node has merged its overwrite or deletion. RetentionBytes also applies.
	RetentionAge time.Duration
	// TombstoneRetention, if positive, is how long a relay keeps a tombstone before it purges it on every node. An edit that the deleter had not seen,
	// and that arrives later, then becomes the value. By default tombstones are kept. A tablet ignores it.
	TombstoneRetention time.Duration
	// SnapshotMinBytes is the least backlog for which a relay offers a snapshot instead of blocks. Zero
	// means 16 MiB. With a negative value the node exchanges a snapshot only where no peer has the blocks.
	SnapshotMinBytes int64
	// UnconfirmedSnapshots has no effect.
	//
	// Deprecated: Any node serves snapshots, and any node can refill a relay.
	UnconfirmedSnapshots bool
	// Logger receives structured logs. Nil discards them.
	Logger *slog.Logger
}

// Version identifies one write of a key. For one key, the bytewise order of
// versions is their order. A read of a document with several live versions returns the result of CombineVersions.
type Version string

// CombineVersions returns the version of a document that has the given live versions, the winner first. For several, that is the winner's,
// a hyphen and a digest of all. It changes with each of them, and sorts between the winner and the next version.
func CombineVersions(live []Version) Version {
	joined := JoinVersions(live)
	if len(live) <= 1 {
		return Version(joined)
	}
	digest := sha256.Sum256([]byte(joined))
	return Version(fmt.Sprintf("%s-%x", live[0], digest[:8]))
}

// BlockID is the CID of a block.
type BlockID string

// Position is an opaque name of a write. Unlike a BlockID, any replica can tell offline whether it has merged it.
type Position string

// VersionList is a list of versions. It is a string, so that a WriteResult is comparable.
type VersionList string

// JoinVersions returns the list of versions.
func JoinVersions(versions []Version) VersionList {
	texts := make([]string, len(versions))
	for i, version := range versions {
		texts[i] = string(version)
	}
	return VersionList(strings.Join(texts, " "))
}

// Split returns the versions in the list.
func (l VersionList) Split() (versions []Version) {
	for text := range strings.FieldsSeq(string(l)) {
		versions = append(versions, Version(text))
	}
	return versions
}

// Record is the winning version of a key. For a key that has been patched, it is the merged Document, without its stamps.
type Record struct {
	Key     string
	Value   []byte
	Version Version
	// Deleted marks a tombstone. Scan omits tombstones.
	Deleted bool
	// ConflictCount is the number of live versions besides the winner, or else Document.ConflictCount.
	ConflictCount int
	// Ranks has the ranks of a document's members, as Operation.Ranks takes them. Only scans set it.
	Ranks map[string]uint32
}

// KeyVersion is one live version of a key.
type KeyVersion struct {
	Version Version
	Value   []byte
	Deleted bool
	Author  string
	// Time is that of the version. History gives that of its block if that is stored, which follows the author's clock.
	Time time.Time
	// Supersedes is set only by History, if the block is stored. It has the versions that the author replaced.
	Supersedes VersionList
	// Truncated is set only by History. It says that this replica lacks a version that this one superseded, or cannot tell which it did.
	// On the last version, it also says that other versions may be missing.
	Truncated bool
}

// Operation writes, deletes or patches one key.
type Operation struct {
	Key    string
	Value  []byte
	Delete bool
	// Patch, unless nil, is a JSON merge patch (RFC 7396) of the key's Document, which it creates if needed: nested objects merge, and null
	// removes a member. Of concurrent edits of one leaf, the highest rank and then the latest time wins, and the others are conflicts.
	// With IfVersion or IfVersions, a patch clears the conflicts of the leaves that it sets, and {} supersedes the versions that do not merge.
	Patch []byte
	// Ranks has the ranks of members of Patch or Value, by top-level name or by JSON Pointer; the default is 0.
	// A patch with a lower rank than the visible one fails with ErrConditionFailed, unless it has IfVersion or IfVersions.
	Ranks map[string]uint32
	// Add maps the JSON Pointers of integers to amounts to add. Concurrent additions all count. Patch may be nil.
	// An absent top-level member counts as 0; a nested one must exist. Do not repeat an addition whose outcome is unknown.
	Add map[string]int64
	// Replace has the JSON Pointers of objects in Patch that replace the document's: omitted members are removed, and null is a value.
	Replace []string
	// Previous, unless nil, is the JSON object that the caller has edited into Patch or Value, which is then a whole object too. Only the leaves
	// that differ are written. One that somebody has changed meanwhile is written as a concurrent edit, and so conflicts.
	Previous []byte
	// IfVersion requires this Record.Version on the local replica: the winner, or all live versions of a patched key. Like IfVersions,
	// it is no condition when empty: a key that was never written needs IfAbsent or IfNoVersions.
	IfVersion Version
	// IfVersions requires exactly these live versions, in any order. An app that
	// resolves a conflict sets it, so that it cannot supersede an edit that it has not seen.
	IfVersions []Version
	// IfNoVersions is IfVersions for a key that had no live version. Unlike IfAbsent, it refuses a tombstone, which may hide an edit.
	IfNoVersions bool
	// IfAbsent requires that the key is absent or deleted on the local replica.
	IfAbsent bool
	// IfPresent requires that the key has a value on the local replica.
	IfPresent bool
	// Overwrite makes Import write a value or a delete even if the key already has that value, or has been patched.
	Overwrite bool
}

// WriteResult identifies a write that is on stable storage.
type WriteResult struct {
	// Version is the version of each written key, except for a key of a batch whose previous version is
	// dated over half a second after the start of the call. Versions has no such exception.
	Version Version
	Block   BlockID
	// Position names the write for WaitForPosition on any replica.
	Position Position
	// Versions has the version of each operation, in the order of the batch.
	Versions VersionList
}

// ScanOptions selects keys. The zero value selects all of them.
type ScanOptions struct {
	Prefix string
	// StartAfter and End are the exclusive lower and upper bounds of the keys, in either order. Empty means none.
	StartAfter, End string
	// Reverse selects descending order. The next page then has the last key as its End.
	Reverse bool
	// Limit is the maximum record count. Zero means no limit.
	Limit int
	// Raw makes Scan treat documents as other values: it returns the stored bytes of the winner, and counts the other live versions.
	Raw bool
}

// WatchOptions selects the changes that Watch reports.
type WatchOptions struct {
	Prefix string
	// Cursor resumes after an earlier Event. Empty starts at the present.
	Cursor string
	// OnStart, if set, gets the cursor of the start before Watch returns, to resume a watch that ends before its first event.
	OnStart func(cursor string)
	// OnProgress, if set, gets a cursor when the watch has passed changes that it does not report, at most once a second and before
	// its final error. Resuming from it misses nothing, and keeps a quiet watch ahead of pruning. It runs on the goroutine that iterates.
	OnProgress func(cursor string)
	// Conflicts also reports an unchanged winner when its key gains a version that loses to it. For a patched key that is the default.
	Conflicts bool
	// Raw treats documents as other values, as in ScanOptions.
	Raw bool
}

// Event reports the current winner of a key that changed.
type Event struct {
	Record
	// Cursor resumes the watch after this event, also across restarts.
	Cursor string
}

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
	Dataset   BlockID `json:"dataset"`
	HeadCount int     `json:"head_count"`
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
	// AttachmentsRefused says that a relay has had no room for an attachment in the last 30 s.
	AttachmentsRefused bool `json:"attachments_refused"`
	// NoRelaySince is when a tablet that knows of relays lost its last route to one, or started without it. It is zero while it has a route.
	NoRelaySince time.Time `json:"no_relay_since,omitzero"`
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
	Block       BlockID   `json:"block"`
	Since       time.Time `json:"since"`
	Attempts    int       `json:"attempts"`
	LastError   string    `json:"last_error"`
	AnnouncedBy string    `json:"announced_by"`
}

// Faults makes reads of blocks for peers fail. It exists for fault tests.
type Faults struct {
	Withhold []BlockID
	// Stall makes those reads hang instead of returning an error.
	Stall bool
	// ServeState lets peers take the node's state, which has the effects of those blocks, as if they were lost. It excludes Stall.
	ServeState bool
	// StallFsync makes every fsync in the data directory hang, as on a stalled disk.
	StallFsync bool
}
