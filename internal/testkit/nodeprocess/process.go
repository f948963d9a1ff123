// Package nodeprocess runs dagkv nodes, and other programs, as child processes
// for demos, fault tests and benchmarks.
//
// On Linux a child dies with its parent. Limits and Usage need Linux, and
// pausing needs Unix; elsewhere they return errors.ErrUnsupported.
package nodeprocess

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// TabletMemoryBytes is the memory cap of a tablet.
const TabletMemoryBytes = 256_000_000

// stopTimeout is how long Stop waits before it kills the process.
const stopTimeout = 30 * time.Second

// Limits restricts a process. The zero value sets no limit.
type Limits struct {
	// CPUs lists the cores on which the process may run. See ListAllowedCPUs.
	CPUs []int
	// MemoryBytes caps memory, page cache included and without swap, in a new
	// child of the caller's cgroup. See CheckMemoryLimit.
	MemoryBytes int64
}

// Command describes a process.
type Command struct {
	Binary    string
	Arguments []string
	// Environment holds NAME=VALUE entries that are added to the caller's.
	Environment []string
	// LogFile receives standard output and error, appended. Empty discards them.
	LogFile string
	Limits  Limits
}

// Usage is the resource use of a process since it started.
type Usage struct {
	CPUTime      time.Duration
	RSSBytes     int64
	PeakRSSBytes int64
	// WrittenBytes counts bytes sent to the storage layer.
	WrittenBytes int64
}

// Process is a started program. Its methods are safe for concurrent use.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

// StartProcess starts command. The caller must call Stop or Kill.
func StartProcess(command Command) (*Process, error) {
	child := exec.Command(command.Binary, command.Arguments...)
	child.Env = append(os.Environ(), command.Environment...)
	if command.LogFile != "" {
		logFile, err := os.OpenFile(command.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return nil, err
		}
		defer logFile.Close()
		child.Stdout, child.Stderr = logFile, logFile
	}
	releaseLimits, err := startWithLimits(child, command.Limits)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Binary, err)
	}
	process := &Process{command: child, exited: make(chan struct{})}
	go func() {
		process.exitError = errors.Join(child.Wait(), releaseLimits())
		close(process.exited)
	}()
	return process, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Exited returns a channel that closes once the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// IsRunning reports whether the process has not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Wait waits for the process to exit, and returns an error unless its status is 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitError
}

// Kill sends SIGKILL and waits for the process to exit.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // Fails only if the process has exited.
	<-p.exited
}

// Stop sends SIGTERM and waits. It returns an error unless the process exits
// with status 0 within 30 s, after which it is killed. Windows kills at once.
func (p *Process) Stop() error {
	if err := p.terminate(); errors.Is(err, errors.ErrUnsupported) {
		p.Kill()
		return nil
	}
	select {
	case <-p.exited:
		return p.exitError
	case <-time.After(stopTimeout):
	}
	_ = p.command.Process.Signal(syscall.SIGQUIT) // A Go program prints its goroutines and exits. Kill covers a failure.
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.Kill()
	}
	return fmt.Errorf("process %d was still running %v after SIGTERM; its log ends with its goroutines", p.PID(), stopTimeout)
}
