package snapshot

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

var writersDirectory = flag.String("writers-directory", "", "a data directory with only a genesis block, which BenchmarkManyWriters fills and keeps")

// BenchmarkManyWriters streams a context of 5 million writers, a million a year, each of which has overwritten one of 1,000 keys.
func BenchmarkManyWriters(b *testing.B) {
	const writerCount, keyCount, writerInterval = 5_000_000, 1000, 365 * 24 * time.Hour / 1_000_000
	directory := *writersDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	opened, err := store.Open(store.Options{Directory: directory})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, opened.Close()) })
	if opened.View().End == 0 {
		requireNoError(b, opened.Write(&store.Write{Author: "founder"}))
	}
	var builder pack.Builder
	var encoder block.Encoder
	parents, random, live := store.ListLinks(opened.View().Heads), rand.New(rand.NewPCG(1, 0)), make([][]block.Version, keyCount)
	for index := range writerCount {
		now := time.Unix(1_600_000_000, 0).Add(time.Duration(index) * writerInterval)
		content := &block.Block{Dot: block.Dot{Writer: block.NewWriter(now, random.Uint64()), Sequence: 1}, Time: uint64(now.UnixMilli()), Author: []byte("writer")}
		content.Operations = []block.Operation{{Key: fmt.Append(nil, index%keyCount), Supersedes: live[index%keyCount]}}
		hash, err := encoder.HashWithParents(content, parents)
		requireNoError(b, err)
		builder.Add(hash, parents, content)
		parents, live[index%keyCount] = []block.Link{{Hash: hash, Dot: content.Dot}}, []block.Version{content.GetVersion(0, &hash)}
		if builder.Len() == keyCount {
			built, err := builder.Build()
			requireNoError(b, err)
			_, err = opened.Ingest(built, nil, now)
			requireNoError(b, err)
		}
	}
	s := (&replica{Store: opened, t: b}).openSender()
	s.chunkBytes = pack.TargetBytes
	for b.Loop() {
		producer, err := NewProducer(opened, s.pin, Request{IsContext: true, ThroughWriter: lastWriter})
		size := 0
		for isLast := false; !isLast && err == nil; {
			var encoded []byte
			encoded, isLast, err = producer.Next(pack.TargetBytes, 0)
			size += len(encoded)
		}
		requireNoError(b, err)
		b.ReportMetric(float64(size)/writerCount, "B/writer")
	}
}
