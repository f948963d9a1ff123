package nodeprocess

import (
	"context"
	"time"
)

// WaitUntilIdle waits for the deferred work after an import, which every clone of the data would otherwise repeat.
func (p *Process) WaitUntilIdle(ctx context.Context) error {
	const interval, maxIdleCPUTime = 2 * time.Second, 20 * time.Millisecond
	for previous := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
		usage, err := p.ReadUsage()
		if err != nil || usage.CPUTime-previous <= maxIdleCPUTime {
			return err
		}
		previous = usage.CPUTime
	}
}
