package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	maxDemoRelays  = 60
	maxDemoTablets = 1000
	demoKeyCount   = 5000
	// The load runs in rounds, so that the fleet visibly converges between them.
	demoRoundDuration = 15 * time.Second
	demoWriteInterval = 20 * time.Millisecond
	// demoTimeout is the promised time to converge. It also bounds the start.
	demoTimeout      = 60 * time.Second
	demoPollInterval = 100 * time.Millisecond
	// demoRequestTimeout keeps a paused node from blocking the load.
	demoRequestTimeout = 2 * time.Second
)

var errDemoNotConverged = fmt.Errorf("the running nodes did not converge within %s", demoTimeout)

func newDemoCommand() *cobra.Command {
	var relayCount, tabletCount int
	var duration time.Duration
	var workloadName string
	command := &cobra.Command{
		Use:   "demo [--relays N] [--tablets N]",
		Short: "Run a local fleet with unreliable links and a work-order load",
		Long: `Run a small company as local processes in a temporary directory. Each depot has its own dataset,
and all tablets read one catalogue. The links delay, stall and cut, while a work-order load
writes to the tablets. A node that is killed stays down until
"dagkv demo start" restarts it. Ctrl-C stops the fleet and removes its data.`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if relayCount < 1 || relayCount > maxDemoRelays || tabletCount < 1 || tabletCount > maxDemoTablets || duration < 0 {
				return fmt.Errorf("--relays must be 1 to %d, --tablets 1 to %d, and --duration not negative", maxDemoRelays, maxDemoTablets)
			}
			generator := workload.NewGenerator(rand.Uint64(), demoKeyCount)
			if workloadName == "orders" {
				generator.EditOrders(0)
			} else if workloadName != "rewrites" {
				return fmt.Errorf("--workload is %q, expected orders or rewrites", workloadName)
			}
			return runDemo(command.Context(), command.OutOrStdout(), generator, relayCount, tabletCount, duration)
		},
	}
	command.Flags().IntVar(&relayCount, "relays", 3, "`count` of relays")
	command.Flags().IntVar(&tabletCount, "tablets", 12, "`count` of tablets")
	command.Flags().DurationVar(&duration, "duration", 0, "write for this long, wait for convergence and exit; 0 runs until Ctrl-C")
	command.Flags().StringVar(&workloadName, "workload", "orders", "`name` of the load: orders edits a few fields at a time, rewrites replaces whole values")
	command.AddCommand(newDemoKillCommand(), newDemoStartCommand())
	return command
}

func runDemo(ctx context.Context, output io.Writer, generator *workload.Generator, relayCount, tabletCount int, duration time.Duration) (err error) {
	fleet := &demoFleet{output: output, generator: generator}
	if fleet.directory, err = os.MkdirTemp("", "dagkv-demo-"); err != nil {
		return err
	}
	defer func() {
		if ctx.Err() != nil {
			err = nil // Ctrl-C is the normal end.
		}
		err = errors.Join(err, fleet.close())
		fmt.Fprintf(output, "Stopped all nodes and removed %s.\n", fleet.directory)
	}()
	fmt.Fprintf(output, "Starting %d relays and %d tablets in %s\n", relayCount, tabletCount, fleet.directory)
	if err := fleet.start(ctx, relayCount, tabletCount); err != nil {
		return err
	}
	fleet.printInstructions()
	if duration > 0 {
		return fleet.runRound(ctx, duration)
	}
	for {
		// The user may have killed the relays between two groups of nodes, or paused a node.
		if err := fleet.runRound(ctx, demoRoundDuration); errors.Is(err, errDemoNotConverged) {
			fmt.Fprintf(output, "Writing again: %s.\n\n", err)
		} else if err != nil {
			return err
		}
	}
}

func (f *demoFleet) printInstructions() {
	relay, writer := f.nodes[0], f.tablets[0]
	reader := f.tablets[(len(f.tablets)-1)/len(f.depots)*len(f.depots)]
	var names []string
	for _, depot := range f.depots {
		names = append(names, depot.name)
	}
	fmt.Fprintf(f.output, `
Each depot has its own dataset: %[8]s. A tablet holds only that of its depot, and reads the catalogue.
The links have round trips of 60 to 200 ms, and stall or break every few seconds.

Status page of the head office, %[1]s: %[2]s

Try these in another terminal:
  alias dagkv='"%[3]s"'
  dagkv datasets --data "%[4]s"
  dagkv watch --data "%[5]s" --dataset %[9]s --prefix notes/ &
  dagkv put --data "%[4]s" --dataset %[9]s notes/hello world
  dagkv scan --data "%[5]s" --dataset %[9]s --prefix %[6]s --limit 3
  dagkv conflicts --data "%[5]s" --dataset %[9]s --limit 3
  dagkv get --data "%[4]s" --dataset catalogue parts/valve
  dagkv fleet status --data "%[7]s"

Move a technician to another depot:
  dagkv fleet grant "%[10]s" --data "%[7]s" --name %[11]s --write %[12]s --read catalogue

Kill any relay or tablet, watch the status page, and restart it with its data:
  dagkv demo kill "%[4]s"
  dagkv demo start "%[4]s"

`, relay.name, relay.client.StatusPageURL(), writer.Config.Binary, writer.Config.DataDirectory, reader.Config.DataDirectory, workload.KeyPrefix,
		relay.Config.DataDirectory, strings.Join(names, ", "), names[0], f.getFleetDirectory(), writer.name, names[len(names)-1])
}

// runRound writes for duration, and then waits for convergence with the links still unreliable.
func (f *demoFleet) runRound(ctx context.Context, duration time.Duration) error {
	if err := f.runLoad(ctx, duration); err != nil {
		return err
	}
	progress := time.NewTicker(time.Second)
	defer progress.Stop()
	for start := time.Now(); time.Since(start) < demoTimeout; linkproxy.Sleep(ctx, demoPollInterval) {
		if err := f.pollNodes(ctx); err != nil {
			return err
		}
		if f.hasConverged() {
			f.printConvergence(time.Since(start))
			return nil
		}
		select {
		case <-progress.C:
			f.printProgress("waiting")
		default:
		}
	}
	return errDemoNotConverged
}

// runLoad writes for duration, and prints the progress every second. The writes do not wait for a node that delays pollNodes.
func (f *demoFleet) runLoad(ctx context.Context, duration time.Duration) error {
	var writer sync.WaitGroup
	defer writer.Wait()
	writing, stopWriting := context.WithTimeout(ctx, duration)
	defer stopWriting()
	writer.Go(func() {
		for ticks := time.Tick(demoWriteInterval); writing.Err() == nil; <-ticks {
			f.writeWorkOrder(ctx)
		}
	})
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-writing.Done():
			return ctx.Err()
		case <-ticks:
			if err := f.pollNodes(ctx); err != nil {
				return err
			}
			f.printProgress("writing")
		}
	}
}

// writeWorkOrder writes to a random tablet. After a failure, it skips that tablet until pollNodes finds it ready.
func (f *demoFleet) writeWorkOrder(ctx context.Context) {
	tablet := f.tablets[rand.IntN(len(f.tablets))]
	depot := tablet.depot.Load()
	if !tablet.isServing.Load() || depot == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, demoRequestTimeout)
	defer cancel()
	key, value := f.generator.GenerateWrite()
	if _, err := depot.Put(ctx, workload.KeyPrefix+path.Base(key), value); err != nil {
		tablet.isServing.Store(false)
		return
	}
	f.writeCount.Add(1)
}

// pollNodes kills and restarts nodes as requested, and updates their status.
func (f *demoFleet) pollNodes(ctx context.Context) error {
	if err := f.superviseNodes(); err != nil {
		return err
	}
	requestContext, cancel := context.WithTimeout(ctx, demoRequestTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, node := range f.nodes {
		if node.isDown {
			node.isServing.Store(false)
			continue
		}
		requests.Go(func() { node.pollDatasets(requestContext) })
	}
	requests.Wait()
	return ctx.Err()
}

// hasConverged reports whether all nodes that are not down serve the same heads in each of their datasets.
func (f *demoFleet) hasConverged() bool {
	digests := map[string]string{}
	for _, node := range f.nodes {
		if node.isDown {
			continue
		} else if !node.isServing.Load() {
			return false
		}
		for _, held := range node.datasets {
			if digest, isSet := digests[held.Name]; isSet && digest != held.Status.HeadsDigest || held.Access == dagkv.AccessLeaving {
				return false
			}
			digests[held.Name] = held.Status.HeadsDigest
		}
	}
	return len(digests) > 0
}

func (f *demoFleet) printConvergence(duration time.Duration) {
	downNames := f.listNames(func(node *demoNode) bool { return node.isDown })
	if len(downNames) == 0 {
		fmt.Fprintf(f.output, "Converged: all %d nodes have their share of the %d writes, %.1f s after the last one.\n\n", len(f.nodes), f.writeCount.Load(), duration.Seconds())
		return
	}
	fmt.Fprintf(f.output, "Converged: %d of %d nodes agree on their datasets, %.1f s after the last one. Down: %s.\n\n",
		len(f.nodes)-len(downNames), len(f.nodes), duration.Seconds(), strings.Join(downNames, ", "))
}

func (f *demoFleet) printProgress(activity string) {
	var duplicateCount, largestLag uint64
	leadingBlockCounts := map[string]uint64{}
	for _, node := range f.nodes {
		for _, held := range node.datasets {
			leadingBlockCounts[held.Name] = max(leadingBlockCounts[held.Name], held.Status.MergedBlocks)
			duplicateCount += held.Status.Counters.BlocksDuplicate
		}
	}
	var trailing *demoNode
	for _, node := range f.nodes {
		for _, held := range node.datasets {
			if lag := leadingBlockCounts[held.Name] - held.Status.MergedBlocks; node.isServing.Load() && (trailing == nil || lag > largestLag) {
				trailing, largestLag = node, lag
			}
		}
	}
	var cutCount int64
	for _, proxy := range f.proxies {
		cutCount += proxy.Statistics().CutCount
	}
	line := fmt.Sprintf("%s  %6d writes  %4d connections cut  %3d duplicate blocks", activity, f.writeCount.Load(), cutCount, duplicateCount)
	if trailing != nil {
		line += fmt.Sprintf("  largest lag %3d blocks (%s)", largestLag, trailing.name)
	}
	if names := f.listNames(func(node *demoNode) bool { return !node.isServing.Load() }); len(names) > 0 {
		line += "  not serving: " + strings.Join(names, ", ")
	}
	fmt.Fprintln(f.output, line)
}

func (f *demoFleet) listNames(isSelected func(*demoNode) bool) []string {
	var names []string
	for _, node := range f.nodes {
		if isSelected(node) {
			names = append(names, node.name)
		}
	}
	return names
}
