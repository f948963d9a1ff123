// Package api has the values and errors of the public API, which package dagkv re-exports.
package api

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
)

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
	// Staged is set only by StagedWrites.
	Staged *StagedVersion
}

// StagedVersion is the version of a write that waits for a missing block, with the versions that its author replaced.
type StagedVersion struct {
	Version    Version
	Supersedes []Version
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
	// Staged, from Record.Staged, makes Import replay a value or a delete: it fails with ErrConditionFailed if the key has a later version,
	// and an earlier one that the write did not supersede stays a conflict. Overwrite overrides it.
	Staged *StagedVersion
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

// VersionOptions selects the live versions of a key. The zero value selects all of them.
type VersionOptions struct {
	// StartAfter selects the versions that follow it in the list, which are the lesser ones.
	StartAfter Version
	// Limit is the maximum version count. Zero means no limit.
	Limit int
}

// maxVersionTime is the last time that RFC 3339 can express.
var maxVersionTime = time.Date(9999, time.December, 31, 23, 59, 59, 999_000_000, time.UTC)

// ConvertBlockTime clamps the time of a block, whose author's clock may be past maxVersionTime.
func ConvertBlockTime(unixMilliseconds uint64) time.Time {
	return time.UnixMilli(min(int64(unixMilliseconds), maxVersionTime.UnixMilli())).UTC()
}

// Access is what this device may do with a dataset.
type Access string

// The kinds of access.
const (
	AccessRead  Access = "read"
	AccessWrite Access = "write"
	// AccessLeaving refuses writes. Once two relays have the earlier ones, or the only one, the node erases the dataset, or goes on reading it.
	AccessLeaving Access = "leaving"
)

// DatasetAccess names a dataset that the node holds.
type DatasetAccess struct {
	Name   string `json:"name"`
	Access Access `json:"access"`
}
