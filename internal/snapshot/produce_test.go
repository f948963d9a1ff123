package snapshot

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/workload"
)

// BenchmarkProduceChanges streams the changes to 200,000 keys whose values lie in few or many uncompacted runs.
func BenchmarkProduceChanges(b *testing.B) {
	const keyCount = 200_000
	for _, runBytes := range []int{64 << 20, 1 << 20} {
		source, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true, ValueRunBytes: runBytes})
		requireNoError(b, err)
		generator, order := workload.NewGenerator(1, keyCount), rand.New(rand.NewPCG(1, 0)).Perm(keyCount)
		bases := make(map[int][]block.Ref)
		requireNoError(b, source.Write(&store.Write{Author: "writer"}))
		for percent := range 100 {
			bases[100-percent] = store.ListRefs(source.View().Heads)
			write := &store.Write{Author: "writer", Now: time.UnixMilli(1)}
			for _, index := range order[percent*keyCount/100:][:keyCount/100] {
				write.Operations = append(write.Operations, store.Operation{Key: []byte(workload.FormatKey(index)), Value: generator.GenerateValue(index)})
			}
			requireNoError(b, source.Write(write))
			_, err := source.Maintain()
			requireNoError(b, err)
		}
		pin, err := source.NewPin()
		requireNoError(b, err)
		for _, percent := range []int{1, 10, 100} {
			base := bases[percent]
			b.Run(fmt.Sprintf("run=%dMiB/changed=%d%%", runBytes>>20, percent), func(b *testing.B) {
				for b.Loop() {
					producer, err := NewProducer(source, pin, Request{Base: base})
					for isLast := false; !isLast && err == nil; {
						_, isLast, err = producer.Next(pack.TargetBytes, 0)
					}
					requireNoError(b, err)
					producer.Close()
				}
			})
		}
		requireNoError(b, pin.Close())
		requireNoError(b, source.Close())
	}
}
