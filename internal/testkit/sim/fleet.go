package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/workload"
)

// The network of a fleet run. Round trips average 100 ms to a tablet and 20 ms between relays.
const (
	minTabletDelay, maxTabletDelay = 25 * time.Millisecond, 75 * time.Millisecond
	minRelayDelay, maxRelayDelay   = 5 * time.Millisecond, 15 * time.Millisecond
	tabletBytesPerSecond           = 20_000_000 / 8
	relayBytesPerSecond            = 1_000_000_000 / 8
	fleetKeyCount                  = 2_000_000
	fleetSyncDelay                 = 4 * time.Millisecond
	// treeFormationTime lets the spanning tree form, and fleetWarmUpTime lets the DAG reach its steady width.
	treeFormationTime, fleetWarmUpTime = 6 * time.Second, 2 * time.Second
)

// FleetConfig describes a fleet in which relays form a full mesh and each tablet connects to two of them.
type FleetConfig struct {
	Seed                    uint64
	RelayCount, TabletCount int
	WritesPerSecond         int
	// ReaderCount more tablets all follow the last relay and write nothing. They show
	// that relay's load in a fleet whose other tablets would not fit in memory.
	ReaderCount int
	// Duration is the simulated time for which the load is measured.
	Duration time.Duration
	// KilledRelayCount relays, the busiest first, are killed as the measurement starts, and restart halfway through it.
	KilledRelayCount int
}

// Cost is what one node uses per second of simulated time.
type Cost struct {
	BytesSent, BytesReceived, MessagesSent, MessagesReceived float64
	// Cores is the real time in the store and syncer per simulated time. It leaves out TLS, sockets and the disk.
	Cores float64
}

// FleetReport has the measurements of RunFleet.
type FleetReport struct {
	WriteCount      int
	ParentsPerBlock float64
	// The latencies are from a write to its visibility, over all pairs of a write and another node.
	LatencyP50, LatencyP99, LatencyMax time.Duration
	// TabletCopies and RelayCopies are the blocks received per distinct block received.
	TabletCopies, RelayCopies float64
	// Tablet and Relay are means. BusiestRelay is the relay that sends the most bytes.
	Tablet, Relay, BusiestRelay Cost
	// Reader is the mean of the readers, and LastRelay is their source.
	Reader, LastRelay Cost
	ConvergenceTime   time.Duration
}

type fleet struct {
	*world
	config    FleetConfig
	generator *workload.Generator
	isWriting bool
	// writtenAt has the measured writes. It is nil before the measurement.
	writtenAt   map[block.Hash]time.Duration
	parentCount int
	// seenEnds has each node's log length at its last view. latencyCounts is a histogram in milliseconds.
	seenEnds      []uint64
	latencyCounts []uint64
}

// RunFleet simulates the reference workload, written by random tablets, and requires convergence afterwards.
func RunFleet(config FleetConfig) (FleetReport, error) {
	f := &fleet{world: newWorld(config.Seed, nil), config: config, generator: workload.NewGenerator(config.Seed, fleetKeyCount)}
	defer f.close()
	f.onView = f.recordLatencies
	f.buildTopology()
	f.runUntil(convergenceTimeout, f.compareDigests)
	f.runFor(treeFormationTime)
	f.isWriting = true
	f.runWriters()
	f.runFor(fleetWarmUpTime)

	relays, tablets := f.nodes[:config.RelayCount], f.nodes[config.RelayCount:]
	for _, n := range sortBusiestFirst(relays)[:config.KilledRelayCount] {
		n.restartDelay = config.Duration / 2
		n.crashNow(crashKill)
	}
	for _, n := range f.nodes {
		n.usage = usage{}
	}
	f.writtenAt = make(map[block.Hash]time.Duration)
	f.runFor(config.Duration)
	f.isWriting = false
	report := FleetReport{
		WriteCount: len(f.writtenAt), ParentsPerBlock: float64(f.parentCount) / float64(len(f.writtenAt)),
		Tablet: f.computeCost(tablets[:config.TabletCount]...), Relay: f.computeCost(relays...), BusiestRelay: f.computeCost(sortBusiestFirst(relays)[0]),
		Reader: f.computeCost(tablets[config.TabletCount:]...), LastRelay: f.computeCost(relays[len(relays)-1]),
	}
	report.ConvergenceTime = f.runUntil(convergenceTimeout, f.compareDigests)
	report.TabletCopies, report.RelayCopies = computeCopies(tablets), computeCopies(relays)
	report.LatencyP50, report.LatencyP99, report.LatencyMax = f.findLatency(0.5), f.findLatency(0.99), f.findLatency(1)
	return report, f.err
}

func sortBusiestFirst(nodes []*node) []*node {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *node) int { return cmp.Compare(b.usage.bytesSent, a.usage.bytesSent) })
}

func (f *fleet) buildTopology() {
	relayCount := f.config.RelayCount
	for index := range relayCount + f.config.TabletCount + f.config.ReaderCount {
		n := f.addNode(index < relayCount, vfs.NewMem())
		n.syncDelay, n.maintenanceDelay = fleetSyncDelay, maintenanceRetryDelay
		if n.isRelay {
			n.disk = vfs.NewCrashableMem()
			for _, other := range f.nodes[:index] {
				f.addLink(n, other, f.drawDuration(minRelayDelay, maxRelayDelay), relayBytesPerSecond)
			}
			continue
		}
		// Thousands of stores share one process, and the cache only has to hold the live packs.
		n.storeOptions.CacheBytes = 256 << 10
		delay, source := f.drawDuration(minTabletDelay, maxTabletDelay), index%relayCount
		if index >= relayCount+f.config.TabletCount {
			source = relayCount - 1
		}
		f.addLink(n, f.nodes[source], delay, tabletBytesPerSecond)
		if n.preferredSource = f.nodes[source].name; relayCount > 1 {
			f.addLink(n, f.nodes[(source+f.drawInt(1, relayCount-1))%relayCount], delay, tabletBytesPerSecond)
		}
	}
	f.seenEnds = make([]uint64, len(f.nodes))
	f.nodes[0].createDataset()
	for _, n := range f.nodes {
		f.schedule(f.drawDuration(0, time.Second), n.start)
	}
}

// runWriters submits writes as a Poisson process.
func (f *fleet) runWriters() {
	f.schedule(time.Duration(f.random.ExpFloat64()*float64(time.Second)/float64(f.config.WritesPerSecond)), func() {
		if !f.isWriting {
			return
		}
		n := drawElement(f.world, f.nodes[f.config.RelayCount:][:f.config.TabletCount]...)
		key, value := f.generator.GenerateWrite()
		write := &store.Write{Author: n.name, Now: f.getTime(), Operations: []store.Operation{{Key: []byte(key), Value: value}}}
		parentCount := len(n.process.store.Tips().Heads)
		n.process.execute(func() {
			if err := n.process.store.Write(write); err != nil {
				f.failf("%s fails a write: %w", n.name, err)
			}
		})
		if f.writtenAt != nil {
			f.writtenAt[write.Hash], f.parentCount = f.now, f.parentCount+parentCount
		}
		f.runWriters()
	})
}

func (f *fleet) recordLatencies(n *node) {
	for end := &f.seenEnds[n.index]; *end < n.process.view.End; *end++ {
		link, err := n.process.store.ReadLink(*end)
		if err != nil {
			f.failf("%s reads log position %d: %w", n.name, *end, err)
		}
		if at, isMeasured := f.writtenAt[link.Hash]; isMeasured {
			bucket := int((f.now - at) / time.Millisecond)
			f.latencyCounts = append(f.latencyCounts, make([]uint64, max(0, bucket+1-len(f.latencyCounts)))...)
			f.latencyCounts[bucket]++
		}
	}
}

func (f *fleet) findLatency(quantile float64) time.Duration {
	var total, count uint64
	for _, bucketCount := range f.latencyCounts {
		total += bucketCount
	}
	for bucket, bucketCount := range f.latencyCounts {
		if count += bucketCount; float64(count) >= quantile*float64(total) {
			return time.Duration(bucket+1) * time.Millisecond
		}
	}
	return 0
}

func (f *fleet) compareDigests() error {
	for _, n := range f.nodes {
		if !n.isReady() || n.process.view.Digest() != f.nodes[0].process.view.Digest() {
			return fmt.Errorf("no convergence: %s is not ready, or differs from %s", n.name, f.nodes[0].name)
		}
	}
	return nil
}

func (f *fleet) computeCost(nodes ...*node) (cost Cost) {
	seconds := f.config.Duration.Seconds() * float64(len(nodes))
	for _, n := range nodes {
		cost.BytesSent += float64(n.usage.bytesSent) / seconds
		cost.BytesReceived += float64(n.usage.bytesReceived) / seconds
		cost.MessagesSent += float64(n.usage.framesSent) / seconds
		cost.MessagesReceived += float64(n.usage.framesReceived) / seconds
		cost.Cores += n.usage.busyTime.Seconds() / seconds
	}
	return cost
}

func computeCopies(nodes []*node) float64 {
	var received, duplicates uint64
	for _, n := range nodes {
		received, duplicates = received+n.usage.blocksReceived, duplicates+n.usage.blocksDuplicate
	}
	return float64(received) / float64(received-duplicates)
}
