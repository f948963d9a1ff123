package protocol

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/api"
)

// Errors that only the HTTP layer returns.
var (
	ErrUnauthorized     = errors.New("unauthorized")
	ErrUnknownPath      = errors.New("unknown path")
	ErrMethodNotAllowed = errors.New("method not allowed")
	ErrInvalidRange     = errors.New("range not satisfiable")
)

// errorClasses maps sentinels to codes and back. The first match wins.
var errorClasses = []struct {
	sentinel   error
	code       string
	statusCode int
}{
	{dagkv.ErrOutcomeUnknown, "outcome_unknown", http.StatusInsufficientStorage},
	{dagkv.ErrTooLarge, "too_large", http.StatusRequestEntityTooLarge},
	{dagkv.ErrInvalid, "invalid", http.StatusBadRequest},
	{dagkv.ErrNotRelay, "not_relay", http.StatusBadRequest},
	{dagkv.ErrNotFound, "not_found", http.StatusNotFound},
	{dagkv.ErrUnknownDataset, "unknown_dataset", http.StatusNotFound},
	{dagkv.ErrConditionFailed, "condition_failed", http.StatusPreconditionFailed},
	{dagkv.ErrCursorExpired, "cursor_expired", http.StatusGone},
	{dagkv.ErrNotReady, "not_ready", http.StatusServiceUnavailable},
	{dagkv.ErrStaleTicket, "stale_ticket", http.StatusConflict},
	{dagkv.ErrBusy, "busy", http.StatusServiceUnavailable},
	{dagkv.ErrUnavailable, "unavailable", http.StatusServiceUnavailable},
	{dagkv.ErrClosed, "closed", http.StatusServiceUnavailable},
	{dagkv.ErrDamaged, "damaged", http.StatusInternalServerError},
	{dagkv.ErrStorage, "storage", http.StatusInsufficientStorage},
	{context.DeadlineExceeded, "timeout", http.StatusGatewayTimeout},
	{ErrUnauthorized, "unauthorized", http.StatusUnauthorized},
	{dagkv.ErrForbidden, "forbidden", http.StatusForbidden},
	{ErrUnknownPath, "unknown_path", http.StatusNotFound},
	{ErrMethodNotAllowed, "method_not_allowed", http.StatusMethodNotAllowed},
	{ErrInvalidRange, "invalid_range", http.StatusRequestedRangeNotSatisfiable},
}

// ErrorResponse is the body of every error.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

// Error is an API error. It unwraps to the sentinel of its Code.
type Error struct {
	// StatusCode is the HTTP status.
	StatusCode int    `json:"-"`
	Code       string `json:"code"`
	Message    string `json:"message"`
	// IsDiskFull marks a storage error that is dagkv.ErrDiskFull.
	IsDiskFull bool `json:"disk_full,omitzero"`
	// DamagedKey is the key at whose damaged value a scan has stopped.
	DamagedKey string `json:"damaged_key,omitzero"`
	// Line is the input line at which an import stopped.
	Line int `json:"line,omitzero"`
	// Imported counts what a failed import saved.
	Imported *int `json:"imported,omitzero"`
	// SkippedCount counts the lines that an import with skip_refused has not saved, and Skipped has the first MaxSkippedLines.
	SkippedCount int           `json:"skipped_count,omitzero"`
	Skipped      []SkippedLine `json:"skipped,omitzero"`
	// The remaining fields are the WriteResponse of a write that is saved locally, although the wait for a relay failed.
	Version  dagkv.Version   `json:"version,omitzero"`
	Block    dagkv.BlockID   `json:"block,omitzero"`
	Position dagkv.Position  `json:"position,omitzero"`
	Versions []dagkv.Version `json:"versions,omitzero"`
}

// MaxSkippedLines bounds Error.Skipped.
const MaxSkippedLines = 1000

// SkippedLine is a line of an import that the state of its key has refused.
type SkippedLine struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// GetWrite returns the write that is saved despite e, or the zero value.
func (e *Error) GetWrite() WriteResponse {
	return WriteResponse{e.Version, e.Block, e.Position, e.Versions}
}

// SetWrite records that write is saved despite e.
func (e *Error) SetWrite(write WriteResponse) {
	e.Version, e.Block, e.Position, e.Versions = write.Version, write.Block, write.Position, write.Versions
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error {
	if e.IsDiskFull {
		return dagkv.ErrDiskFull
	}
	for _, class := range errorClasses {
		if class.code == e.Code {
			return class.sentinel
		}
	}
	return nil
}

// CodeInternal is the Code of an error without a class.
const CodeInternal = "internal"

// Errorf returns an Error of the class of cause, with a message of its own.
func Errorf(cause error, format string, arguments ...any) *Error {
	result := &Error{StatusCode: http.StatusInternalServerError, Code: CodeInternal, Message: fmt.Sprintf(format, arguments...)}
	if errors.Is(cause, context.Canceled) {
		// A client that is still there to read this was interrupted by a shutdown.
		cause = dagkv.ErrClosed
		result.Message = strings.ReplaceAll(result.Message, context.Canceled.Error(), "the node is shutting down")
	}
	for _, class := range errorClasses {
		if errors.Is(cause, class.sentinel) {
			result.Code, result.StatusCode = class.code, class.statusCode
			result.IsDiskFull = class.code == "storage" && errors.Is(cause, dagkv.ErrDiskFull)
			break
		}
	}
	return result
}

// ConvertError returns the API form of err.
func ConvertError(err error) *Error {
	converted := Errorf(err, "%s", err)
	if detailed, ok := errors.AsType[*Error](err); ok {
		converted.Line, converted.Imported = detailed.Line, detailed.Imported
		converted.SkippedCount, converted.Skipped = detailed.SkippedCount, detailed.Skipped
		converted.SetWrite(detailed.GetWrite())
		converted.DamagedKey = detailed.DamagedKey
	} else if damage, ok := errors.AsType[*api.DamagedKeyError](err); ok {
		converted.DamagedKey = damage.Key
	}
	return converted
}
