//go:build !linux

package network

import (
	"errors"
	"fmt"
	"net"
)

// CheckSupport returns the reason why this system cannot attribute connections to processes.
func CheckSupport() error { return fmt.Errorf("fleet tests need Linux: %w", errors.ErrUnsupported) }

func findSocketInode(_, _ *net.TCPAddr) (uint32, error) { return 0, CheckSupport() }
