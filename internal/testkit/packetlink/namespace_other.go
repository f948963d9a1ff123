//go:build !linux

package packetlink

import (
	"context"
	"errors"
	"io"
)

// IsInNamespace is false without Linux.
func IsInNamespace() bool { return false }

// RunInNamespace needs Linux.
func RunInNamespace(context.Context, []string, io.Writer, io.Writer) error {
	return errors.ErrUnsupported
}

func openDevice() (io.ReadWriteCloser, error) { return nil, errors.ErrUnsupported }
