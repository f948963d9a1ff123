package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxPendingCalls bounds the calls of callAtInterval that run at once.
const maxPendingCalls = 4096

// latencies collects samples. It is safe for concurrent use.
type latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencies) addSample(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, latency)
}

func (l *latencies) addAll(other *latencies) {
	other.mutex.Lock()
	defer other.mutex.Unlock()
	for _, sample := range other.samples {
		l.addSample(sample)
	}
}

// findPercentile returns milliseconds. The caller holds mutex, and there are samples.
func (l *latencies) findPercentile(percent int) float64 {
	slices.Sort(l.samples)
	return l.samples[(len(l.samples)*percent+99)/100-1].Seconds() * 1000
}

func (l *latencies) String() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.samples) == 0 {
		return "no samples"
	}
	return fmt.Sprintf("p50 %.3f ms, p99 %.3f ms, max %.1f ms, %d samples", l.findPercentile(50), l.findPercentile(99), l.findPercentile(100), len(l.samples))
}

// formatBriefly suits a table cell.
func (l *latencies) formatBriefly() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.samples) == 0 {
		return ""
	}
	return fmt.Sprintf("p50 %.0f, p99 %.0f", l.findPercentile(50), l.findPercentile(99))
}

// callAtInterval starts the call that prepare returns at each interval, until
// ctx ends or a call fails. It does not wait for the previous call, and times a call
// from when it was due, so a stall shows in every call that it delays. So does the timer's error of up to 1 ms.
func callAtInterval(ctx context.Context, interval time.Duration, prepare func() func() error) (*latencies, error) {
	result := &latencies{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPendingCalls)
	for due := time.Now(); ; due = due.Add(interval) {
		select {
		case <-ctx.Done():
			return result, group.Wait()
		case <-time.After(time.Until(due)):
			call := prepare()
			group.Go(func() error {
				defer func() { result.addSample(time.Since(due)) }()
				return call()
			})
		}
	}
}
