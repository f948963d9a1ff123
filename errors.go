package dagkv

import (
	"github.com/norvane/dagkv/internal/api"
)

// Errors that errors.Is tells apart.
var (
	// ErrNotFound is a key that is absent or deleted.
	ErrNotFound = api.ErrNotFound
	// ErrNotReady is a data call on a node that is joining or recovering.
	ErrNotReady = api.ErrNotReady
	// ErrInvalid is an argument that can never be accepted.
	ErrInvalid = api.ErrInvalid
	// ErrForbidden is a call that the API token, or the device's grant, does not permit.
	ErrForbidden = api.ErrForbidden
	// ErrTooLarge is a key, value, batch or result past its limit.
	ErrTooLarge = api.ErrTooLarge
	// ErrConditionFailed is a conditional write whose condition does not hold on this replica.
	ErrConditionFailed = api.ErrConditionFailed
	// ErrCursorExpired is a cursor of a watch or a change feed that a prune, a restore or a purge has voided, or for a feed a snapshot.
	// A watch also gets it if a purge lets an edit win that is older than the purged tombstone.
	ErrCursorExpired = api.ErrCursorExpired
	// ErrStorage is a failed disk write or fsync. Everything acknowledged earlier is intact.
	// The write is not saved, unless the error is also ErrOutcomeUnknown.
	ErrStorage = api.ErrStorage
	// ErrOutcomeUnknown is an ErrStorage for a write that may have been saved, and may appear as late as the next start. It is never ErrDiskFull.
	ErrOutcomeUnknown = api.ErrOutcomeUnknown
	// ErrDiskFull is an ErrStorage for a write that was refused for lack of space, and is not saved. Deletions are still accepted.
	ErrDiskFull = api.ErrDiskFull
	// ErrDamaged is stored data that fails its checksum.
	ErrDamaged = api.ErrDamaged
	// ErrNotRelay is a call on a tablet that only a relay can answer.
	ErrNotRelay = api.ErrNotRelay
	// ErrBusy is a call that the node refused or ended to stay within its memory budget, for lack of file descriptors, or because other writes changed its key. It can be repeated.
	ErrBusy = api.ErrBusy
	// ErrStaleTicket is an ErrBusy for an HTTP write that would supersede a version newer than its Ticket, and is not saved.
	ErrStaleTicket = api.ErrStaleTicket
	// ErrUnavailable is an attachment whose content is neither on this device nor on a connected peer. It can be repeated.
	ErrUnavailable = api.ErrUnavailable
	// ErrUnknownDataset is a dataset that this device does not hold, or has left.
	ErrUnknownDataset = api.ErrUnknownDataset
	// ErrClosed is a call on a closed node.
	ErrClosed = api.ErrClosed
	// ErrDirectoryNotEmpty is Init or Restore on a directory that holds data, or Open on one that holds another program's.
	ErrDirectoryNotEmpty = api.ErrDirectoryNotEmpty
)

// Limits of one write.
const (
	MaxKeyBytes        = api.MaxKeyBytes
	MaxValueBytes      = api.MaxValueBytes
	MaxBatchOperations = api.MaxBatchOperations
	// MaxBatchBytes limits the sum of the key and value sizes in a batch.
	MaxBatchBytes = api.MaxBatchBytes
)
