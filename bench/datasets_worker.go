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
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/workload"
)

const datasetWorkerCommand = "dataset-worker"

// datasetJob is one run of the device of a company.
type datasetJob struct {
	DataDirectory, CredentialsFile, Seed string
	IsTablet, ChecksState                bool
	Expected                             []expectedDataset
	IdleDuration, LiveDuration           time.Duration
}

// expectedDataset is what the device must reach. State is set only with ChecksState.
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
		state.AddHash(workload.HashRecord(record.Key, record.Value))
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
		if err := measureOwnUsage(output, "live", func() error { return measureFeed(ctx, output, node, len(depots), j.LiveDuration) }); err != nil {
			return err
		}
	}
	if !j.ChecksState {
		return nil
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

// measureFeed follows the feed of all datasets, and prints the time from the start of each write on the other relay to its line.
func measureFeed(ctx context.Context, output io.Writer, node *dagkv.Node, depotCount int, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	changes, err := node.Changes(ctx, dagkv.ChangeOptions{Datasets: []string{dagkv.AllDatasets}, Since: dagkv.CursorNow, Follow: true})
	if err != nil {
		return err
	}
	var lags []time.Duration
	hasWrites := map[string]bool{}
	for change, err := range changes {
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return err
		}
		if change.Block != "" {
			lags, hasWrites[change.Dataset] = append(lags, time.Since(change.Time)), true
		}
	}
	if len(hasWrites) < depotCount {
		return fmt.Errorf("the feed has the writes of %d of %d depots", len(hasWrites), depotCount)
	}
	slices.Sort(lags)
	printFigure(output, "lag of the feed", "p50 %.2f s, p99 %.2f s, maximum %.2f s, %.0f writes/s",
		lags[len(lags)/2].Seconds(), lags[len(lags)*99/100].Seconds(), lags[len(lags)-1].Seconds(), float64(len(lags))/duration.Seconds())
	return nil
}
