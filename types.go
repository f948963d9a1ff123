package dagkv

import (
	"github.com/norvane/dagkv/internal/api"
)

// Version identifies one write of a key. For one key, the bytewise order of
// versions is their order. A read of a document with several live versions returns the result of CombineVersions.
type Version = api.Version

// CombineVersions returns the version of a document that has the given live versions, the winner first. For several, that is the winner's,
// a hyphen and a digest of all. It changes with each of them, and sorts between the winner and the next version.
func CombineVersions(live []Version) Version { return api.CombineVersions(live) }

// BlockID is the CID of a block.
type BlockID = api.BlockID

// Position is an opaque name of a write. Unlike a BlockID, any replica can tell offline whether it has merged it.
type Position = api.Position

// VersionList is a list of versions. It is a string, so that a WriteResult is comparable.
type VersionList = api.VersionList

// JoinVersions returns the list of versions.
func JoinVersions(versions []Version) VersionList { return api.JoinVersions(versions) }

// Record is the winning version of a key. For a key that has been patched, it is the merged Document, without its stamps.
type Record = api.Record

// KeyVersion is one live version of a key.
type KeyVersion = api.KeyVersion

// StagedVersion is the version of a write that waits for a missing block, with the versions that its author replaced.
type StagedVersion = api.StagedVersion

// Operation writes, deletes or patches one key.
type Operation = api.Operation

// WriteResult identifies a write that is on stable storage.
type WriteResult = api.WriteResult

// ScanOptions selects keys. The zero value selects all of them.
type ScanOptions = api.ScanOptions

// WatchOptions selects the changes that Watch reports.
type WatchOptions = api.WatchOptions

// Event reports the current winner of a key that changed.
type Event = api.Event

// VersionOptions selects the live versions of a key. The zero value selects all of them.
type VersionOptions = api.VersionOptions

// Access is what this device may do with a dataset.
type Access = api.Access

// The kinds of access.
const (
	AccessRead  = api.AccessRead
	AccessWrite = api.AccessWrite
	// AccessLeaving refuses writes. Once two relays have the earlier ones, or the only one, the node erases the dataset, or goes on reading it.
	AccessLeaving = api.AccessLeaving
)

// DatasetAccess names a dataset that the node holds.
type DatasetAccess = api.DatasetAccess
