package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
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
	"github.com/norvane/dagkv/internal/layer"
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

	// layerDirectoryName is the subdirectory in which a relay keeps its layers.
	layerDirectoryName = "cuts"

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
		h.directory = directory
		group.Go(func() error { return h.writeBlockFiles(oldest.env) })
		return none, group.Wait()
	})
	return err
}

// readGenesis opens a copy of the empty directory, since opening that may raise its format.
func (h *ordersHistory) readGenesis(env *environment) (genesis block.Link, err error) {
	scratch := filepath.Join(env.workDirectory, "genesis")
	if err := errors.Join(os.RemoveAll(scratch), nodeprocess.CloneDirectory(filepath.Join(h.directory, "data"), scratch, false)); err != nil {
		return genesis, err
	}
	source, err := store.Open(store.Options{Directory: scratch})
	if err != nil {
		return genesis, err
	}
	genesis, err = source.ReadLink(0)
	return genesis, errors.Join(err, source.Close())
}

func (h *ordersHistory) writeBlockFiles(env *environment) (err error) {
	genesis, err := h.readGenesis(env)
	if err != nil {
		return err
	}
	var outputs [2]*zstd.Encoder
	for i, name := range []string{recentFileName, futureFileName} {
		file, createError := os.Create(filepath.Join(h.directory, name))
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
	f = &ordersFleet{dataset: &dataset{build: b, directory: h.directory}, history: h}
	name, fingerprint := fmt.Sprintf("fleet-%.4x", sha256.Sum256([]byte(b.name))), fmt.Sprintf(" %v", h.missedCounts)
	if !reuses {
		fingerprint = fmt.Sprintf("%x%s", sha256.Sum256(binary), fingerprint) // A later run that reuses matches only the end.
	}
	f.prepared, _, err = loadCached(b.env, name, h.spec, fingerprint, func(directory string) (struct{}, error) {
		f.prepared = directory
		counts := h.listSeededCounts()
		for index, count := range counts {
			if err := f.prepareFrom(ctx, count, counts[min(index+1, len(counts)-1)]); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	})
	return f, err
}

// prepareFrom starts a relay on one seeded directory, and lets an empty tablet catch up. On the last one, the recent writes follow.
// On another one, a relay that builds layers gets the writes up to nextCount, and passes its layers on to the next relay.
func (f *ordersFleet) prepareFrom(ctx context.Context, seededCount, nextCount int) (err error) {
	h, name := f.history, getSeededName(seededCount)
	directory := filepath.Join(f.build.env.workDirectory, name)
	if err := nodeprocess.CloneDirectory(filepath.Join(h.directory, name), directory, true); err != nil {
		return err
	}
	layers, earlierLayers := filepath.Join(directory, layerDirectoryName), filepath.Join(f.build.env.workDirectory, layerDirectoryName)
	if err := errors.Join(os.RemoveAll(layers), os.Rename(earlierLayers, layers)); err != nil && !errors.Is(err, fs.ErrNotExist) {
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
	if err := source.Process().WaitUntilIdle(ctx); err != nil {
		return err
	}
	if _, err := tablet.catchUp(ctx, source); err != nil {
		return err
	}
	layerNames, _ := os.ReadDir(layers)
	remainingCount, hasLayers := h.spec.WriteCount-seededCount, len(layerNames) > 0
	if remainingCount > h.countRecent() {
		if err := f.saveDirectory(ctx, tablet, getTabletName(remainingCount)); err != nil {
			return err
		}
		if !hasLayers {
			return nil
		}
		if err := h.importOlderBlocks(ctx, source, seededCount, nextCount); err != nil {
			return err
		}
		return errors.Join(source.Process().WaitUntilIdle(ctx), source.Stop(), os.Rename(layers, earlierLayers))
	}
	return f.replayRecentWrites(ctx, source, tablet, remainingCount, hasLayers)
}

// replayRecentWrites gives source the last remainingCount writes, and saves the tablet at the start of each absence and source at the end.
func (f *ordersFleet) replayRecentWrites(ctx context.Context, source *relay, tablet *node, remainingCount int, hasLayers bool) error {
	h := f.history
	return h.readBlockFile(recentFileName, func(reader *car.Reader) error {
		for remainingCount > 0 {
			if slices.Contains(h.missedCounts, remainingCount) {
				if err := errors.Join(f.saveDirectory(ctx, tablet, getTabletName(remainingCount)), tablet.startAndWait(ctx)); err != nil {
					return err
				}
			}
			// The history ends half way between two cuts, and an absence starts wherever it falls.
			count := min(remainingCount, 1+(remainingCount+layer.DefaultCutBlocks/2-1)%layer.DefaultCutBlocks)
			if index := slices.IndexFunc(h.missedCounts, func(missedCount int) bool { return missedCount < remainingCount }); index >= 0 {
				count = min(count, remainingCount-h.missedCounts[index])
			}
			if err := importBlocks(ctx, source, reader, count); err != nil {
				return err
			}
			// In service the builder keeps pace. Here it must do so only where a catch-up starts and ends.
			isNear := func(missedCount int) bool {
				return max(remainingCount-missedCount, missedCount-remainingCount) <= 2*layer.DefaultCutBlocks
			}
			if remainingCount -= count; hasLayers && (isNear(0) || slices.ContainsFunc(h.missedCounts, isNear)) {
				if err := source.Process().WaitUntilIdle(ctx); err != nil {
					return err
				}
			}
			if _, err := tablet.waitForStatus(ctx, func(status *dagkv.Status) bool {
				return int(status.MergedBlocks) > h.spec.WriteCount-remainingCount-preparationBatchBlocks
			}); err != nil {
				return err
			}
		}
		return f.saveDirectory(ctx, source.node, "relay")
	})
}

// importOlderBlocks gives target the writes after firstCount up to lastCount, which no file has.
func (h *ordersHistory) importOlderBlocks(ctx context.Context, target *relay, firstCount, lastCount int) error {
	genesis, err := h.readGenesis(target.dataset.build.env)
	if err != nil {
		return err
	}
	var importing errgroup.Group
	importing.SetLimit(1)
	var blocks []byte
	spec, writeCount := h.spec, 0
	spec.WriteCount = lastCount
	_, err = history.Generate(spec, genesis, func(entry *history.Entry) (err error) {
		if writeCount++; writeCount <= firstCount {
			return nil
		}
		if blocks, err = appendEntry(blocks, entry); (lastCount-writeCount)%preparationBatchBlocks == 0 {
			archive := append(car.AppendHeader(nil, []block.Hash{entry.Hash}), blocks...)
			blocks = blocks[:0]
			importing.Go(func() error {
				_, err := target.client.ImportHistory(ctx, bytes.NewReader(archive))
				return err
			})
		}
		return cmp.Or(err, ctx.Err())
	})
	return errors.Join(err, importing.Wait())
}

// saveDirectory stops n once it has no work left, and keeps a clone of its directory.
func (f *ordersFleet) saveDirectory(ctx context.Context, n *node, name string) error {
	f.build.env.logf("preparing %s", name)
	if err := errors.Join(n.Process().WaitUntilIdle(ctx), n.Stop()); err != nil {
		return err
	}
	return nodeprocess.CloneDirectory(n.Config.DataDirectory, filepath.Join(f.prepared, name), true)
}
