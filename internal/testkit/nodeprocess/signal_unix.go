//go:build unix

package nodeprocess

import (
	"errors"
	"syscall"
)

// Pause freezes the process with SIGSTOP.
func (p *Process) Pause() error { return p.command.Process.Signal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (p *Process) Resume() error { return p.command.Process.Signal(syscall.SIGCONT) }

func (p *Process) terminate() error {
	return errors.Join(p.command.Process.Signal(syscall.SIGTERM), p.Resume())
}
