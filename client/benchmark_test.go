package client_test

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/workload"
)

// caller lets one benchmark run against the node directly and through HTTP.
type caller struct {
	get   func(context.Context, string) (dagkv.Record, error)
	apply func(context.Context, []dagkv.Operation) (dagkv.WriteResult, error)
	scan  func(context.Context, dagkv.ScanOptions) iter.Seq2[dagkv.Record, error]
	watch func(context.Context, dagkv.WatchOptions) (iter.Seq2[dagkv.Event, error], error)
}

func dropOptions[In, Out any](call func(context.Context, In, ...client.Option) (Out, error)) func(context.Context, In) (Out, error) {
	return func(ctx context.Context, input In) (Out, error) { return call(ctx, input) }
}

func newCaller(server *httpapitest.Server, path string) caller {
	if node := server.Node; path == "direct" {
		return caller{node.Get, node.Apply, node.Scan, node.Watch}
	}
	remote := server.Client
	scan := func(ctx context.Context, selection dagkv.ScanOptions) iter.Seq2[dagkv.Record, error] {
		return remote.Scan(ctx, selection)
	}
	return caller{dropOptions(remote.Get), dropOptions(remote.Apply), scan, dropOptions(remote.Watch)}
}

// generateOperations returns up to 1,000 puts of work-order text that fit one batch.
func generateOperations(valueBytes int) []dagkv.Operation {
	operations := make([]dagkv.Operation, min(1000, dagkv.MaxBatchBytes/(valueBytes+64)))
	var text []byte
	for write := range workload.GenerateWrites(1, len(operations)*valueBytes/workload.MinValueBytes+1, 1<<20) {
		text = append(text, write.Value...)
	}
	for i := range operations {
		operations[i] = dagkv.Operation{Key: workload.FormatKey(i), Value: text[i*valueBytes:][:valueBytes]}
	}
	return operations
}

var benchmarks = []struct {
	name string
	run  func(*testing.B, caller, []dagkv.Operation)
}{
	{"get", func(b *testing.B, c caller, operations []dagkv.Operation) {
		for i := 0; b.Loop(); i++ {
			expected := operations[i%len(operations)]
			if record, err := c.get(b.Context(), expected.Key); err != nil || !bytes.Equal(record.Value, expected.Value) {
				b.Fatalf("incorrect value of %s, error %v", expected.Key, err)
			}
		}
	}},
	{"put", func(b *testing.B, c caller, operations []dagkv.Operation) {
		for i := 0; b.Loop(); i++ {
			_, err := c.apply(b.Context(), operations[i%len(operations):][:1])
			requireNoError(b, err)
		}
	}},
	{"batch", func(b *testing.B, c caller, operations []dagkv.Operation) {
		for b.Loop() {
			_, err := c.apply(b.Context(), operations)
			requireNoError(b, err)
		}
	}},
	{"scan", func(b *testing.B, c caller, operations []dagkv.Operation) {
		for b.Loop() {
			recordCount := 0
			for _, err := range c.scan(b.Context(), dagkv.ScanOptions{}) {
				requireNoError(b, err)
				recordCount++
			}
			if recordCount != len(operations) {
				b.Fatalf("got %d records, expected %d", recordCount, len(operations))
			}
		}
	}},
	{"put-to-watch", func(b *testing.B, c caller, operations []dagkv.Operation) {
		events, err := c.watch(b.Context(), dagkv.WatchOptions{})
		requireNoError(b, err)
		next, stop := iter.Pull2(events)
		defer stop()
		for i := 0; b.Loop(); i++ {
			written, err := c.apply(b.Context(), operations[i%len(operations):][:1])
			requireNoError(b, err)
			if event, err, _ := next(); err != nil || event.Version != written.Version {
				b.Fatalf("got version %s and error %v, expected %s", event.Version, err, written.Version)
			}
		}
	}},
}

// BenchmarkCalls measures what HTTP adds to each call of the node.
func BenchmarkCalls(b *testing.B) {
	for _, benchmark := range benchmarks {
		for _, valueBytes := range []int{600, dagkv.MaxValueBytes} {
			for _, path := range []string{"direct", "http"} {
				b.Run(fmt.Sprintf("%s/%dB/%s", benchmark.name, valueBytes, path), func(b *testing.B) {
					server, operations := httpapitest.StartServer(b, httpapitest.Config{}), generateOperations(valueBytes)
					_, err := server.Node.Apply(b.Context(), operations)
					requireNoError(b, err)
					benchmark.run(b, newCaller(server, path), operations)
				})
			}
		}
	}
}
