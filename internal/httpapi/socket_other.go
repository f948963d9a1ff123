//go:build !linux && !darwin

package httpapi

import "net"

// limitUnsentBytes ignores a failure, since the connection works without the option.
func limitUnsentBytes(connection *net.TCPConn) { _ = connection.SetWriteBuffer(maxUnsentBytes) }
