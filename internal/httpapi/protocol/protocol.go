// Package protocol defines the JSON bodies, error codes and limits that the
// HTTP server and its Go client share.
package protocol

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

const (
	// MaxEscapeFactor is the length of \u0000, the longest JSON form of one byte.
	MaxEscapeFactor = 6
	// maxVersionListBytes bounds if_versions, with room for a version from each device of a fleet.
	maxVersionListBytes = 256 << 10
	// MaxLineBytes bounds the JSON form of one operation or record.
	MaxLineBytes = MaxEscapeFactor*(dagkv.MaxKeyBytes+dagkv.MaxValueBytes) + maxVersionListBytes + 4096
	// MaxRecordLineBytes bounds a line of a scan or a watch. Escapes at most double a merged document, and its ranks have paths of the same size.
	MaxRecordLineBytes = MaxLineBytes + 4*dagkv.MaxDocumentBytes
	// MaxBatchBodyBytes bounds the JSON form of a batch.
	MaxBatchBodyBytes = MaxEscapeFactor*dagkv.MaxBatchBytes + 256*dagkv.MaxBatchOperations

	// ConflictsHeader carries Record.ConflictCount.
	ConflictsHeader = "Dagkv-Conflicts"
	// CursorHeader is the cursor of the start of a watch.
	CursorHeader = "Dagkv-Cursor"
	// DatasetsPath with a slash and a name takes the place of /v1 for that dataset.
	DatasetsPath = "/v1/datasets"
	// DatasetParameter selects a dataset too.
	DatasetParameter = "dataset"
	// ViewTokenParameter carries the view token in the URL of the status page.
	ViewTokenParameter = "view"
)

// Marshal encodes body and appends a newline. It replaces invalid UTF-8, which
// error messages may quote; keys and values never pass through that replacement.
func Marshal(body any) ([]byte, error) {
	encoded, err := json.Marshal(body, jsontext.AllowInvalidUTF8(true))
	return append(encoded, '\n'), err
}

// WriteResponse is the body of a successful write.
type WriteResponse struct {
	Version  dagkv.Version  `json:"version"`
	Block    dagkv.BlockID  `json:"block"`
	Position dagkv.Position `json:"position"`
	// Versions has the version of each operation of a batch. A PUT or DELETE omits it.
	Versions []dagkv.Version `json:"versions,omitzero"`
}

// NewWriteResponse returns the body for result.
func NewWriteResponse(result dagkv.WriteResult, isBatch bool) WriteResponse {
	response := WriteResponse{Version: result.Version, Block: result.Block, Position: result.Position}
	if isBatch {
		response.Versions = result.Versions.Split()
	}
	return response
}

// ToResult is the inverse of NewWriteResponse.
func (r WriteResponse) ToResult() dagkv.WriteResult {
	result := dagkv.WriteResult{Version: r.Version, Block: r.Block, Position: r.Position, Versions: dagkv.VersionList(r.Version)}
	if r.Versions != nil {
		result.Versions = dagkv.JoinVersions(r.Versions)
	}
	return result
}

// ImportResponse is the body of a successful import.
type ImportResponse struct {
	Imported int `json:"imported"`
}

// AddRevocationResponse is the response to POST /v1/revocations.
type AddRevocationResponse struct {
	// Confirmed says that a peer holds the revocations too.
	Confirmed bool `json:"confirmed"`
}

// RevocationsResponse is the body of GET /v1/revocations.
type RevocationsResponse struct {
	Revocations []dagkv.Revocation `json:"revocations"`
}

// DatasetsResponse is the body of GET /v1/datasets. Name and Role are the node's.
type DatasetsResponse struct {
	Name     string                `json:"name"`
	Role     string                `json:"role"`
	Datasets []dagkv.DatasetStatus `json:"datasets"`
}

// CreateDatasetResponse is the response to POST /v1/datasets/{name}.
type CreateDatasetResponse struct {
	Genesis dagkv.BlockID `json:"genesis"`
}

// CreateTokenRequest is the body of POST /v1/tokens.
type CreateTokenRequest struct {
	Name     string            `json:"name"`
	Access   dagkv.TokenAccess `json:"access"`
	Datasets []string          `json:"datasets,omitzero"`
}

// CreateTokenResponse is the response to POST /v1/tokens.
type CreateTokenResponse struct {
	Token string `json:"token"`
}

// TokensResponse is the body of GET /v1/tokens.
type TokensResponse struct {
	Tokens []dagkv.Token `json:"tokens"`
}

// SyncModeBody is the request and the response of /v1/sync-mode.
type SyncModeBody struct {
	Mode dagkv.SyncMode `json:"mode"`
}

// FaultsRequest is the body of PUT /debug/faults.
type FaultsRequest struct {
	Withhold   []dagkv.BlockID `json:"withhold"`
	Mode       string          `json:"mode"`
	StallFsync bool            `json:"stall_fsync,omitzero"`
}

// The values of FaultsRequest.Mode.
const (
	FaultModeError = "error"
	FaultModeStall = "stall"
	FaultModeLost  = "lost"
)
