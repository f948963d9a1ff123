package schedule

import (
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// The delays before anti-entropy, which is a fetch from a standby of what the tree has not delivered.
const (
	// AntiEntropyDelay is how long the tree gets to deliver what a standby has announced.
	AntiEntropyDelay = 2 * time.Second
	// CrossRoleAntiEntropyDelay applies between a tablet and a relay. It outlasts the failover
	// among relays, during which every tablet's standby has blocks that its upstream lacks.
	CrossRoleAntiEntropyDelay = 5 * time.Second
	// hopDelay extends AntiEntropyDelay in a deep tree of tablets. It covers a push interval and a slow link.
	hopDelay = 500 * time.Millisecond
	// maxAntiEntropyDelay ends the wait for an upstream that has those blocks and is slow to send them.
	maxAntiEntropyDelay = 8 * time.Second
	// BusyTreeAntiEntropyDelay precedes, and spaces, the fetches from standbys in the same tree, as long as
	// the tree has made progress within treeProgressTimeout. A busy tree is late everywhere, and
	// each such fetch restarts streams and adds to the load.
	BusyTreeAntiEntropyDelay = 20 * time.Second
	treeProgressTimeout      = 4 * time.Second
	// comparisonLifetime is how long the answer to ActionCompareOffer can start a fetch.
	comparisonLifetime = 2 * time.Second
)

// The lease.
const (
	timeSlice    = 2 * time.Second
	maxTimeSlice = 8 * time.Second
	// stallTimeout, plus four round trips, is the silence after which a fetch gives way.
	stallTimeout = 1500 * time.Millisecond
	// resumeMargin, plus a round trip, is how much later than another a connection may resume after a stall of the link.
	// maxResumeDelay limits that sum, since a stall may have inflated the round trip.
	resumeMargin   = 200 * time.Millisecond
	maxResumeDelay = time.Second
	// retransmissionMargin applies to a catch-up that is still stalled. The retransmission timeout of its connection has doubled meanwhile.
	retransmissionMargin = stallTimeout / 2
	// StopTimeout is the silence after which a catch-up is stopped, and a stopping fetch ends its connection.
	StopTimeout = 20 * time.Second
	// DrainTimeout, plus four round trips, is how long a slow stream may keep other history waiting.
	// The trial of a peer that may have the same history waits up to StopTimeout, since that wait delays no other block.
	DrainTimeout = 3 * time.Second
	// MeasurementPeriod, plus measurementRoundTrips for the discovery and the slow start, is the selection.Sender.Period of a fetch.
	MeasurementPeriod     = backoff.ConvergenceTime / 20
	measurementRoundTrips = 8
)

// Retries.
const (
	// emptyFetchInterval spaces the fetches from one peer that bring nothing.
	emptyFetchInterval = 500 * time.Millisecond
	claimRetryDelay    = 100 * time.Millisecond
	failureDelay       = 2 * time.Second
)

// Duplicates.
const (
	// MaxDuplicates stops a fetch that overlaps with another, so that it starts again from the current tips.
	MaxDuplicates = 256
	// maxOverlapBytes is the rest of a large block that may arrive from two peers. A reconnection costs about as much.
	maxOverlapBytes = 32 << 10
	// maxRelayDuplicates applies to a live stream between relays. A tablet that changes its
	// upstream uploads to both, and in a storm a restart costs far more than those blocks.
	maxRelayDuplicates = 4096
	// EchoRatio is the tolerance beyond those limits: one block in EchoRatio may be a duplicate.
	EchoRatio = 64
)
