package packetlink

import (
	"encoding/binary"
	"net/netip"
)

// The TCP flags in use.
const (
	flagFIN = 0x01
	flagSYN = 0x02
	flagRST = 0x04
	flagACK = 0x10
)

const (
	// ipVersionAndLength is the first byte of an IPv4 header without options.
	ipVersionAndLength = 0x45
	protocolTCP        = 6
	ipHeaderBytes      = 20
	minPacketBytes     = ipHeaderBytes + 20
)

// packet is an IPv4 packet without options that holds a TCP segment.
type packet []byte

func (p packet) isTCP() bool {
	return len(p) >= minPacketBytes && p[0] == ipVersionAndLength && p[9] == protocolTCP
}

func (p packet) getSource() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(p[12:])), binary.BigEndian.Uint16(p[20:]))
}

func (p packet) getDestination() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(p[16:])), binary.BigEndian.Uint16(p[22:]))
}

func (p packet) getSequence() uint32 { return binary.BigEndian.Uint32(p[24:]) }

func (p packet) getAcknowledgment() uint32 { return binary.BigEndian.Uint32(p[28:]) }

func (p packet) hasFlag(flag byte) bool { return p[33]&flag != 0 }

func (p packet) getPayloadLength() uint32 { return uint32(len(p) - ipHeaderBytes - 4*int(p[32]>>4)) }

// setAddresses also computes both checksums.
func (p packet) setAddresses(source, destination netip.AddrPort) {
	copy(p[12:], source.Addr().AsSlice())
	copy(p[16:], destination.Addr().AsSlice())
	binary.BigEndian.PutUint16(p[20:], source.Port())
	binary.BigEndian.PutUint16(p[22:], destination.Port())
	clear(p[10:12])
	clear(p[36:38])
	binary.BigEndian.PutUint16(p[10:], computeChecksum(0, p[:ipHeaderBytes]))
	// The addresses directly precede the segment. The rest of the pseudo-header is the initial sum.
	binary.BigEndian.PutUint16(p[36:], computeChecksum(protocolTCP+uint32(len(p)-ipHeaderBytes), p[12:]))
}

// newResetPacket returns a packet without addresses.
func newResetPacket(sequence uint32) packet {
	p := make(packet, minPacketBytes)
	p[0], p[3], p[8], p[9], p[32], p[33] = ipVersionAndLength, minPacketBytes, 64, protocolTCP, 5<<4, flagRST
	binary.BigEndian.PutUint32(p[24:], sequence)
	return p
}

// computeChecksum follows RFC 1071.
func computeChecksum(sum uint32, data []byte) uint16 {
	for index, value := range data {
		sum += uint32(value) << (8 * (1 - index%2))
	}
	for sum>>16 != 0 {
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}
