package transfer

import (
	"math"
	"sync/atomic"
)

// A message that is cut delivers nothing, so on a link that cuts every connection early, each message must be a small
// part of one. The sizes of lists, packs and fragments therefore follow what the previous connection has carried.
const (
	// messagesPerConnection leaves room for the requests, the discovery and the packs of both directions.
	messagesPerConnection = 8
	// minMessageBytes keeps the framing, and a resumable block's digest, a small part of a fragment.
	minMessageBytes = 512
	// LongConnectionBytes is the size from which a connection limits no message.
	LongConnectionBytes = 256 << 10
	// refBytes is the encoded size of a block.Ref.
	refBytes = 26
)

// ConnectionSize estimates how many bytes a connection carries before it is cut.
// The zero value expects a long connection. It is safe for concurrent use.
type ConnectionSize struct {
	// expected is 0 for a long connection.
	expected, sent, received atomic.Uint64
}

// Expect lowers the estimate to byteCount, unless that is 0.
func (c *ConnectionSize) Expect(byteCount uint64) {
	if expected := c.expected.Load(); byteCount > 0 && (expected == 0 || byteCount < expected) {
		c.expected.Store(byteCount)
	}
}

// AddSent counts frames that were passed to the connection.
func (c *ConnectionSize) AddSent(byteCount int) { c.sent.Add(uint64(byteCount)) }

// AddReceived counts a frame that has arrived.
func (c *ConnectionSize) AddReceived(byteCount int) { c.received.Add(uint64(byteCount)) }

// CountReceived returns the sum of AddReceived.
func (c *ConnectionSize) CountReceived() uint64 { return c.received.Load() }

// Estimate returns the expected size, or what the connection has carried if that is more. It is 0 for a long connection.
func (c *ConnectionSize) Estimate() uint64 {
	expected := c.expected.Load()
	if estimate := max(expected, c.sent.Load()+c.received.Load()); expected > 0 && estimate < LongConnectionBytes {
		return estimate
	}
	return 0
}

// GetMessageLimit returns the size in bytes that a message should not exceed.
func (c *ConnectionSize) GetMessageLimit() int {
	if estimate := c.Estimate(); estimate > 0 {
		return max(minMessageBytes, int(estimate/messagesPerConnection))
	}
	return math.MaxInt32
}

// GetRefLimit returns how many blocks one message should name at most.
func (c *ConnectionSize) GetRefLimit() int { return c.GetMessageLimit() / refBytes }

// isLargeHeader reports whether a pack's header of byteCount bytes takes over a quarter of the connection.
func (c *ConnectionSize) isLargeHeader(byteCount int) bool { return byteCount/2 > c.GetMessageLimit() }

// getFragmentBytes returns the size of a fragment, which is also the payload size above which a single block is resumable.
func (c *ConnectionSize) getFragmentBytes() int { return min(FragmentBytes, c.GetMessageLimit()) }
