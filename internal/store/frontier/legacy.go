package frontier

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Legacy summarises the merged blocks of format 1, which a context cannot name.
type Legacy struct {
	BlockCount uint64
	// Witness are blocks that include every format 1 block among themselves and their ancestors.
	// A replica that has merged them has all those blocks. The slice is replaced, never modified.
	Witness []block.Ref
}

// applyMerge follows a merge that has led to heads.
func (l *Legacy) applyMerge(merged *mergelog.Pack, heads []Head) {
	previousCount := l.BlockCount
	for _, dot := range merged.Dots[merged.ExternalCount:] {
		if dot.IsLegacy() {
			l.BlockCount++
		}
	}
	// Any replica can look up a witness that has only dots, so the first such heads replace the others.
	needsReplacement := len(l.Witness) > block.MaxParents || slices.ContainsFunc(l.Witness, func(ref block.Ref) bool { return ref.Dot.IsLegacy() })
	if l.BlockCount > previousCount || needsReplacement && len(heads) <= block.MaxParents && !hasLegacyHead(heads) {
		l.Witness = ListRefs(heads)
	}
}

func (l *Legacy) append(buffer []byte) []byte {
	return appendRefs(codec.AppendUints(buffer, l.BlockCount), l.Witness)
}

func readLegacy(reader *codec.Reader) Legacy { return Legacy{reader.Uint(), readRefs(reader)} }

func appendRefs(buffer []byte, refs []block.Ref) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(refs)))
	for _, ref := range refs {
		buffer = ref.Dot.Append(append(buffer, ref.ID[:]...))
	}
	return buffer
}

func readRefs(reader *codec.Reader) []block.Ref {
	refs := make([]block.Ref, reader.Count(reader.Len()))
	for i := range refs {
		reader.Fill(refs[i].ID[:])
		refs[i].Dot = block.ReadDot(reader)
	}
	return refs
}
