package mergelog

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

// SelectExternals maps attributes, indexed like the table of whole, to the externals of a subset of it.
func SelectExternals[T any](whole, subset *pack.Pack, attributes []T) []T {
	selected := make([]T, subset.ExternalCount)
	if subset == whole {
		copy(selected, attributes)
		return selected
	}
	indexes := make(map[block.Hash]int, len(whole.Table))
	for i, hash := range whole.Table {
		indexes[hash] = i
	}
	for i, hash := range subset.Externals() {
		selected[i] = attributes[indexes[hash]]
	}
	return selected
}
