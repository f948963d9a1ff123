package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

// MarkLiveOrphans marks as merged this device's format 1 orphans that a hole may hide and that have a live version, which names its block by hash.
// ReissueOrphans then takes the device's earlier orphans for their ancestors, and does not repeat the superseded ones.
func (s *Store) MarkLiveOrphans() error {
	if s.View().LegacyHorizon.End == 0 {
		return nil
	}
	var latestTime uint64
	return s.visitOwnOrphans(func(own *pack.Pack) error {
		var ids []block.ID
		for i := range own.Len() {
			link, content := own.GetBlockLink(i), &own.Blocks[i]
			// A block that is older than an earlier orphan may be a late one of a former disk, which does not descend from that.
			if !link.Dot.IsLegacy() || content.IsJoin() || content.Time < latestTime {
				continue
			}
			latestTime = content.Time
			if isLive, err := s.hasLiveVersion(content, &link.Hash); err != nil {
				return err
			} else if isLive {
				ids = append(ids, link.Hash.ID())
			}
		}
		return s.MarkPruned(ids)
	})
}

func (s *Store) hasLiveVersion(content *block.Block, hash *block.Hash) (bool, error) {
	for i, operation := range content.Operations {
		live, err := s.FindVersions(operation.Key)
		if err != nil || slices.ContainsFunc(live, func(entry Entry) bool { return entry.Version == content.GetVersion(i, hash) }) {
			return err == nil, err
		}
	}
	return false, nil
}
