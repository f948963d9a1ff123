package packetlink

import (
	"io"
	"net/netip"
)

type connectionState uint8

const (
	stateOpen connectionState = iota
	// stateCut answers each packet with a reset, and stateDropped discards it.
	stateCut
	stateDropped
)

type connectionKey struct{ targetID, clientPort, targetPort uint16 }

// connection is one TCP connection. Link.mutex guards its mutable fields. Arrays are indexed by the sender's Direction.
type connection struct {
	key    connectionKey
	link   *Link
	device io.Writer
	// initialSequence tells a retransmitted SYN from a new connection on the same ports.
	initialSequence uint32

	state connectionState
	// acknowledgments are the latest ones sent. A reset is accepted only with that sequence number.
	acknowledgments [2]uint32
	hasClosed       [2]bool
	// deliveredEnds follow the highest sequence numbers delivered.
	deliveredEnds [2]uint32
	hasDelivered  [2]bool
	payloadBytes  int64
}

// getAddresses returns the addresses that the receiver of a packet in direction sees.
func (c *connection) getAddresses(direction Direction) (source, destination netip.AddrPort) {
	if direction == Up {
		return netip.AddrPortFrom(buildAddress(clientPrefix, c.key.targetID), c.key.clientPort), netip.AddrPortFrom(loopbackAddress, c.key.targetPort)
	}
	return netip.AddrPortFrom(buildAddress(targetPrefix, c.key.targetID), c.key.targetPort), netip.AddrPortFrom(deviceAddress, c.key.clientPort)
}

func (c *connection) recordSent(direction Direction, p packet) {
	if p.hasFlag(flagACK) {
		c.acknowledgments[direction] = p.getAcknowledgment()
	}
	c.hasClosed[direction] = c.hasClosed[direction] || p.hasFlag(flagFIN)
	if p.hasFlag(flagRST) {
		c.hasClosed = [2]bool{true, true}
	}
}

func (c *connection) isClosed() bool { return c.hasClosed[Up] && c.hasClosed[Down] }

// deliver writes p to the device, and returns by how many bytes it extends the stream.
func (c *connection) deliver(direction Direction, p packet) int64 {
	_, _ = c.device.Write(p) // A packet that the kernel refuses is lost.
	if !c.hasDelivered[direction] {
		c.hasDelivered[direction], c.deliveredEnds[direction] = true, p.getSequence()+1 // The SYN takes one number.
	}
	length := p.getPayloadLength()
	advance := int32(p.getSequence() + length - c.deliveredEnds[direction])
	if length == 0 || advance <= 0 {
		return 0
	}
	c.deliveredEnds[direction] += uint32(advance)
	c.payloadBytes += int64(advance)
	return int64(advance)
}

func (c *connection) sendReset(direction Direction) {
	reset := newResetPacket(c.acknowledgments[1-direction])
	reset.setAddresses(c.getAddresses(direction))
	_, _ = c.device.Write(reset)
}
