package pack_test

import (
	"errors"
	"testing"

	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/pack"
)

const benchmarkBlockCount = 50_000

func measureStage(b *testing.B, name string, run func(b *testing.B)) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			run(b)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkBlockCount), "ns/block")
	})
}

// BenchmarkStages times what a catch-up does with each pack. Receive is Decompress plus hashing.
func BenchmarkStages(b *testing.B) {
	for _, shape := range []history.Shape{history.Chain, history.Fleet} {
		entries := generateHistory(b, shape, benchmarkBlockCount)
		packs := buildFullPacks(b, entries)
		var encoder pack.StreamEncoder
		var headers, diskHeaders [][]byte
		for _, p := range packs {
			headers, diskHeaders = append(headers, encoder.AppendHeader(nil, p)), append(diskHeaders, p.AppendHeader(nil))
		}
		copyPack := func(p *pack.Pack) *pack.Pack {
			return &pack.Pack{Table: p.Table, Dots: p.Dots, ExternalCount: p.ExternalCount, Links: p.Links, Payload: p.Payload}
		}
		measureStage(b, string(shape)+"/Build", func(b *testing.B) { buildFullPacks(b, entries) })
		measureStage(b, string(shape)+"/Send", func(b *testing.B) {
			var encoder pack.StreamEncoder
			for i, p := range packs {
				p, err := readDiskForm(diskHeaders[i], p.Payload)
				requireNoError(b, errors.Join(err, p.DecodeLinks()))
				encoder.AppendHeader(nil, p)
			}
		})
		measureStage(b, string(shape)+"/Decompress", func(b *testing.B) {
			for _, p := range packs {
				requireNoError(b, copyPack(p).Decode())
			}
		})
		measureStage(b, string(shape)+"/Receive", func(b *testing.B) {
			var decoder pack.StreamDecoder
			for i, p := range packs {
				_, err := receivePack(&decoder, headers[i], p.Payload)
				requireNoError(b, err)
			}
		})
	}
}

// BenchmarkLiveBytes reports the size of packs that are pushed every 100 ms at 250 writes a second.
func BenchmarkLiveBytes(b *testing.B) {
	const blocksPerPack = 25
	packs := buildPacks(b, generateHistory(b, history.Fleet, benchmarkBlockCount), func() int { return blocksPerPack })
	for _, name := range []string{"plain", "dictionary"} {
		measureStage(b, name, func(b *testing.B) {
			var sampler pack.Sampler
			var encoder pack.StreamEncoder
			size := 0
			for i, p := range packs {
				shared := &pack.Shared{Pack: p}
				if name == "dictionary" {
					shared = sampler.Share(p, uint64(i*blocksPerPack))
				}
				header, payload := encoder.EncodeShared(shared)
				size += len(header) + len(payload)
			}
			b.ReportMetric(float64(size)/benchmarkBlockCount, "B/block")
		})
	}
}
