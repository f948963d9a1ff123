package nodeprocess

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// Ports come from below every system's ephemeral range, so no outgoing
// connection can take the port of a node that is restarting.
const (
	minPort         = 10000
	maxPort         = 32767
	maxPortAttempts = 1000
)

var allocatedPorts sync.Map

// AllocateAddress returns a free loopback address that no earlier call returned.
func AllocateAddress() (string, error) {
	for range maxPortAttempts {
		port := minPort + rand.IntN(maxPort-minPort+1)
		if _, isAllocated := allocatedPorts.LoadOrStore(port, true); isAllocated {
			continue
		}
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
		if listener, err := net.Listen("tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d in %d attempts", minPort, maxPort, maxPortAttempts)
}
