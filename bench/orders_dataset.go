package main

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	// recentWriteCount, two hours at the peak rate, reach each build as they would in service, so that it derives its own data from them.
	recentWriteCount = 2 * 3600 * peakWritesPerSecond
	// futureWriteCount go on during the measurements, for up to 20 minutes.
	futureWriteCount = 20 * 60 * peakWritesPerSecond
	// preparationBatchBlocks stays below the backlog for which a relay sends a snapshot.
	preparationBatchBlocks = 5000

	recentFileName, futureFileName = "recent.car.zst", "future.car.zst"
)

// ordersHistory is the part of a dataset that all builds share: directories with its older writes, and files with the later ones.
type ordersHistory struct {
	directory string
	spec      history.Spec
	// missedCounts has the writes that each absence misses, in descending order.
	missedCounts []int
}

func countWrites(duration time.Duration) int { return int(duration.Seconds() * peakWritesPerSecond) }

func (h *ordersHistory) countRecent() int {
	return min(recentWriteCount, h.spec.WriteCount-h.spec.KeyCount)
}

// listSeededCounts returns the write count of each seeded directory. The last one precedes the recent writes.
func (h *ordersHistory) listSeededCounts() (counts []int) {
	for _, missedCount := range h.missedCounts {
		if missedCount > h.countRecent() {
			counts = append(counts, h.spec.WriteCount-missedCount)
		}
	}
	return append(counts, h.spec.WriteCount-h.countRecent())
}

func getSeededName(writeCount int) string { return fmt.Sprint("seeded-", writeCount) }

// load seeds with the checkout of oldest, whose store format every later build reads.
func (h *ordersHistory) load(ctx context.Context, oldest *build) (err error) {
	fingerprint := fmt.Sprint(oldest.checkout, h.listSeededCounts(), fingerprintWorkload(h.spec.Workload))
	h.directory, _, err = loadCached(oldest.env, "history", h.spec, fingerprint, func(directory string) (none struct{}, err error) {
		d := &dataset{build: oldest, directory: directory}
		empty, err := d.initialize(ctx)
		if err != nil {
			return none, err
		}
		var group errgroup.Group
		for _, count := range h.listSeededCounts() {
			spec, seeded := h.spec, filepath.Join(directory, getSeededName(count))
			spec.WriteCount = count
			group.Go(func() error {
				if err := nodeprocess.CloneDirectory(empty, seeded, false); err != nil {
					return err
				}
				_, err := d.seedDirectory(ctx, seeded, spec)
				return err
			})
		}
		group.Go(func() error {
			return h.writeBlockFiles(directory, empty, filepath.Join(oldest.env.workDirectory, "genesis"))
		})
		return none, group.Wait()
	})
	return err
}

// writeBlockFiles reads the genesis block from a copy of the empty directory, since opening that may raise its format.
func (h *ordersHistory) writeBlockFiles(directory, empty, scratch string) (err error) {
	if err := nodeprocess.CloneDirectory(empty, scratch, false); err != nil {
		return err
	}
	source, err := store.Open(store.Options{Directory: scratch})
	if err != nil {
		return err
	}
	genesis, err := source.ReadLink(0)
	if err = errors.Join(err, source.Close()); err != nil {
		return err
	}
	var outputs [2]*zstd.Encoder
	for i, name := range []string{recentFileName, futureFileName} {
		file, createError := os.Create(filepath.Join(directory, name))
		if createError != nil {
			return createError
		}
		outputs[i], _ = zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest)) // The option is valid.
		defer func() { err = errors.Join(err, outputs[i].Close(), file.Close()) }()
		_, _ = outputs[i].Write(car.AppendHeader(nil, []block.Hash{genesis.Hash})) // Close reports a failure.
	}
	full, writeCount := h.spec, 0
	full.WriteCount += min(futureWriteCount, 4*h.spec.WriteCount)
	_, err = history.Generate(full, genesis, func(entry *history.Entry) error {
		output := outputs[0]
		if writeCount++; writeCount > h.spec.WriteCount {
			output = outputs[1]
		} else if writeCount <= h.spec.WriteCount-h.countRecent() {
			return nil
		}
		encoded, err := appendEntry(nil, entry)
		if err == nil {
			_, err = output.Write(encoded)
		}
		return err
	})
	return err
}

// readBlockFile calls read with the blocks of one of the history's files.
func (h *ordersHistory) readBlockFile(name string, read func(*car.Reader) error) error {
	file, err := os.Open(filepath.Join(h.directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	decompressed, err := zstd.NewReader(bufio.NewReader(file))
	if err != nil {
		return err
	}
	defer decompressed.Close()
	reader, err := car.NewReader(decompressed)
	if err != nil {
		return err
	}
	return read(reader)
}

// ordersFleet is one build's relay with the whole history, and its tablet at the start of each absence.
type ordersFleet struct {
	*dataset
	history *ordersHistory
	// prepared has those directories.
	prepared string
}

// prepareFleet repeats its work for another binary, unless reuses is set.
func (h *ordersHistory) prepareFleet(ctx context.Context, b *build, reuses bool) (f *ordersFleet, err error) {
	binary, err := os.ReadFile(b.binary)
	if err != nil {
		return nil, err
	}
	if reuses {
		binary = nil
	}
	f = &ordersFleet{dataset: &dataset{build: b, directory: h.directory}, history: h}
	name, fingerprint := fmt.Sprintf("fleet-%.4x", sha256.Sum256([]byte(b.name))), fmt.Sprintf("%x %v", sha256.Sum256(binary), h.missedCounts)
	f.prepared, _, err = loadCached(b.env, name, h.spec, fingerprint, func(directory string) (struct{}, error) {
		f.prepared = directory
		var group errgroup.Group
		for _, count := range h.listSeededCounts() {
			group.Go(func() error { return f.prepareFrom(ctx, count) })
		}
		return struct{}{}, group.Wait()
	})
	return f, err
}

// prepareFrom starts a relay on one seeded directory, and lets an empty tablet catch up. On the last one, the recent writes follow.
func (f *ordersFleet) prepareFrom(ctx context.Context, seededCount int) (err error) {
	h, name := f.history, getSeededName(seededCount)
	directory := filepath.Join(f.build.env.workDirectory, name)
	if err := nodeprocess.CloneDirectory(filepath.Join(h.directory, name), directory, true); err != nil {
		return err
	}
	source, err := f.startRelayIn(ctx, directory, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.stop()) }()
	tablet, err := f.newTablet(ctx, name+"-tablet", nil, source.Config.ListenAddress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tablet.stop()) }()
	if _, err := tablet.catchUp(ctx, source); err != nil {
		return err
	}
	remainingCount := h.spec.WriteCount - seededCount
	if remainingCount > h.countRecent() {
		return f.saveDirectory(ctx, tablet, getTabletName(remainingCount))
	}
	return h.readBlockFile(recentFileName, func(reader *car.Reader) error {
		for remainingCount > 0 {
			if slices.Contains(h.missedCounts, remainingCount) {
				if err := errors.Join(f.saveDirectory(ctx, tablet, getTabletName(remainingCount)), tablet.startAndWait(ctx)); err != nil {
					return err
				}
			}
			count := min(preparationBatchBlocks, remainingCount)
			if index := slices.IndexFunc(h.missedCounts, func(missedCount int) bool { return missedCount < remainingCount }); index >= 0 {
				count = min(count, remainingCount-h.missedCounts[index])
			}
			if err := importBlocks(ctx, source, reader, count); err != nil {
				return err
			}
			remainingCount -= count
			if _, err := tablet.waitForStatus(ctx, func(status *dagkv.Status) bool {
				return int(status.MergedBlocks) > h.spec.WriteCount-remainingCount-preparationBatchBlocks
			}); err != nil {
				return err
			}
		}
		return f.saveDirectory(ctx, source.node, "relay")
	})
}

// saveDirectory stops n once it has no work left, and keeps a clone of its directory.
func (f *ordersFleet) saveDirectory(ctx context.Context, n *node, name string) error {
	f.build.env.logf("preparing %s", name)
	if err := errors.Join(n.Process().WaitUntilIdle(ctx), n.Stop()); err != nil {
		return err
	}
	return nodeprocess.CloneDirectory(n.Config.DataDirectory, filepath.Join(f.prepared, name), true)
}
