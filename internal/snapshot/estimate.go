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
	// operationOverheadBytes weighs an operation's version, links and author against its key and value.
	operationOverheadBytes = 32
)

// IsCheaper reports whether a snapshot costs fewer bytes than the blocks at backlog. estimateSentBytes returns the size on the
// wire of a stored pack. Compact chunks shrink state too, so only minBytes is compared with that size.
func IsCheaper(source *store.Store, backlog store.Range, minBytes int64, estimateSentBytes func(store.Range, int) int64) bool {
	// Filled blocks are not sampled: a snapshot has once replaced them.
	if source.View().CountFilledBytes(backlog.First) >= minBytes {
		return true
	}
	if store.IsFilledPosition(backlog.First) {
		backlog.First = store.GetFilledHoleEnd(backlog.First)
	}
	var totalBytes, sentBytes int64
	err := source.VisitPackSizes(backlog, func(positions store.Range, size int) {
		totalBytes, sentBytes = totalBytes+int64(size), sentBytes+estimateSentBytes(positions, size)
	})
	return err == nil && sentBytes >= minBytes && sampleLiveFraction(source, backlog, totalBytes) < maxLiveFraction
}

// Fits reports whether a snapshot for a peer with peerCount blocks is estimated to take at most maxBytes. It does not count the versions of holes.
func Fits(source *store.Store, peerCount, maxBytes uint64) bool {
	view := source.View()
	backlog := store.Range{First: view.End - min(view.End, view.BlockCount-min(view.BlockCount, peerCount)), End: view.End}
	totalBytes, err := sumPackSizes(source, backlog)
	return err == nil && (uint64(totalBytes) <= maxBytes || sampleLiveFraction(source, backlog, totalBytes)*float64(totalBytes) <= float64(maxBytes))
}

// EstimateBytes returns about the size of the versions of backlog that are still live, as the log stores them.
func EstimateBytes(source *store.Store, backlog store.Range) int64 {
	totalBytes, _ := sumPackSizes(source, backlog) // The samples of an unreadable part count as live.
	return int64(float64(totalBytes) * max(sampleLiveFraction(source, backlog, totalBytes), 1.0/(samplePackCount*samplesPerPack)))
}

func sumPackSizes(source *store.Store, backlog store.Range) (totalBytes int64, err error) {
	err = source.VisitPackSizes(backlog, func(_ store.Range, size int) { totalBytes += int64(size) })
	return totalBytes, err
}

// sampleLiveFraction estimates which fraction of the totalBytes of backlog are versions that are still live, which
// is all that a snapshot carries. It samples evenly by bytes, among packs and within each. An unreadable sample counts as live.
func sampleLiveFraction(source *store.Store, backlog store.Range, totalBytes int64) float64 {
	var positions []uint64
	var passedBytes int64
	if source.VisitPackSizes(backlog, func(packPositions store.Range, size int) {
		for passedBytes += int64(size); int64(2*len(positions)+1)*totalBytes < 2*samplePackCount*min(passedBytes, totalBytes); {
			positions = append(positions, packPositions.First)
		}
	}) != nil || len(positions) == 0 {
		return 1
	}
	var p *store.LogPack
	var err error
	liveCount := 0
	for i, position := range positions {
		if i == 0 || position != positions[i-1] {
			if p, err = source.ReadPack(position, store.DecodeKeys); err == nil {
				err = p.DecodeValues()
			}
		}
		if err != nil {
			liveCount += samplesPerPack
			continue
		}
		// The offsets differ between samples, since those may be of one pack.
		liveCount += countLiveSamples(source, p, (float64(i)+0.5)/samplePackCount)
	}
	return float64(liveCount) / float64(len(positions)*samplesPerPack)
}

// countLiveSamples checks the operation at offset, in [0, 1), within each of samplesPerPack equal parts of the bytes of p.
func countLiveSamples(source *store.Store, p *store.LogPack, offset float64) (liveCount int) {
	var totalBytes, passedBytes, sampleCount int
	for i := range p.Blocks {
		totalBytes += p.Blocks[i].Size() + len(p.Blocks[i].Operations)*operationOverheadBytes
	}
	for i := range p.Blocks {
		for j, operation := range p.Blocks[i].Operations {
			passedBytes += len(operation.Key) + len(operation.Value) + operationOverheadBytes
			for ; (float64(sampleCount)+offset)*float64(totalBytes) < samplesPerPack*float64(passedBytes); sampleCount++ {
				live, err := source.FindVersions(operation.Key)
				version := p.Blocks[i].GetVersion(j, &p.Hashes()[i])
				if err != nil || slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Version == version }) {
					liveCount++
				}
			}
		}
	}
	return liveCount
}
