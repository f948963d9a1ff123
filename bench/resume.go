package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

func newResumeCommand() *cobra.Command {
	return newScenarioCommand("resume", "Catch an empty tablet up through cuts, one SIGKILL and one change of relay", "loopback-cuts", 2_000_000, runResume)
}

// resumeRun has two relays with the same history. The second is unreachable until the first is killed.
type resumeRun struct {
	*scenario
	relays  [2]*relay
	proxies [2]*linkproxy.Proxy
	tablet  *node
	// usage sums the tablet's processes.
	usage nodeprocess.Usage
}

func runResume(ctx context.Context, scenario *scenario) (err error) {
	r := &resumeRun{scenario: scenario}
	for index := range r.relays {
		if r.relays[index], err = r.dataset.startRelay(ctx, fmt.Sprint("relay-", index), r.env.sourceCPUs); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.relays[index].stop()) }()
		if r.proxies[index], err = r.link.startProxy(ctx, r.relays[index].Config.ListenAddress); err != nil {
			return err
		}
	}
	r.setReachable(1, false)
	if r.tablet, err = r.dataset.newTablet(ctx, "tablet", r.env.receiverCPUs, r.proxies[0].Address(), r.proxies[1].Address()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.tablet.stop()) }()
	if err := r.catchUp(ctx); err != nil {
		return err
	}
	return r.restartAndVerify(ctx)
}

func (r *resumeRun) setReachable(relayIndex int, isReachable bool) {
	r.proxies[relayIndex].UpdateSettings(func(settings *linkproxy.Settings) { settings.Refuse = !isReachable })
}

func (r *resumeRun) waitForBlocks(ctx context.Context, blockCount uint64) (dagkv.Status, error) {
	status, err := r.tablet.waitForStatus(ctx, func(status *dagkv.Status) bool { return status.MergedBlocks >= blockCount })
	if err != nil {
		return status, fmt.Errorf("wait for %d merged blocks: %w; last status %+v", blockCount, err, status)
	}
	return status, nil
}

// killAndRestart returns the first status of the new process, and the time from its start to that answer.
func (r *resumeRun) killAndRestart(ctx context.Context) (dagkv.Status, time.Duration, error) {
	usage, err := r.tablet.readUsage()
	if err != nil {
		return dagkv.Status{}, 0, err
	}
	r.usage.CPUTime += usage.CPUTime
	r.usage.WrittenBytes += usage.WrittenBytes
	r.usage.PeakRSSBytes = max(r.usage.PeakRSSBytes, usage.PeakRSSBytes)
	r.tablet.Kill()
	r.tablet.client.Close()
	start := time.Now()
	if err := r.tablet.startAndWait(ctx); err != nil {
		return dagkv.Status{}, 0, err
	}
	status, err := r.tablet.readStatus(ctx)
	return status, time.Since(start), err
}

// catchUp kills the tablet at a third of the history, and the first relay at two thirds.
func (r *resumeRun) catchUp(ctx context.Context) error {
	totalBlocks := r.relays[0].initialStatus.MergedBlocks
	start := time.Now()
	if err := r.tablet.startAndWait(ctx); err != nil {
		return err
	}
	beforeKill, err := r.waitForBlocks(ctx, totalBlocks/3)
	if err != nil {
		return err
	}
	// The restarted tablet reports what it kept before any relay can add to it.
	r.setReachable(0, false)
	afterKill, restartTime, err := r.killAndRestart(ctx)
	if err != nil {
		return err
	}
	r.setReachable(0, true)
	atChange, err := r.waitForBlocks(ctx, totalBlocks*2/3)
	if err != nil {
		return err
	}
	r.relays[0].Kill()
	r.setReachable(1, true)
	if _, err := r.waitForBlocks(ctx, totalBlocks); err != nil {
		return err
	}
	final, err := r.tablet.waitForStatus(ctx, func(status *dagkv.Status) bool { return status.State == dagkv.StateReady })
	if err != nil {
		return err
	}
	elapsed := time.Since(start)

	first, second := r.proxies[0].Statistics(), r.proxies[1].Statistics()
	wireBytes := first.BytesToClient + first.BytesToTarget + second.BytesToClient + second.BytesToTarget
	output, writeCount := r.env.output, float64(r.spec.WriteCount)
	printFigure(output, "catch-up", "%.2f s, %.0f writes/s", elapsed.Seconds(), writeCount/elapsed.Seconds())
	printFigure(output, "faults", "%d cuts, SIGKILL at block %d, change of relay at block %d", first.CutCount+second.CutCount, beforeKill.MergedBlocks, atChange.MergedBlocks)
	printFigure(output, "wire bytes", "%.1f per write, %.0f%% through the second relay", float64(wireBytes)/writeCount, 100*float64(second.BytesToClient)/float64(wireBytes))
	printFigure(output, "restart in mid-walk, to status", "%d ms, with %d blocks kept", restartTime.Milliseconds(), afterKill.MergedBlocks)
	printFigure(output, "blocks received twice", "%d", beforeKill.Counters.BlocksDuplicate+final.Counters.BlocksDuplicate)
	if afterKill.MergedBlocks < beforeKill.MergedBlocks {
		return fmt.Errorf("SIGKILL lost merged blocks: %d before, %d after", beforeKill.MergedBlocks, afterKill.MergedBlocks)
	}
	if final.Counters.BlocksReceived == 0 || atChange.MergedBlocks == totalBlocks {
		return errors.New("the catch-up ended before a fault; use more writes or a slower link")
	}
	return errors.Join(
		expectEqual("blocks_duplicate before the SIGKILL", beforeKill.Counters.BlocksDuplicate, 0),
		expectEqual("blocks_duplicate after the SIGKILL", final.Counters.BlocksDuplicate, 0),
		expectEqual("blocks_received after the SIGKILL", final.Counters.BlocksReceived, totalBlocks-afterKill.MergedBlocks-afterKill.StagedBlocks),
		expectEqual("blocks_merged after the SIGKILL", final.Counters.BlocksMerged-afterKill.Counters.BlocksMerged, totalBlocks-afterKill.MergedBlocks),
	)
}

// restartAndVerify kills the complete tablet and reads its state with no relay in reach.
func (r *resumeRun) restartAndVerify(ctx context.Context) error {
	r.relays[1].Kill()
	diskBytes := measureDirectory(r.tablet.Config.DataDirectory)
	_, restartTime, err := r.killAndRestart(ctx)
	if err != nil {
		return err
	}
	start := time.Now()
	if _, err := r.tablet.client.Get(ctx, workload.FormatKey(0)); err != nil {
		return fmt.Errorf("first read after the restart: %w", err)
	}
	output := r.env.output
	printFigure(output, "restart at the end, to first read", "%d ms", (restartTime + time.Since(start)).Milliseconds())
	printFigure(output, "tablet", "peak RSS %d MiB (cap %.0f MB), CPU %.1f s, disk %.0f MB, written %.0f MB", r.usage.PeakRSSBytes/mebibyte,
		float64(r.env.memoryLimitBytes)/megabyte, r.usage.CPUTime.Seconds(), float64(diskBytes)/megabyte, float64(r.usage.WrittenBytes)/megabyte)
	start = time.Now()
	if err := r.tablet.verifyReplica(ctx, r.relays[1].initialStatus.HeadsDigest); err != nil {
		return err
	}
	printFigure(output, "state", "identical: %d keys, %d conflicts, read in %.1f s", r.dataset.summary.State.KeyCount, r.dataset.summary.ConflictCount, time.Since(start).Seconds())
	return nil
}
