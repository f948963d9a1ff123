package protocol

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
	APIAddress  string `json:"api_address"`
	PeerAddress string `json:"peer_address"`
	Token       string `json:"token"`
}
