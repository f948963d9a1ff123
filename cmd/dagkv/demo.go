package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/fleet/network"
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
)

func newDemoCommand() *cobra.Command {
	var relayCount, tabletCount int
	var duration time.Duration
	command := &cobra.Command{
		Use:   "demo [--relays N] [--tablets N]",
		Short: "Run a local fleet with unreliable links and a work-order load",
		Long: `Run a fleet of local processes in a temporary directory. The tablets' links delay, stall
and cut, while a work-order load writes to them. Ctrl-C stops the fleet and removes its data.`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if relayCount < 1 || relayCount > maxDemoRelays || tabletCount < 1 || tabletCount > maxDemoTablets || duration < 0 {
				return fmt.Errorf("--relays must be 1 to %d, --tablets 1 to %d, and --duration not negative", maxDemoRelays, maxDemoTablets)
			}
			ctx, stopSignals := signal.NotifyContext(command.Context(), syscall.SIGHUP)
			defer stopSignals()
			return runDemo(ctx, command.OutOrStdout(), relayCount, tabletCount, duration)
		},
	}
	command.Flags().IntVar(&relayCount, "relays", 3, "`count` of relays")
	command.Flags().IntVar(&tabletCount, "tablets", 12, "`count` of tablets")
	command.Flags().DurationVar(&duration, "duration", 0, "write for this long, wait for convergence and exit; 0 runs until Ctrl-C")
	return command
}

func runDemo(ctx context.Context, output io.Writer, relayCount, tabletCount int, duration time.Duration) (err error) {
	fleet := &demoFleet{output: output, generator: workload.NewGenerator(rand.Uint64(), demoKeyCount)}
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
	for err == nil {
		err = fleet.runRound(ctx, demoRoundDuration)
	}
	return err
}

func (f *demoFleet) printInstructions() {
	relay, writer, reader := f.nodes[0], f.tablets[0].Config, f.tablets[len(f.tablets)-1].Config
	fmt.Fprintf(f.output, `
Each tablet's links have round trips of 60 to 200 ms, and stall or break every few seconds.

Status page of %[1]s: %[2]s

Try these in another terminal:
  alias dagkv='"%[3]s"'
  dagkv watch --data "%[5]s" --prefix notes/ &
  dagkv put --data "%[4]s" notes/hello world
  dagkv get --data "%[5]s" notes/hello
  dagkv scan --data "%[5]s" --prefix %[6]s --limit 3
  dagkv conflicts --data "%[5]s" --limit 3
  dagkv status --data "%[5]s"

`, relay.name, relay.client.StatusPageURL(), writer.Binary, writer.DataDirectory, reader.DataDirectory, workload.KeyPrefix)
}

// runRound writes for duration, and then waits for convergence with the links still unreliable.
func (f *demoFleet) runRound(ctx context.Context, duration time.Duration) error {
	progress, writes := time.NewTicker(time.Second), time.NewTicker(demoWriteInterval)
	defer progress.Stop()
	defer writes.Stop()
	for end := time.Now().Add(duration); time.Now().Before(end); {
		var err error
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-writes.C:
			err = f.writeWorkOrder(ctx)
		case <-progress.C:
			_, err = f.checkProgress(ctx, "writing", true)
		}
		if err != nil {
			return err
		}
	}
	for start := time.Now(); time.Since(start) < demoTimeout; network.Sleep(ctx, demoPollInterval) {
		mustPrint := false
		select {
		case <-progress.C:
			mustPrint = true
		default:
		}
		isConverged, err := f.checkProgress(ctx, "waiting", mustPrint)
		if isConverged {
			fmt.Fprintf(f.output, "Converged: all %d nodes have the same %d writes, %.1f s after the last one.\n\n",
				len(f.nodes), f.writeCount, time.Since(start).Seconds())
		}
		if isConverged || err != nil {
			return err
		}
	}
	return fmt.Errorf("the fleet did not converge within %s", demoTimeout)
}

func (f *demoFleet) writeWorkOrder(ctx context.Context) error {
	tablet := f.tablets[rand.IntN(len(f.tablets))]
	key, value := f.generator.GenerateWrite()
	if _, err := tablet.client.Put(ctx, key, value); err != nil {
		return errors.Join(fmt.Errorf("write to %s: %w", tablet.name, err), tablet.CheckRunning())
	}
	f.writeCount++
	return nil
}

// checkProgress reports whether all nodes have equal heads.
func (f *demoFleet) checkProgress(ctx context.Context, activity string, mustPrint bool) (isConverged bool, err error) {
	var leading, trailing dagkv.Status
	var duplicateCount uint64
	digests := map[string]bool{}
	for index, node := range f.nodes {
		status, err := node.client.Status(ctx)
		if err != nil {
			return false, errors.Join(fmt.Errorf("get the status of %s: %w", node.name, err), node.CheckRunning())
		}
		if index == 0 || status.MergedBlocks > leading.MergedBlocks {
			leading = status
		}
		if index == 0 || status.MergedBlocks < trailing.MergedBlocks {
			trailing = status
		}
		digests[status.HeadsDigest] = true
		duplicateCount += status.Counters.BlocksDuplicate
	}
	if mustPrint {
		var cutCount int64
		for _, proxy := range f.proxies {
			cutCount += proxy.Statistics().CutCount
		}
		fmt.Fprintf(f.output, "%s  %6d writes  %4d connections cut  %3d duplicate blocks  largest lag %3d blocks (%s)\n",
			activity, f.writeCount, cutCount, duplicateCount, leading.MergedBlocks-trailing.MergedBlocks, trailing.Name)
	}
	return len(digests) == 1, nil
}
