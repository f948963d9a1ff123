package transport

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"net"
)

// defaultResolver is replaced on Android without cgo.
var defaultResolver = net.DefaultResolver

// newNetdResolver resolves names through Android's DNS proxy at socketPath, as android_res_nsend does from Android 10 on.
// Android has no /etc/resolv.conf, and the proxy applies the network's nameservers, private DNS, VPN and DNS64.
func newNetdResolver(socketPath string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		proxy, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
		if err != nil {
			return nil, err
		}
		return &netdConn{Conn: proxy}, nil
	}}
}

// netdConn translates one exchange of DNS over TCP, which has a 16-bit length before each message.
type netdConn struct {
	net.Conn
	hasHeader bool
	// lengthPrefix is the part of the answer's length that Read has yet to return.
	lengthPrefix []byte
}

// Write takes the whole query, which the resolver passes in one call.
func (c *netdConn) Write(query []byte) (int, error) {
	// The zeros select the default network and no flags.
	if _, err := fmt.Fprintf(c.Conn, "resnsend 0 0 %s\x00", base64.StdEncoding.EncodeToString(query[2:])); err != nil {
		return 0, err
	}
	return len(query), nil
}

// Read expects a negative errno, or else a response code, the answer's length and the answer.
func (c *netdConn) Read(buffer []byte) (int, error) {
	if !c.hasHeader {
		var result, length int32
		if err := binary.Read(c.Conn, binary.BigEndian, &result); err != nil {
			return 0, err
		}
		if result < 0 {
			return 0, fmt.Errorf("the system's DNS proxy failed with errno %d", -result)
		}
		if err := binary.Read(c.Conn, binary.BigEndian, &length); err != nil {
			return 0, err
		}
		if length < 0 || length > math.MaxUint16 {
			return 0, fmt.Errorf("the system's DNS proxy announced an answer of %d bytes", length)
		}
		c.hasHeader, c.lengthPrefix = true, binary.BigEndian.AppendUint16(nil, uint16(length))
	}
	if len(c.lengthPrefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.lengthPrefix)
	c.lengthPrefix = c.lengthPrefix[count:]
	return count, nil
}
