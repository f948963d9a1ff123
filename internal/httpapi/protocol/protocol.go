// Package protocol defines the JSON bodies, error codes and limits that the
// HTTP server and its Go client share.
package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

const (
	// maxEscapeFactor is the length of \u0000, the longest JSON form of one byte.
	maxEscapeFactor = 6
	// maxVersionListBytes bounds if_versions, with room for a version from each device of a fleet.
	maxVersionListBytes = 256 << 10
	// MaxLineBytes bounds the JSON form of one operation or record.
	MaxLineBytes = maxEscapeFactor*(dagkv.MaxKeyBytes+dagkv.MaxValueBytes) + maxVersionListBytes + 4096
	// MaxBatchBodyBytes bounds the JSON form of a batch.
	MaxBatchBodyBytes = maxEscapeFactor*dagkv.MaxBatchBytes + 256*dagkv.MaxBatchOperations

	// ConflictsHeader carries Record.ConflictCount.
	ConflictsHeader = "Dagkv-Conflicts"
	// CursorHeader is the cursor of the start of a watch.
	CursorHeader = "Dagkv-Cursor"
	// ViewTokenParameter carries the view token in the URL of the status page.
	ViewTokenParameter = "view"
)

// DeriveViewToken returns a token that opens the status page and nothing else.
// It is safe in a URL, and token cannot be computed from it.
func DeriveViewToken(token string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("dagkv status page"))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:16])
}

// Marshal encodes body and appends a newline. It replaces invalid UTF-8, which
// error messages may quote; keys and values never pass through that replacement.
func Marshal(body any) ([]byte, error) {
	encoded, err := json.Marshal(body, jsontext.AllowInvalidUTF8(true))
	return append(encoded, '\n'), err
}

// WriteResponse is the body of a successful write.
type WriteResponse struct {
	Version dagkv.Version `json:"version"`
	Block   dagkv.BlockID `json:"block"`
}

// ImportResponse is the body of a successful import.
type ImportResponse struct {
	Imported int `json:"imported"`
}

// RevocationsResponse is the body of GET /v1/revocations.
type RevocationsResponse struct {
	Revocations []dagkv.Revocation `json:"revocations"`
}

// FaultsRequest is the body of PUT /debug/faults.
type FaultsRequest struct {
	Withhold []dagkv.BlockID `json:"withhold"`
	Mode     string          `json:"mode"`
}

// The values of FaultsRequest.Mode.
const (
	FaultModeError = "error"
	FaultModeStall = "stall"
)

// VersionsResponse is the body of GET /v1/versions/{key}.
type VersionsResponse struct {
	Versions []KeyVersion `json:"versions"`
}

// KeyVersion is the JSON form of dagkv.KeyVersion.
type KeyVersion struct {
	Version     dagkv.Version `json:"version"`
	Value       *string       `json:"value,omitzero"`
	ValueBase64 []byte        `json:"value_base64,omitzero"`
	Deleted     bool          `json:"deleted"`
	Author      string        `json:"author"`
	Time        time.Time     `json:"time"`
}

// EncodeVersions converts versions to their JSON form.
func EncodeVersions(versions []dagkv.KeyVersion) VersionsResponse {
	encoded := make([]KeyVersion, len(versions))
	for i, version := range versions {
		encoded[i] = KeyVersion{Version: version.Version, Deleted: version.Deleted, Author: version.Author, Time: version.Time.UTC()}
		switch {
		case version.Deleted:
		case utf8.Valid(version.Value):
			encoded[i].Value = new(string(version.Value))
		default:
			encoded[i].ValueBase64 = version.Value
		}
	}
	return VersionsResponse{Versions: encoded}
}

// DecodeVersions is the inverse of EncodeVersions.
func DecodeVersions(response VersionsResponse) []dagkv.KeyVersion {
	decoded := make([]dagkv.KeyVersion, len(response.Versions))
	for i, version := range response.Versions {
		decoded[i] = dagkv.KeyVersion{Version: version.Version, Value: version.ValueBase64, Deleted: version.Deleted, Author: version.Author, Time: version.Time}
		if version.Value != nil {
			decoded[i].Value = []byte(*version.Value)
		}
	}
	return decoded
}
