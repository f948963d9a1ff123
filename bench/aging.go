package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	tombstoneDays = 7
	// historyDays is below tombstoneDays, so that every new tablet takes state.
	historyDays = 5
	// joinIntervalDays exceeds tombstoneDays, so that the pause for one new tablet does not reduce the tombstones of the next.
	joinIntervalDays = 14
	agingBatchSize   = 100
	// remainingKeyDivisor gives the keys that the mass deletion leaves.
	remainingKeyDivisor = 100
)

var agingRoles = []string{"Relay with all history", "Relay with a retention", "Tablet"}

// aging runs a fleet in which each day creates, edits and deletes dailyCount keys, so that the live state keeps its size.
type aging struct {
	buildFlags
	dayCount, liveCount, dailyCount int
	dayLength, settleTime           time.Duration
	keepsTombstones                 bool
	plotPath                        string

	env     *environment
	dataset *dataset
	// nodes has one node for each of agingRoles. The first takes the writes.
	nodes     []*node
	generator *workload.Generator
	// recordHashes has the expected record of each live key index.
	recordHashes map[int]uint64
	// joinSizes and diskSizes are in megabytes by day.
	joinSizes series
	diskSizes []series
}

func newAgingCommand() *cobra.Command {
	a := &aging{}
	command := newBenchmarkCommand("aging", "Follow a new tablet's bytes and each role's disk through months of creates, edits and deletes", a.run)
	flags := command.Flags()
	a.register(flags)
	flags.IntVar(&a.dayCount, "days", 91, "simulated days")
	flags.DurationVar(&a.dayLength, "day", 2*time.Second, "real time of a day, which also scales the retentions")
	flags.IntVar(&a.liveCount, "keys", 100_000, "live keys")
	flags.IntVar(&a.dailyCount, "daily", 5000, "creates, edits and deletes per day, each")
	flags.BoolVar(&a.keepsTombstones, "keep-tombstones", false, "turn purges off, for comparison")
	flags.DurationVar(&a.settleTime, "settle", 90*time.Second, "wait after the final mass deletion")
	flags.StringVar(&a.plotPath, "plot", "", "`file` for an SVG plot")
	return command
}

func (a *aging) run(ctx context.Context, env *environment) (err error) {
	if a.dayCount < tombstoneDays || a.dailyCount < 1 || a.dailyCount > a.liveCount {
		return fmt.Errorf("--days is %d and --daily is %d, expected at least %d and 1 to %d", a.dayCount, a.dailyCount, tombstoneDays, a.liveCount)
	}
	a.env, a.generator, a.recordHashes = env, workload.NewGenerator(1, a.liveCount), make(map[int]uint64)
	defer func() {
		for _, n := range a.nodes {
			err = errors.Join(err, n.stop())
		}
	}()
	if err := a.startFleet(ctx); err != nil {
		return err
	}
	if err := errors.Join(a.writeKeys(ctx, listIndexes(0, a.liveCount), nil), a.waitForFleet(ctx)); err != nil {
		return err
	}
	if err := a.runDays(ctx); err != nil {
		return err
	}
	if a.plotPath != "" {
		panels := []linePanel{{"Download of a new tablet, MB", []series{a.joinSizes}}, {"Disk, MB", a.diskSizes}}
		if err := os.WriteFile(a.plotPath, drawLinePlot(panels, "day"), 0o600); err != nil {
			return err
		}
	}
	return a.measureMassDeletion(ctx)
}

func (a *aging) startFleet(ctx context.Context) error {
	builds, err := a.prepareBuilds(ctx, a.env)
	if err != nil || len(builds) != 1 {
		return errors.Join(err, fmt.Errorf("--dagkv names %d builds, expected 1", len(builds)))
	}
	a.dataset = &dataset{build: builds[0], directory: a.env.workDirectory}
	directory, err := a.dataset.initialize(ctx)
	if err != nil {
		return err
	}
	tombstones := fmt.Sprint("--tombstone-retention=", tombstoneDays*a.dayLength)
	if a.keepsTombstones {
		tombstones = "--tombstone-retention=-1s"
	}
	retention := fmt.Sprint("--retention-age=", historyDays*a.dayLength)
	relayLimits := nodeprocess.Limits{CPUs: a.env.sourceCPUs}
	for index, config := range []nodeprocess.Config{
		{DataDirectory: directory, ExtraArguments: []string{tombstones, "--force-ready"}, Limits: relayLimits},
		{ExtraArguments: []string{tombstones, retention}, Limits: relayLimits},
		{ExtraArguments: []string{retention}, Limits: nodeprocess.Limits{CPUs: a.env.receiverCPUs, MemoryBytes: a.env.memoryLimitBytes}},
	} {
		if index > 0 {
			config.Peers = []string{a.nodes[index-1].Config.ListenAddress}
		}
		role := []string{"relay", "relay", "tablet"}[index]
		n, err := a.dataset.newNode(ctx, fmt.Sprint(role, "-", index), role, config)
		if err != nil {
			return err
		}
		a.nodes, a.diskSizes = append(a.nodes, n), append(a.diskSizes, series{name: agingRoles[index]})
		if err := n.startAndWait(ctx); err != nil {
			return err
		}
	}
	return a.waitForFleet(ctx)
}

func listIndexes(first, end int) (indexes []int) {
	for index := first; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// writeKeys gives new values to the keys at written, and then deletes those at deleted.
func (a *aging) writeKeys(ctx context.Context, written, deleted []int) error {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	var err error
	for _, index := range written {
		key, value := workload.FormatKey(index), a.generator.GenerateValue(index)
		a.recordHashes[index] = workload.HashRecord(key, value)
		err = errors.Join(err, encoder.Encode(map[string]any{"key": key, "value": string(value)}))
	}
	for _, index := range deleted {
		delete(a.recordHashes, index)
		err = errors.Join(err, encoder.Encode(map[string]any{"key": workload.FormatKey(index), "delete": true}))
	}
	if err == nil {
		_, err = a.nodes[0].client.Import(ctx, &lines, agingBatchSize)
	}
	return err
}

// waitForFleet returns once the fleet and others are ready with the same heads. A purge may change those at any time.
func (a *aging) waitForFleet(ctx context.Context, others ...*node) error {
	ctx, cancel := context.WithTimeout(ctx, a.env.timeout)
	defer cancel()
	return waitUntil(ctx, func() (bool, error) {
		digests := make(map[string]bool)
		for _, n := range append(others, a.nodes...) {
			status, err := n.readStatus(ctx)
			if err != nil || status.State != dagkv.StateReady {
				return false, err
			}
			digests[status.HeadsDigest] = true
		}
		return len(digests) == 1, nil
	})
}

func (a *aging) verifyRecords(ctx context.Context, nodes ...*node) error {
	var expected workload.StateDigest
	for _, hash := range a.recordHashes {
		expected.AddHash(hash)
	}
	for _, n := range nodes {
		actual, err := n.digestRecords(ctx)
		if err = errors.Join(err, expectEqual("state of "+filepath.Base(n.Config.DataDirectory), actual, expected)); err != nil {
			return err
		}
	}
	return nil
}

func measureMegabytes(n *node) float64 {
	return float64(measureDirectory(n.Config.DataDirectory)) / megabyte
}

// runDays prints a row for each new tablet, with the largest daily size of each disk since the previous row.
func (a *aging) runDays(ctx context.Context) error {
	output, random := a.env.output, rand.New(rand.NewPCG(1, 2))
	fmt.Fprintf(output, "| Day | Keys deleted | New tablet, MB | %s, MB | %s, MB | %s, MB |\n|---|---|---|---|---|---|\n",
		agingRoles[0], agingRoles[1], agingRoles[2])
	peaks, lateDayCount := make([]float64, len(a.nodes)), 0
	for day := 1; day <= a.dayCount; day++ {
		dayEnd, first := time.Now().Add(a.dayLength), day*a.dailyCount
		end := first + a.liveCount
		written := listIndexes(end-a.dailyCount, end)
		for range a.dailyCount {
			// Recent keys get most edits.
			written = append(written, end-1-int(random.Float64()*random.Float64()*float64(a.liveCount)))
		}
		if err := errors.Join(a.writeKeys(ctx, written, listIndexes(first-a.dailyCount, first)), a.waitForFleet(ctx)); err != nil {
			return err
		}
		if time.Now().After(dayEnd) {
			lateDayCount++
		}
		time.Sleep(time.Until(dayEnd))
		for index, n := range a.nodes {
			size := measureMegabytes(n)
			a.diskSizes[index].addPoint(float64(day), size)
			peaks[index] = max(peaks[index], size)
		}
		if day%joinIntervalDays != tombstoneDays {
			continue
		}
		size, err := a.measureNewTablet(ctx, day)
		if err != nil {
			return err
		}
		a.joinSizes.addPoint(float64(day), size)
		fmt.Fprintf(output, "| %d | %d | %.1f | %.0f | %.0f | %.0f |\n", day, first, size, peaks[0], peaks[1], peaks[2])
		clear(peaks)
	}
	fmt.Fprintln(output)
	// On that day the state has the tombstones of one retention, and nothing has been purged.
	sizes := a.joinSizes.points
	printFigure(output, fmt.Sprint("last new tablet over that of day ", tombstoneDays), "%.2f", sizes[len(sizes)-1].y/sizes[0].y)
	printFigure(output, "days that took longer than --day", "%d", lateDayCount)
	return a.verifyRecords(ctx, a.nodes...)
}

// measureNewTablet returns the megabytes that an empty tablet receives from the relay with a retention.
func (a *aging) measureNewTablet(ctx context.Context, day int) (size float64, err error) {
	tablet, err := a.dataset.newTablet(ctx, fmt.Sprint("tablet-of-day-", day), a.env.receiverCPUs, a.nodes[1].Config.ListenAddress)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, tablet.stop()) }()
	if err := errors.Join(tablet.startAndWait(ctx), a.waitForFleet(ctx, tablet)); err != nil {
		return 0, err
	}
	status, err := tablet.readStatus(ctx)
	return float64(status.Counters.BytesReceived) / megabyte, errors.Join(err, a.verifyRecords(ctx, tablet))
}

func (a *aging) measureMassDeletion(ctx context.Context) error {
	first := a.dayCount * a.dailyCount
	deleted := listIndexes(first, first+a.liveCount-a.liveCount/remainingKeyDivisor)
	if err := errors.Join(a.writeKeys(ctx, nil, deleted), a.waitForFleet(ctx)); err != nil {
		return err
	}
	select {
	case <-time.After(a.settleTime):
	case <-ctx.Done():
		return ctx.Err()
	}
	for index, n := range a.nodes {
		printFigure(a.env.output, agingRoles[index], "%.1f MB, %v after the deletion of 99%% of the keys", measureMegabytes(n), a.settleTime)
	}
	if err := a.verifyRecords(ctx, a.nodes...); err != nil {
		return err
	}
	printFigure(a.env.output, "state", "as expected on %d nodes and %d new tablets", len(a.nodes), len(a.joinSizes.points))
	return nil
}
