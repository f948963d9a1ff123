package transfer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// selectedBlock is block index of a decoded pack.
type selectedBlock struct {
	source *store.LogPack
	index  int
}

// StartFill starts the pack that answers request, while IsSending is false. It reports false if none of the blocks can be read.
func (d *Sender) StartFill(request *wire.Fill) bool {
	var builder pack.Builder
	selected := d.server.selectAncestors(request, min(d.GetSizeLimit(), pack.TargetBytes))
	for _, next := range slices.Backward(selected) {
		builder.AddFrom(next.source.Pack, next.index)
	}
	if builder.Len() == 0 {
		return false
	}
	built, err := builder.Build()
	if err != nil {
		return false
	}
	d.current = d.encodePack(&pack.Shared{Pack: built}, request.Partials)
	d.current.start.IsFill = true
	return true
}

// selectAncestors returns the readable blocks of request and their ancestors that fit in one pack, each before its parents.
func (s *Server) selectAncestors(request *wire.Fill, sizeLimit int) (selected []selectedBlock) {
	// pending has the blocks that a selected one or the request names, the newest last.
	var pending []uint64
	// isExternal has the parents of selected blocks that are not selected. The other pending blocks take no room in the pack.
	isSelected, isExternal := make(map[block.Hash]bool), make(map[block.Hash]bool)
	addPending := func(position uint64, found bool, _ error) {
		if index, isPending := slices.BinarySearchFunc(pending, position, store.ComparePositions); found && !isPending {
			pending = slices.Insert(pending, index, position)
		}
	}
	for _, id := range request.IDs {
		addPending(s.config.Store.FindStoredPosition(id))
	}
	// The builder only measures. In this order it counts each parent as an external, so the real pack fits too.
	var measure pack.Builder
	var source *store.LogPack
	var readable store.Range
	for readCount := 0; len(pending) > 0 && uint64(len(selected)) < max(request.MaxBlocks, 1); {
		position := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if !readable.Contains(position) {
			if readCount++; readCount > maxFillReads && len(selected) > 0 {
				break
			}
			var err error
			if source, readable, err = s.getReader().readPack(position, store.DecodeValues); err != nil {
				readable = store.Range{}
				continue
			}
		}
		index := int(position - source.First)
		hash, parents := source.Hashes()[index], source.Parents(index)
		// A fill may have a parent above its child. The child then goes first, or in the next pack if it must follow a child of its own.
		isOutOfOrder := slices.ContainsFunc(parents, func(parent uint16) bool { return isSelected[source.Table[parent]] })
		targetBytes := sizeLimit - len(isExternal)*pack.ExternalBytes - measure.EstimateMetadataBytes(&source.Blocks[index])
		if isOutOfOrder && isExternal[hash] || !measure.HasRoom(&source.Blocks[index], targetBytes) {
			break
		}
		measure.AddFrom(source.Pack, index)
		insertionIndex := len(selected)
		if isOutOfOrder {
			insertionIndex = 0
		}
		selected, isSelected[hash] = slices.Insert(selected, insertionIndex, selectedBlock{source, index}), true
		delete(isExternal, hash)
		for _, parent := range parents {
			if !isSelected[source.Table[parent]] {
				isExternal[source.Table[parent]] = true
				addPending(s.config.Store.FindParentPosition(source, parent))
			}
		}
	}
	return selected
}

// maxFillReads bounds the time of one reply, and the stored packs that it keeps in memory.
const maxFillReads = 16
