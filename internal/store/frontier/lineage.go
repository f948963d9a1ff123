package frontier

import (
	"hash/crc32"
	"math"
)

// Lineage says which replicas have the same state for the same blocks. It is Exact if the state is certainly the merge of
// the merged blocks. A replica draws a new one when it can no longer be sure: it has learned of a fork inside a hole,
// or an operator has forced a state merge. It then adopts the whole state, and the lineage, of a peer with a preferred one.
// The high half is a generation and the low half is random, so all connected replicas end with one lineage.
type Lineage uint64

// Exact is the lineage that is preferred to all others.
const Exact Lineage = 0

const generationShift = 32

// IsPreferredTo reports whether a replica with other must adopt the state of one with l.
func (l Lineage) IsPreferredTo(other Lineage) bool {
	return other != Exact && (l == Exact || l > other)
}

// MakeSuccessor returns a lineage that only Exact, among l and its predecessors, is preferred to.
func (l Lineage) MakeSuccessor(random uint64) Lineage {
	return (l>>generationShift+1)<<generationShift | Lineage(random&math.MaxUint32)
}

// IsInexact reports whether the state may differ from the merge of the merged blocks, in the versions of format 1 or forked blocks.
func (h *History) IsInexact() bool { return h.Lineage != Exact }

// GetOpaquePrefix returns the log prefix whose effect on the state cannot be derived from stored blocks.
func (h *History) GetOpaquePrefix() Prefix {
	if h.InexactPrefix.End >= h.Horizon.End {
		return h.InexactPrefix
	}
	return h.Horizon
}

// SetLineage records that the state after prefix has lineage.
func (h *History) SetLineage(lineage Lineage, prefix Prefix) {
	if h.Lineage, h.InexactPrefix = lineage, prefix; lineage == Exact {
		h.InexactPrefix = Prefix{}
	}
}

// deriveVersion2Lineage gives a lineage to a History of version 2 of the store. That version flagged the merges
// in which it had guessed, and did not record whether a hole had unnamed blocks of a forked writer.
func (f *Frontier) deriveVersion2Lineage(isFlagged bool) {
	if f.hasVersion2History && !f.IsInexact() && (isFlagged || len(f.Forks) > 0 && f.Horizon.End > 0) {
		checksum := crc32.ChecksumIEEE(f.MakeMutation().Value)
		f.SetLineage(Exact.MakeSuccessor(uint64(checksum)), Prefix{End: f.End, Heads: f.Heads})
	}
}
