package nodeprocess

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListAllowedCPUs returns the cores on which the caller may run, in order.
func ListAllowedCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, fmt.Errorf("read CPU affinity: %w", err)
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// ReadUsage reads the resource use of a running process from /proc.
func (p *Process) ReadUsage() (Usage, error) {
	proc, err := procfs.NewProc(p.PID())
	if err != nil {
		return Usage{}, fmt.Errorf("read usage of process %d: %w", p.PID(), err)
	}
	stat, statError := proc.Stat()
	status, statusError := proc.NewStatus()
	io, ioError := proc.IO()
	return Usage{
		CPUTime:      time.Duration(stat.CPUTime() * float64(time.Second)),
		RSSBytes:     int64(status.VmRSS),
		PeakRSSBytes: int64(status.VmHWM),
		WrittenBytes: int64(io.WriteBytes),
	}, errors.Join(statError, statusError, ioError)
}

// getSpawnQueue returns the queue of a thread that never exits. The kernel sends
// Pdeathsig when the forking thread exits, and a child inherits that thread's affinity.
var getSpawnQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for spawn := range queue {
			spawn()
		}
	}()
	return queue
})

func startWithLimits(child *exec.Cmd, limits Limits) (release func() error, err error) {
	// Its own process group keeps the terminal's Ctrl-C from the child, so that the parent stops it in order.
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	result := make(chan error)
	getSpawnQueue() <- func() { result <- startOnCPUs(child, limits.CPUs) }
	if err := <-result; err != nil || limits.MemoryBytes <= 0 {
		return func() error { return nil }, err
	}
	group, err := createCgroup(limits.MemoryBytes)
	if err == nil {
		if err = group.addProcess(child.Process.Pid); err == nil {
			return group.remove, nil
		}
		err = errors.Join(err, group.remove())
	}
	_ = child.Process.Kill()
	_ = child.Wait()
	return nil, err
}

func startOnCPUs(child *exec.Cmd, cpus []int) error {
	if len(cpus) == 0 {
		return child.Start()
	}
	var original, restricted unix.CPUSet
	for _, cpu := range cpus {
		restricted.Set(cpu)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &original), unix.SchedSetaffinity(0, &restricted)); err != nil {
		return fmt.Errorf("set CPU affinity to %v: %w", cpus, err)
	}
	// Restoring a mask that the thread just had does not fail.
	defer func() { _ = unix.SchedSetaffinity(0, &original) }()
	return child.Start()
}
