package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
)

const diskRowCount = 10

func newSnapshotDiskCommand() *cobra.Command {
	var megabits, retentionBytes int64
	command := newLongHistoryCommand("disk", "Follow a tablet's and a relay's disk use through every overwrite", func(ctx context.Context, h *longHistory) error {
		h.printRelayGrowth()
		return h.measureTabletDisk(ctx, megabits, retentionBytes)
	})
	command.Flags().Int64Var(&megabits, "mbit", 20, "rate of the link, which paces the overwrites")
	command.Flags().Int64Var(&retentionBytes, "retention-bytes", 0, "the tablet's retention budget (default: that of dagkv)")
	return command
}

func (h *longHistory) printRelayGrowth() {
	first, last, output := h.absences[len(h.absences)-2], h.absences[0], h.build.env.output
	logGrowth := float64(last.RelayLogBytes-first.RelayLogBytes) / float64(first.MissedCount)
	indexGrowth := float64(last.RelayIndexBytes-first.RelayIndexBytes) / float64(first.MissedCount)
	printFigure(output, "relay before and after", "%.0f MB, %.0f MB", float64(first.RelayLogBytes+first.RelayIndexBytes)/megabyte, float64(last.RelayLogBytes+last.RelayIndexBytes)/megabyte)
	printFigure(output, "relay growth per overwrite", "%.1f B of log, %.1f B of index", logGrowth, indexGrowth)
	printFigure(output, "the same for a day at peak rate", "%.2f GB", (logGrowth+indexGrowth)*peakWritesPerSecond*(24*time.Hour).Seconds()/1e9)
}

// measureTabletDisk sends every overwrite as a block to a tablet that has the keys.
func (h *longHistory) measureTabletDisk(ctx context.Context, megabits, retentionBytes int64) (err error) {
	env, away, l := h.build.env, &h.absences[len(h.absences)-2], link{settings: linkproxy.Settings{BitsPerSecond: megabits * 1e6}}
	tablet, err := h.newAbsentTablet(ctx, away, "tablet", env.receiverCPUs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tablet.stop()) }()
	tablet.Config.ExtraArguments = append(tablet.Config.ExtraArguments, "--snapshot-min-bytes=-1", fmt.Sprint("--retention-bytes=", retentionBytes))
	var relays [2]*relay
	for index := range relays {
		if relays[index], err = h.startRelay(ctx, fmt.Sprint("relay-", index), env.sourceCPUs); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, relays[index].stop()) }()
		proxy, proxyError := l.startProxy(ctx, relays[index].Config.ListenAddress)
		if proxyError != nil {
			return proxyError
		}
		tablet.Config.Peers = append(tablet.Config.Peers, proxy.Address())
	}
	printFigure(env.output, "tablet with the state alone", "%.0f MB\n", float64(measureDirectory(tablet.Config.DataDirectory))/megabyte)
	if err := tablet.startAndWait(ctx); err != nil {
		return err
	}
	fmt.Fprintln(env.output, "| Overwrites | Time, s | Blocks retained | Log, MB | Index, MB | Peak since the last row, MB |\n|---|---|---|---|---|---|")
	start, firstBlock := time.Now(), relays[0].initialStatus.MergedBlocks-uint64(away.MissedCount)
	for row := 1; row <= diskRowCount; row++ {
		overwriteCount, peakBytes, totalBytes := away.MissedCount*row/diskRowCount, int64(0), int64(0)
		status, err := tablet.waitForStatus(ctx, func(status *dagkv.Status) bool {
			time.Sleep(sampleInterval)
			totalBytes = measureDirectory(tablet.Config.DataDirectory)
			peakBytes = max(peakBytes, totalBytes)
			return status.MergedBlocks >= firstBlock+uint64(overwriteCount)
		})
		if err != nil {
			return err
		}
		logBytes := measureDirectory(filepath.Join(tablet.Config.DataDirectory, "log"))
		fmt.Fprintf(env.output, "| %d | %.0f | %d | %.0f | %.0f | %.0f |\n", overwriteCount, time.Since(start).Seconds(), status.MergedBlocks-status.PrunedBlocks,
			float64(logBytes)/megabyte, float64(totalBytes-logBytes)/megabyte, float64(peakBytes)/megabyte)
	}
	usage, err := tablet.readUsage()
	if err = errors.Join(err, tablet.verifyReplica(ctx, relays[0].initialStatus.HeadsDigest)); err != nil {
		return err
	}
	printFigure(env.output, "tablet", "peak RSS %d MiB, CPU %.0f s, written %.0f MB; state identical", usage.PeakRSSBytes/mebibyte, usage.CPUTime.Seconds(), float64(usage.WrittenBytes)/megabyte)
	return nil
}
