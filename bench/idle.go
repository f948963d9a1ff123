package main

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	// idleDuration is longer than any pause between two steps of a node's background work.
	idleDuration       = 2500 * time.Millisecond
	idleSampleInterval = 250 * time.Millisecond
	// maxIdleCPUTime is a tenth of a core in one sample.
	maxIdleCPUTime = idleSampleInterval / 10
)

// waitUntilIdle returns the time at which a process stopped working, and its usage after that.
func waitUntilIdle(ctx context.Context, readUsage func() (nodeprocess.Usage, error)) (lastBusy time.Time, usage nodeprocess.Usage, err error) {
	usage, err = readUsage()
	for lastBusy = time.Now(); err == nil && time.Since(lastBusy) < idleDuration; {
		time.Sleep(idleSampleInterval)
		previous := usage
		if usage, err = readUsage(); usage.CPUTime-previous.CPUTime > maxIdleCPUTime {
			lastBusy = time.Now()
		}
		if ctx.Err() != nil {
			err = ctx.Err()
		}
	}
	return lastBusy, usage, err
}
