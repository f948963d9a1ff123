package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	// liveImportBlocks arrive at the relay at once, as from its upstream.
	liveImportBlocks = 10
	liveFileName     = "live.car"
)

// deltasBenchmark has a tablet miss the last writes of a history, catch up by blocks, and then follow further writes.
type deltasBenchmark struct {
	spec                   history.Spec
	missedCount, liveCount int
	megabits               []int64
	roundTrip              time.Duration
	skipsLive              bool
}

func newDeltasCommand() *cobra.Command {
	b := deltasBenchmark{spec: history.Spec{Shape: history.Fleet, KeysFirst: true}}
	var buildOptions buildFlags
	var repeatCount int
	command := newBenchmarkCommand("deltas", "Measure the bytes per write of a block catch-up and of live writes", func(ctx context.Context, env *environment) error {
		if b.missedCount < 1 || b.missedCount >= b.spec.WriteCount || b.liveCount < 1 {
			return fmt.Errorf("--missed is %d and --live %d, expected at least 1, and fewer missed than --writes", b.missedCount, b.liveCount)
		}
		builds, err := buildOptions.prepareBuilds(ctx, env)
		if err = errors.Join(err, b.spec.Validate()); err != nil {
			return err
		}
		for _, build := range slices.Repeat(builds, max(repeatCount, 0)) {
			if err := b.run(ctx, build); err != nil {
				return err
			}
		}
		return nil
	})
	flags := command.Flags()
	buildOptions.register(flags)
	b.spec.Workload = history.Orders
	registerWorkload(flags, &b.spec.Workload)
	flags.IntVar(&b.spec.WriteCount, "writes", 600_000, "number of writes before the live ones")
	flags.IntVar(&b.spec.KeyCount, "keys", 400_000, "number of initial keys")
	flags.Uint64Var(&b.spec.Seed, "seed", 1, "seed of the workload")
	flags.IntVar(&b.missedCount, "missed", 75_000, "number of writes in the catch-up")
	flags.IntVar(&b.liveCount, "live", 20_000, "number of live writes, at 250 a second, on the last link")
	flags.BoolVar(&b.skipsLive, "skip-live", false, "measure only the catch-ups")
	flags.Int64SliceVar(&b.megabits, "mbit", []int64{5, 20}, "rates of the link; 0 is unlimited")
	flags.DurationVar(&b.roundTrip, "round-trip", 100*time.Millisecond, "round trip of the link")
	flags.IntVar(&repeatCount, "repeats", 1, "runs of each build, in alternation")
	return command
}

// deltasManifest has the states before and after the live writes.
type deltasManifest struct{ Seeded, Final history.Summary }

func (b *deltasBenchmark) run(ctx context.Context, build *build) (err error) {
	h := &longHistory{dataset: &dataset{build: build}, spec: b.spec}
	away := &absence{MissedCount: b.missedCount}
	var manifest deltasManifest
	name := fmt.Sprintf("deltas-%s-%d-%d", b.spec.Workload, b.missedCount, b.liveCount)
	h.directory, manifest, err = loadCached(build.env, name, b.spec, fmt.Sprint(store.Format, fingerprintWorkload(b.spec.Workload)), func(directory string) (deltasManifest, error) {
		h.directory = directory
		return b.seed(ctx, h, away)
	})
	for index := 0; index < len(b.megabits) && err == nil; index++ {
		h.summary = manifest.Seeded
		fmt.Fprintf(build.env.output, "\ndeltas, %s, %d Mbit/s, %v\n", build.name, b.megabits[index], b.roundTrip)
		err = b.measure(ctx, h, away, b.megabits[index], func(source *relay, tablet *node, proxy *linkproxy.Proxy) error {
			if index < len(b.megabits)-1 || b.skipsLive {
				return nil
			}
			h.summary = manifest.Final
			return b.measureLive(ctx, source, tablet, proxy)
		})
	}
	return err
}

func (b *deltasBenchmark) seed(ctx context.Context, h *longHistory, away *absence) (manifest deltasManifest, err error) {
	dataDirectory, err := h.initialize(ctx)
	if err != nil {
		return manifest, err
	}
	seeded, err := store.Open(store.Options{Directory: dataDirectory})
	if err != nil {
		return manifest, err
	}
	genesis, err := seeded.ReadLink(0)
	if err = errors.Join(err, seeded.Close()); err != nil {
		return manifest, err
	}
	if manifest.Final, err = b.writeLiveFile(filepath.Join(h.directory, liveFileName), genesis); err != nil {
		return manifest, err
	}
	manifest.Seeded, err = history.SeedInStages(ctx, dataDirectory, b.spec, map[int]func() error{
		b.spec.WriteCount - b.missedCount: func() error { return h.saveIdleTablet(ctx, away.getTabletName()) },
		b.spec.WriteCount:                 func() error { return h.finishCompactions(ctx, dataDirectory) },
	})
	return manifest, err
}

// saveIdleTablet is saveTablet, and then finishes the compactions that would compete with a measurement.
func (h *longHistory) saveIdleTablet(ctx context.Context, name string) error {
	if err := h.saveTablet(ctx, name); err != nil {
		return err
	}
	tablet, err := h.newNode(ctx, name, "tablet", nodeprocess.Config{DataDirectory: filepath.Join(h.directory, name), ExtraArguments: []string{"--force-ready"}})
	if err != nil {
		return err
	}
	if err = tablet.startAndWait(ctx); err == nil {
		err = tablet.Process().WaitUntilIdle(ctx)
	}
	tablet.client.Close()
	return errors.Join(err, tablet.Stop())
}

func (b *deltasBenchmark) writeLiveFile(path string, genesis block.Link) (history.Summary, error) {
	full, content := b.spec, car.AppendHeader(nil, []block.Hash{genesis.Hash})
	full.WriteCount += b.liveCount
	var encoder block.Encoder
	writeCount := 0
	summary, err := history.Generate(full, genesis, func(entry *history.Entry) error {
		if writeCount++; writeCount <= b.spec.WriteCount {
			return nil
		}
		table, indexes := make([]block.Hash, len(entry.Parents)), make([]uint16, len(entry.Parents))
		for index, parent := range entry.Parents {
			table[index], indexes[index] = parent.Hash, uint16(index)
		}
		canonical, err := encoder.Encode(&entry.Block, table, indexes)
		content = car.AppendBlock(content, entry.Hash, canonical)
		return err
	})
	return summary, errors.Join(err, os.WriteFile(path, content, 0o600))
}

// measure times the catch-up from a relay that has just started, calls follow, and verifies the tablet.
func (b *deltasBenchmark) measure(ctx context.Context, h *longHistory, away *absence, megabits int64, follow func(*relay, *node, *linkproxy.Proxy) error) (err error) {
	env := h.build.env
	ctx, cancel := context.WithTimeout(ctx, env.timeout)
	defer cancel()
	source, err := h.startRelay(ctx, "relay", env.sourceCPUs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.stop()) }()
	proxy, err := link{settings: linkproxy.Settings{Delay: b.roundTrip / 2, BitsPerSecond: megabits * 1e6}}.startProxy(ctx, source.Config.ListenAddress)
	if err != nil {
		return err
	}
	tablet, err := h.newAbsentTablet(ctx, away, away.getTabletName(), env.receiverCPUs, proxy.Address())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tablet.stop()) }()
	if err := tablet.startAndWait(ctx); err != nil {
		return err
	}
	start := time.Now()
	if _, err := tablet.waitForStatus(ctx, source.isReachedBy); err != nil {
		return err
	}
	if err := printDeltaUsage(env.output, "catch-up", b.missedCount, start, proxy.Statistics().BytesToClient, [2]*node{tablet, source.node}, [2]nodeprocess.Usage{}); err != nil {
		return err
	}
	if err := follow(source, tablet, proxy); err != nil {
		return err
	}
	status, err := source.readStatus(ctx)
	return errors.Join(err, tablet.verifyReplica(ctx, status.HeadsDigest))
}

func printDeltaUsage(output io.Writer, label string, writeCount int, start time.Time, wireBytes int64, nodes [2]*node, before [2]nodeprocess.Usage) error {
	elapsed := time.Since(start)
	tablet, tabletError := nodes[0].readUsage()
	source, sourceError := nodes[1].readUsage()
	printFigure(output, label, "%.1f B/write, %.2f s, tablet CPU %d us/write, RSS %d MiB, peak %d MiB, relay CPU %d us/write",
		float64(wireBytes)/float64(writeCount), elapsed.Seconds(), (tablet.CPUTime-before[0].CPUTime).Microseconds()/int64(writeCount),
		tablet.RSSBytes/mebibyte, tablet.PeakRSSBytes/mebibyte, (source.CPUTime-before[1].CPUTime).Microseconds()/int64(writeCount))
	return errors.Join(tabletError, sourceError)
}

// measureLive imports the live blocks at the relay, at the peak rate.
func (b *deltasBenchmark) measureLive(ctx context.Context, source *relay, tablet *node, proxy *linkproxy.Proxy) error {
	content, err := os.ReadFile(filepath.Join(source.dataset.directory, liveFileName))
	if err != nil {
		return err
	}
	reader, err := car.NewReader(bytes.NewReader(content))
	if err != nil {
		return err
	}
	if err := tablet.Process().WaitUntilIdle(ctx); err != nil {
		return err
	}
	tabletUsage, tabletError := tablet.readUsage()
	sourceUsage, sourceError := source.readUsage()
	err = errors.Join(tabletError, sourceError)
	start, startBytes := time.Now(), proxy.Statistics().BytesToClient
	for index := 0; index < b.liveCount && err == nil; index += liveImportBlocks {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / peakWritesPerSecond)))
		err = importBlocks(ctx, source, reader, min(liveImportBlocks, b.liveCount-index))
	}
	if err != nil {
		return err
	}
	if _, err := tablet.waitForStatus(ctx, func(status *dagkv.Status) bool {
		return status.MergedBlocks >= source.initialStatus.MergedBlocks+uint64(b.liveCount)
	}); err != nil {
		return err
	}
	return printDeltaUsage(source.dataset.build.env.output, "live", b.liveCount, start, proxy.Statistics().BytesToClient-startBytes,
		[2]*node{tablet, source.node}, [2]nodeprocess.Usage{tabletUsage, sourceUsage})
}

func importBlocks(ctx context.Context, target *relay, reader *car.Reader, count int) error {
	var blocks []byte
	var roots []block.Hash
	for range count {
		hash, canonical, err := reader.Next()
		if err != nil {
			return err
		}
		blocks, roots = car.AppendBlock(blocks, hash, canonical), append(roots, hash)
	}
	_, err := target.client.ImportHistory(ctx, bytes.NewReader(append(car.AppendHeader(nil, roots), blocks...)))
	return err
}
