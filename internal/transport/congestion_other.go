//go:build !linux

package transport

import (
	"errors"
	"net"
	"time"
)

func setCongestionControl(uintptr, string) error { return errors.ErrUnsupported }

func getCongestionControl(uintptr) string { return "" }

func getQueuedAcknowledgmentAge(net.Conn) (time.Duration, bool) { return 0, false }

func getRoundTrip(net.Conn) time.Duration { return 0 }
