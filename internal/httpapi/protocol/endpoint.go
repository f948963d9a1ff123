package protocol

import (
	"path/filepath"

	"github.com/norvane/dagkv/internal/fileutil"
)

// The files that "dagkv serve" keeps in the data directory, both with mode 0600.
const (
	// TokenFile holds the random token of a node that has no DAGKV_TOKEN. It outlives restarts.
	TokenFile = "api-token"
	// EndpointFile holds an Endpoint while the node runs.
	EndpointFile = "api.json"
)

// DefaultAPIAddress is the default of --api, for the server and its clients.
const DefaultAPIAddress = "127.0.0.1:7421"

// Endpoint tells local clients how to reach a running node.
type Endpoint struct {
	APIAddress       string `json:"api_address"`
	PeerAddress      string `json:"peer_address"`
	WebSocketAddress string `json:"websocket_address,omitempty"`
	Token            string `json:"token"`
}

// DirectoryHeader has the ReadDirectoryID of the data directory in which a client found its Endpoint.
// A copy of a directory, or that of a killed node, has an Endpoint at which another node may answer.
const DirectoryHeader = "Dagkv-Directory"

// ReadDirectoryID returns a text that differs between data directories, copies included.
func ReadDirectoryID(dataDirectory string) (string, error) {
	return fileutil.ReadIdentity(filepath.Join(dataDirectory, fileutil.IdentityFileName))
}
