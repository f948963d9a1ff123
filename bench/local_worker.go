package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	localWorkerCommand = "local-worker"
	getInterval        = time.Millisecond
	putInterval        = 10 * time.Millisecond
	// fsyncRecordBytes is about the size of one write.
	fsyncRecordBytes = 512
)

func newLocalWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: localWorkerCommand, Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var job localJob
			if err := json.Unmarshal([]byte(arguments[0]), &job); err != nil {
				return err
			}
			dagkv.LimitTabletMemory() // As "dagkv serve" does on a tablet.
			// The catch-up comes first, while the tablet has no writes of its own to upload.
			if err := job.runWithNode(command, job.measureDuringCatchUp, job.PeerAddress); err != nil || job.Duration == 0 {
				return err
			}
			return job.runWithNode(command, job.measureAlone)
		},
	}
}

func (j *localJob) runWithNode(command *cobra.Command, measure func(context.Context, io.Writer, *dagkv.Node) error, peers ...string) error {
	node, err := dagkv.Open(dagkv.Options{
		DataDirectory: j.DataDirectory, CredentialsFile: j.CredentialsFile, Peers: peers,
		ForceReady: true, DisableDiscovery: true, DisableMDNS: true,
	})
	if err != nil {
		return err
	}
	err = measure(command.Context(), command.OutOrStdout(), node)
	return errors.Join(err, node.Close())
}

func (j *localJob) measureDuringCatchUp(ctx context.Context, output io.Writer, node *dagkv.Node) error {
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var group errgroup.Group
	var getLatencies, putLatencies *latencies
	group.Go(func() (err error) {
		getLatencies, err = j.measureGets(ctx, loadContext, node)
		return err
	})
	group.Go(func() (err error) {
		generator := workload.NewGenerator(3, j.KeyCount)
		putLatencies, err = callAtInterval(loadContext, putInterval, func() func() error {
			key, value := generator.GenerateWrite()
			return func() error {
				_, err := node.Put(ctx, key, value)
				return err
			}
		})
		return err
	})
	start := time.Now()
	err := node.WaitForBlock(ctx, j.PeerHead)
	elapsed := time.Since(start)
	stopLoad()
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	printFigure(output, "catch-up under local load", "%.2f s, %.0f writes/s", elapsed.Seconds(), float64(j.PeerBlockCount)/elapsed.Seconds())
	printFigure(output, "Get during the catch-up", "%v", getLatencies)
	printFigure(output, "Put during the catch-up", "%v", putLatencies)
	return nil
}

// measureGets reads Zipf-chosen keys until loadContext ends. A value must name the customer of its key.
func (j *localJob) measureGets(ctx, loadContext context.Context, node *dagkv.Node) (*latencies, error) {
	generator := workload.NewGenerator(2, j.KeyCount)
	return callAtInterval(loadContext, getInterval, func() func() error {
		key, value := generator.GenerateWrite()
		expectedPrefix, _, _ := bytes.Cut(value, []byte(`"status"`))
		return func() error {
			record, err := node.Get(ctx, key)
			if err == nil && !bytes.HasPrefix(record.Value, expectedPrefix) {
				return fmt.Errorf("key %s has value %s, expected the prefix %s", key, record.Value, expectedPrefix)
			}
			return err
		}
	})
}

func (j *localJob) measureAlone(ctx context.Context, output io.Writer, node *dagkv.Node) error {
	if _, _, err := waitUntilIdle(ctx, readOwnUsage); err != nil {
		return err
	}
	loadContext, stopLoad := context.WithTimeout(ctx, j.Duration)
	defer stopLoad()
	getLatencies, err := j.measureGets(ctx, loadContext, node)
	if err != nil {
		return err
	}
	printFigure(output, "Get", "%v", getLatencies)
	appendRate, overwriteRate, err := measureFsyncRates(filepath.Dir(j.DataDirectory), j.Duration)
	if err != nil {
		return err
	}
	printFigure(output, "disk fsync", "%.0f/s appending, %.0f/s overwriting", appendRate, overwriteRate)
	for _, writerCount := range []int{1, 64} {
		rate, err := j.measurePutRate(ctx, node, writerCount)
		if err != nil {
			return err
		}
		printFigure(output, fmt.Sprintf("durable Put, concurrency %d", writerCount), "%.0f/s, %.0f%% of the higher fsync rate", rate, 100*rate/max(appendRate, overwriteRate))
	}
	return nil
}

func readOwnUsage() (nodeprocess.Usage, error) {
	self, err := procfs.Self()
	if err != nil {
		return nodeprocess.Usage{}, err
	}
	stat, err := self.Stat()
	return nodeprocess.Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second))}, err
}

// measurePutRate overwrites Zipf-chosen keys. Each writer then checks that its last write, or a later one, is visible.
func (j *localJob) measurePutRate(ctx context.Context, node *dagkv.Node, writerCount int) (float64, error) {
	var group errgroup.Group
	var putCount atomic.Int64
	start := time.Now()
	for writer := range writerCount {
		group.Go(func() error {
			for generator := workload.NewGenerator(uint64(100*writerCount+writer), j.KeyCount); ; {
				key, value := generator.GenerateWrite()
				result, err := node.Put(ctx, key, value)
				if err != nil {
					return err
				}
				if putCount.Add(1); time.Since(start) < j.Duration {
					continue
				}
				record, err := node.Get(ctx, key)
				if err == nil && (record.Version < result.Version || record.Version == result.Version && !bytes.Equal(record.Value, value)) {
					return fmt.Errorf("key %s has version %s and value %s after the write of version %s", key, record.Version, record.Value, result.Version)
				}
				return err
			}
		})
	}
	err := group.Wait()
	return float64(putCount.Load()) / time.Since(start).Seconds(), err
}

// measureFsyncRates appends to a new file, then overwrites it, which spares the file system its metadata.
func measureFsyncRates(directory string, duration time.Duration) (appendRate, overwriteRate float64, err error) {
	file, err := os.CreateTemp(directory, "fsync-")
	if err != nil {
		return 0, 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	record := bytes.Repeat([]byte{1}, fsyncRecordBytes)
	measureRate := func(maxCount int64) (count int64, rate float64) {
		start := time.Now()
		for ; err == nil && count < maxCount && time.Since(start) < duration/2; count++ {
			if _, err = file.WriteAt(record, count*fsyncRecordBytes); err == nil {
				err = file.Sync()
			}
		}
		return count, float64(count) / time.Since(start).Seconds()
	}
	appendCount, appendRate := measureRate(1 << 20)
	_, overwriteRate = measureRate(appendCount)
	return appendRate, overwriteRate, err
}
