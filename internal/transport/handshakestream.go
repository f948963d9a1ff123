package transport

import (
	"fmt"
	"net"
)

// maxFlightBytes bounds each of a client's two TLS flights: the ClientHello, and the certificates. Those of a node are
// under 2 KiB. crypto/tls would take 64 and 256 KiB from each socket, and its parsed form is ten times larger.
const maxFlightBytes = 4 << 10

var errFlightTooLarge = fmt.Errorf("%w: its TLS handshake messages exceed %d bytes", errForeignClient, maxFlightBytes)

// handshakeStream limits what an unauthenticated client can make the server hold. Only the reading goroutine uses its fields.
type handshakeStream struct {
	net.Conn
	// startSilence, if set, precedes each read.
	startSilence    func()
	isAuthenticated bool
	remainingBytes  int
	// slots is set while the handshake holds one of them.
	slots semaphore
}

func (s *handshakeStream) Read(buffer []byte) (int, error) {
	if s.isAuthenticated {
		return s.Conn.Read(buffer)
	}
	s.releaseSlot() // A client that stalls must not keep others waiting.
	if s.remainingBytes == 0 {
		return 0, errFlightTooLarge
	}
	if s.startSilence != nil {
		s.startSilence()
	}
	count, err := s.Conn.Read(buffer[:min(len(buffer), s.remainingBytes)])
	s.remainingBytes -= count
	return count, err
}

func (s *handshakeStream) releaseSlot() {
	if s.slots != nil {
		s.slots.release()
		s.slots = nil
	}
}
