package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// baselineDuration is how long live writes are timed before any snapshot is served.
const baselineDuration = 5 * time.Second

func newSnapshotServeCommand() *cobra.Command {
	var emptyCount, returningCount int
	command := newLongHistoryCommand("serve", "Time live writes through a relay on two cores while it serves snapshots", func(ctx context.Context, h *longHistory) error {
		if emptyCount < 0 || returningCount < 0 || emptyCount+returningCount == 0 {
			return errors.New("--empty and --returning leave no tablet to serve")
		}
		// The live writer and subscriber come first. The returning tablets have missed an hour, or else every overwrite.
		return h.measureServing(ctx, slices.Concat(slices.Repeat(h.absences[1:2], 2),
			slices.Repeat([]absence{h.absences[min(2, len(h.absences)-2)]}, returningCount), slices.Repeat(h.absences[len(h.absences)-1:], emptyCount)))
	})
	command.Flags().IntVar(&emptyCount, "empty", 4, "number of empty tablets")
	command.Flags().IntVar(&returningCount, "returning", 12, "number of tablets that have missed an hour")
	return command
}

func (h *longHistory) measureServing(ctx context.Context, absences []absence) (err error) {
	env := h.build.env
	source, err := h.startRelay(ctx, "relay", env.receiverCPUs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.stop()) }()
	tablets := make([]*node, len(absences))
	for index := range tablets {
		proxy, proxyError := links["wan"].startProxy(ctx, source.Config.ListenAddress)
		if proxyError != nil {
			return proxyError
		}
		if tablets[index], err = h.newAbsentTablet(ctx, &absences[index], fmt.Sprint("tablet-", index), env.sourceCPUs, proxy.Address()); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, tablets[index].stop()) }()
	}
	if _, err := source.catchUpAll(ctx, tablets[:2]); err != nil {
		return err
	}
	baseline, err := measureVisibility(ctx, tablets[0], tablets[1], func() error { time.Sleep(baselineDuration); return nil })
	if err != nil {
		return err
	}
	var snapshotCount uint64
	start := time.Now()
	visibility, err := measureVisibility(ctx, tablets[0], tablets[1], func() (err error) {
		snapshotCount, err = source.catchUpAll(ctx, tablets[2:])
		return err
	})
	usage, usageError := source.readUsage()
	if err = errors.Join(err, usageError); err != nil {
		return err
	}
	printFigure(env.output, "served", "%d snapshots to %d tablets in %.1f s", snapshotCount, len(tablets)-2, time.Since(start).Seconds())
	printFigure(env.output, "live write to visible, before", "%v", baseline)
	printFigure(env.output, "live write to visible, meanwhile", "%v", visibility)
	printFigure(env.output, "relay", "peak RSS %d MiB, CPU %.1f s", usage.PeakRSSBytes/mebibyte, usage.CPUTime.Seconds())
	if err := verifyTablets(ctx, source, tablets); err != nil {
		return err
	}
	printFigure(env.output, "state", "identical on %d tablets", len(tablets))
	return nil
}

// catchUpAll starts the tablets at once, and returns how many snapshots they needed.
func (r *relay) catchUpAll(ctx context.Context, tablets []*node) (snapshotCount uint64, err error) {
	group, ctx := errgroup.WithContext(ctx)
	counts := make([]uint64, len(tablets))
	for index, tablet := range tablets {
		group.Go(func() error {
			status, err := tablet.catchUp(ctx, r)
			counts[index] = status.Counters.SnapshotsInstalled
			return err
		})
	}
	err = group.Wait()
	for _, count := range counts {
		snapshotCount += count
	}
	return snapshotCount, err
}
