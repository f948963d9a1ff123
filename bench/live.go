package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
	"github.com/norvane/dagkv/internal/workload"
)

// depotWritesPerSecond is a sixtieth of the fleet's peak.
const depotWritesPerSecond = peakWritesPerSecond / 60.0

// liveBenchmark measures what live writes cost a tablet that has two relays.
type liveBenchmark struct {
	builds                             buildFlags
	linkName                           string
	modes                              []string
	rate                               float64
	keyCount, writerCount, repeatCount int
	seed                               uint64
	training, warmUp, duration         time.Duration
}

// liveTablet is a measured tablet behind its link.
type liveTablet struct {
	*node
	label      string
	path       *packetPath
	visibility latencies
}

// liveCost has the totals of a liveTablet.
type liveCost struct {
	link  packetlink.Statistics
	usage nodeprocess.Usage
}

// liveFleet is one run.
type liveFleet struct {
	writers, nodes []*node
	tablets        []*liveTablet
	nextWrite      func() (workload.Write, bool)
	// recordHashes is the expected state. writeTimes has the start of each key's last write.
	recordHashes map[int]uint64
	writeTimes   sync.Map
}

func newLiveCommand() *cobra.Command {
	b := &liveBenchmark{}
	command := newBenchmarkCommand("live", "Measure a tablet's traffic, with IP headers, and its disk writes for each live write", b.run)
	flags := command.Flags()
	b.builds.register(flags)
	flags.StringVar(&b.linkName, "link", "clean", "packet-level link of each measured tablet")
	flags.StringSliceVar(&b.modes, "modes", []string{"full", "metered"}, "sync modes; each has a tablet that only reads, and one that is among the writers")
	flags.Float64Var(&b.rate, "rate", depotWritesPerSecond, "mean writes per second, at random times")
	flags.IntVar(&b.keyCount, "keys", 6700, "number of initial work orders; 1,600 for each write per second keep the real time between two edits of one")
	flags.IntVar(&b.writerCount, "writers", 12, "number of tablets that write")
	flags.IntVar(&b.repeatCount, "repeats", 1, "runs of each build, in alternation")
	flags.Uint64Var(&b.seed, "seed", 1, "seed of the workload")
	flags.DurationVar(&b.training, "training", time.Minute, "time of writes at the peak rate before the warm-up, in which the tablets get their relays' dictionaries")
	flags.DurationVar(&b.warmUp, "warm-up", 30*time.Second, "time of live writes before the measurement")
	flags.DurationVar(&b.duration, "duration", 2*time.Minute, "time of the measurement")
	return command
}

func (b *liveBenchmark) run(ctx context.Context, env *environment) error {
	if !packetlink.IsInNamespace() {
		return env.rerunInNamespace(ctx)
	}
	settings, err := parsePacketLink(b.linkName)
	if err != nil {
		return fmt.Errorf("link %q: %w", b.linkName, err)
	}
	if b.rate <= 0 || b.keyCount < 1 || b.writerCount < max(1, len(b.modes)) {
		return errors.New("--rate and --keys must be positive, and --writers at least the number of --modes")
	}
	builds, err := b.builds.prepareBuilds(ctx, env)
	if err != nil {
		return err
	}
	for _, build := range slices.Repeat(builds, max(b.repeatCount, 0)) {
		if err := b.measure(ctx, build, settings); err != nil {
			return fmt.Errorf("%s: %w", build.name, err)
		}
	}
	return nil
}

func (b *liveBenchmark) measure(ctx context.Context, build *build, settings packetlink.Settings) (err error) {
	ctx, cancel := context.WithTimeout(ctx, build.env.timeout+b.training+b.warmUp+b.duration)
	defer cancel()
	nextWrite, stop := iter.Pull(workload.GenerateOrders(b.seed, 1<<40, b.keyCount))
	defer stop()
	f, d := &liveFleet{nextWrite: nextWrite, recordHashes: make(map[int]uint64)}, &dataset{build: build, directory: filepath.Join(build.env.workDirectory, "live")}
	defer func() {
		for _, n := range f.nodes {
			err = errors.Join(err, n.stop())
		}
		err = errors.Join(err, os.RemoveAll(d.directory))
	}()
	if err := b.startFleet(ctx, d, f, settings); err != nil {
		return err
	}
	if err := errors.Join(f.importWrites(ctx, b.keyCount), f.verifyState(ctx)); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(b.seed, 0))
	if _, err := f.writeFor(ctx, random, peakWritesPerSecond, b.training); err != nil {
		return err
	}
	if _, err := f.writeFor(ctx, random, b.rate, b.warmUp); err != nil {
		return err
	}
	before := make([]liveCost, len(f.tablets))
	for index, t := range f.tablets {
		if before[index], err = t.readCost(); err == nil {
			err = f.watchVisibility(ctx, t, time.Now())
		}
		if err != nil {
			return err
		}
	}
	relayTimeBefore, err := f.readRelayCPUTime()
	if err != nil {
		return err
	}
	start := time.Now()
	writeCount, err := f.writeFor(ctx, random, b.rate, b.duration)
	seconds, writes := time.Since(start).Seconds(), float64(max(1, writeCount))
	fmt.Fprintf(build.env.output, "\nlive, %s, %d writes in %.0f s\n", build.name, writeCount, seconds)
	relayTime, readError := f.readRelayCPUTime()
	if err = errors.Join(err, readError); err != nil {
		return err
	}
	printFigure(build.env.output, "both relays", "CPU %.0f us per write", float64((relayTime-relayTimeBefore).Microseconds())/writes)
	for index, t := range f.tablets {
		after, readError := t.readCost()
		if err = errors.Join(err, readError); err != nil {
			return err
		}
		perWrite := func(get func(packetlink.Statistics) [2]int64, direction packetlink.Direction) float64 {
			return float64(get(after.link)[direction]-get(before[index].link)[direction]) / writes
		}
		getBytes := func(s packetlink.Statistics) [2]int64 { return s.PacketBytes }
		getPayload := func(s packetlink.Statistics) [2]int64 { return s.PayloadBytes }
		getPackets := func(s packetlink.Statistics) [2]int64 { return s.PacketCount }
		down, up := packetlink.Down, packetlink.Up
		printFigure(build.env.output, t.label, "%.0f B per write; down %.0f B, %.0f of payload, in %.2f packets; up %.0f B, %.0f of payload, in %.2f packets; disk %.1f kB/s; visible after %s ms",
			perWrite(getBytes, down)+perWrite(getBytes, up), perWrite(getBytes, down), perWrite(getPayload, down), perWrite(getPackets, down),
			perWrite(getBytes, up), perWrite(getPayload, up), perWrite(getPackets, up),
			float64(after.usage.WrittenBytes-before[index].usage.WrittenBytes)/1e3/seconds, t.visibility.formatBriefly())
	}
	if err := f.verifyState(ctx); err != nil {
		return err
	}
	printFigure(build.env.output, "final state", "as expected on %d nodes", len(f.nodes))
	return nil
}

// startFleet starts two relays, the measured tablets, and the other writers, which need no link.
func (b *liveBenchmark) startFleet(ctx context.Context, d *dataset, f *liveFleet, settings packetlink.Settings) error {
	env := d.build.env
	directory, err := d.initialize(ctx)
	if err != nil {
		return err
	}
	first, err := d.startRelayIn(ctx, directory, env.sourceCPUs)
	if err != nil {
		return err
	}
	f.nodes = []*node{first.node}
	addresses := []string{first.Config.ListenAddress}
	start := func(name, role string, config nodeprocess.Config) (*node, error) {
		n, err := d.newNode(ctx, name, role, config)
		if err == nil {
			f.nodes, err = append(f.nodes, n), n.startAndWait(ctx)
		}
		return n, err
	}
	second, err := start("relay-2", "relay", nodeprocess.Config{Peers: addresses, Limits: nodeprocess.Limits{CPUs: env.sourceCPUs}})
	if err != nil {
		return err
	}
	addresses = append(addresses, second.Config.ListenAddress)
	for index, mode := range slices.Repeat(b.modes, 2) {
		t := &liveTablet{label: mode + ", reader"}
		config := nodeprocess.Config{Limits: nodeprocess.Limits{CPUs: env.receiverCPUs, MemoryBytes: env.memoryLimitBytes}}
		// The earlier releases have only the default mode, and no such flag.
		if mode != "full" {
			config.ExtraArguments = []string{"--sync-mode", mode}
		}
		if t.path, err = newPacketPath(settings, false); err != nil {
			return err
		}
		for _, address := range addresses {
			mapped, err := t.path.mapAddress(address)
			if config.Peers = append(config.Peers, mapped); err != nil {
				return err
			}
		}
		if t.node, err = start(fmt.Sprint("tablet-", index), "tablet", config); err != nil {
			return err
		}
		if f.tablets = append(f.tablets, t); index >= len(b.modes) {
			t.label, f.writers = mode+", writer", append(f.writers, t.node)
		}
	}
	for len(f.writers) < b.writerCount {
		config := nodeprocess.Config{Peers: addresses[len(f.writers)%2:][:1], Limits: nodeprocess.Limits{CPUs: env.sourceCPUs}}
		writer, err := start(fmt.Sprint("writer-", len(f.writers)), "tablet", config)
		if f.writers = append(f.writers, writer); err != nil {
			return err
		}
	}
	for _, n := range f.nodes {
		if err := n.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// takeWrite returns the workload's next write, and adds it to the expected state.
func (f *liveFleet) takeWrite() workload.Write {
	write, _ := f.nextWrite() // The workload has no end.
	if f.recordHashes[write.KeyIndex] = workload.HashRecord(write.Key, write.Value); write.IsDelete {
		delete(f.recordHashes, write.KeyIndex)
	}
	return write
}

func (f *liveFleet) importWrites(ctx context.Context, count int) error {
	var lines bytes.Buffer
	for range count {
		lines.Write(formatImportLine(f.takeWrite()))
	}
	_, err := f.nodes[0].client.Import(ctx, &lines, 1)
	return err
}

// writeFor gives each write to a random writer, after an exponentially distributed pause. Two writes of one key keep their order.
func (f *liveFleet) writeFor(ctx context.Context, random *rand.Rand, rate float64, duration time.Duration) (count int, err error) {
	group, ctx := errgroup.WithContext(ctx)
	running, end := make(map[string]chan struct{}), time.Now().Add(duration)
	for due := time.Now(); ctx.Err() == nil; count++ {
		if due = due.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second))); due.After(end) {
			break
		}
		time.Sleep(time.Until(due))
		write, writer := f.takeWrite(), f.writers[random.IntN(len(f.writers))]
		previous, done := running[write.Key], make(chan struct{})
		running[write.Key] = done
		group.Go(func() (err error) {
			defer close(done)
			if previous != nil {
				<-previous
			}
			if f.writeTimes.Store(write.Key, time.Now()); write.IsDelete {
				_, err = writer.client.Delete(ctx, write.Key)
			} else {
				_, err = writer.client.Put(ctx, write.Key, write.Value)
			}
			return err
		})
	}
	time.Sleep(time.Until(end))
	return count, group.Wait()
}

// watchVisibility records how long the writes after start take until t shows them.
func (f *liveFleet) watchVisibility(ctx context.Context, t *liveTablet, start time.Time) error {
	events, err := t.client.Watch(ctx, dagkv.WatchOptions{Prefix: workload.KeyPrefix})
	if err != nil {
		return err
	}
	go func() {
		for event, err := range events {
			if err != nil {
				return // The tablet has stopped.
			}
			value, _ := f.writeTimes.Load(event.Key)
			if writtenAt, found := value.(time.Time); found && writtenAt.After(start) {
				t.visibility.addSample(time.Since(writtenAt))
			}
		}
	}()
	return nil
}

func (f *liveFleet) readRelayCPUTime() (time.Duration, error) {
	first, firstError := f.nodes[0].readUsage()
	second, secondError := f.nodes[1].readUsage()
	return first.CPUTime + second.CPUTime, errors.Join(firstError, secondError)
}

func (t *liveTablet) readCost() (liveCost, error) {
	usage, err := t.readUsage()
	return liveCost{t.path.Statistics(), usage}, err
}

// verifyState waits until all nodes have the same heads, and compares the records of each with the workload's.
func (f *liveFleet) verifyState(ctx context.Context) error {
	err := waitUntil(ctx, func() (bool, error) {
		digests := make(map[string]bool)
		for _, n := range f.nodes {
			status, err := n.readStatus(ctx)
			if digests[status.HeadsDigest] = true; err != nil {
				return false, err
			}
		}
		return len(digests) == 1, nil
	})
	var expected workload.StateDigest
	for _, recordHash := range f.recordHashes {
		expected.AddHash(recordHash)
	}
	for _, n := range f.nodes {
		if err == nil {
			state, scanError := n.digestRecords(ctx)
			err = errors.Join(scanError, expectEqual("state in "+n.Config.DataDirectory, state, expected))
		}
	}
	return err
}
