package transport

import (
	"net"
	"sync"
	"time"
)

const (
	// slowHostLifetime exceeds the longest delay between a client's dials.
	slowHostLifetime = time.Hour
	maxSlowHosts     = 4096
)

// slowHosts has the remote hosts whose sockets have recently timed out before authentication. A proxy connects
// before it answers its client, so its socket is silent for a round trip, and the retry needs more than silenceTimeout.
type slowHosts struct {
	mutex        sync.Mutex
	timeoutTimes map[string]time.Time
}

func getHost(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String()) // Addresses without a port share one entry.
	return host
}

func (s *slowHosts) recordTimeout(address net.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.timeoutTimes == nil || len(s.timeoutTimes) >= maxSlowHosts {
		s.timeoutTimes = map[string]time.Time{} // That costs each slow host one attempt.
	}
	s.timeoutTimes[getHost(address)] = time.Now()
}

// chooseTimeouts returns the timeouts of authenticateClient for a socket from address, which is one of pendingCount.
func (s *slowHosts) chooseTimeouts(address net.Addr, pendingCount int) (firstMessageTimeout, timeout time.Duration) {
	if pendingCount > maxPendingConnections/2 {
		return silenceTimeout, busyHandshakeTimeout
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.timeoutTimes[getHost(address)]) < slowHostLifetime {
		return handshakeTimeout, handshakeTimeout
	}
	return silenceTimeout, handshakeTimeout
}
