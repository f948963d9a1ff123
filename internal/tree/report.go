package tree

import "time"

// Load is the overlay's cost of following a relay.
type Load uint8

// The loads of a relay.
const (
	LoadUnknown Load = iota
	// LoadLow is at most the mean number of followers. A tablet moves to such a relay if it is much nearer.
	LoadLow
	// LoadExcess means that the relay has asked this tablet to follow another.
	LoadExcess
)

// Report is what the tree tells the overlay about one connection.
type Report struct {
	IsUpstream bool
	// IsSuspect means that the peer has been silent for the failover timeout.
	IsSuspect bool
	// IsOverdue means that the live stream has paused, and that the peer has not answered the ping that followed.
	IsOverdue bool
	// IsUnfit means that the peer's disk has no room for this node's writes, or that it lags as an upstream.
	IsUnfit bool
	// IsBridge means that the peer may have no other way into this node's tree: it is in another one, or follows this node.
	IsBridge bool
	// IsLeaf means that the peer downloads nothing, for its sync mode or its full disk, so it passes on no other node's writes.
	IsLeaf bool
	// IsLocalUploadOnly means that this node downloads nothing, so it cannot join two trees.
	IsLocalUploadOnly bool
	// IsMetered and IsLate are those of Input.
	IsMetered, IsLate bool
	// MinRoundTrip excludes the queueing delay of bulk transfers. It is 0 before the first sample.
	MinRoundTrip time.Duration
}
