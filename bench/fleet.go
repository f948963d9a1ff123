package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	// noAbsence stands for a tablet that is current when the others return. It starts as one that was away for onlineTemplate.
	noAbsence = "0"

	tabletRoundTrip, relayRoundTrip = 100 * time.Millisecond, 10 * time.Millisecond
	tabletSeedCount, relaySeedCount = 2, 3
)

// tabletGroup is the tablets with one absence and one link rate.
type tabletGroup struct {
	Absence  string
	Megabits float64
	weight   int
}

func parseTabletGroup(text string) (group tabletGroup, err error) {
	if _, err = fmt.Sscanf(strings.ReplaceAll(text, "/", " "), "%s %g %d", &group.Absence, &group.Megabits, &group.weight); err == nil && group.Absence != emptyAbsence {
		_, err = time.ParseDuration(group.Absence)
	}
	if err != nil || group.Megabits <= 0 || group.weight <= 0 {
		return group, fmt.Errorf("--groups has %q, expected ABSENCE/MBIT/WEIGHT such as 1h/20/9", text)
	}
	return group, nil
}

// fleetBenchmark runs one machine's part of the main job on a whole fleet.
type fleetBenchmark struct {
	binary, historyDirectory, preparedDirectory, recordDirectory string
	relayHosts, groupTexts                                       []string
	localRelays                                                  []int
	tabletCount, machineCount, machineIndex, basePort            int
	cutShare                                                     float64
	cutInterval, onlineTemplate, warmUp, liveTime                time.Duration
	returnUnixTime                                               int64
	seed                                                         uint64
}

func newFleetCommand() *cobra.Command {
	var b fleetBenchmark
	command := newBenchmarkCommand("fleet", "Time a whole fleet whose tablets return together, on one machine or several", b.run)
	flags := command.Flags()
	flags.StringVar(&b.binary, "dagkv", "", "`path` of the dagkv binary")
	flags.StringVar(&b.historyDirectory, "history", "", `the `+"`directory`"+` history-* in the cache of "orders"`)
	flags.StringVar(&b.preparedDirectory, "prepared", "", "the `directory` fleet-* in that cache, on the file system of --cache")
	flags.StringVar(&b.recordDirectory, "record", "", `output `+"`directory`"+` for "fleet-report" and the nodes' logs (default: print the report)`)
	flags.StringSliceVar(&b.relayHosts, "relay-hosts", []string{"127.0.0.1", "127.0.0.1"}, "host of each relay")
	flags.IntSliceVar(&b.localRelays, "local-relays", nil, "indexes in --relay-hosts of this machine's relays; -1 for none (default: all)")
	flags.IntVar(&b.basePort, "base-port", 9000, "first port; each relay of the fleet takes two, and each node of this machine one more")
	flags.IntVar(&b.tabletCount, "tablets", 10, "number of tablets on all machines")
	flags.IntVar(&b.machineCount, "tablet-machines", 1, "number of machines with tablets")
	flags.IntVar(&b.machineIndex, "tablet-machine", 0, "index of this machine among those; -1 for no tablets")
	flags.StringSliceVar(&b.groupTexts, "groups", strings.Fields("0/5/3 0/20/4 0/100/3 5m/5/18 5m/20/19 5m/100/18 1h/5/8 1h/20/9 1h/100/8 12h/20/4 12h/100/3 empty/20/2 empty/100/1"),
		"the tablets as ABSENCE/MBIT/WEIGHT; each machine needs one with the absence 0, which is online from the start")
	flags.DurationVar(&b.onlineTemplate, "online-from", 5*time.Minute, "prepared absence from which the online tablets catch up before the measurement")
	flags.Float64Var(&b.cutShare, "cut-share", 0.1, "share of the tablets whose links are cut")
	flags.DurationVar(&b.cutInterval, "cut-every", 3*time.Second, "mean time between two cuts of such a link")
	flags.Int64Var(&b.returnUnixTime, "return-at", 0, "Unix time at which the absent tablets start (default: --warm-up after the online ones are current)")
	flags.DurationVar(&b.warmUp, "warm-up", 20*time.Second, "time for which the fleet writes before that")
	flags.DurationVar(&b.liveTime, "live", 20*time.Second, "time for which it writes after the last tablet is current")
	flags.Uint64Var(&b.seed, "seed", 1, "seed of the cuts and of each node's seed relays")
	for _, name := range []string{"dagkv", "history", "prepared"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (b *fleetBenchmark) run(ctx context.Context, env *environment) (err error) {
	m := &fleetMachine{fleetBenchmark: b, env: env}
	if m.network, err = network.Start(b.listEndpoints(), b.seed); err != nil {
		return err
	}
	defer m.network.Close()
	if err := errors.Join(os.MkdirAll(cmp.Or(b.recordDirectory, env.workDirectory), 0o700), m.createNodes(ctx)); err != nil {
		return err
	}
	record := m.measure(ctx)
	if b.recordDirectory != "" {
		return writeFleetRecord(b.recordDirectory, record)
	}
	return printFleetReport(env.output, []*machineRecord{record})
}

// listEndpoints returns the relays, and then the tablets.
func (b *fleetBenchmark) listEndpoints() (endpoints []network.Endpoint) {
	for index, host := range b.relayHosts {
		endpoints = append(endpoints, network.Endpoint{
			// A peer on another machine would replace a loopback IP address with the one that it observes.
			AdvertiseAddress: net.JoinHostPort("localhost", strconv.Itoa(b.basePort+2*index)),
			ListenAddress:    net.JoinHostPort(host, strconv.Itoa(b.basePort+2*index+1)),
			IsLocal:          len(b.localRelays) == 0 || slices.Contains(b.localRelays, index),
		})
	}
	for index := range b.tabletCount {
		endpoints = append(endpoints, network.Endpoint{IsLocal: index%max(1, b.machineCount) == b.machineIndex})
	}
	return endpoints
}

// fleetMachine is the running part of one machine.
type fleetMachine struct {
	*fleetBenchmark
	env     *environment
	network *network.Network
	nodes   []*fleetNode
	load    fleetLoad
}

// createNodes gives consecutive tablets the same group. The machines take the tablets in turn, so each has the same mix.
func (m *fleetMachine) createNodes(ctx context.Context) error {
	var weighted []tabletGroup
	for _, text := range m.groupTexts {
		group, err := parseTabletGroup(text)
		if err != nil {
			return err
		}
		weighted = append(weighted, slices.Repeat([]tabletGroup{group}, group.weight)...)
	}
	if len(weighted) == 0 {
		return errors.New("--groups is empty")
	}
	d := &dataset{build: &build{env: m.env, binary: m.binary}, directory: m.historyDirectory}
	endpoints, relayCount := m.listEndpoints(), len(m.relayHosts)
	for index, endpoint := range endpoints {
		if !endpoint.IsLocal {
			continue
		}
		random, n := rand.New(rand.NewPCG(m.seed, uint64(index))), &fleetNode{index: index, machine: m}
		role, template, seedCount := "relay", "relay", relaySeedCount
		config := nodeprocess.Config{Token: os.Getenv("DAGKV_TOKEN"), ListenAddress: endpoint.ListenAddress, AdvertiseAddress: endpoint.AdvertiseAddress}
		// An outgoing connection could take a random port before the node starts.
		config.APIAddress = net.JoinHostPort("127.0.0.1", strconv.Itoa(m.basePort+2*relayCount+len(m.nodes)))
		n.record.Name, n.link.RoundTrip = fmt.Sprint("relay-", index), relayRoundTrip
		if tabletIndex := index - relayCount; tabletIndex >= 0 {
			n.record.Name, n.record.Group, n.record.IsCut = fmt.Sprint("tablet-", tabletIndex), weighted[tabletIndex*len(weighted)/m.tabletCount], random.Float64() < m.cutShare
			absence, _ := time.ParseDuration(n.record.Group.Absence) // An empty tablet uses no template.
			role, template, seedCount = "tablet", getTabletName(countWrites(cmp.Or(absence, m.onlineTemplate))), tabletSeedCount
			config.Environment, config.Limits.MemoryBytes = []string{fmt.Sprint("GOMAXPROCS=", tabletCPUCount)}, m.env.memoryLimitBytes
			if n.link = (network.LinkSettings{RoundTrip: tabletRoundTrip, MegabitsPerSecond: n.record.Group.Megabits}); n.record.IsCut {
				n.link.CutInterval = m.cutInterval
			}
		}
		seeds := slices.DeleteFunc(random.Perm(relayCount), func(seed int) bool { return seed == index })
		for _, seed := range seeds[:min(seedCount, len(seeds))] {
			config.Peers = append(config.Peers, endpoints[seed].AdvertiseAddress)
		}
		var err error
		if n.node, err = d.newNode(ctx, n.record.Name, role, config); err != nil {
			return err
		}
		// A tablet does not listen, as if behind NAT. The network applies its link to discovered addresses too.
		n.Config.ListenAddress, n.Config.DisableDiscovery = endpoint.ListenAddress, false
		n.Config.LogFile = filepath.Join(cmp.Or(m.recordDirectory, m.env.workDirectory), n.record.Name+".log")
		if m.nodes = append(m.nodes, n); n.record.Group.Absence == emptyAbsence {
			continue
		}
		n.Config.ExtraArguments = []string{"--force-ready"}
		if err := nodeprocess.CloneDirectory(filepath.Join(m.preparedDirectory, template), n.Config.DataDirectory, true); err != nil {
			return err
		}
	}
	if m.machineIndex >= 0 && !slices.ContainsFunc(m.nodes, func(n *fleetNode) bool { return n.record.Group.Absence == noAbsence }) {
		return fmt.Errorf("--groups gives machine %d no tablet with the absence %s", m.machineIndex, noAbsence)
	}
	return nil
}

// measure runs the nodes to their final state. A failure becomes part of the record.
func (m *fleetMachine) measure(ctx context.Context) *machineRecord {
	record := &machineRecord{TabletMachineCount: m.machineCount, NodeCount: len(m.relayHosts) + m.tabletCount, MachineIndex: m.machineIndex, CoreCount: runtime.NumCPU()}
	nodeContext, stopNodes := context.WithCancel(ctx)
	var observers sync.WaitGroup
	err := m.runPhases(nodeContext, record, &observers)
	stopNodes()
	observers.Wait()
	for _, n := range m.nodes {
		n.Kill()
		record.Nodes = append(record.Nodes, &n.record)
	}
	if record.Load = &m.load.record; err != nil {
		record.Failure = err.Error()
	}
	return record
}

func (m *fleetMachine) runPhases(ctx context.Context, record *machineRecord, observers *sync.WaitGroup) error {
	startNodes := func(isAbsent bool) {
		for _, n := range m.nodes {
			if n.record.isAbsent() == isAbsent {
				observers.Go(func() { n.observe(ctx, observers) })
			}
		}
	}
	startNodes(false)
	observers.Go(func() { m.load.followFleet(ctx) })
	returnTime := time.Unix(m.returnUnixTime, 0)
	if m.returnUnixTime == 0 {
		setUpContext, cancel := context.WithTimeout(ctx, m.env.timeout)
		defer cancel()
		if err := waitUntil(setUpContext, func() (bool, error) { return m.areNodesCurrent(false), nil }); err != nil {
			return fmt.Errorf("wait for the online tablets: %w", err)
		}
		returnTime = time.Now().Add(m.warmUp)
	}
	record.ReturnTime = returnTime.UnixMilli()
	writeContext, stopWrites := context.WithDeadline(ctx, returnTime.Add(m.env.timeout))
	defer stopWrites()
	var writers errgroup.Group
	if m.machineIndex >= 0 {
		writers.Go(func() error { return m.load.write(writeContext, m.fleetBenchmark, returnTime.Add(-m.warmUp)) })
	}
	network.Sleep(ctx, time.Until(returnTime))
	startNodes(true)
	m.env.logf("the tablets return")
	err := m.passBarrier(writeContext, "current", func() bool { return m.areNodesCurrent(true) })
	m.env.logf("all tablets are current, or: %v", err)
	network.Sleep(writeContext, m.liveTime)
	stopWrites()
	return errors.Join(err, writers.Wait(), m.readFinalStates(ctx))
}

// areNodesCurrent ignores the nodes that have failed.
func (m *fleetMachine) areNodesCurrent(includesAbsent bool) bool {
	return !slices.ContainsFunc(m.nodes, func(n *fleetNode) bool { return (includesAbsent || !n.record.isAbsent()) && !n.isSettled.Load() })
}
