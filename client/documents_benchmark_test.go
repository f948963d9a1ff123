package client_test

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/workload"
)

// documentCalls are the calls of one interface, without its options.
type documentCalls struct {
	name          string
	apply         func(context.Context, []dagkv.Operation) (dagkv.WriteResult, error)
	get           func(context.Context, string) (dagkv.Record, error)
	getDocument   func(context.Context, string) (dagkv.Document, error)
	scan          iter.Seq2[dagkv.Record, error]
	scanDocuments iter.Seq2[dagkv.Document, error]
}

// BenchmarkDocuments times each call on documents beside its counterpart on plain values, in Go and over HTTP.
func BenchmarkDocuments(b *testing.B) {
	var members strings.Builder
	for i := range 40_000 {
		fmt.Fprintf(&members, `,"member%d":%d`, i, i)
	}
	for _, dataset := range []struct {
		name     string
		keyCount int
		value    []byte
	}{
		{"orders", 20_000, workload.NewGenerator(1, 1).GenerateValue(0)},
		{"800kB-text", 20, []byte(`{"text":"` + strings.Repeat("some text ", 80_000) + `"}`)},
		{"800kB-members", 20, []byte("{" + members.String()[1:] + "}")},
	} {
		b.Run(dataset.name, func(b *testing.B) {
			server, ctx := httpapitest.StartServer(b, httpapitest.Config{}), b.Context()
			node, remote := server.Node, server.Client
			_, err := node.Import(ctx, func(yield func(dagkv.Operation, error) bool) {
				for i := 0; i < dataset.keyCount && yield(dagkv.Operation{Key: fmt.Sprint(i), Value: dataset.value}, nil); i++ {
					continue
				}
			}, 1000)
			requireNoError(b, err)
			for _, calls := range []documentCalls{
				{"Go", node.Apply, node.Get, node.GetDocument, node.Scan(ctx, dagkv.ScanOptions{}), node.ScanDocuments(ctx, dagkv.ScanOptions{})},
				{"HTTP",
					func(ctx context.Context, batch []dagkv.Operation) (dagkv.WriteResult, error) {
						return remote.Apply(ctx, batch)
					},
					func(ctx context.Context, key string) (dagkv.Record, error) { return remote.Get(ctx, key) },
					func(ctx context.Context, key string) (dagkv.Document, error) { return remote.GetDocument(ctx, key) },
					remote.Scan(ctx, dagkv.ScanOptions{}), remote.ScanDocuments(ctx, dagkv.ScanOptions{})},
			} {
				b.Run(calls.name, func(b *testing.B) { calls.measure(b, dataset.keyCount, dataset.value) })
			}
		})
	}
}

func (c documentCalls) measure(b *testing.B, keyCount int, value []byte) {
	ctx, patch := b.Context(), []byte(`{"status":"completed"}`)
	var callCount atomic.Int64
	getNextKey := func() string { return fmt.Sprint(callCount.Add(1) % int64(keyCount)) }
	write := func(batchSize int, getKey func() string, operation dagkv.Operation) func() error {
		return func() error {
			batch := make([]dagkv.Operation, batchSize)
			for i := range batch {
				batch[i] = operation
				batch[i].Key = getKey()
			}
			_, err := c.apply(ctx, batch)
			return err
		}
	}
	batchSize, getFirstKey := max(keyCount/20, 4), func() string { return "0" }
	for _, step := range []struct {
		name       string
		isParallel bool
		call       func() error
	}{
		{"Scan", false, func() error { return drainScan(c.scan) }},
		{"ScanDocuments", false, func() error { return drainScan(c.scanDocuments) }},
		{"Get", false, func() error { _, err := c.get(ctx, getNextKey()); return err }},
		{"GetDocument", false, func() error { _, err := c.getDocument(ctx, getNextKey()); return err }},
		{"Put", false, write(1, getNextKey, dagkv.Operation{Value: value})},
		{"Patch", false, write(1, getNextKey, dagkv.Operation{Patch: patch})},
		{"PutBatch", false, write(batchSize, getNextKey, dagkv.Operation{Value: value})},
		{"PatchBatch", false, write(batchSize, getNextKey, dagkv.Operation{Patch: patch})},
		{"ParallelPut", true, write(1, getNextKey, dagkv.Operation{Value: value})},
		{"ParallelPatch", true, write(1, getNextKey, dagkv.Operation{Patch: patch})},
		{"ParallelPatchOneKey", true, write(1, getFirstKey, dagkv.Operation{Patch: patch})},
	} {
		b.Run(step.name, func(b *testing.B) {
			if !step.isParallel {
				for b.Loop() {
					requireNoError(b, step.call())
				}
				return
			}
			b.SetParallelism(8)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if err := step.call(); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

func drainScan[Element any](elements iter.Seq2[Element, error]) error {
	for _, err := range elements {
		if err != nil {
			return err
		}
	}
	return nil
}
