package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	// liveKeyPrefix is followed by the write's start time in Unix nanoseconds.
	liveKeyPrefix = "live/"
	// liveWriteInterval gives the fleet's peak rate.
	liveWriteInterval = 4 * time.Millisecond
	// maxConcurrentScans bounds the tablets that are verified at once.
	maxConcurrentScans = 8
)

func newFanoutCommand() *cobra.Command {
	var tabletCount int
	command := newScenarioCommand("fanout", "Feed many empty tablets from one relay on two cores, and time live writes meanwhile", "wan", 200_000,
		func(ctx context.Context, scenario *scenario) error { return runFanout(ctx, scenario, tabletCount) })
	command.Flags().IntVar(&tabletCount, "tablets", 67, "number of empty tablets, each on its own link")
	return command
}

func runFanout(ctx context.Context, s *scenario, coldCount int) (err error) {
	if coldCount < 1 {
		return fmt.Errorf("--tablets is %d, expected at least 1", coldCount)
	}
	relay, err := s.dataset.startRelay(ctx, "relay", s.env.receiverCPUs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, relay.stop()) }()
	// The first two tablets are the live writer and the live subscriber.
	tablets := make([]*node, 2+coldCount)
	for index := range tablets {
		proxy, proxyError := s.link.startProxy(ctx, relay.Config.ListenAddress)
		if proxyError != nil {
			return proxyError
		}
		if tablets[index], err = s.dataset.newTablet(ctx, fmt.Sprint("tablet-", index), s.env.sourceCPUs, proxy.Address()); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, tablets[index].stop()) }()
	}
	aloneTimes, err := catchUpTablets(ctx, tablets[:2])
	if err != nil {
		return err
	}
	usageBefore, err := relay.readUsage()
	if err != nil {
		return err
	}
	var coldTimes []time.Duration
	visibility, err := measureVisibility(ctx, tablets[0], tablets[1], liveWriteInterval, func() (err error) {
		coldTimes, err = catchUpTablets(ctx, tablets[2:])
		return err
	})
	if err != nil {
		return err
	}
	usage, err := relay.readUsage()
	if err != nil {
		return err
	}
	output, slowest := s.env.output, slices.Max(coldTimes).Seconds()
	printFigure(output, "two tablets alone", "%.2f s", slices.Max(aloneTimes).Seconds())
	printFigure(output, fmt.Sprint(coldCount, " tablets at once"), "%.2f to %.2f s, %.0f writes/s in total", slices.Min(coldTimes).Seconds(), slowest, float64(coldCount*s.spec.WriteCount)/slowest)
	printFigure(output, "live write to visible", "%v", visibility)
	printFigure(output, "relay", "peak RSS %d MiB, CPU %.1f s", usage.PeakRSSBytes/mebibyte, (usage.CPUTime - usageBefore.CPUTime).Seconds())
	if err := verifyTablets(ctx, relay, tablets); err != nil {
		return err
	}
	printFigure(output, "state", "identical on %d tablets", len(tablets))
	return nil
}

// catchUpTablets starts all tablets at once and returns when each became ready.
func catchUpTablets(ctx context.Context, tablets []*node) ([]time.Duration, error) {
	group, ctx := errgroup.WithContext(ctx)
	times, start := make([]time.Duration, len(tablets)), time.Now()
	for index, tablet := range tablets {
		group.Go(func() error {
			defer func() { times[index] = time.Since(start) }()
			if err := tablet.Start(); err != nil {
				return err
			}
			return tablet.WaitUntilReady(ctx)
		})
	}
	return times, group.Wait()
}

// measureVisibility writes once per interval while load runs, and returns once subscriber has seen every write.
func measureVisibility(ctx context.Context, writer, subscriber *node, interval time.Duration, load func() error) (*latencies, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	events, err := subscriber.client.Watch(ctx, dagkv.WatchOptions{Prefix: liveKeyPrefix})
	if err != nil {
		return nil, err
	}
	visibility := &latencies{}
	var pendingCount atomic.Int64
	go func() {
		seen := map[string]bool{}
		for event, err := range events {
			nanoseconds, parseError := strconv.ParseInt(strings.TrimPrefix(event.Key, liveKeyPrefix), 10, 64)
			if err = errors.Join(err, parseError); err != nil {
				cancel(err)
				return
			}
			if !seen[event.Key] {
				seen[event.Key] = true
				visibility.addSample(time.Since(time.Unix(0, nanoseconds)))
				pendingCount.Add(-1)
			}
		}
	}()

	writeContext, stopWriting := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer stopWriting()
		return load()
	})
	generator := workload.NewGenerator(1, 1<<20)
	_, err = callAtInterval(writeContext, interval, func() func() error {
		_, value := generator.GenerateWrite()
		key := fmt.Sprint(liveKeyPrefix, time.Now().UnixNano())
		pendingCount.Add(1)
		return func() error {
			_, err := writer.client.Put(ctx, key, value)
			return err
		}
	})
	if err = errors.Join(err, group.Wait()); err == nil {
		err = waitUntil(ctx, func() (bool, error) { return pendingCount.Load() == 0, nil })
	}
	return visibility, errors.Join(err, context.Cause(ctx))
}

func verifyTablets(ctx context.Context, relay *relay, tablets []*node) error {
	target, err := relay.readStatus(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentScans)
	for _, tablet := range tablets {
		group.Go(func() error {
			if _, err := tablet.waitForStatus(ctx, func(status *dagkv.Status) bool { return status.MergedBlocks >= target.MergedBlocks }); err != nil {
				return err
			}
			return tablet.verifyReplica(ctx, target.HeadsDigest)
		})
	}
	return group.Wait()
}
