// Command fleetsim simulates a whole fleet in one process, and prints its latency and the cost per node.
package main

import (
	"flag"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/norvane/dagkv/internal/testkit/sim"
)

func main() {
	var config sim.FleetConfig
	var slowRelayCount uint
	flag.Uint64Var(&config.Seed, "seed", 1, "seed of the network and the workload")
	flag.IntVar(&config.RelayCount, "relays", 60, "number of relays")
	flag.IntVar(&config.TabletCount, "tablets", 4000, "number of tablets")
	flag.IntVar(&config.ReaderCount, "readers", 0, "number of further tablets, which all follow the last relay and write nothing")
	flag.IntVar(&config.WritesPerSecond, "rate", 250, "writes per second in the whole fleet")
	flag.DurationVar(&config.Duration, "duration", 10*time.Second, "simulated time to measure")
	flag.IntVar(&config.KilledRelayCount, "kill", 0, "number of relays, the busiest first, that are down for the first half of that time")
	flag.UintVar(&slowRelayCount, "slow", 0, "number of relays, the root first, that have -fault for the first half of that time")
	flag.BoolVar(&config.SparesRoot, "spare-root", false, "leave the root out of -slow")
	flag.StringVar((*string)(&config.RelayFault), "fault", string(sim.RelayFaultCPU), "how those relays are slow: pause, cpu or disk")
	flag.DurationVar(&config.ActionTime, "action-time", 5*time.Millisecond, "time that -fault cpu takes for each frame, tick and send")
	flag.BoolVar(&config.UsesDiscovery, "discovery", false, "give each node two seeds and let it choose its connections, instead of fixing them")
	flag.IntVar(&config.FaultyTabletCount, "faulty", 0, "number of tablets whose links stall for 4 s, are cut and drop silently; needs -discovery")
	flag.IntVar(&config.WipedTabletCount, "wiped", 0, "number of tablets that lose their disks in the first half of that time")
	flag.Parse()
	config.WipedTabletCount = max(0, min(config.WipedTabletCount, config.TabletCount))
	config.SlowRelayCount = int(min(slowRelayCount, uint(config.RelayCount)))
	if config.FaultyTabletCount < 0 || config.FaultyTabletCount > config.TabletCount || config.FaultyTabletCount > 0 && !config.UsesDiscovery ||
		config.ReaderCount > 0 && config.UsesDiscovery {
		fmt.Fprintln(os.Stderr, "fleetsim: -faulty must be from 0 to -tablets and needs -discovery, which excludes -readers")
		os.Exit(2)
	}
	if min(config.RelayCount, config.TabletCount, config.WritesPerSecond) < 1 || config.Duration < time.Second ||
		min(config.KilledRelayCount, config.ReaderCount) < 0 || config.KilledRelayCount > config.RelayCount || flag.NArg() > 0 {
		fmt.Fprintln(os.Stderr, "fleetsim: -relays, -tablets and -rate must be at least 1, -duration at least 1s, -readers at least 0, -kill from 0 to -relays, and there are no other arguments")
		os.Exit(2)
	}
	report, err := sim.RunFleet(config)
	if err == nil {
		err = printReport(config, report)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "fleetsim:", err)
		os.Exit(1)
	}
}

func printReport(config sim.FleetConfig, report sim.FleetReport) error {
	fmt.Printf("%d relays, %d tablets, %d writes in %v, %.1f parents per block\n",
		config.RelayCount, config.TabletCount, report.WriteCount, config.Duration, report.ParentsPerBlock)
	fmt.Printf("write to visible: p50 %v, p99 %v, max %v; converged %v after the last write\n",
		report.LatencyP50, report.LatencyP99, report.LatencyMax, report.ConvergenceTime)
	fmt.Printf("p99 of the slowest replica %v, and on the last replica %v\n", report.SlowestReplicaP99, report.LastReplicaP99.Round(time.Millisecond))
	if config.FaultyTabletCount > 0 {
		fmt.Printf("the stalls alone make these %v and %v\n", report.SlowestReplicaFloor.Round(time.Millisecond), report.LastReplicaFloor.Round(time.Millisecond))
	}
	if config.WipedTabletCount > 0 {
		fmt.Printf("the wiped tablets were ready after %v\n", report.RecoveryTimes)
	}
	fmt.Printf("%.2f connections per tablet, at most %d followers per relay\n", report.ConnectionsPerTablet, report.MaxFollowerCount)
	fmt.Printf("changes of upstream: tablets %d, relays %d\n", report.TabletSourceChanges, report.RelaySourceChanges)
	fmt.Printf("copies per block: tablets %.4f, relays %.4f\n\n", report.TabletCopies, report.RelayCopies)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "per second\tkB in\tkB out\tmessages in\tmessages out\t% of a core\t")
	printCost := func(name string, cost sim.Cost) {
		fmt.Fprintf(table, "%s\t%.1f\t%.2f\t%.1f\t%.1f\t%.2f\t\n",
			name, cost.BytesReceived/1000, cost.BytesSent/1000, cost.MessagesReceived, cost.MessagesSent, 100*cost.Cores)
	}
	printCost("tablet", report.Tablet)
	printCost("relay", report.Relay)
	printCost("busiest relay", report.BusiestRelay)
	if config.ReaderCount > 0 {
		printCost("reader", report.Reader)
		printCost("their relay", report.LastRelay)
	}
	return table.Flush()
}
