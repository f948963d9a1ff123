package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// reissuedSetting is present while the orphan files have local blocks that are reissued, and so are no orphans any more.
const reissuedSetting = "reissued"

func (s *Store) isOwn(content *block.Block) bool {
	return !content.IsJoin() && string(content.Author) == s.options.Author
}

// markOwnBlocks makes this device's blocks in record unreplicated. A repack and the staging area do not keep that mark.
func (s *Store) markOwnBlocks(record *mergelog.Record) {
	var ranges []Range
	for i := range record.Merged.Blocks {
		position := record.Merged.First + uint64(i)
		switch last := len(ranges) - 1; {
		case !s.isOwn(&record.Merged.Blocks[i]):
		case last >= 0 && ranges[last].End == position:
			ranges[last].End++
		default:
			ranges = append(ranges, Range{First: position, End: position + 1})
		}
	}
	if len(ranges) > 0 {
		record.Mutations = append(record.Mutations, frontier.MakeLocalMutation(ranges))
	}
}

// visitOwnOrphans calls visit for each pack of this device's unmerged orphans, decoded.
func (s *Store) visitOwnOrphans(visit func(own *pack.Pack) error) error {
	for cursor := (OrphanCursor{}); ; {
		orphans, err := s.ReadOrphans(&cursor)
		if orphans == nil || err != nil {
			return err
		}
		var lookupError error
		own, err := orphans.Select(func(i int) bool {
			isMerged, err := s.IsMerged(orphans.GetBlockLink(i).Ref())
			lookupError = errors.Join(lookupError, err)
			return !isMerged && s.isOwn(&orphans.Blocks[i]) && len(orphans.Blocks[i].Operations) > 0
		})
		if err = errors.Join(err, lookupError); own != nil && err == nil {
			if err = own.DecodeValues(); err == nil {
				err = visit(own)
			}
		}
		if err != nil {
			return err
		}
	}
}

// ReissueOrphans gives up the missing ancestors of this device's orphans. It repeats their operations as new blocks, empties
// the staging area, and reports the Loss. It does nothing without such orphans, and can be repeated after a failure.
func (s *Store) ReissueOrphans() error {
	s.reissueMutex.Lock()
	defer s.reissueMutex.Unlock()
	loss := Loss{LostCount: 1}
	if err := s.Sync(); err != nil {
		return err
	}
	if err := s.visitOwnOrphans(func(own *pack.Pack) error {
		loss.ReissuedCount += uint64(own.Len())
		return nil
	}); err != nil || loss.ReissuedCount == 0 {
		return err
	}
	if err := s.recordLoss(loss); err != nil {
		return err
	}
	if err := s.visitOwnOrphans(func(own *pack.Pack) error {
		return s.withCommitLock(func() error { return s.reissue(own.Blocks) })
	}); err != nil {
		return err
	}
	s.options.Logger.Error("damage has destroyed a block that no peer in reach has; the later local writes were written again", "reissued", loss.ReissuedCount)
	if err := errors.Join(s.Sync(), s.dropStaging()); err != nil {
		return err
	}
	return errors.Join(s.PutSettings(Setting{reissuedSetting, keyspace.Present}), s.Sync())
}

// reissue commits a local block for each of originals that is not yet repeated. The caller holds commitMutex.
func (s *Store) reissue(originals []block.Block) error {
	group := &writeGroup{store: s, now: s.options.Now()}
	if err := s.chooseWriter(group.now); err != nil {
		return err
	}
	if err := group.joinHeads(); err != nil {
		return err
	}
	group.parents = ListLinks(s.frontier.Heads)
	uncommittedKeys := make(map[string]bool)
	for i := range originals {
		if slices.ContainsFunc(originals[i].Operations, func(operation block.Operation) bool { return uncommittedKeys[string(operation.Key)] }) {
			if err := group.flush(); err != nil {
				return err
			}
			clear(uncommittedKeys)
		}
		content, err := s.makeReissuedBlock(&originals[i])
		if err != nil {
			return err
		}
		if len(content.Operations) == 0 || defect.IsEnabled(defect.NoReissue) {
			continue
		}
		link, err := group.appendBlock(content)
		if err != nil {
			return err
		}
		group.parents = []block.Link{link}
		for _, operation := range content.Operations {
			uncommittedKeys[string(operation.Key)] = true
		}
	}
	return group.flush()
}

// makeReissuedBlock keeps the times of original, and supersedes only the live versions that it had seen: those that it names, and this device's
// earlier ones. So a concurrent edit stays a conflict with the same winner. An operation is omitted if this device has a version that is not older.
func (s *Store) makeReissuedBlock(original *block.Block) (*block.Block, error) {
	content := &block.Block{Time: original.Time, Author: original.Author}
	for i, operation := range original.Operations {
		live, err := s.state.FindLatestVersions(&state.Lookup{Key: operation.Key})
		if err != nil {
			return nil, err
		}
		time, named, isRepeated := original.GetVersion(i, &block.Hash{}).Time, operation.Supersedes, false
		operation.Supersedes = nil
		for _, entry := range slices.Backward(live) {
			written, err := s.ReadContent(operation.Key, entry)
			if err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
			isOwn := string(written.Author) == s.options.Author
			if isOwn && entry.Version.Time >= time {
				isRepeated = true
			} else if isOwn || slices.Contains(named, entry.Version) {
				operation.Supersedes = append(operation.Supersedes, entry.Version)
			}
		}
		if !isRepeated {
			content.Operations = append(content.Operations, operation)
		}
	}
	return content, nil
}

// DropStaged removes all staged blocks, unplaced blocks and orphans, and returns the number of the first two. It first reissues this device's orphans.
func (s *Store) DropStaged() (droppedCount uint64, err error) {
	droppedCount = s.View().StagedCount
	if err := s.ReissueOrphans(); err != nil {
		return 0, err
	}
	if err := s.RemoveOrphans(); err != nil {
		return 0, err
	}
	if err := s.dropStaging(); err != nil {
		return 0, err
	}
	unplacedCount, err := s.dropUnplaced()
	return droppedCount + unplacedCount, errors.Join(err, s.Sync())
}

// dropStaging is the restaging that follows a state merge, without the ingestion. After a crash, the remaining packs are staged again.
func (s *Store) dropStaging() error {
	return s.withCommitLock(func() error {
		err := s.commit(&mergelog.Record{Mutations: s.frontier.Staging.ListRestagingMutations()}, nil)
		for err == nil && s.frontier.Staging.IsRestaging() {
			record := &mergelog.Record{}
			change := s.frontier.Staging.StartChange(record)
			if _, err = change.TakeOldPack(s.getStagingReader()); err == nil {
				change.Finish()
				err = s.commit(record, nil)
			}
		}
		return err
	})
}
