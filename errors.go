package dagkv

import (
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// Errors that errors.Is tells apart.
var (
	// ErrNotFound is a key that is absent or deleted.
	ErrNotFound = errors.New("key not found")
	// ErrNotReady is a data call on a node that is joining or recovering.
	ErrNotReady = errors.New("node is not ready")
	// ErrInvalid is an argument that can never be accepted.
	ErrInvalid = errors.New("invalid argument")
	// ErrForbidden is a call that the API token, or the device's grant, does not permit.
	ErrForbidden = errors.New("forbidden")
	// ErrTooLarge is a key, value, batch or result past its limit.
	ErrTooLarge = block.ErrTooLarge
	// ErrConditionFailed is a conditional write whose condition does not hold on this replica.
	ErrConditionFailed = store.ErrConditionFailed
	// ErrCursorExpired is a cursor of a watch or a change feed that a prune, a restore or a purge has voided, or for a feed a snapshot.
	// A watch also gets it if a purge lets an edit win that is older than the purged tombstone.
	ErrCursorExpired = errors.New("cursor has expired")
	// ErrStorage is a failed disk write or fsync. Everything acknowledged earlier is intact.
	// The write is not saved, unless the error is also ErrOutcomeUnknown.
	ErrStorage = store.ErrStorage
	// ErrOutcomeUnknown is an ErrStorage for a write that may have been saved, and may appear as late as the next start. It is never ErrDiskFull.
	ErrOutcomeUnknown = store.ErrOutcomeUnknown
	// ErrDiskFull is an ErrStorage for a write that was refused for lack of space, and is not saved. Deletions are still accepted.
	ErrDiskFull = store.ErrDiskFull
	// ErrDamaged is stored data that fails its checksum.
	ErrDamaged = store.ErrDamaged
	// ErrNotRelay is a call on a tablet that only a relay can answer.
	ErrNotRelay = errors.New("only a relay knows the whole fleet, and this node is a tablet")
	// ErrBusy is a call that the node refused or ended to stay within its memory budget, for lack of file descriptors, or because other writes changed its key. It can be repeated.
	ErrBusy = errors.New("node is busy")
	// ErrStaleTicket is an ErrBusy for an HTTP write that would supersede a version newer than its Ticket, and is not saved.
	ErrStaleTicket = fmt.Errorf("%w: the ticket is stale", ErrBusy)
	// ErrUnavailable is an attachment whose content is neither on this device nor on a connected peer. It can be repeated.
	ErrUnavailable = errors.New("content is unavailable")
	// ErrUnknownDataset is a dataset that this device does not hold, or has left.
	ErrUnknownDataset = errors.New("unknown dataset")
	// ErrClosed is a call on a closed node.
	ErrClosed = errors.New("node is closed")
	// ErrDirectoryNotEmpty is Init or Restore on a directory that holds data, or Open on one that holds another program's.
	ErrDirectoryNotEmpty = errors.New("directory already holds data")
)

// Limits of one write.
const (
	MaxKeyBytes        = block.MaxKeyBytes
	MaxValueBytes      = block.MaxValueBytes
	MaxBatchOperations = block.MaxOperations
	// MaxBatchBytes limits the sum of the key and value sizes in a batch.
	MaxBatchBytes = block.MaxBytes
)
