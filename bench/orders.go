package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	// maxCurrentLagBlocks is one second of writes. A tablet that lacks no more is current.
	maxCurrentLagBlocks = peakWritesPerSecond
	relayCPUCount       = 4
	// emptyAbsence stands for a tablet without data.
	emptyAbsence = "empty"
)

// ordersBenchmark times the main job: tablets return to a relay that has just started, while the fleet keeps writing.
type ordersBenchmark struct {
	history                  ordersHistory
	absences, prepared       []string
	megabits                 []int64
	relayCPUs                []int
	tabletCount              int
	cutInterval, liveTime    time.Duration
	changesRelay, reuses     bool
	cpuShare, liveWritesRate float64
}

func newOrdersCommand() *cobra.Command {
	b := ordersBenchmark{history: ordersHistory{spec: history.Spec{Shape: history.Fleet, Workload: history.Orders}}}
	var buildOptions buildFlags
	var repeatCount int
	command := newBenchmarkCommand("orders", "Time tablets that return after an absence, while the fleet keeps writing", func(ctx context.Context, env *environment) error {
		env.allowSnapshots = true
		fleets, err := b.prepare(ctx, env, buildOptions)
		if err != nil {
			return err
		}
		groups := [][]string{b.absences}
		if b.tabletCount == 1 {
			groups = slices.Collect(slices.Chunk(b.absences, 1))
		}
		for _, absences := range groups {
			for _, megabits := range b.megabits {
				for _, fleet := range slices.Repeat(fleets, max(repeatCount, 0)) {
					if err := b.measure(ctx, fleet, absences, megabits); err != nil {
						return fmt.Errorf("%s, %v away, %d Mbit/s: %w", fleet.build.name, absences, megabits, err)
					}
				}
			}
		}
		return nil
	})
	flags, spec := command.Flags(), &b.history.spec
	buildOptions.register(flags)
	registerWorkload(flags, &spec.Workload)
	flags.IntVar(&spec.WriteCount, "writes", 14_800_000, "number of writes before the measurement")
	flags.IntVar(&spec.KeyCount, "keys", 400_000, "number of initial keys")
	flags.Uint64Var(&spec.Seed, "seed", 1, "seed of the workload")
	flags.StringSliceVar(&b.absences, "away", []string{"5m", "1h"}, `absences to measure; "empty" is a tablet without data`)
	flags.StringSliceVar(&b.prepared, "prepare", []string{"1m", "2m", "5m", "10m", "30m", "1h", "12h"}, "further absences to keep in the cache, if the history is long enough")
	flags.Int64SliceVar(&b.megabits, "mbit", []int64{5, 20, 100}, "rates of each tablet's link, whose round trip is 100 ms")
	flags.IntSliceVar(&b.relayCPUs, "relay-cpus", nil, "cores of the relay (default: the first four)")
	flags.IntVar(&b.tabletCount, "tablets", 1, "number of tablets that return together; they take the absences in turn")
	flags.DurationVar(&b.cutInterval, "cut-every", 0, "time between two cuts of each link")
	flags.BoolVar(&b.changesRelay, "change-relay", false, "connect to the other of two relays after each cut")
	flags.Float64Var(&b.cpuShare, "tablet-cores", 0, "share of a core to which each tablet is held, such as 0.67")
	flags.DurationVar(&b.liveTime, "live", 0, "time for which live writes are measured after the catch-up")
	flags.Float64Var(&b.liveWritesRate, "rate", peakWritesPerSecond, "writes per second during the measurement")
	flags.BoolVar(&b.reuses, "reuse", false, "keep the directories that an earlier binary at the same path has prepared")
	flags.IntVar(&repeatCount, "repeats", 1, "runs of each build, in alternation")
	return command
}

func (b *ordersBenchmark) prepare(ctx context.Context, env *environment, options buildFlags) (fleets []*ordersFleet, err error) {
	h := &b.history
	for index, text := range slices.Concat(b.absences, b.prepared) {
		duration, err := time.ParseDuration(text)
		switch count := countWrites(duration); {
		case text == emptyAbsence:
		case err == nil && count > 0 && count <= h.spec.WriteCount-h.spec.KeyCount:
			h.missedCounts = append(h.missedCounts, count)
		case err != nil || index < len(b.absences):
			return nil, fmt.Errorf("absence %q is not a duration within the %d writes after the initial keys", text, h.spec.WriteCount-h.spec.KeyCount)
		}
	}
	slices.SortFunc(h.missedCounts, func(a, b int) int { return cmp.Compare(b, a) })
	h.missedCounts = slices.Compact(h.missedCounts)
	if len(b.relayCPUs) == 0 {
		b.relayCPUs = env.sourceCPUs[:min(relayCPUCount, len(env.sourceCPUs))]
	}
	builds, err := options.prepareBuilds(ctx, env)
	if err = errors.Join(err, h.spec.Validate()); err != nil || len(builds) == 0 {
		return nil, err
	}
	if err := h.load(ctx, builds[0]); err != nil {
		return nil, err
	}
	for _, build := range builds {
		fleet, err := h.prepareFleet(ctx, build, b.reuses)
		if err != nil {
			return nil, err
		}
		fleets = append(fleets, fleet)
	}
	return fleets, nil
}

// returningTablet is a tablet behind its link.
type returningTablet struct {
	*node
	absence string
	link    *linkproxy.Proxy
	// These describe the moment at which it became current.
	elapsed   time.Duration
	wireBytes int64
	usage     nodeprocess.Usage
	counters  dagkv.Counters
}

func (b *ordersBenchmark) measure(ctx context.Context, f *ordersFleet, absences []string, megabits int64) (err error) {
	env := f.build.env
	ctx, cancel := context.WithTimeout(ctx, env.timeout)
	defer cancel()
	var relays []*relay
	for len(relays) == 0 || b.changesRelay && len(relays) < 2 {
		started, startError := f.startPreparedRelay(ctx, relays, b.relayCPUs)
		if startError != nil {
			return startError
		}
		defer func() { err = errors.Join(err, started.stop()) }()
		relays = append(relays, started)
	}
	tablets := make([]*returningTablet, b.tabletCount)
	for index := range tablets {
		if tablets[index], err = b.newTablet(ctx, f, index, absences[index%len(absences)], relays, megabits); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, tablets[index].stop()) }()
	}
	fmt.Fprintf(env.output, "\norders, %s, %d Mbit/s\n", f.build.name, megabits)
	var mergedCount atomic.Uint64
	var isMeasured atomic.Bool
	mergedCount.Store(relays[0].initialStatus.MergedBlocks)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return f.history.readBlockFile(futureFileName, func(reader *car.Reader) (err error) {
			count := max(1, int(b.liveWritesRate*liveImportBlocks/peakWritesPerSecond))
			for due := time.Now(); err == nil && !isMeasured.Load(); time.Sleep(time.Until(due)) {
				err = importBlocks(groupContext, relays[0], reader, count)
				mergedCount.Add(uint64(count))
				due = due.Add(time.Duration(float64(count) / b.liveWritesRate * float64(time.Second)))
			}
			return err
		})
	})
	group.Go(func() error {
		defer isMeasured.Store(true)
		if err := b.measureCatchUp(groupContext, relays[0], tablets, &mergedCount); err != nil || b.liveTime == 0 {
			return err
		}
		return b.measureLive(relays[0], tablets[0], &mergedCount)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return verifyReturnedTablets(ctx, relays[0], tablets)
}

func (f *ordersFleet) startPreparedRelay(ctx context.Context, peers []*relay, cpus []int) (*relay, error) {
	directory := filepath.Join(f.build.env.workDirectory, fmt.Sprint("relay-", len(peers)))
	if err := nodeprocess.CloneDirectory(filepath.Join(f.prepared, "relay"), directory, true); err != nil {
		return nil, err
	}
	var addresses []string
	for _, peer := range peers {
		addresses = append(addresses, peer.Config.ListenAddress)
	}
	return f.startRelayIn(ctx, directory, cpus, addresses...)
}

// newTablet returns a tablet that is not yet started, and none of whose files is in the page cache.
func (b *ordersBenchmark) newTablet(ctx context.Context, f *ordersFleet, index int, absence string, relays []*relay, megabits int64) (*returningTablet, error) {
	t := &returningTablet{absence: absence, link: linkproxy.New(linkproxy.Settings{Delay: 50 * time.Millisecond, BitsPerSecond: megabits * 1e6})}
	listener, err := linkproxy.NewListener("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _, _ = listener.Close(), t.link.Close() })
	go func() {
		for count := 0; ; count++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			t.link.Forward(client.(*net.TCPConn), relays[count%len(relays)].Config.ListenAddress)
		}
	}()
	cpus := f.build.env.receiverCPUs
	if b.tabletCount > 1 {
		cpus = slices.DeleteFunc(slices.Concat(cpus, f.build.env.sourceCPUs), func(cpu int) bool { return slices.Contains(b.relayCPUs, cpu) })
	}
	if t.node, err = f.newTablet(ctx, fmt.Sprint("tablet-", index), cpus, listener.Addr().String()); err != nil {
		return nil, err
	}
	if t.Config.Environment = []string{fmt.Sprint("GOMAXPROCS=", tabletCPUCount)}; absence == emptyAbsence {
		return t, nil
	}
	t.Config.ExtraArguments = []string{"--force-ready"}
	duration, _ := time.ParseDuration(absence) // prepare has checked it.
	if err := nodeprocess.CloneDirectory(filepath.Join(f.prepared, getTabletName(countWrites(duration))), t.Config.DataDirectory, true); err != nil {
		return nil, err
	}
	return t, evictPageCache(t.Config.DataDirectory)
}

func evictPageCache(directory string) error {
	return visitFiles(directory, func(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) })
}

// measureCatchUp times each tablet from the start of its process, and prints the slowest one of each absence.
func (b *ordersBenchmark) measureCatchUp(ctx context.Context, source *relay, tablets []*returningTablet, mergedCount *atomic.Uint64) error {
	before, err := source.readUsage()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, t := range tablets {
		group.Go(func() error { return b.catchUp(ctx, t, mergedCount) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	after, err := source.readUsage()
	slowest := slices.SortedFunc(slices.Values(tablets), func(x, y *returningTablet) int {
		return cmp.Or(cmp.Compare(slices.Index(b.absences, x.absence), slices.Index(b.absences, y.absence)), cmp.Compare(y.elapsed, x.elapsed))
	})
	for _, t := range slices.CompactFunc(slowest, func(a, b *returningTablet) bool { return a.absence == b.absence }) {
		printFigure(source.dataset.build.env.output, t.absence+" away", "%.1f s, %.2f MB, %d snapshots, %d duplicates; tablet CPU %.1f s, peak RSS %d MiB, wrote %d MB; relay CPU %.1f s",
			t.elapsed.Seconds(), float64(t.wireBytes)/1e6, t.counters.SnapshotsInstalled, t.counters.BlocksDuplicate,
			t.usage.CPUTime.Seconds(), t.usage.PeakRSSBytes/mebibyte, t.usage.WrittenBytes/1e6, (after.CPUTime - before.CPUTime).Seconds())
	}
	return err
}

func (b *ordersBenchmark) catchUp(ctx context.Context, t *returningTablet, mergedCount *atomic.Uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now()
	if err := t.startAndWait(ctx); err != nil {
		return err
	}
	if b.cpuShare > 0 {
		go t.Process().Throttle(ctx, b.cpuShare) //nolint:errcheck // It ends with ctx, or with a process whose status then fails.
	}
	nextCut := start.Add(b.cutInterval)
	status, err := t.waitForStatus(ctx, func(status *dagkv.Status) bool {
		if status.State == dagkv.StateReady && status.MergedBlocks+maxCurrentLagBlocks >= mergedCount.Load() {
			return true
		}
		if time.Sleep(sampleInterval / 4); b.cutInterval > 0 && time.Now().After(nextCut) {
			nextCut = nextCut.Add(b.cutInterval)
			t.link.Cut()
		}
		return false
	})
	if t.elapsed, t.wireBytes, t.counters = time.Since(start), t.link.Statistics().BytesToClient, status.Counters; err == nil {
		t.usage, err = t.readUsage()
	}
	return err
}

// measureLive starts after a tenth of its time, which leaves out the work that directly follows a catch-up.
func (b *ordersBenchmark) measureLive(source *relay, t *returningTablet, mergedCount *atomic.Uint64) error {
	time.Sleep(b.liveTime / 10)
	tabletBefore, tabletError := t.readUsage()
	sourceBefore, sourceError := source.readUsage()
	startCount, startBytes := mergedCount.Load(), t.link.Statistics().BytesToClient
	time.Sleep(b.liveTime)
	tabletAfter, laterTabletError := t.readUsage()
	sourceAfter, laterSourceError := source.readUsage()
	count := max(1, int64(mergedCount.Load()-startCount))
	printFigure(source.dataset.build.env.output, "live, per write", "%.1f B; tablet CPU %d us, wrote %d B, RSS %d MiB; relay CPU %d us, with its import",
		float64(t.link.Statistics().BytesToClient-startBytes)/float64(count), (tabletAfter.CPUTime-tabletBefore.CPUTime).Microseconds()/count,
		(tabletAfter.WrittenBytes-tabletBefore.WrittenBytes)/count, tabletAfter.RSSBytes/mebibyte, (sourceAfter.CPUTime-sourceBefore.CPUTime).Microseconds()/count)
	return errors.Join(tabletError, sourceError, laterTabletError, laterSourceError)
}

// verifyReturnedTablets compares the heads of every tablet with the relay's, and every record of the first and the last one.
func verifyReturnedTablets(ctx context.Context, source *relay, tablets []*returningTablet) error {
	final, err := source.readStatus(ctx)
	for _, t := range tablets {
		if err == nil {
			_, err = t.waitForStatus(ctx, func(status *dagkv.Status) bool { return status.HeadsDigest == final.HeadsDigest })
		}
	}
	if err != nil {
		return err
	}
	nodes := slices.Compact([]*node{source.node, tablets[0].node, tablets[len(tablets)-1].node})
	digests := make([]workload.StateDigest, len(nodes))
	var group errgroup.Group
	for index, n := range nodes {
		group.Go(func() (err error) {
			digests[index], err = n.digestRecords(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(expectEqual("state of the first tablet", digests[1], digests[0]), expectEqual("state of the last tablet", digests[len(nodes)-1], digests[0]))
}
