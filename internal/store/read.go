package store

import (
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// LockPositions postpones the switch to a snapshot, which replaces the index before the view and renumbers
// the log. A read of several steps holds it, without nesting it or waiting for commitMutex.
func (s *Store) LockPositions() { s.switchMutex.RLock() }

// UnlockPositions ends LockPositions.
func (s *Store) UnlockPositions() { s.switchMutex.RUnlock() }

// FindVersions returns the live versions of key in the newest view, the winner first.
func (s *Store) FindVersions(key []byte) ([]Entry, error) { return s.state.FindVersions(key) }

// ReadContent returns the author and value of a version of key.
func (s *Store) ReadContent(key []byte, entry Entry) (Content, error) {
	return s.state.ReadContent(key, entry)
}

// NewScanner starts a scan of the keys that begin with prefix and are greater than startAfter.
func (s *Store) NewScanner(prefix, startAfter []byte) (*Scanner, error) {
	s.LockPositions()
	defer s.UnlockPositions()
	return s.state.NewScanner(prefix, startAfter)
}

// Pin keeps the state of View readable.
type Pin struct {
	*state.Pin
	View *View
}

// NewPin pins the newest view. The caller closes the pin before the store.
func (s *Store) NewPin() (*Pin, error) {
	var view *View
	pin, err := s.state.NewPin(func() uint64 {
		view = s.View()
		return view.End
	})
	if err != nil {
		return nil, err
	}
	return &Pin{pin, view}, nil
}

// ReadPack returns the pack of the merge log that contains position. The caller
// may decode it further, and must not modify it.
func (s *Store) ReadPack(position uint64, level mergelog.DecodeLevel) (*LogPack, error) {
	return s.log.ReadPack(position, level)
}

// ReadHash returns the hash of the block at position.
func (s *Store) ReadHash(position uint64) (block.Hash, error) {
	if hash, found := s.state.FindRecentHash(position); found {
		return hash, nil
	}
	for _, head := range s.View().Horizon.Heads {
		if head.Position == position {
			return head.Hash, nil
		}
	}
	source, err := s.ReadPack(position, mergelog.DecodeLinks)
	if err != nil {
		return block.Hash{}, err
	}
	return source.Hashes()[position-source.First], nil
}

// ReadPrefixHeads returns the heads of a prefix of the log that ends near
// position, as log positions. The end is 0 if none is recorded there.
func (s *Store) ReadPrefixHeads(position uint64) (end uint64, heads []uint64, err error) {
	value, err := s.state.GetLatest(frontier.MakePrefixHeadsKey(position))
	if value == nil || err != nil {
		return 0, nil, err
	}
	return frontier.DecodePrefixHeads(value)
}

func (s *Store) findLocation(position uint64) (mergelog.Location, error) {
	if end := s.View().Horizon.End; position < end {
		return mergelog.Location{}, fmt.Errorf("%w: log position %d is below %d", ErrPruned, position, end)
	}
	return s.state.FindLocation(position)
}

// FindPackRange returns the log positions of the pack that contains position.
func (s *Store) FindPackRange(position uint64) (Range, error) {
	at, err := s.findLocation(position)
	return at.Positions, err
}

// FindCachedPack is FindPackRange, and also returns the decoded pack if it is in the cache.
func (s *Store) FindCachedPack(position uint64) (*LogPack, Range, error) {
	at, err := s.findLocation(position)
	if err != nil {
		return nil, Range{}, err
	}
	return s.log.GetCached(at), at.Positions, nil
}
