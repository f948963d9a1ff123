package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

// catchUpResult is one tablet's catch-up, from the start of its process.
type catchUpResult struct {
	seconds float64
	// transferSeconds is when the last byte of a snapshot arrived, or 0.
	transferSeconds float64
	wireBytes       int64
	usage           nodeprocess.Usage
}

func (r *catchUpResult) describeMethod() string {
	if r.transferSeconds == 0 {
		return "blocks"
	}
	return fmt.Sprintf("snapshot, received after %.1f s", r.transferSeconds)
}

// measureNewTablet runs a new tablet behind its own link, verifies its state and deletes it.
func measureNewTablet(ctx context.Context, source *relay, l link, newTablet func(peer string) (*node, error)) (result catchUpResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	proxy, err := l.startProxy(ctx, source.Config.ListenAddress)
	if err != nil {
		return result, err
	}
	tablet, err := newTablet(proxy.Address())
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, tablet.stop()) }()
	start, snapshotBytes := time.Now(), int64(0)
	if err := tablet.startAndWait(ctx); err != nil {
		return result, err
	}
	_, err = tablet.waitForStatus(ctx, func(status *dagkv.Status) bool {
		// A small snapshot can arrive and be installed between two polls.
		if status.SnapshotBytes > snapshotBytes || result.transferSeconds == 0 && status.Counters.SnapshotsInstalled > 0 {
			snapshotBytes, result.transferSeconds = status.SnapshotBytes, time.Since(start).Seconds()
		}
		return source.isReachedBy(status)
	})
	if err != nil {
		return result, err
	}
	wire := proxy.Statistics()
	result.seconds, result.wireBytes = time.Since(start).Seconds(), wire.BytesToClient+wire.BytesToTarget
	if result.usage, err = tablet.readUsage(); err != nil {
		return result, err
	}
	return result, tablet.verifyReplica(ctx, source.initialStatus.HeadsDigest)
}

func newSnapshotEmptyCommand() *cobra.Command {
	var linkNames []string
	command := newLongHistoryCommand("empty", "Catch an empty tablet up on the long history, and on its state alone", func(ctx context.Context, h *longHistory) error {
		stateAlone, err := h.build.loadDataset(ctx, history.Spec{Shape: h.spec.Shape, WriteCount: h.spec.KeyCount, KeyCount: h.spec.KeyCount, Seed: h.spec.Seed, Workload: h.spec.Workload})
		if err != nil {
			return err
		}
		for _, linkName := range linkNames {
			l, err := findLink(linkName)
			if err != nil {
				return err
			}
			var results [2]catchUpResult
			for index, source := range []*dataset{stateAlone, h.dataset} {
				if results[index], err = source.measureEmptyTablet(ctx, l, []string{", state alone", ", long history"}[index]); err != nil {
					return err
				}
			}
			printFigure(h.build.env.output, l.name+", ratio", "%.2f of the time, %.2f of the bytes; states identical",
				results[1].seconds/results[0].seconds, float64(results[1].wireBytes)/float64(results[0].wireBytes))
		}
		return nil
	})
	command.Flags().StringSliceVar(&linkNames, "link", []string{"loopback", "wan"}, "links to the tablet")
	return command
}

func (d *dataset) measureEmptyTablet(ctx context.Context, l link, label string) (result catchUpResult, err error) {
	env := d.build.env
	source, err := d.startRelay(ctx, "relay", env.sourceCPUs)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, source.stop()) }()
	result, err = measureNewTablet(ctx, source, l, func(peer string) (*node, error) { return d.newTablet(ctx, "tablet", env.receiverCPUs, peer) })
	if err != nil {
		return result, err
	}
	relayUsage, err := source.readUsage()
	printFigure(env.output, l.name+label, "%.2f s (%s), %.1f MB, peak RSS %d MiB, CPU %.1f s, relay CPU %.1f s", result.seconds, result.describeMethod(),
		float64(result.wireBytes)/megabyte, result.usage.PeakRSSBytes/mebibyte, result.usage.CPUTime.Seconds(), relayUsage.CPUTime.Seconds())
	return result, err
}

func newSnapshotAwayCommand() *cobra.Command {
	var rates []int64
	var count int
	command := newLongHistoryCommand("away", "Catch tablets up after absences, against the link's minimum", func(ctx context.Context, h *longHistory) (err error) {
		source, err := h.startRelay(ctx, "relay", h.build.env.sourceCPUs)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, source.stop()) }()
		fmt.Fprintln(h.build.env.output, "| Mbit/s | Away at peak rate | Writes missed | Keys changed | Method | MB | Floor, MB | Time, s | Minimum, s | Peak RSS, MiB |\n|---|---|---|---|---|---|---|---|---|---|")
		for _, rate := range rates {
			if err := h.measureAbsences(ctx, source, rate, h.absences[1:min(1+max(count, 0), len(h.absences))]); err != nil {
				return err
			}
		}
		return nil
	})
	command.Flags().Int64SliceVar(&rates, "mbit", []int64{20, 5}, "rates of the link, which has an 80 ms round trip")
	command.Flags().IntVar(&count, "absences", 5, "number of absences to run, the shortest first")
	return command
}

// measureAbsences runs the tablets at once, each on two cores and a link of its own.
func (h *longHistory) measureAbsences(ctx context.Context, source *relay, megabits int64, absences []absence) error {
	env, l := h.build.env, link{settings: wanSettings}
	if l.settings.BitsPerSecond = megabits * 1e6; megabits < 1 {
		return fmt.Errorf("--mbit is %d, expected at least 1", megabits)
	}
	cpuPairs := slices.Collect(slices.Chunk(slices.Concat(env.receiverCPUs, env.sourceCPUs), tabletCPUCount))
	results := make([]catchUpResult, len(absences))
	group, ctx := errgroup.WithContext(ctx)
	for index := range absences {
		group.Go(func() (err error) {
			results[index], err = measureNewTablet(ctx, source, l, func(peer string) (*node, error) {
				return h.newAbsentTablet(ctx, &absences[index], getTabletName(absences[index].MissedCount), cpuPairs[index%len(cpuPairs)], peer)
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, away := range absences {
		isEmpty := away.MissedCount == h.spec.WriteCount
		if away.MissedCount >= h.spec.WriteCount-h.spec.KeyCount {
			away.MissedCount += h.spec.OmittedCount
		}
		result, duration := &results[index], (time.Duration(away.MissedCount) * time.Second / peakWritesPerSecond).Round(time.Second).String()
		if isEmpty {
			duration = "empty"
		}
		fmt.Fprintf(env.output, "| %d | %s | %d | %d | %s | %.1f | %.1f | %.1f | %.1f | %d |\n", megabits, duration, away.MissedCount, away.ChangedKeyCount,
			result.describeMethod(), float64(result.wireBytes)/megabyte, float64(away.FloorBytes)/megabyte, result.seconds,
			8*float64(away.FloorBytes)/float64(l.settings.BitsPerSecond), result.usage.PeakRSSBytes/mebibyte)
	}
	return nil
}
