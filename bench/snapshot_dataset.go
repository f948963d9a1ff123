package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	peakWritesPerSecond = 250
	// sampleInterval keeps polling from loading the nodes.
	sampleInterval = 200 * time.Millisecond
)

// absence is a tablet that stopped before the last MissedCount writes of a history.
type absence struct {
	MissedCount int
	// ChangedKeyCount and FloorBytes describe the last missed write of each key: the least that the tablet must receive.
	ChangedKeyCount int
	FloorBytes      int64
	// RelayLogBytes and RelayIndexBytes are the relay's disk use when the tablet stopped.
	RelayLogBytes, RelayIndexBytes int64
}

func getTabletName(missedCount int) string { return fmt.Sprint("missed-", missedCount) }

// longHistory is a fleet history that creates its keys and then overwrites them.
type longHistory struct {
	*dataset
	spec history.Spec
	// absences ascend. The first has missed nothing and the last everything; those two have no tablet.
	absences []absence
}

// loadLongHistory seeds with this checkout's code, and keeps a tablet from before each absence.
func (b *build) loadLongHistory(ctx context.Context, spec history.Spec) (*longHistory, error) {
	buildIDs, err := runGo(ctx, currentCheckout, "list", "-deps", "-export", "-f", "{{.BuildID}}", "./internal/history")
	if err != nil {
		return nil, err
	}
	type manifest struct {
		Summary  history.Summary
		Absences []absence
	}
	h := &longHistory{dataset: &dataset{build: b}, spec: spec}
	directory, saved, err := loadCached(b.env, fmt.Sprint("overwrites-", spec.OmittedCount), spec, fmt.Sprintf("%x", sha256.Sum256(buildIDs)), func(directory string) (manifest, error) {
		h.directory = directory
		err := h.seedWithTablets(ctx)
		return manifest{h.summary, h.absences}, err
	})
	h.directory, h.summary, h.absences = directory, saved.Summary, saved.Absences
	return h, err
}

func (h *longHistory) seedWithTablets(ctx context.Context) (err error) {
	overwriteCount := h.spec.WriteCount - h.spec.KeyCount
	for _, duration := range []time.Duration{0, 5 * time.Minute, time.Hour, 12 * time.Hour} {
		if missedCount := int(duration.Seconds()) * peakWritesPerSecond; missedCount < overwriteCount {
			h.absences = append(h.absences, absence{MissedCount: missedCount})
		}
	}
	h.absences = append(h.absences, absence{MissedCount: overwriteCount}, absence{MissedCount: h.spec.WriteCount})
	dataDirectory, err := h.initialize(ctx)
	if err != nil {
		return err
	}
	stages := make(map[int]func() error)
	for index := range h.absences {
		stage := &h.absences[index]
		stages[h.spec.WriteCount-stage.MissedCount] = func() error {
			h.build.env.logf("seeded %d writes", h.spec.WriteCount-stage.MissedCount)
			if err := h.finishCompactions(ctx, dataDirectory); err != nil {
				return err
			}
			stage.RelayLogBytes = measureDirectory(filepath.Join(dataDirectory, "log"))
			if stage.RelayIndexBytes = measureDirectory(dataDirectory) - stage.RelayLogBytes; stage.MissedCount == 0 {
				return nil
			}
			return h.saveTablet(ctx, getTabletName(stage.MissedCount))
		}
	}
	var group errgroup.Group
	group.Go(func() error { h.measureFloors(); return nil })
	h.summary, err = history.SeedInStages(ctx, dataDirectory, h.spec, stages)
	return errors.Join(err, group.Wait())
}

// finishCompactions runs a relay on the history until it is idle. Seeding defers
// work that would inflate the disk figures, and that every benchmark's relay would repeat.
func (h *longHistory) finishCompactions(ctx context.Context, dataDirectory string) error {
	relay, err := h.startRelayIn(ctx, dataDirectory, nil)
	if err != nil {
		return err
	}
	relay.client.Close()
	return errors.Join(relay.Process().WaitUntilIdle(ctx), relay.Stop())
}

// saveTablet catches a tablet up with the history so far, and keeps its directory in the cache.
func (h *longHistory) saveTablet(ctx context.Context, name string) (err error) {
	relay, err := h.startRelay(ctx, "relay", nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, relay.stop()) }()
	tablet, err := h.newTablet(ctx, name, nil, relay.Config.ListenAddress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tablet.stop()) }()
	if _, err := tablet.catchUp(ctx, relay); err != nil {
		return err
	}
	// A scan finishes the deferred work that a tablet in service would have done long ago.
	for _, err := range tablet.client.Scan(ctx, dagkv.ScanOptions{}) {
		if err != nil {
			return err
		}
	}
	if err := tablet.Stop(); err != nil {
		return err
	}
	return os.Rename(tablet.Config.DataDirectory, filepath.Join(h.directory, name))
}

// catchUp starts the node, and returns once it is ready and has the relay's initial history.
func (n *node) catchUp(ctx context.Context, source *relay) (dagkv.Status, error) {
	if err := n.startAndWait(ctx); err != nil {
		return dagkv.Status{}, err
	}
	return n.waitForStatus(ctx, func(status *dagkv.Status) bool {
		time.Sleep(sampleInterval)
		return source.isReachedBy(status)
	})
}

func (r *relay) isReachedBy(status *dagkv.Status) bool {
	return status.State == dagkv.StateReady && status.SnapshotBytes == 0 && !status.SnapshotInstalling && status.MergedBlocks >= r.initialStatus.MergedBlocks
}

// newAbsentTablet returns a tablet with the disk that it had before the absence, not yet started.
func (h *longHistory) newAbsentTablet(ctx context.Context, away *absence, name string, cpus []int, peers ...string) (*node, error) {
	tablet, err := h.newTablet(ctx, name, cpus, peers...)
	if err != nil || away.MissedCount == h.spec.WriteCount {
		return tablet, err
	}
	tablet.Config.ExtraArguments = []string{"--force-ready"}
	return tablet, nodeprocess.CloneDirectory(filepath.Join(h.directory, getTabletName(away.MissedCount)), tablet.Config.DataDirectory, true)
}

func (h *longHistory) measureFloors() {
	lastWrites, writeIndex := make(map[int]int, h.spec.KeyCount), 0
	for write := range h.spec.GenerateWrites() {
		lastWrites[write.KeyIndex] = writeIndex
		writeIndex++
	}
	meters := make([]*workload.FloorMeter, len(h.absences))
	for index := range meters {
		meters[index] = workload.NewFloorMeter()
	}
	writeIndex = 0
	for write := range h.spec.GenerateWrites() {
		for index, meter := range meters {
			if away := &h.absences[index]; lastWrites[write.KeyIndex] == writeIndex && writeIndex >= h.spec.WriteCount-away.MissedCount {
				meter.AddWrite(write.Key, write.Value)
				away.ChangedKeyCount++
			}
		}
		writeIndex++
	}
	for index, meter := range meters {
		h.absences[index].FloorBytes = meter.FloorBytes()
	}
}
