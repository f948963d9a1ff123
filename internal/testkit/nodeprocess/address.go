package nodeprocess

import (
	"errors"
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

// reservations keeps the sockets of reserveAddress open until the process exits.
var reservations sync.Map

// AllocateAddress returns a free loopback address that no call returned in any running process.
func AllocateAddress() (string, error) {
	for range maxPortAttempts {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(minPort+rand.IntN(maxPort-minPort+1)))
		if reserveAddress(address) == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d in %d attempts", minPort, maxPort, maxPortAttempts)
}

// reserveAddress binds the UDP port of address as a lock between processes. The TCP port
// cannot be that lock, because it is unbound before a node starts and while it is down.
func reserveAddress(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	reservations.Store(address, lock)
	return listener.Close()
}
