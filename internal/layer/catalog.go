package layer

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layerfile"
)

const (
	// maxAgeFactor thins the older cuts: one stays while the newest is less than this many times its own alignment ahead.
	// So a tablet fetches at most about 2/maxAgeFactor of its absence as blocks before its first layer.
	maxAgeFactor = 128
	// The retained layers take at most diskFactor times the chain from the empty state, plus diskSlackBytes.
	diskFactor     = 5
	diskSlackBytes = 16 << 20
	// maxLayerCount limits a catalog. The thinning by age keeps about 64 layers for each doubling of the history.
	maxLayerCount = 2048
	// A chain is dropped once it exceeds the one from the empty state by a quarter, and by chainSlackBytes.
	chainSlackBytes = 256 << 10
)

// Cut is a state at which layers start and end. The zero Cut is the empty state.
type Cut struct {
	layerfile.Cut
	BlockCount uint64
	Heads      []block.Ref
}

// IsEmpty reports whether c is the empty state.
func (c *Cut) IsEmpty() bool { return len(c.Heads) == 0 }

// getLevel returns the alignment of c. The cuts below a level disappear from the layers between two cuts of that level.
func (c *Cut) getLevel() int { return bits.TrailingZeros64(c.Number) }

// Layer describes a complete file. It is immutable.
type Layer struct {
	// Model is zero for the untrained model.
	File, Model files.Ref
	From, To    Cut
	// Collected is that of the header.
	Collected []block.Dot
	// WriterCount is the number of writers that a version refers to. A reader holds a table of them.
	WriterCount int
	// Next starts at To, unless that is the newest cut.
	Next *Layer
	// ChainBytes is the size of this file and of the following ones.
	ChainBytes int64
}

func describeLayer(ref files.Ref, header *layerfile.Header, writerCount int) Layer {
	return Layer{
		File: ref, Model: files.Ref(header.Model), Collected: header.Collected, WriterCount: writerCount,
		From: Cut{header.FromCut, header.FromBlockCount, header.From}, To: Cut{header.ToCut, header.BlockCount, block.ListRefs(header.Heads)},
	}
}

// ListChain returns l and the layers that follow it. l may be nil.
func (l *Layer) ListChain() (chain []*Layer) {
	for ; l != nil; l = l.Next {
		chain = append(chain, l)
	}
	return chain
}

// Catalog has the layers that a relay serves. Each leads to the newest cut. It is immutable.
type Catalog struct {
	// Starts has the longest layer from each retained cut, in the order of those cuts. The first is FromEmpty.
	Starts []*Layer
	// FromEmpty is nil if there are no layers.
	FromEmpty *Layer
	// Newest is the cut at which every chain ends.
	Newest Cut
	// spine is the oldest layer from the empty state whose successors are worth keeping, or else FromEmpty. Its chain has the bases for the merges of layers.
	spine *Layer
}

// makeCatalog selects from layers, which it reorders, the newest cut that a chain from the empty state reaches, and the layers to retain.
func makeCatalog(layers []Layer) *Catalog {
	slices.SortFunc(layers, func(a, b Layer) int {
		return cmp.Or(cmp.Compare(a.To.Number, b.To.Number), cmp.Compare(a.To.Time, b.To.Time), compareRefs(a.File, b.File))
	})
	c := &Catalog{Newest: findNewestCut(layers)}
	longest := make(map[block.ID]*Layer)
	for _, layer := range slices.Backward(layers) {
		if layer.Next, layer.ChainBytes = longest[layer.To.ID], layer.File.Size; layer.Next != nil {
			layer.ChainBytes += layer.Next.ChainBytes
		} else if c.Newest.IsEmpty() || layer.To.ID != c.Newest.ID {
			continue
		}
		switch {
		case !layer.From.IsEmpty():
			if longest[layer.From.ID] == nil {
				longest[layer.From.ID], c.Starts = &layer, append(c.Starts, &layer)
			}
		case c.FromEmpty == nil:
			c.FromEmpty, c.spine = &layer, &layer
		case layer.To.ID != c.FromEmpty.To.ID && c.isWorthKeeping(layer.Next):
			c.spine = &layer
		}
	}
	if c.FromEmpty != nil {
		slices.SortStableFunc(c.Starts, func(a, b *Layer) int { return cmp.Compare(a.From.Number, b.From.Number) })
		c.Starts = slices.Insert(c.selectRetained(), 0, c.FromEmpty)
	}
	return c
}

func compareRefs(a, b files.Ref) int { return bytes.Compare(a.ID[:], b.ID[:]) }

// findNewestCut takes layers in the order of the numbers at which they end.
func findNewestCut(layers []Layer) (newest Cut) {
	isReached := make(map[block.ID]bool)
	for _, layer := range layers {
		if layer.From.IsEmpty() || isReached[layer.From.ID] {
			isReached[layer.To.ID] = true
			if cmp.Or(cmp.Compare(layer.To.BlockCount, newest.BlockCount), cmp.Compare(layer.To.Time, newest.Time)) >= 0 {
				newest = layer.To
			}
		}
	}
	return newest
}

// isWorthKeeping reports whether the chain from first does not cost much more than the whole state.
func (c *Catalog) isWorthKeeping(first *Layer) bool {
	return first.ChainBytes <= c.FromEmpty.ChainBytes*5/4+chainSlackBytes
}

// selectRetained thins c.Starts until they fit the disk limit.
func (c *Catalog) selectRetained() (retained []*Layer) {
	stateBytes := c.FromEmpty.ChainBytes
	for ageFactor := uint64(maxAgeFactor); ; ageFactor /= 2 {
		isNeeded := map[*Layer]bool{c.FromEmpty.Next: true, c.spine.Next: true}
		totalBytes := c.FromEmpty.File.Size + c.spine.File.Size
		retained = retained[:0]
		for _, layer := range c.Starts {
			isRecent := (c.Newest.Number-layer.From.Number)>>layer.From.getLevel() < ageFactor
			if isNeeded[layer] || isRecent && c.isWorthKeeping(layer) {
				retained, isNeeded[layer.Next], totalBytes = append(retained, layer), true, totalBytes+layer.File.Size
			}
		}
		if totalBytes <= diskFactor*stateBytes+diskSlackBytes && len(retained) < maxLayerCount || ageFactor == 0 {
			return retained
		}
	}
}

// listLayers returns every retained layer, those that an empty tablet needs first.
func (c *Catalog) listLayers() []*Layer {
	layers := c.FromEmpty.ListChain()
	first := slices.Clone(layers)
	for _, layer := range slices.Backward(c.Starts) {
		if !slices.Contains(first, layer) {
			layers = append(layers, layer)
		}
	}
	if c.spine != c.FromEmpty {
		layers = append(layers, c.spine)
	}
	return layers
}
