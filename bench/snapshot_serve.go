package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

// baselineDuration is how long live writes are timed before any snapshot is served.
const baselineDuration = 5 * time.Second

func newSnapshotServeCommand() *cobra.Command {
	var emptyCount, returningCount int
	var away time.Duration
	command := newLongHistoryCommand("serve", "Time live writes through a relay on two cores while it serves snapshots", func(ctx context.Context, h *longHistory) error {
		if emptyCount < 0 || returningCount < 0 || emptyCount+returningCount == 0 {
			return errors.New("--empty and --returning leave no tablet to serve")
		}
		returning, err := h.staggerAbsences(int(away.Seconds())*peakWritesPerSecond, returningCount)
		if err != nil {
			return err
		}
		// The live writer and subscriber come first.
		return h.measureServing(ctx, slices.Concat(slices.Repeat(h.absences[1:2], 2), returning, slices.Repeat(h.absences[len(h.absences)-1:], emptyCount)))
	})
	command.Flags().IntVar(&emptyCount, "empty", 0, "number of empty tablets")
	command.Flags().IntVar(&returningCount, "returning", 67, "number of returning tablets")
	command.Flags().DurationVar(&away, "away", time.Hour, "the longest absence, at the peak rate; the others are spread down to half of it")
	return command
}

// staggerAbsences returns tablets that each stopped at another block, in random order. Equal bases would flatter the relay's cache.
func (h *longHistory) staggerAbsences(maxMissedCount, count int) ([]absence, error) {
	saved := h.absences[1 : len(h.absences)-1]
	maxMissedCount = min(maxMissedCount, saved[len(saved)-1].MissedCount)
	previous := saved[slices.IndexFunc(saved, func(a absence) bool { return a.MissedCount >= maxMissedCount })]
	absences := make([]absence, count)
	for index := range absences {
		absences[index].MissedCount = maxMissedCount - maxMissedCount*index/(2*count)
		if err := h.advanceTablet(&previous, &absences[index]); err != nil {
			return nil, err
		}
		previous = absences[index]
	}
	rand.New(rand.NewPCG(1, 0)).Shuffle(count, func(i, j int) { absences[i], absences[j] = absences[j], absences[i] })
	return absences, nil
}

// advanceTablet adds the tablet of next to the cache, by merging the relay's blocks into a copy of that of previous.
func (h *longHistory) advanceTablet(previous, next *absence) (err error) {
	cached, directory := filepath.Join(h.directory, getTabletName(next.MissedCount)), filepath.Join(h.build.env.workDirectory, "advanced")
	if _, err := os.Stat(cached); err == nil {
		return nil
	}
	relayDirectory, err := h.copyData("history")
	if err = errors.Join(err, nodeprocess.CloneDirectory(filepath.Join(h.directory, getTabletName(previous.MissedCount)), directory, true)); err != nil {
		return err
	}
	source, err := store.Open(store.Options{Directory: relayDirectory, Manual: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	tablet, err := store.Open(store.Options{Directory: directory})
	if err != nil {
		return err
	}
	for end := source.View().End - uint64(next.MissedCount); tablet.LatestEnd() < end && err == nil; {
		err = copyNextPack(source, tablet)
	}
	if err = errors.Join(err, tablet.Sync(), tablet.Close()); err != nil {
		return err
	}
	return os.Rename(directory, cached)
}

// copyNextPack extends tablet, whose history is a prefix of the log of source.
func copyNextPack(source, tablet *store.Store) error {
	blocks, err := source.ReadPack(tablet.LatestEnd(), store.DecodeValues)
	if err != nil {
		return err
	}
	_, err = tablet.Ingest(blocks.Pack, nil, time.Now())
	return errors.Join(err, expectEqual("merged blocks", tablet.LatestEnd(), blocks.Range().End))
}

func (h *longHistory) measureServing(ctx context.Context, absences []absence) (err error) {
	env := h.build.env
	source, err := h.startRelay(ctx, "relay", env.receiverCPUs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.stop()) }()
	tablets := make([]*node, len(absences))
	// The live tablets get a core of their own, so that their latency is the relay's.
	split := min(1, len(env.sourceCPUs))
	for index := range tablets {
		cpus := env.sourceCPUs[split:]
		if index < 2 {
			cpus = env.sourceCPUs[:split]
		}
		proxy, proxyError := links["wan"].startProxy(ctx, source.Config.ListenAddress)
		if proxyError != nil {
			return proxyError
		}
		if tablets[index], err = h.newAbsentTablet(ctx, &absences[index], fmt.Sprint("tablet-", index), cpus, proxy.Address()); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, tablets[index].stop()) }()
	}
	if _, err := source.catchUpAll(ctx, tablets[:2]); err != nil {
		return err
	}
	baseline, err := measureVisibility(ctx, tablets[0], tablets[1], liveWriteInterval, func() error { time.Sleep(baselineDuration); return nil })
	if err != nil {
		return err
	}
	var snapshotCount uint64
	start := time.Now()
	visibility, err := measureVisibility(ctx, tablets[0], tablets[1], liveWriteInterval, func() (err error) {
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
	var tabletTime time.Duration
	var receivedBytes uint64
	for _, tablet := range tablets[2:] {
		usage, usageError := tablet.readUsage()
		status, err := tablet.readStatus(ctx)
		if err = errors.Join(err, usageError); err != nil {
			return err
		}
		tabletTime, receivedBytes = tabletTime+usage.CPUTime, receivedBytes+status.Counters.BytesReceived
	}
	printFigure(env.output, "tablets together", "%.0f MB received, CPU %.1f s on %d cores", float64(receivedBytes)/megabyte, tabletTime.Seconds(), len(env.sourceCPUs)-split)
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
