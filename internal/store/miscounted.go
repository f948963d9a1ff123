package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/state"
)

// A hole knows most of its blocks only by a count, which may be that of a clone's blocks. A block that arrives has more evidence:
// if it had merged, each of its versions would be live or superseded.

// findMiscounted returns, indexed like the table of p, the blocks that a count covers and that have provably not merged. It is nil if there is none.
// A merged block stands for its ancestors, so a pack of duplicates costs one check for each of its tips. The caller holds commitMutex.
func (s *Store) findMiscounted(p *pack.Pack, classes *classification) (isMiscounted []bool, err error) {
	if len(s.frontier.Holes) == 0 {
		return nil, nil
	}
	hasUnmergedChild := make([]bool, len(p.Table))
	for i := len(p.Table) - 1; i >= p.ExternalCount; i-- {
		index, isMissing := i-p.ExternalCount, s.frontier.Staging.IsMissing(p.Table[i])
		if p.Dots[i].IsLegacy() || p.HasChild[i] && !hasUnmergedChild[i] && !isMissing {
			continue
		}
		count, err := classes.findCount(s, p.Dots[i].Writer)
		if err != nil {
			return nil, err
		}
		evidence := evidenceNone
		if count >= p.Dots[i].Sequence {
			if _, evidence, err = s.findEvidence(p.GetLink(i).Ref(), 0); err != nil {
				return nil, err
			}
		}
		mayBeUnmerged := evidence == evidenceNone
		if evidence == evidenceCount {
			isUnmerged, err := s.lacksWriteOf(p, index)
			if err != nil {
				return nil, err
			}
			if isUnmerged = isUnmerged || isMissing; isUnmerged && isMiscounted == nil {
				isMiscounted = make([]bool, len(p.Table))
			}
			if isUnmerged {
				isMiscounted[i] = true
			}
			mayBeUnmerged = isUnmerged || len(p.Blocks[index].Operations) == 0
		}
		for _, parent := range p.Parents(index) {
			hasUnmergedChild[parent] = hasUnmergedChild[parent] || mayBeUnmerged
		}
	}
	return isMiscounted, nil
}

// lacksWriteOf reports whether block index of p writes a version that is not live, and that no name, floor or purge of this store explains.
func (s *Store) lacksWriteOf(p *pack.Pack, index int) (bool, error) {
	if err := p.DecodeKeys(); err != nil {
		return false, err
	}
	content, hash := &p.Blocks[index], &p.Hashes()[index]
	// A clone's count explains no absent version of this device.
	isCountRefuted, err := s.isUnmergedUnderClone(p.GetBlockLink(index).Ref())
	if err != nil {
		return false, err
	}
	var committed committedKeys
	defer committed.close()
	for i, operation := range content.Operations {
		if operation.Purged {
			continue
		}
		outcome, _, err := s.findCarryOutcome(content, hash, i, nil, &committed)
		isSuperseded := outcome != state.OutcomeAdded
		if !isSuperseded && !isCountRefuted && err == nil {
			isSuperseded, err = s.isAbsentSuperseded(operation.Key, content.GetVersion(i, hash), content.Dot, &committed)
		}
		if !isSuperseded || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// HasRecentNameOf reports whether one of the newest names of key is that of a version of the block id. A name has 4 bytes of that hash.
func (s *Store) HasRecentNameOf(key []byte, id block.ID) (bool, error) {
	pin, err := s.NewPin()
	if err != nil {
		return false, err
	}
	defer pin.Close() //nolint:errcheck // Only the clone of an iterator reads.
	names, err := pin.NewNameReader()
	if err != nil {
		return false, err
	}
	check := MakeName(block.Version{HashPrefix: id.HashPrefix()}).Check
	return slices.ContainsFunc(names.ReadNewest(key).Names, func(name Name) bool { return name.Check == check }), names.Close()
}
