package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

// maxProofHashes limits the memory of a MergeProof. A pack adds about as many hashes as it has tips and external parents.
const maxProofHashes = 1 << 16

// MergeProof finds the unplaced format 1 blocks that a snapshot has merged: those with a live version, and their ancestors.
// Its zero value proves nothing. It leaves out forked blocks, whose descendants a node may show without them.
type MergeProof struct {
	// merged has blocks from which all the others follow within their packs.
	merged map[block.Hash]bool
	// end follows the number of the next pack to read. The order is descending, so that children precede their parents.
	end uint64
}

// ExtendMergeProof adds the next former pack to proof, and reports whether there are more.
func (s *Store) ExtendMergeProof(proof *MergeProof) (more bool, err error) {
	counters := s.getStagingCounters()
	if proof.merged == nil && s.View().LegacyHorizon.End > 0 {
		proof.merged, proof.end = make(map[block.Hash]bool), counters.GetUnplacedEnd()
	}
	if proof.end == 0 || len(proof.merged) >= maxProofHashes {
		return false, nil
	}
	proof.end--
	unplaced, err := s.getStagingReader().ReadUnplaced(counters, proof.end, s.IsStored)
	p := unplaced.Absent
	if p == nil || err != nil {
		return err == nil, err
	}
	if err := p.DecodeKeys(); err != nil {
		return false, err
	}
	isMerged := proof.markAncestors(p, func(index int) bool {
		isLive, lookupError := s.hasLiveVersion(&p.Blocks[index], &p.Hashes()[index])
		if !errors.Is(lookupError, ErrDamaged) { // A damaged key proves nothing.
			err = errors.Join(err, lookupError)
		}
		if isLive {
			proof.merged[p.Hashes()[index]] = true
		}
		return isLive
	})
	for i, hash := range p.Table[:p.ExternalCount] {
		if isMerged[i] {
			proof.merged[hash] = true
		}
	}
	return err == nil, err
}

// markAncestors returns which entries of the table of p are proved to be merged. isLive decides the blocks without another proof.
func (m *MergeProof) markAncestors(p *pack.Pack, isLive func(index int) bool) []bool {
	isMerged := make([]bool, len(p.Table))
	for index, hash := range slices.Backward(p.Hashes()) {
		tableIndex := p.ExternalCount + index
		isMerged[tableIndex] = p.GetBlockLink(index).Dot.IsLegacy() && (isMerged[tableIndex] || m.merged[hash] || isLive(index))
		for _, parent := range p.Parents(index) {
			isMerged[parent] = isMerged[parent] || isMerged[tableIndex]
		}
	}
	return isMerged
}

// ListMerged returns, for each block of p, whether it is proved to be merged.
func (m *MergeProof) ListMerged(p *pack.Pack) []bool {
	return m.markAncestors(p, func(int) bool { return false })[p.ExternalCount:]
}
