package pack_test

import (
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/pack"
)

// BenchmarkHeaders times the part of a live push that a relay repeats for each of its tablets.
func BenchmarkHeaders(b *testing.B) {
	const tabletCount, packSize = 67, 75
	packs, compact := generateEditedPacks(b, 45_000, 20_000, packSize), new(pack.Compact)
	encoders := make([]pack.StreamEncoder, tabletCount)
	for i := range encoders {
		encoders[i].UseLongWindow()
	}
	for b.Loop() {
		for _, p := range packs {
			for i := range encoders {
				encoders[i].AppendCompactHeader(nil, p.Pack, compact, 0, true)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(packs)*packSize), "ns/write")
}

// BenchmarkUpload times the edit of a single write, which starts from a dictionary at both ends.
func BenchmarkUpload(b *testing.B) {
	var packs []*pack.Edited
	for _, p := range generateEditedPacks(b, 9000, 5000, 1)[5000:] {
		packs = append(packs, p.edited)
	}
	benchmarkCompact(b, "live", pack.TrainDictionary(slices.Clone(packs[:3000])), packs[3000:], 1, 1)
}
