//go:build !linux

package linkproxy

import "syscall"

// configureSocket keeps the system's socket buffers, which add to the emulated queue.
func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }
