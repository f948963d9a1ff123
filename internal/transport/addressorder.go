package transport

import (
	"cmp"
	"slices"
	"sync"
)

const (
	maxUnprovenAddresses = 4096
	// provenBytes exceeds a handshake, and needs packets of the path's full size.
	provenBytes = 8 << 10
)

// addressOrder decides which IP address of a host is dialed first. A TCP connect proves little: the kernel of a paused
// process accepts it, and so does a path that drops large packets. So an address that has accepted a connection goes
// behind the host's others, until a connection to it has worked.
type addressOrder struct {
	mutex sync.Mutex
	// unproven numbers the addresses, as ip:port, in the order of their last connect.
	unproven     map[string]uint64
	connectCount uint64
}

// sortAddresses keeps the resolver's order among those that are not unproven.
func (o *addressOrder) sortAddresses(addresses []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	slices.SortStableFunc(addresses, func(a, b string) int { return cmp.Compare(o.unproven[a], o.unproven[b]) })
}

func (o *addressOrder) recordConnect(address string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.unproven == nil || len(o.unproven) >= maxUnprovenAddresses {
		o.unproven = map[string]uint64{} // That costs each faulty address one attempt.
	}
	o.connectCount++
	o.unproven[address] = o.connectCount
}

// RecordEnd takes the error that has ended a dialed connection. The next dial of its host
// prefers another IP address, unless this one has delivered data and has not gone silent.
func (c *Conn) RecordEnd(err error) {
	if received, _ := c.ByteCounts(); received < provenBytes || IsTimeout(err) {
		return
	}
	order := &c.endpoint.addressOrder
	order.mutex.Lock()
	defer order.mutex.Unlock()
	delete(order.unproven, c.socket.RemoteAddr().String())
}
