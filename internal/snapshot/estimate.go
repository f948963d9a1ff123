package snapshot

import (
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

const (
	// DefaultMinBytes is the backlog below which blocks always win: they are
	// visible as they arrive, and leave the history and watch cursors intact.
	DefaultMinBytes = 16 << 20
	// maxLiveFraction leaves a margin for sampling error and for the installation.
	maxLiveFraction = 0.7
	samplePackCount = 48
	samplesPerPack  = 4
)

// IsCheaper reports whether a snapshot costs fewer bytes than the blocks at
// backlog. A snapshot carries only the versions that are still live, so it
// samples, evenly by bytes, which fraction of the backlog those are.
func IsCheaper(source *store.Store, backlog store.Range, minBytes int64) bool {
	var totalBytes, passedBytes int64
	if source.VisitPackSizes(backlog, func(_ store.Range, size int) { totalBytes += int64(size) }) != nil || totalBytes < minBytes {
		return false
	}
	var positions []uint64
	if source.VisitPackSizes(backlog, func(packPositions store.Range, size int) {
		for passedBytes += int64(size); int64(2*len(positions)+1)*totalBytes < 2*samplePackCount*passedBytes; {
			positions = append(positions, packPositions.First)
		}
	}) != nil {
		return false
	}
	liveCount := 0
	for i, position := range positions {
		p, err := source.ReadPack(position, store.DepthKeys)
		for j := range samplesPerPack {
			if err != nil || isLive(source, p, (j*p.Len()/samplesPerPack+i)%p.Len(), i*samplesPerPack+j) {
				liveCount++
			}
		}
	}
	return float64(liveCount) < maxLiveFraction*float64(len(positions)*samplesPerPack)
}

// isLive checks one operation of a block, chosen by sample.
func isLive(source *store.Store, p *store.LogPack, index, sample int) bool {
	content := &p.Blocks[index]
	if len(content.Operations) == 0 {
		return false
	}
	const stride = 7919 // A prime spreads the samples over a batch.
	operation := sample * stride % len(content.Operations)
	live, err := source.FindVersions(content.Operations[operation].Key)
	version := content.GetVersion(operation, &p.Hashes()[index])
	return err != nil || slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Version == version })
}
