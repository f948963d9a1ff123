package history

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// buildPacks returns a genesis block and the history of spec, in packs of up to maxBlocks.
func buildPacks(b *testing.B, spec Spec, maxBlocks int) (packs []*pack.Pack) {
	b.Helper()
	var builder pack.Builder
	flush := func() {
		built, err := builder.Build()
		requireNoError(b, err)
		packs = append(packs, built)
	}
	genesis := &block.Block{Dot: block.Dot{Writer: 1, Sequence: 1}, Time: 1}
	hash, err := new(block.Encoder).HashWithParents(genesis, nil)
	requireNoError(b, err)
	builder.Add(hash, nil, genesis)
	_, err = Generate(spec, block.Link{Hash: hash, Dot: genesis.Dot}, func(entry *Entry) error {
		if builder.Len() == maxBlocks || !builder.HasRoom(&entry.Block, pack.TargetBytes) {
			flush()
		}
		builder.Add(entry.Hash, entry.Parents, &entry.Block)
		return nil
	})
	requireNoError(b, err)
	flush()
	return packs
}

func measureDirectory(b *testing.B, directory string) (size int64) {
	b.Helper()
	requireNoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += info.Size()
		}
		return err
	}))
	return size
}

// BenchmarkIngest times the store's share of a catch-up and of live traffic, with its checkpoints.
func BenchmarkIngest(b *testing.B) {
	const blockCount = 300_000
	for _, shape := range []Shape{Chain, Fleet} {
		for _, maxBlocks := range []int{pack.MaxBlocks, 25} {
			b.Run(fmt.Sprint(shape, "/", maxBlocks), func(b *testing.B) {
				packs := buildPacks(b, Spec{Shape: shape, WriteCount: blockCount, KeyCount: blockCount / 2, Seed: 1}, maxBlocks)
				var directory string
				for b.Loop() {
					directory = b.TempDir()
					target, err := store.Open(store.Options{Directory: directory, Manual: true})
					for i := 0; i < len(packs) && err == nil; i++ {
						_, err = target.Ingest(packs[i], nil, time.Time{})
					}
					requireNoError(b, err)
					requireNoError(b, errors.Join(target.Checkpoint(), target.Close()))
				}
				var encoder pack.StreamEncoder
				streamBytes := 0
				for _, p := range packs {
					streamBytes += len(encoder.AppendHeader(nil, p)) + len(p.Payload)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*blockCount), "ns/block")
				b.ReportMetric(float64(measureDirectory(b, filepath.Join(directory, "log")))/blockCount, "log-B/block")
				b.ReportMetric(float64(measureDirectory(b, filepath.Join(directory, "index")))/blockCount, "index-B/block")
				b.ReportMetric(float64(streamBytes)/blockCount, "stream-B/block")
			})
		}
	}
}

// BenchmarkWrite times local writes of one key each, of which batchSize share a commit and an fsync.
func BenchmarkWrite(b *testing.B) {
	for _, batchSize := range []int{1, 100} {
		b.Run(fmt.Sprint(batchSize), func(b *testing.B) {
			target, err := store.Open(store.Options{Directory: b.TempDir()})
			requireNoError(b, err)
			requireNoError(b, target.Write(&store.Write{}))
			writes, value, count := make([]*store.Write, batchSize), make([]byte, 300), 0
			for b.Loop() {
				for i := range writes {
					count++
					writes[i] = &store.Write{Author: "tablet", Now: time.Now(), Operations: []store.Operation{{Key: fmt.Append(nil, count%100_000), Value: value}}}
				}
				requireNoError(b, target.Write(writes...))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(count), "ns/write")
			requireNoError(b, target.Close())
		})
	}
}
