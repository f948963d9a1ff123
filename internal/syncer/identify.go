package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// A CID has no dot, so a replica cannot look it up in its holes. A peer that stores the block supplies the dot.

// identifyBlocks tells the peer the dots of those of refs that it has named by ID alone.
func (s *Session) identifyBlocks(refs []block.Ref) {
	log := s.replica.store
	var identified []block.Ref
	for _, ref := range refs {
		if !ref.Dot.IsLegacy() {
			continue
		}
		position, found, _ := log.FindPosition(ref.ID)
		if !found {
			position, found, _ = log.FindStoredPosition(ref.ID)
		}
		if !found {
			continue
		}
		if link, err := log.ReadLink(position); err == nil {
			identified = append(identified, link.Ref())
		}
	}
	for batch := range slices.Chunk(identified, wire.MaxGapCount) {
		s.queueUnlocked(&wire.Pruned{Refs: batch})
	}
}

// handlePruned runs without Replica.mutex. A verified state has the writes of each block without a dot that a relay stores.
func (s *Session) handlePruned(m *wire.Pruned) error {
	r := s.replica
	coversZeroDot := s.peer.IsRelay && r.store.View().CoversZeroDot() && !r.store.View().MayLackDotlessVersions()
	var ids []block.ID
	for _, ref := range m.Refs {
		if ref.Dot.IsLegacy() && coversZeroDot || r.isInHole(ref) {
			ids = append(ids, ref.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return r.store.MarkPruned(ids)
}
