//go:build long && unix

package layer

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/workload"
)

var (
	writeCount   = flag.Int("writes", 1_400_000, "writes of BenchmarkOrders, including the initial keys")
	initialCount = flag.Int("keys", workload.PeakOrderCount, "initial keys of BenchmarkOrders, which also set the write rate")
)

func readProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// printComposition prints what the bytes of each key of layer are.
func (r *testRelay) printComposition(layer *Layer) {
	stored, file, err := openFile(r.files, layer.File)
	requireNoError(r.t, err)
	defer stored.Close()
	var versionCount, recordBytes, shortCount, nameCount int
	cursor := file.NewCursor()
	headerBytes := int(cursor.GetLocation() >> 8)
	for {
		key, err := cursor.Next()
		if requireNoError(r.t, err); key == nil {
			break
		}
		for _, version := range key.Versions {
			versionCount, recordBytes = versionCount+1, recordBytes+int(version.RecordBytes)
		}
		for _, group := range key.Names.Groups {
			shortCount += len(group.Shorts)
		}
		nameCount += len(key.Names.Names)
	}
	perKey := func(count int) float64 { return float64(count) / float64(file.KeyCount) }
	fmt.Printf("cuts %d to %d: %d keys; per key %.1f B, with %.1f B of header, %.1f B of records, %.2f versions, %.2f short names and %.2f full ones\n", layer.From.Number, layer.To.Number,
		file.KeyCount, perKey(int(layer.File.Size)), perKey(headerBytes), perKey(recordBytes), perKey(versionCount), perKey(shortCount), perKey(nameCount))
}

// BenchmarkOrders prints the builder's cost for each write, and the mean bytes of each absence over the last fifth of the history.
func BenchmarkOrders(b *testing.B) {
	// blockBytes is the size of a write on the wire.
	const blockBytes = 39
	r := newRelay(b, store.Options{FS: fileutil.Disk, Directory: b.TempDir(), Manual: true}, Config{})
	requireNoError(b, r.config.Store.Write(&store.Write{Author: "relay"}))
	ingest := r.startHistory(history.Spec{Shape: history.Fleet, Workload: history.Orders, WriteCount: *writeCount, KeyCount: *initialCount, Seed: 5})
	writesPerSecond := 250 * float64(*initialCount) / workload.PeakOrderCount
	absences := []time.Duration{5 * time.Minute, 30 * time.Minute, time.Hour, 12 * time.Hour, math.MaxInt64}
	sums := make([]struct{ count, layerBytes, layerCount, blockCount float64 }, len(absences))
	var buildTime time.Duration
	var builtBytes int64
	isSeen, sizes := make(map[files.Ref]bool), make(map[uint64][]int64)
	for count, step := 0, *initialCount; count+step <= *writeCount; count, step = count+step, DefaultCutBlocks {
		ingest(step)
		for more := true; more; {
			var err error
			more, err = r.config.Store.Maintain()
			requireNoError(b, err)
		}
		r.now = r.now.Add(time.Duration(DefaultCutBlocks / writesPerSecond * float64(time.Second)))
		start := readProcessTime()
		r.runSteps(math.MaxInt)
		for ref := range r.stored {
			if !isSeen[ref] && r.stored[ref].layer == nil {
				fmt.Printf("model of %d B after %d writes\n", ref.Size, count+step)
			}
			if !isSeen[ref] && count > 0 {
				builtBytes += ref.Size
				if layer := r.stored[ref].layer; layer != nil && !layer.From.IsEmpty() && count >= *writeCount/2 {
					sizes[layer.To.Number-layer.From.Number] = append(sizes[layer.To.Number-layer.From.Number], ref.Size)
				}
			}
			isSeen[ref] = true
		}
		catalog := r.GetCatalog()
		if count == 0 {
			fmt.Printf("first layer: %d B, model %d B, %v\n", catalog.FromEmpty.File.Size, catalog.FromEmpty.Model.Size, readProcessTime()-start)
			continue
		}
		buildTime += readProcessTime() - start
		for i, absence := range absences {
			first, blockCount := catalog.FromEmpty, float64(DefaultCutBlocks/2)
			if leftAt := float64(count+step+DefaultCutBlocks/2) - absence.Seconds()*writesPerSecond; absence != math.MaxInt64 {
				index := slices.IndexFunc(catalog.Starts, func(l *Layer) bool { return float64(l.From.BlockCount) >= leftAt })
				if index < 0 || leftAt < float64(*initialCount) {
					continue
				}
				first, blockCount = catalog.Starts[index], blockCount+float64(catalog.Starts[index].From.BlockCount)-leftAt
			}
			if sum := &sums[i]; count >= *writeCount*4/5 {
				sum.count, sum.layerBytes, sum.blockCount = sum.count+1, sum.layerBytes+float64(first.ChainBytes), sum.blockCount+blockCount
				sum.layerCount += float64(len(first.ListChain()))
			}
		}
	}
	var retainedBytes int64
	for _, layer := range r.GetCatalog().listLayers() {
		retainedBytes += layer.File.Size
	}
	count := float64(*writeCount - *initialCount)
	fmt.Printf("per write: %.0f µs, %.0f B of files; retained: %d layers, %.0f MB\n",
		buildTime.Seconds()*1e6/count, float64(builtBytes)/count, len(r.GetCatalog().listLayers()), float64(retainedBytes)/1e6)
	for _, layer := range r.GetCatalog().FromEmpty.ListChain() {
		r.printComposition(layer)
	}
	for _, cutCount := range slices.Sorted(maps.Keys(sizes)) {
		fmt.Printf("layers of %d cuts: median %d B\n", cutCount, slices.Sorted(slices.Values(sizes[cutCount]))[len(sizes[cutCount])/2])
	}
	for i, sum := range sums {
		if sum.count > 0 {
			fmt.Printf("absence %v: %.2f MB, of which %.2f MB in %.1f layers and the rest in %.0f blocks\n", absences[i],
				(sum.layerBytes+sum.blockCount*blockBytes)/sum.count/1e6, sum.layerBytes/sum.count/1e6, sum.layerCount/sum.count, sum.blockCount/sum.count)
		}
	}
}
