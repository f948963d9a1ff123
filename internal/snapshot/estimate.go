package snapshot

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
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
	// minBacklogBlocks spares a routine reconnect the sampling.
	minBacklogBlocks = 16
)

// IsCheaper reports whether a snapshot costs fewer bytes than the blocks at
// backlog. A snapshot carries only the versions that are still live, so it
// samples which fraction of the backlog's bytes those are.
func IsCheaper(source *store.Store, backlog store.Range, minBytes int64) bool {
	if backlog.Len() < minBacklogBlocks {
		return false
	}
	var sampled []*store.LogPack
	var bytesPerBlock float64
	for i := range uint64(samplePackCount) {
		p, err := source.ReadPack(backlog.First+(2*i+1)*backlog.Len()/(2*samplePackCount), store.DepthKeys)
		if err != nil {
			return false
		}
		sampled = append(sampled, p)
		bytesPerBlock += computeBytesPerBlock(p)
		// A backlog that is far too small shows in the first samples.
		if i == 3 && bytesPerBlock*float64(backlog.Len()) < float64(minBytes) {
			return false
		}
	}
	if bytesPerBlock/samplePackCount*float64(backlog.Len()) < float64(minBytes) {
		return false
	}
	var liveBytesPerBlock float64
	for i, p := range sampled {
		for j := range samplesPerPack {
			sample := i*samplesPerPack + j
			if isLive(source, p, (j*p.Len()/samplesPerPack+i)%p.Len(), sample) {
				liveBytesPerBlock += computeBytesPerBlock(p) / samplesPerPack
			}
		}
	}
	return liveBytesPerBlock < maxLiveFraction*bytesPerBlock
}

func computeBytesPerBlock(p *store.LogPack) float64 {
	return float64(len(p.Payload)+len(p.Links)) / float64(p.Len())
}

// isLive checks one operation of a block, chosen by sample.
func isLive(source *store.Store, p *store.LogPack, index, sample int) bool {
	content := &p.Blocks[index]
	if len(content.Operations) == 0 {
		return false
	}
	const stride = 7919 // A prime spreads the samples over a batch.
	live, err := source.FindVersions(content.Operations[sample*stride%len(content.Operations)].Key)
	version := block.NewVersion(content.Time, &p.Hashes()[index])
	return err != nil || slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Version == version })
}
