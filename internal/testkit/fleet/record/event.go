// Package record defines the record of a fleet run: what clients sent and got
// back, which faults were injected, and what each node reported.
package record

import "time"

// Key prefixes with a meaning to the checker. Other keys hold work orders or bulk imports.
const (
	// AuditPrefix covers ContendedPrefix and TracePrefix.
	AuditPrefix = "audit/"
	// ContendedPrefix holds a few keys that all writers put, delete and batch, and that readers scan.
	ContendedPrefix = AuditPrefix + "key/"
	// TracePrefix holds keys that are written once and timed by a watcher on every node.
	TracePrefix = AuditPrefix + "trace/"
)

// Time is a Unix time in microseconds. Times of one node come from one clock.
type Time int64

var clockOrigin = time.Now()

// Now returns the current time. It never decreases within one process.
func Now() Time {
	return Time(clockOrigin.UnixMicro() + time.Since(clockOrigin).Microseconds())
}

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Kind says which fields of an Event are set.
type Kind string

// The kinds of event, each with its fields besides Node, Start and End.
const (
	KindRun          Kind = "run"           // Run. The first event of each segment.
	KindWrite        Kind = "write"         // Name is the write ID; Operations; Version is that of If-Match. Saved before the request is sent.
	KindWriteResult  Kind = "write_result"  // Name, Outcome, Version, Versions of a batch, Message, IsOnRelay, IsConditionFailed.
	KindImport       Kind = "import"        // Count bulk keys and OverwriteCount overwrites of them, one per block, were acknowledged.
	KindGet          Kind = "get"           // One entry; Name is the write whose block was the after parameter.
	KindScan         Kind = "scan"          // Prefix, Entries.
	KindWatchStart   Kind = "watch_start"   // Prefix, Entries: a watch began without a cursor, and then this scan ran.
	KindWatch        Kind = "watch"         // One entry.
	KindWatchExpired Kind = "watch_expired" // The node refused the cursor of its watcher with a 410.
	KindDisk         Kind = "disk"          // The data directory was replaced by one with at least Count merged blocks.
	KindStatus       Kind = "status"        // Status; Name is the current phase.
	KindFault        Kind = "fault"         // Name is the fault that affected Node, or else all nodes, from Start to End; Side.
	KindPhase        Kind = "phase"         // The phase Name began.
	KindRoot         Kind = "root"          // Node was selected as the root, for the action Name.
	KindDuration     Kind = "duration"      // The measurement Name lasted from Start to End.
	KindFailure      Kind = "failure"       // Message: a process exited by itself, or a step failed.
	KindFaultsEnded  Kind = "faults_ended"  // This machine's writes and faults ended.
	KindFinal        Kind = "final"         // Prefix, Final, Entries.
	KindGrant        Kind = "grant"         // Access is about to be granted.
	KindRefusal      Kind = "refusal"       // The node has refused a request, and so has at most Access.
)

// Access is what a node may do with a dataset.
type Access int

// The levels of access, in ascending order.
const (
	AccessNone Access = iota
	AccessRead
	AccessWrite
)

// Outcome classifies the response to a write.
type Outcome string

// The outcomes of a write. A write without a result event is OutcomeUnknown.
const (
	OutcomeAcknowledged Outcome = "acknowledged"
	OutcomeRefused      Outcome = "refused"
	OutcomeUnknown      Outcome = "unknown"
)

// FaultOffline names the fault during which a node exchanges nothing with any peer.
const FaultOffline = "offline"

// DiskRebuilt is the Name of a KindDisk event whose process kept running, with its counters.
const DiskRebuilt = "rebuild"

// Event is one line of a record.
type Event struct {
	Kind           Kind        `json:"kind"`
	Node           string      `json:"node,omitempty"`
	Start          Time        `json:"start,omitempty"`
	End            Time        `json:"end"`
	Name           string      `json:"name,omitempty"`
	Message        string      `json:"message,omitempty"`
	Operations     []Operation `json:"operations,omitempty"`
	Outcome        Outcome     `json:"outcome,omitempty"`
	Version        string      `json:"version,omitempty"`
	Versions       []string    `json:"versions,omitempty"`
	Prefix         string      `json:"prefix,omitempty"`
	Entries        []Entry     `json:"entries,omitempty"`
	Count          uint64      `json:"count,omitempty"`
	OverwriteCount uint64      `json:"overwrite_count,omitempty"`
	Run            *Run        `json:"run,omitempty"`
	Status         *Status     `json:"status,omitempty"`
	Final          *Final      `json:"final,omitempty"`
	// Dataset is empty for the default dataset, and for an event of the whole process or run.
	Dataset string `json:"dataset,omitempty"`
	Access  Access `json:"access,omitempty"`
	// Side names the nodes on one side of a partition.
	Side []string `json:"side,omitempty"`
	// IsOnRelay says that ?wait=relay succeeded on a tablet, and IsConditionFailed that the response was a 412.
	IsOnRelay         bool `json:"on_relay,omitempty"`
	IsConditionFailed bool `json:"condition_failed,omitempty"`
}

// Run describes one machine's share of a run.
type Run struct {
	Scenario     string `json:"scenario"`
	MachineIndex int    `json:"machine_index"`
	MachineCount int    `json:"machine_count"`
	// SeedKeys and SeedBlocks are the size of the dataset before the run.
	SeedKeys   uint64 `json:"seed_keys"`
	SeedBlocks uint64 `json:"seed_blocks"`
	Nodes      []Node `json:"nodes"`
	// Datasets names those besides the default one.
	Datasets []string `json:"datasets,omitempty"`
	// HasNoRelay covers the nodes of all machines.
	HasNoRelay bool `json:"no_relay,omitempty"`
}

// Node describes a node of this machine.
type Node struct {
	Name  string `json:"name"`
	Group string `json:"group"`
	// MaxCopies bounds the blocks that the node receives, per block that it lacked.
	MaxCopies float64 `json:"max_copies"`
	// IsLossy says that the node's link stalls, is cut or drops connections in some part of the run.
	IsLossy bool `json:"lossy,omitempty"`
}

// Operation is one key of a write.
type Operation struct {
	Key    string `json:"key"`
	Delete bool   `json:"delete,omitempty"`
	// Seeded marks a key of the initial dataset. Such a key is never deleted.
	Seeded bool `json:"seeded,omitempty"`
}

// Entry is what a read returned for one key. An absent key has no Version.
type Entry struct {
	Key     string `json:"key"`
	Version string `json:"version,omitempty"`
	// WriteID is the ID in the value: a write's, BulkWriteID or CorruptWriteID. A tombstone has none.
	WriteID string `json:"write,omitempty"`
	// Seeded marks a read of a key of the initial dataset.
	Seeded bool `json:"seeded,omitempty"`
}

// Status is a sample of a node's status and of its process.
type Status struct {
	// ProcessStart identifies the process, since counters restart from zero with it.
	ProcessStart    Time   `json:"process_start"`
	State           string `json:"state"`
	HeadsDigest     string `json:"heads_digest"`
	MergedBlocks    uint64 `json:"merged_blocks"`
	StagedBlocks    uint64 `json:"staged_blocks,omitempty"`
	MissingBlocks   uint64 `json:"missing_blocks,omitempty"`
	PrunedBlocks    uint64 `json:"pruned_blocks,omitempty"`
	SnapshotBytes   uint64 `json:"snapshot_bytes,omitempty"`
	IsInstalling    bool   `json:"installing,omitempty"`
	BlocksSkipped   uint64 `json:"blocks_skipped,omitempty"`
	BlocksReceived  uint64 `json:"blocks_received"`
	BlocksDuplicate uint64 `json:"blocks_duplicate,omitempty"`
	BlocksMerged    uint64 `json:"blocks_merged"`
	WalksStarted    uint64 `json:"walks_started"`
	BytesReceived   uint64 `json:"bytes_received"`
	BytesSent       uint64 `json:"bytes_sent"`
	// StagedBlocksSkipped counts those of BlocksSkipped that the node had received and staged.
	StagedBlocksSkipped uint64 `json:"staged_blocks_skipped,omitempty"`
	IsRelay             bool   `json:"relay,omitempty"`
	// Source is the peer that the node follows, if it follows exactly one.
	Source        string `json:"source,omitempty"`
	SourceChanges uint64 `json:"source_changes,omitempty"`
	// IsRoot says that the node has subscribers and no source.
	IsRoot       bool          `json:"root,omitempty"`
	CPUTime      time.Duration `json:"cpu_time"`
	PeakRSSBytes uint64        `json:"peak_rss_bytes"`
}

// Final describes a scan after convergence. Entries omit values of bulk imports.
type Final struct {
	// Digest covers every key, version and value of the scan.
	Digest string `json:"digest"`
	// Repeated means that an earlier event has the same Digest, and this one has no Entries.
	Repeated     bool   `json:"repeated,omitempty"`
	BulkKeyCount uint64 `json:"bulk_key_count"`
	// Conflicts lists the live versions of each key that has several.
	Conflicts map[string][]string `json:"conflicts,omitempty"`
}
