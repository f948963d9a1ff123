package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/staging"
	"github.com/norvane/dagkv/internal/store/state"
)

// dropStaging empties the staging area. The result of selectOwnWrites becomes unplaced, so the sweep ingests it again.
// The caller holds commitMutex.
func (s *Store) dropStaging() error {
	return s.dropStagingExcept(s.selectOwnWrites)
}

// dropStagingExcept is the restaging that follows a state merge, without the ingestion. After
// a crash, the remaining packs are staged again. selectKept may be nil. The caller holds commitMutex.
func (s *Store) dropStagingExcept(selectKept staging.BlockSelector) error {
	defer s.background.requestMaintenance()
	err := s.commit(&mergelog.Record{Mutations: s.frontier.Staging.ListRestagingMutations()}, nil)
	for err == nil && s.frontier.Staging.IsRestaging() {
		record := &mergelog.Record{}
		change := s.frontier.Staging.StartChange(record)
		var p *pack.Pack
		if p, err = change.TakeOldPack(s.getStagingReader()); p != nil && err == nil && selectKept != nil {
			if p, err = selectKept(p); p != nil {
				change.KeepUnplaced(p)
			}
		}
		if err == nil {
			change.Finish()
			err = s.commit(record, nil)
		}
	}
	return err
}

type dropCounts struct{ totalCount, keptCount uint64 }

// makeCountingSelector returns selectOwnWrites, and adds the blocks of its arguments and results to counts.
func (s *Store) makeCountingSelector(counts *dropCounts) staging.BlockSelector {
	return func(p *pack.Pack) (*pack.Pack, error) {
		kept, err := s.selectOwnWrites(p)
		if counts.totalCount += uint64(p.Len()); kept != nil {
			counts.keptCount += uint64(kept.Len())
		}
		return kept, err
	}
}

// selectOwnWrites returns the blocks of p with a write of this device that it has neither reissued nor replaced, or nil.
// A wiped or restored device receives such blocks from a peer, so no orphan file has them, and that peer may be gone.
func (s *Store) selectOwnWrites(p *pack.Pack) (*pack.Pack, error) {
	if err := p.DecodeKeys(); err != nil {
		return nil, err
	}
	var lookupError error
	own, err := p.Select(func(i int) bool {
		if !s.isOwn(&p.Blocks[i]) || s.isGivenUp(s.frontier.Replication.Outbox, p.GetBlockLink(i).Dot, &lookupError) {
			return false
		}
		for index, operation := range p.Blocks[i].Operations {
			isReplaced, err := s.hasOwnVersion(operation.Key, p.Blocks[i].GetVersion(index, &block.Hash{}).Time)
			if lookupError = errors.Join(lookupError, err); !isReplaced && !operation.Purged {
				return true
			}
		}
		return false
	})
	return own, errors.Join(err, lookupError)
}

// hasOwnVersion reports whether key has a live version by this device with a time of at least minTime.
func (s *Store) hasOwnVersion(key []byte, minTime uint64) (bool, error) {
	live, err := s.state.FindLatestVersions(&state.Lookup{Key: key})
	if err != nil {
		return false, err
	}
	for _, entry := range live {
		if entry.Version.Time < minTime {
			continue
		}
		if content, err := s.ReadContent(key, entry); err == nil && string(content.Author) == s.options.Author {
			return true, nil
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return false, err
		}
	}
	return false, nil
}
