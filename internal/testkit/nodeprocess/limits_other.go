//go:build !linux

package nodeprocess

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
)

var errNeedsLinux = fmt.Errorf("process limits and usage need Linux: %w", errors.ErrUnsupported)

// ListAllowedCPUs needs Linux.
func ListAllowedCPUs() ([]int, error) { return nil, errNeedsLinux }

// CheckMemoryLimit needs Linux.
func CheckMemoryLimit() error { return errNeedsLinux }

// ReadUsage needs Linux.
func (p *Process) ReadUsage() (Usage, error) { return Usage{}, errNeedsLinux }

// Throttle needs Linux.
func (p *Process) Throttle(context.Context, float64) error { return errNeedsLinux }

func startWithLimits(child *exec.Cmd, limits Limits) (release func() error, err error) {
	if len(limits.CPUs) > 0 || limits.MemoryBytes > 0 {
		return nil, errNeedsLinux
	}
	return func() error { return nil }, child.Start()
}
