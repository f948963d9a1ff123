package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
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
	// SlowRelayCount relays have RelayFault for the same time. The root is the first of them, unless SparesRoot is set.
	SlowRelayCount int
	SparesRoot     bool
	RelayFault     RelayFault
	ActionTime     time.Duration
	// UsesDiscovery gives each node two random relays as seeds, and lets package topology choose its connections.
	UsesDiscovery bool
	// FaultyTabletCount tablets have links that stall, are cut and drop silently. It needs UsesDiscovery.
	FaultyTabletCount int
	// WipedTabletCount tablets lose their disks, one after another, in the first half of the measurement.
	WipedTabletCount int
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
	// The latencies are from a write to its visibility, over all pairs of a write and another node that is not slowed.
	LatencyP50, LatencyP99, LatencyMax time.Duration
	// SlowestReplicaP99 is the greatest p99 of any one node. LastReplicaP99 is the p99 of the time
	// until every node has a write. The floors are what the faulty links' stalls alone would make them.
	SlowestReplicaP99, LastReplicaP99     time.Duration
	SlowestReplicaFloor, LastReplicaFloor time.Duration
	// ConnectionsPerTablet counts the open ones at the end. MaxFollowerCount is that of the busiest relay then.
	ConnectionsPerTablet float64
	MaxFollowerCount     int
	// TabletSourceChanges and RelaySourceChanges count the changes of upstream while the load is measured.
	TabletSourceChanges, RelaySourceChanges uint64
	// TabletCopies and RelayCopies are the blocks received per distinct block received.
	TabletCopies, RelayCopies float64
	// Tablet and Relay are means. BusiestRelay is the relay that sends the most bytes.
	Tablet, Relay, BusiestRelay Cost
	// Reader is the mean of the readers, and LastRelay is their source.
	Reader, LastRelay Cost
	ConvergenceTime   time.Duration
	// RecoveryTimes has, for each wiped tablet, the time from its start until it is ready.
	RecoveryTimes []time.Duration
}

// measuredWrite has the latency of its last replica so far.
type measuredWrite struct {
	author         *node
	at, maxLatency time.Duration
}

type fleet struct {
	*world
	config    FleetConfig
	generator *workload.Generator
	isWriting bool
	// writes has the measured writes. It is nil before the measurement.
	writes      map[block.Hash]*measuredWrite
	parentCount int
	// seenEnds has each node's log length at its last view, and latencies has its histogram.
	seenEnds  []uint64
	latencies []histogram
	// faultRandom is separate from world.random, so that the faults do not depend on the protocol.
	faultRandom *rand.Rand
	stallStarts map[int][]time.Duration
	// isSlowed is indexed like nodes.
	isSlowed []bool
	// recoveryTimes is FleetReport.RecoveryTimes.
	recoveryTimes []time.Duration
}

// thirdConnectionTimeout is short, so that a third connection that lasts is still reported.
const thirdConnectionTimeout = time.Second

// histogram counts durations by millisecond.
type histogram map[int32]uint64

func (h histogram) findQuantile(quantile float64) time.Duration {
	var total, count uint64
	for _, bucketCount := range h {
		total += bucketCount
	}
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if count += h[bucket]; float64(count) >= quantile*float64(total) {
			return time.Duration(bucket+1) * time.Millisecond
		}
	}
	return 0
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
	f.slowRelays(relays, config.Duration/2)
	for _, n := range f.nodes {
		if n.usage = (usage{}); n.process != nil {
			n.process.earlierSourceChanges = n.process.replica.Counters().SourceChanges
		}
	}
	f.writes, f.faultRandom, f.stallStarts = make(map[block.Hash]*measuredWrite), rand.New(rand.NewPCG(config.Seed, 1)), make(map[int][]time.Duration)
	for _, tablet := range tablets[:config.FaultyTabletCount] {
		f.startLinkFaults(tablet)
	}
	for index, tablet := range tablets[:config.WipedTabletCount] {
		f.schedule(config.Duration/2*time.Duration(index+1)/time.Duration(config.WipedTabletCount), func() { f.wipeTablet(tablet) })
	}
	f.runFor(config.Duration)
	f.isWriting = false
	report := FleetReport{
		WriteCount: len(f.writes), ParentsPerBlock: float64(f.parentCount) / float64(len(f.writes)),
		Tablet: f.computeCost(tablets[:config.TabletCount]...), Relay: f.computeCost(relays...), BusiestRelay: f.computeCost(sortBusiestFirst(relays)[0]),
		Reader: f.computeCost(tablets[config.TabletCount:]...), LastRelay: f.computeCost(relays[len(relays)-1]),
	}
	report.TabletSourceChanges, report.RelaySourceChanges = countSourceChanges(tablets), countSourceChanges(relays)
	report.ConvergenceTime = f.runUntil(convergenceTimeout, f.compareDigests)
	report.RecoveryTimes = f.recoveryTimes
	report.TabletCopies, report.RelayCopies = computeCopies(tablets), computeCopies(relays)
	f.reportLatencies(&report)
	report.SlowestReplicaFloor, report.LastReplicaFloor = f.computeFloors(tablets[:config.FaultyTabletCount])
	if f.err == nil {
		f.reportConnections(&report)
	}
	// A tablet that is replacing a relay, or redialling a lost one, has a third connection for a moment.
	if f.err == nil && config.UsesDiscovery && report.ConnectionsPerTablet > 2 {
		if f.runFor(thirdConnectionTimeout); f.err == nil {
			f.reportConnections(&report)
		}
	}
	return report, f.err
}

func (f *fleet) reportLatencies(report *FleetReport) {
	all := histogram{}
	for _, own := range f.latencies {
		report.SlowestReplicaP99 = max(report.SlowestReplicaP99, own.findQuantile(0.99))
		for bucket, count := range own {
			all[bucket] += count
		}
	}
	report.LatencyP50, report.LatencyP99, report.LatencyMax = all.findQuantile(0.5), all.findQuantile(0.99), all.findQuantile(1)
	var maxLatencies []time.Duration
	for _, write := range f.writes {
		maxLatencies = append(maxLatencies, write.maxLatency)
	}
	report.LastReplicaP99 = findP99(maxLatencies)
}

func (f *fleet) reportConnections(report *FleetReport) {
	followerCounts, tablets := map[string]int{}, f.nodes[f.config.RelayCount:]
	connectionCount := 0
	for _, tablet := range tablets {
		for _, peer := range tablet.process.replica.Status(0).Peers {
			if connectionCount++; isSource(peer) {
				followerCounts[peer.Name]++
				report.MaxFollowerCount = max(report.MaxFollowerCount, followerCounts[peer.Name])
			}
		}
	}
	report.ConnectionsPerTablet = float64(connectionCount) / float64(len(tablets))
}

func isSource(peer syncer.PeerStatus) bool { return peer.Relation == syncer.RelationSource }

func sortBusiestFirst(nodes []*node) []*node {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *node) int { return cmp.Compare(b.usage.bytesSent, a.usage.bytesSent) })
}

func (f *fleet) buildTopology() {
	relayCount := f.config.RelayCount
	for index := range relayCount + f.config.TabletCount + f.config.ReaderCount {
		n := f.addNode(index < relayCount, vfs.NewMem())
		n.syncDelay, n.maintenanceDelay = fleetSyncDelay, maintenanceRetryDelay
		f.latencies = append(f.latencies, histogram{})
		if index < relayCount+f.config.WipedTabletCount {
			n.disk = vfs.NewCrashableMem()
		}
		if !n.isRelay {
			// Thousands of stores share one process, and the cache only has to hold the live packs.
			n.storeOptions.CacheBytes = 256 << 10
		}
		if f.config.UsesDiscovery {
			f.addAccessLink(n)
		} else {
			f.addFixedLinks(n)
		}
	}
	f.seenEnds, f.isSlowed = make([]uint64, len(f.nodes)), make([]bool, len(f.nodes))
	f.nodes[0].createDataset()
	for _, n := range f.nodes {
		f.schedule(f.drawDuration(0, time.Second), n.start)
	}
}

// addAccessLink gives n two random relays as seeds. One of a relay's is the first relay.
func (f *fleet) addAccessLink(n *node) {
	n.access = &accessLink{delay: f.drawDuration(minTabletDelay, maxTabletDelay), bytesPerSecond: tabletBytesPerSecond}
	if n.isRelay {
		n.access = &accessLink{delay: f.drawDuration(minRelayDelay, maxRelayDelay) / 2, bytesPerSecond: relayBytesPerSecond}
	}
	relays := f.nodes[:min(len(f.nodes), f.config.RelayCount)]
	n.access.seeds = []*node{drawElement(f.world, relays...), drawElement(f.world, relays...)}
	if n.isRelay {
		n.access.seeds[0] = relays[0]
	}
}

func (f *fleet) addFixedLinks(n *node) {
	relayCount := f.config.RelayCount
	if n.isRelay {
		for _, other := range f.nodes[:n.index] {
			f.addLink(n, other, f.drawDuration(minRelayDelay, maxRelayDelay), relayBytesPerSecond)
		}
		return
	}
	delay, source := f.drawDuration(minTabletDelay, maxTabletDelay), n.index%relayCount
	if n.index >= relayCount+f.config.TabletCount {
		source = relayCount - 1
	}
	f.addLink(n, f.nodes[source], delay, tabletBytesPerSecond)
	if n.preferredSource = f.nodes[source].name; relayCount > 1 {
		f.addLink(n, f.nodes[(source+f.drawInt(1, relayCount-1))%relayCount], delay, tabletBytesPerSecond)
	}
}

// runWriters submits writes as a Poisson process.
func (f *fleet) runWriters() {
	f.schedule(time.Duration(f.random.ExpFloat64()*float64(time.Second)/float64(f.config.WritesPerSecond)), func() {
		if !f.isWriting {
			return
		}
		n := drawElement(f.world, f.nodes[f.config.RelayCount:][:f.config.TabletCount]...)
		if !n.isReady() {
			f.runWriters()
			return
		}
		key, value := f.generator.GenerateWrite()
		write := &store.Write{Author: n.name, Now: f.getTime(), Operations: []store.Operation{{Key: []byte(key), Value: value}}}
		parentCount := len(n.process.store.Tips().Heads)
		n.process.execute(func() {
			if err := n.process.store.Write(write); err != nil {
				f.failf("%s fails a write: %w", n.name, err)
			}
		})
		if f.writes != nil {
			f.writes[write.Hash], f.parentCount = &measuredWrite{author: n, at: f.now}, f.parentCount+parentCount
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
		if write := f.writes[link.Hash]; write != nil && !f.isSlowed[n.index] {
			write.maxLatency = max(write.maxLatency, f.now-write.at)
			f.latencies[n.index][int32((f.now-write.at)/time.Millisecond)]++
		}
	}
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
