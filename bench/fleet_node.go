package main

import (
	"context"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/fleet/network"
)

const (
	// The time between two samples of a returning tablet is a share of its time so far, within these bounds. Other nodes have the upper one.
	minSampleInterval, maxSampleInterval, sampleIntervalDivisor = 100 * time.Millisecond, 3 * time.Second, 25
	// nodeNiceness keeps the nodes from delaying the link proxies, which stand for hardware.
	nodeNiceness = 10
)

// fleetNode is a relay or a tablet of this machine.
type fleetNode struct {
	*node
	machine *fleetMachine
	index   int
	link    network.LinkSettings
	record  nodeRecord
	// isSettled is set once the node is current or has failed.
	isSettled atomic.Bool
	// queuedTimes has each thread's total wait for a core, since a thread that exits takes its own along.
	queuedTimes map[string]time.Duration
}

// observe starts the node, and samples it until ctx ends.
func (n *fleetNode) observe(ctx context.Context, observers *sync.WaitGroup) {
	defer n.isSettled.Store(true)
	load, start := &n.machine.load, time.Now()
	n.record.StartTime, n.queuedTimes = start.UnixMilli(), map[string]time.Duration{}
	n.machine.network.GetLink(n.index).Configure(n.link)
	err := n.machine.network.StartProcess(n.index, func() (int, error) {
		if err := n.Start(); err != nil {
			return 0, err
		}
		return n.Process().PID(), unix.Setpriority(unix.PRIO_PGRP, n.Process().PID(), nodeNiceness)
	})
	for interval := minSampleInterval; err == nil && network.Sleep(ctx, interval); err = n.CheckRunning() {
		sample, status := n.takeSample(ctx)
		if interval = min(max(time.Since(start)/sampleIntervalDivisor, minSampleInterval), maxSampleInterval); n.isSettled.Load() {
			interval = maxSampleInterval
		} else if status != nil && load.isCurrent(&n.record, status) {
			n.record.CurrentTime = sample.Time
			n.isSettled.Store(true)
			if !n.record.isRelay() {
				load.addWriter(n)
				observers.Go(func() { n.record.Traces, n.record.WatchFailure = watchTraces(ctx, n.client) })
			}
		}
		if status != nil || n.record.findSample(sample.Time).Phase == phaseStart {
			n.record.Samples = append(n.record.Samples, sample)
		}
	}
	if err != nil && ctx.Err() == nil {
		n.record.Failure = err.Error()
	}
}

// takeSample returns no status while the API does not answer.
func (n *fleetNode) takeSample(ctx context.Context) (sample nodeSample, _ *dagkv.Status) {
	// The request would wake a thread, so the states are read first.
	sample.IsInDiskWait = n.isInDiskWait()
	status, err := n.client.Status(ctx)
	sample.QueuedMilliseconds = n.readQueuedTime().Milliseconds()
	usage, _ := n.readUsage() // The caller notices a process that has exited.
	sample.CPUMilliseconds, sample.WrittenMegabytes, n.record.PeakRSSBytes = usage.CPUTime.Milliseconds(), usage.WrittenBytes/megabyte, max(n.record.PeakRSSBytes, usage.PeakRSSBytes)
	if sample.Time = time.Now().UnixMilli(); err != nil {
		return sample, nil
	}
	sample.MergedBlocks, sample.ReceivedKilobytes, sample.SentKilobytes = status.MergedBlocks, status.Counters.BytesReceived/1000, status.Counters.BytesSent/1000
	n.record.Counters = status.Counters
	for _, peer := range status.Peers {
		if peer.Connected {
			sample.PeerCount++
		}
		if peer.Relation == "source" {
			sample.Source = peer.Name
		}
	}
	switch {
	case status.SnapshotInstalling:
		sample.Phase = phaseInstallation
	case status.Counters.SnapshotsInstalled > 0 && status.SnapshotBytes == 0:
		sample.Phase = phaseLastBlocks
	case status.Counters.BytesReceived > 0 && (sample.PeerCount > 0 || slices.ContainsFunc(n.record.Samples, func(s nodeSample) bool { return s.PeerCount > 0 })):
		sample.Phase = phaseDownload
	default:
		sample.Phase = phaseConnect
	}
	return sample, &status
}

// readThreadFiles yields the path and the content of that file in /proc for each thread.
func (n *fleetNode) readThreadFiles(name string) iter.Seq2[string, string] {
	return func(yield func(path, content string) bool) {
		directory := fmt.Sprintf("/proc/%d/task", n.Process().PID())
		threads, _ := os.ReadDir(directory) // The process and its threads can exit at any time.
		for _, thread := range threads {
			path := filepath.Join(directory, thread.Name(), name)
			if content, err := os.ReadFile(path); err == nil && !yield(path, string(content)) {
				return
			}
		}
	}
}

// isInDiskWait reports whether a thread is in uninterruptible sleep.
func (n *fleetNode) isInDiskWait() bool {
	for _, stat := range n.readThreadFiles("stat") {
		if strings.Contains(stat, ") D ") {
			return true
		}
	}
	return false
}

// readQueuedTime returns for how long all threads have been runnable without a core.
func (n *fleetNode) readQueuedTime() (total time.Duration) {
	for path, content := range n.readThreadFiles("schedstat") {
		var running, queued time.Duration
		if _, err := fmt.Sscan(content, &running, &queued); err == nil {
			n.queuedTimes[path] = queued
		}
	}
	for _, queued := range n.queuedTimes {
		total += queued
	}
	return total
}
