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
	buffer = codec.AppendUints(buffer, l.BlockCount, uint64(len(l.Witness)))
	for _, ref := range l.Witness {
		buffer = ref.Dot.Append(append(buffer, ref.ID[:]...))
	}
	return buffer
}

func readLegacy(reader *codec.Reader) Legacy {
	l := Legacy{reader.Uint(), make([]block.Ref, reader.Count(reader.Len()))}
	for i := range l.Witness {
		reader.Fill(l.Witness[i].ID[:])
		l.Witness[i].Dot = block.ReadDot(reader)
	}
	return l
}
