// Package layersync catches a tablet up with a relay's state layers. See docs/layers.md.
//
// A relay answers a fetch with an offer: consecutive layers, and the blocks up to the first of them. The Client downloads the files
// from any relay, merges them into the store while they arrive, and fetches the values whose edits have no base here.
// Its decisions are those of machine, which does no I/O. Nothing here uses the network or a clock.
package layersync

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/wire"
)

// Layer names the file of a layer, and that of its value model. Model is zero for the untrained one.
type Layer struct{ File, Model files.Ref }

// Plan is consecutive layers, the oldest first.
type Plan []Layer

// ReadOffer returns the plan of offer.
func ReadOffer(offer *wire.LayerOffer) (plan Plan) {
	convert := func(ref wire.FileRef) files.Ref { return files.Ref{ID: ref.ID, Size: int64(ref.Size)} }
	for _, layer := range offer.Layers {
		plan = append(plan, Layer{convert(layer.File), convert(layer.Model)})
	}
	return plan
}

// MakeOffer reverses ReadOffer.
func (p Plan) MakeOffer(absentTips []block.ID) *wire.LayerOffer {
	convert := func(ref files.Ref) wire.FileRef { return wire.FileRef{ID: ref.ID, Size: uint64(ref.Size)} }
	offer := &wire.LayerOffer{AbsentTips: absentTips}
	for _, layer := range p {
		offer.Layers = append(offer.Layers, wire.OfferedLayer{File: convert(layer.File), Model: convert(layer.Model)})
	}
	return offer
}

// listModels returns the distinct trained models of p, the oldest first.
func (p Plan) listModels() (models []files.Ref) {
	for _, layer := range p {
		if layer.Model != (files.Ref{}) && !slices.Contains(models, layer.Model) {
			models = append(models, layer.Model)
		}
	}
	return models
}

func (p Plan) hasFile(ref files.Ref) bool {
	return slices.ContainsFunc(p, func(layer Layer) bool { return layer.File == ref })
}

// mayReplace reports whether p wastes little of the savedBytes of earlier, whose files have arrived at the same pace.
// Layers that expire faster than they arrive would otherwise start again for ever, while blocks and key ranges keep their progress.
func (p Plan) mayReplace(earlier Plan, savedBytes int64) bool {
	const maxWastedShare = 1.0 / 16
	var size, earlierSize, lostSize float64
	for _, layer := range p {
		size += float64(layer.File.Size)
	}
	for _, layer := range earlier {
		if earlierSize += float64(layer.File.Size); !p.hasFile(layer.File) {
			lostSize += float64(layer.File.Size)
		}
	}
	return lostSize == 0 || float64(savedBytes)*lostSize/earlierSize <= size*maxWastedShare
}
