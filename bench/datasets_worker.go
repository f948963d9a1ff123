package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	datasetWorkerCommand = "dataset-worker"
	livePrefix           = "live/"
)

// datasetJob is one run of the device of a company.
type datasetJob struct {
	DataDirectory, CredentialsFile, Seed string
	IsTablet                             bool
	Expected                             []expectedDataset
	IdleDuration, LiveDuration           time.Duration
}

// expectedDataset is a depot before any live write.
type expectedDataset struct {
	Name       string
	BlockCount uint64
	State      workload.StateDigest
}

func digestDataset(ctx context.Context, node *dagkv.Node) (state workload.StateDigest, err error) {
	for record, err := range node.Scan(ctx, dagkv.ScanOptions{}) {
		if err != nil {
			return state, err
		}
		if !strings.HasPrefix(record.Key, livePrefix) {
			state.AddHash(workload.HashRecord(record.Key, record.Value))
		}
	}
	return state, nil
}

func newDatasetWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: datasetWorkerCommand, Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var job datasetJob
			data, err := os.ReadFile(arguments[0])
			if err := errors.Join(err, json.Unmarshal(data, &job)); err != nil {
				return err
			}
			if job.IsTablet {
				dagkv.LimitTabletMemory()
			}
			start := time.Now()
			node, err := dagkv.Open(dagkv.Options{DataDirectory: job.DataDirectory, CredentialsFile: job.CredentialsFile, Peers: []string{job.Seed}, DisableMDNS: true})
			if err != nil {
				return err
			}
			printFigure(command.OutOrStdout(), "Open", "%.1f s", time.Since(start).Seconds())
			return errors.Join(job.measure(command.Context(), command.OutOrStdout(), node, start), node.Close())
		},
	}
}

func (j *datasetJob) measure(ctx context.Context, output io.Writer, node *dagkv.Node, start time.Time) error {
	depots := make([]*dagkv.Node, len(j.Expected))
	for index, expected := range j.Expected {
		if err := waitUntil(ctx, func() (bool, error) {
			if depots[index], _ = node.Dataset(expected.Name); depots[index] == nil {
				return false, nil
			}
			status := depots[index].Status()
			return status.MergedBlocks >= expected.BlockCount && status.IsInSyncWithPeers(), nil
		}); err != nil {
			return err
		}
		if index == 0 || index == len(depots)-1 {
			printFigure(output, "current up to "+expected.Name, "%.1f s", time.Since(start).Seconds())
		}
	}
	if j.IdleDuration > 0 {
		if j.IsTablet { // Hundreds of idle datasets exceed the threshold.
			if _, _, err := waitUntilIdle(ctx, readOwnUsage); err != nil {
				return err
			}
		}
		time.Sleep(j.IdleDuration / 2) // The keepalives slow down.
		if err := measureOwnUsage(output, "idle", func() error { time.Sleep(j.IdleDuration); return nil }); err != nil {
			return err
		}
	}
	if j.LiveDuration > 0 {
		if err := measureOwnUsage(output, "live", func() error { return measureFeeds(ctx, output, depots, j.LiveDuration) }); err != nil {
			return err
		}
	}
	for index, expected := range j.Expected {
		if state, err := digestDataset(ctx, depots[index]); err != nil || state != expected.State {
			return errors.Join(err, fmt.Errorf("%s has the state %+v, expected %+v", expected.Name, state, expected.State))
		}
	}
	return measureOwnUsage(output, "after a scan of every dataset", nil)
}

// measureOwnUsage prints the memory after work, and the CPU time of work unless that is nil.
func measureOwnUsage(output io.Writer, label string, work func() error) error {
	if work != nil {
		before, beforeError := readOwnUsage()
		start := time.Now()
		err := work()
		after, afterError := readOwnUsage()
		if err := errors.Join(beforeError, err, afterError); err != nil {
			return err
		}
		printFigure(output, label+": CPU", "%.2f%% of a core", 100*(after.CPUTime-before.CPUTime).Seconds()/time.Since(start).Seconds())
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, statusError := self.NewStatus()
	descriptorCount, err := self.FileDescriptorsLen()
	printFigure(output, label, "%d MiB, peak %d MiB, %d descriptors, %d goroutines", status.VmRSS>>20, status.VmHWM>>20, descriptorCount, runtime.NumGoroutine())
	return errors.Join(statusError, err)
}

// measureFeeds follows every depot, and prints the time from the call of Put on the other relay to the event.
func measureFeeds(ctx context.Context, output io.Writer, depots []*dagkv.Node, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var group errgroup.Group
	lags := make([][]time.Duration, len(depots))
	for index, depot := range depots {
		group.Go(func() error {
			events, err := depot.Watch(ctx, dagkv.WatchOptions{Prefix: livePrefix})
			if err != nil {
				return err
			}
			for event, err := range events {
				if ctx.Err() != nil {
					break
				}
				nanoseconds, parseError := strconv.ParseInt(strings.TrimPrefix(event.Key, livePrefix), 10, 64)
				if err := errors.Join(err, parseError); err != nil {
					return err
				}
				lags[index] = append(lags[index], time.Since(time.Unix(0, nanoseconds)))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if slices.ContainsFunc(lags, func(depotLags []time.Duration) bool { return len(depotLags) == 0 }) {
		return errors.New("a depot has received no write")
	}
	all := slices.Sorted(slices.Values(slices.Concat(lags...)))
	printFigure(output, "lag of the watches", "p50 %.2f s, p99 %.2f s, %.0f writes/s", all[len(all)/2].Seconds(), all[len(all)*99/100].Seconds(), float64(len(all))/duration.Seconds())
	return nil
}
