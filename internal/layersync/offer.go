package layersync

import (
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// maxRepetition is the size of a chain, relative to its largest layer, above which its layers may repeat the same few keys.
	maxRepetition = 4
	// From largeStateBytes on, a download by key ranges costs the relay seconds for each tablet.
	largeStateBytes = 16 << 20
	// minReplacedBytes, about half a minute of the fleet's peak, are not worth a hole in the tablet's history.
	minReplacedBytes = 256 << 10
	// blockTimeBytes pass a link of 5 Mbit/s in the 50 µs of CPU time that a tablet saves for each block which layers replace.
	blockTimeBytes = 32
	// installationBlockCount blocks take a tablet as long as the round trips and the commit of an installation.
	installationBlockCount = 8192
	// To save that time, layers may exceed the bytes of their blocks by at most 1/maxExcessDivisor. Bytes are the cellular bill too.
	maxExcessDivisor = 2
	// A download by key ranges scans the whole state for each tablet, and the tablets of a relay wait for each other's scans.
	// So it counts as 1/scanCostDivisor of the layers from the empty state.
	scanCostDivisor = 8
)

// Backlog describes the blocks that a tablet lacks.
type Backlog struct {
	Source    *store.Store
	Positions store.Range
	// EstimatePack returns what the tablet would receive for the blocks at positions, whose stored pack has storedBytes.
	EstimatePack func(positions store.Range, storedBytes int) int64
	// EstimateState is snapshot.EstimateBytes.
	EstimateState func(*store.Store, store.Range) int64
	// SnapshotMinBytes is the least size for which the relay proposes a download by key ranges.
	SnapshotMinBytes int64
	// IgnoresCost offers layers however little they save, for simulation.
	IgnoresCost bool
}

// candidate is a chain of layers, and the blocks that precede it.
type candidate struct {
	plan Plan
	// replaced are the log positions between its first and its last cut.
	replaced store.Range
	// totalBytes include those blocks, and fileBytes do not.
	totalBytes, fileBytes, largestBytes int64
}

// ChoosePlan returns the layers that replace most of the backlog of the sender of request, and the log position below which it
// needs the blocks all the same. The plan is nil if blocks or key ranges are better, or if the layers do not fit the tablet's disk.
func (b Backlog) ChoosePlan(catalog *layer.Catalog, request *wire.Fetch) (_ Plan, start uint64) {
	view := b.Source.View()
	blockCount := view.BlockCount - min(view.BlockCount, view.End-b.Positions.First)
	if catalog.Newest.BlockCount <= blockCount {
		return nil, 0
	}
	best, isEmpty := candidate{totalBytes: math.MaxInt64}, len(request.Have) == 0
	hole, hasHole := view.FindNextHole(b.Positions.First)
	// Only a tablet without blocks is sure to have no version that a collected purge has removed, or that only a full name can remove.
	if catalog.FromEmpty != nil && (isEmpty || !hasHole && !view.Purges.Exist() && !view.HasDotless()) {
		b.consider(&best, catalog.FromEmpty, request)
	}
	// The edits of a layer from a cut that the tablet has passed would lack many bases.
	index := slices.IndexFunc(catalog.Starts, func(l *layer.Layer) bool { return l.From.BlockCount >= blockCount })
	if index >= 0 && !isEmpty {
		b.consider(&best, catalog.Starts[index], request)
	}
	if best.plan == nil {
		return nil, 0
	}
	// No block of a hole can be sent, and the state that would replace them is encoded for each tablet.
	if crossesHole := hasHole && hole.First < best.replaced.End; !crossesHole && !b.IgnoresCost {
		replaced := store.Range{First: max(best.replaced.First, b.Positions.First), End: best.replaced.End}
		if b.prefersBlocks(replaced, best.fileBytes) || b.prefersKeyRanges(best, catalog) {
			return nil, 0
		}
	}
	return best.plan, best.replaced.First
}

// ListAbsentTips returns wire.LayerOffer.AbsentTips. A relay with a hole can only count blocks, which the tablet does itself.
func (b Backlog) ListAbsentTips(request *wire.Fetch) (tips []block.ID) {
	for _, id := range request.Have {
		if _, found, err := b.Source.FindStoredPosition(id); !found && err == nil && b.Source.View().KnowsEveryBlock() {
			tips = append(tips, id)
		}
	}
	return tips
}

// consider makes the chain from first the best candidate, if it is possible and takes fewer bytes.
func (b Backlog) consider(best *candidate, first *layer.Layer, request *wire.Fetch) {
	var c candidate
	chain := first.ListChain()
	chain = chain[:min(len(chain), wire.MaxOfferedLayers)]
	writerCount := 0
	for _, l := range chain {
		size := l.File.GetStoredSize()
		c.plan, c.fileBytes, c.largestBytes = append(c.plan, Layer{l.File, l.Model}), c.fileBytes+size, max(c.largestBytes, size)
		if writerCount += l.WriterCount; writerCount > layerfile.MaxWriterCount {
			return
		}
	}
	for _, model := range c.plan.listModels() {
		if !slices.Contains(request.Models, block.ID(model.ID[:])) {
			c.fileBytes += model.GetStoredSize()
		}
	}
	var isStartKnown bool
	c.replaced.First, isStartKnown = b.findCutEnd(first.From.Heads)
	var isEndKnown bool
	if c.replaced.End, isEndKnown = b.findCutEnd(chain[len(chain)-1].To.Heads); !isEndKnown {
		c.replaced.End = b.Source.View().Horizon.End // The cut is in a hole.
	}
	hole, hasHole := b.Source.View().FindNextHole(b.Positions.First)
	// The fetch ends with b.Positions, although the log may have grown since it began.
	if !isStartKnown || c.replaced.First > b.Positions.End || hasHole && hole.First < c.replaced.First || c.fileBytes > request.MaxLayerBytes {
		return
	}
	c.totalBytes = c.fileBytes + b.countBytes(store.Range{First: b.Positions.First, End: c.replaced.First}, best.totalBytes)
	if c.totalBytes < best.totalBytes {
		*best = c
	}
}

// prefersBlocks reports whether the blocks at replaced are faster than layers of fileBytes, or much smaller.
func (b Backlog) prefersBlocks(replaced store.Range, fileBytes int64) bool {
	savedBlockCount := max(0, int64(replaced.End)-int64(replaced.First)-installationBlockCount)
	limit := max(minReplacedBytes, fileBytes-savedBlockCount*blockTimeBytes, fileBytes*maxExcessDivisor/(maxExcessDivisor+1))
	return b.countBytes(replaced, limit) <= limit
}

// prefersKeyRanges counts the blocks after the last cut too, which a builder that lags leaves. It spares most large chains the samples of the log.
func (b Backlog) prefersKeyRanges(c candidate, catalog *layer.Catalog) bool {
	totalBytes := c.totalBytes + b.countBytes(store.Range{First: c.replaced.End, End: b.Positions.End}, math.MaxInt64)
	maxBytes := maxRepetition * c.largestBytes
	if c.replaced.First == 0 {
		maxBytes = c.largestBytes * 4 / 3 // The first layer is a whole state, whose successors the builder merges from an eighth of its size on.
	}
	isEfficient := c.fileBytes >= largeStateBytes && totalBytes <= min(c.fileBytes*9/8, maxBytes)
	if isEfficient || b.countBytes(b.Positions, b.SnapshotMinBytes) <= b.SnapshotMinBytes {
		return false
	}
	// The estimate is that of the stored size, and may be wrong by a quarter.
	stateBytes := b.EstimateState(b.Source, b.Positions)
	if catalog.FromEmpty != nil && c.replaced.First > 0 {
		for _, l := range catalog.FromEmpty.ListChain() {
			stateBytes += l.File.GetStoredSize() / scanCostDivisor
		}
	}
	if stateBytes < largeStateBytes {
		return totalBytes > stateBytes*3/4 || b.Positions.End > c.replaced.End+layer.DefaultCutBlocks // A second plan would follow.
	}
	return totalBytes > stateBytes*5/4
}

// findCutEnd returns the log position after the last of heads. On a relay that has copied the layers, a few later blocks may precede it.
func (b Backlog) findCutEnd(heads []block.Ref) (end uint64, isKnown bool) {
	for _, head := range heads {
		position, found, err := b.Source.FindPosition(head.ID)
		if !found || err != nil {
			return 0, false
		}
		end = max(end, position+1)
	}
	return end, true
}

// countBytes returns what the blocks at positions would take. It stops soon after that has exceeded limit.
func (b Backlog) countBytes(positions store.Range, limit int64) (byteCount int64) {
	const stepBlocks = 64 << 10
	for first := positions.First; first < positions.End && byteCount <= limit; first += stepBlocks {
		step := store.Range{First: first, End: min(first+stepBlocks, positions.End)}
		_ = b.Source.VisitPackSizes(step, func(packed store.Range, size int) { // What cannot be read favours the blocks, whose fetch reports it.
			byteCount += b.EstimatePack(packed, size) * int64(min(packed.End, step.End)-max(packed.First, step.First)) / int64(packed.Len())
		})
	}
	return byteCount
}
