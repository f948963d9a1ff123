package nodeprocess

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// throttlePeriod is the default period of a cgroup's CPU quota.
const throttlePeriod = 100 * time.Millisecond

// Throttle limits the process to coreShare of one core until ctx ends. It pauses the process whenever that
// has used its share of a period, as a cgroup's CPU quota does, and needs no privileges.
func (p *Process) Throttle(ctx context.Context, coreShare float64) error {
	quota := time.Duration(coreShare * float64(throttlePeriod))
	previous, err := p.readCPUTime()
	// balance is the CPU time that the process may still use. It is negative after an overrun.
	for balance, refillTime := quota, time.Now(); err == nil && ctx.Err() == nil; {
		if balance > 0 {
			err = p.Resume()
			time.Sleep(balance)
		} else {
			err = p.Pause()
			time.Sleep(time.Until(refillTime.Add(throttlePeriod)))
		}
		current, readError := p.readCPUTime()
		balance, previous, err = balance-(current-previous), current, errors.Join(err, readError)
		for ; time.Since(refillTime) >= throttlePeriod; refillTime = refillTime.Add(throttlePeriod) {
			balance = min(balance+quota, quota)
		}
	}
	return errors.Join(err, p.Resume())
}

// readCPUTime reads the process's CPU clock, which unlike /proc has a resolution below a quota.
func (p *Process) readCPUTime() (time.Duration, error) {
	const schedulerClock = 2 // See clock_getcpuclockid(3).
	var elapsed unix.Timespec
	if err := unix.ClockGettime(int32(^p.PID()<<3|schedulerClock), &elapsed); err != nil {
		return 0, fmt.Errorf("read the CPU clock of process %d: %w", p.PID(), err)
	}
	return time.Duration(elapsed.Nano()), nil
}
