package api

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// The errors of the public API, which package dagkv documents.
var (
	ErrNotFound          = errors.New("key not found")
	ErrNotReady          = errors.New("node is not ready")
	ErrInvalid           = errors.New("invalid argument")
	ErrForbidden         = errors.New("forbidden")
	ErrTooLarge          = block.ErrTooLarge
	ErrConditionFailed   = store.ErrConditionFailed
	ErrCursorExpired     = errors.New("cursor has expired")
	ErrStorage           = store.ErrStorage
	ErrOutcomeUnknown    = store.ErrOutcomeUnknown
	ErrDiskFull          = store.ErrDiskFull
	ErrDamaged           = store.ErrDamaged
	ErrNotRelay          = errors.New("only a relay knows the whole fleet, and this node is a tablet")
	ErrBusy              = errors.New("node is busy")
	ErrStaleTicket       = fmt.Errorf("%w: the ticket is stale", ErrBusy)
	ErrUnavailable       = errors.New("content is unavailable")
	ErrUnknownDataset    = errors.New("unknown dataset")
	ErrClosed            = errors.New("node is closed")
	ErrDirectoryNotEmpty = errors.New("directory already holds data")
)

// Limits of one write.
const (
	MaxKeyBytes        = block.MaxKeyBytes
	MaxValueBytes      = block.MaxValueBytes
	MaxBatchOperations = block.MaxOperations
	MaxBatchBytes      = block.MaxBytes
)

// ValidateKey refuses a key that is empty, too long or not UTF-8.
func ValidateKey(key string) error {
	switch {
	case key == "":
		return fmt.Errorf("%w: key is empty", ErrInvalid)
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("%w: key has %d bytes, limit %d", ErrTooLarge, len(key), MaxKeyBytes)
	case !utf8.ValidString(key):
		return fmt.Errorf("%w: key %.64q is not UTF-8", ErrInvalid, key)
	}
	return nil
}

// NotCurrentError ends a wait for a node to be current.
type NotCurrentError struct {
	// Dataset is empty if the node holds none. Reason says what was lacking, unless Cause does.
	Dataset, Reason string
	Cause           error
}

func (e *NotCurrentError) Error() string {
	if e.Reason == "" {
		return e.Describe()
	}
	return fmt.Sprintf("%v: %s", e.Cause, e.Describe())
}

// Describe returns the message of Error without that of a context's error.
func (e *NotCurrentError) Describe() string {
	reason := e.Reason
	if reason == "" {
		reason = e.Cause.Error()
	}
	if e.Dataset == "" {
		return reason
	}
	return fmt.Sprintf("dataset %q: %s", e.Dataset, reason)
}

func (e *NotCurrentError) Unwrap() error { return e.Cause }

// DamagedKeyError is the ErrDamaged of a scan that has found Key and cannot read its value. A scan that starts after Key can go on.
type DamagedKeyError struct {
	Key   string
	Cause error
}

func (e *DamagedKeyError) Error() string { return fmt.Sprintf("key %.200q: %v", e.Key, e.Cause) }

func (e *DamagedKeyError) Unwrap() error { return e.Cause }
