// Package remotecall records in a context when a caller in another process started its call. Such a context may stay
// active long after the caller has timed out: a proxy or the unsent part of a request can hide the close of a connection.
package remotecall

import (
	"context"
	"fmt"
	"time"
)

// DefaultGracePeriod is that of a put, a delete, a patch or a batch without a ticket. It lets concurrent writes of one key succeed.
const DefaultGracePeriod = time.Second

// MaxTicketDelay is the longest time from a ticket to the arrival of a request without a grace period that may supersede a version.
// It must exceed a round trip, since the repetition of a refused request takes one.
const MaxTicketDelay = 5 * time.Second

// Ticket is a point in one node's merge order and clock. A call that carries it started after that point.
type Ticket struct {
	// RunID is the sum of the random ID of the open store to which Position refers, and of its count of confirmations.
	RunID    uint64
	Position uint64
	Time     time.Time
}

const ticketFormat = "%x-%d-%d"

// String returns the opaque form that ParseTicket reads.
func (t Ticket) String() string {
	return fmt.Sprintf(ticketFormat, t.RunID, t.Position, t.Time.UnixMicro())
}

// ParseTicket reports false unless text is a result of Ticket.String.
func ParseTicket(text string) (ticket Ticket, isValid bool) {
	var micros int64
	_, err := fmt.Sscanf(text, ticketFormat, &ticket.RunID, &ticket.Position, &micros)
	ticket.Time = time.UnixMicro(micros)
	return ticket, err == nil && micros > 0 && ticket.String() == text
}

// Start selects the versions that a call must not supersede: those that merged after Ticket.Position.
type Start struct {
	Ticket
	// IsFromClient says that the client supplied Ticket. Otherwise the node issued it when the request arrived.
	IsFromClient bool
	// IsExpired says that the request has no grace period, and arrived over MaxTicketDelay after Ticket.Time.
	IsExpired bool
	// HasGracePeriod exempts the versions that are dated before Ticket.Time plus GracePeriod.
	HasGracePeriod bool
	GracePeriod    time.Duration
	// AwaitedWrites has the positions or CIDs of the merged blocks that the call is to follow, although they may have merged after Ticket.Position.
	AwaitedWrites []string
	// GetAge, unless nil, returns how long after Ticket.Time the caller of a stream is known to have continued it.
	GetAge func() time.Duration
}

type startKey struct{}

// WithStart returns a child of ctx for which GetStart returns start.
func WithStart(ctx context.Context, start Start) context.Context {
	return context.WithValue(ctx, startKey{}, start)
}

// GetStart reports false for a caller in this process.
func GetStart(ctx context.Context) (start Start, isRemote bool) {
	start, isRemote = ctx.Value(startKey{}).(Start)
	return start, isRemote
}
