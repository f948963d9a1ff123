package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/state"
)

// Pin keeps the state and the context of View readable.
type Pin struct {
	*state.Pin
	View  *View
	store *Store
}

// NewPin pins the latest commit, and returns once that is durable. The caller closes the pin before the store.
func (s *Store) NewPin() (*Pin, error) {
	if err := s.migrateHorizon(); err != nil {
		return nil, err
	}
	s.LockPositions()
	s.mutex.RLock()
	view := s.latest
	pin, err := s.state.NewPin(view.End)
	s.mutex.RUnlock()
	s.UnlockPositions()
	if err != nil {
		return nil, err
	}
	if err := s.syncThrough(view); err != nil {
		return nil, errors.Join(err, pin.Close())
	}
	return &Pin{pin, view, s}, nil
}

// Contains reports whether a block is part of the pinned history. If ref.RequiresHash holds, it is continuesBlock.
func (p *Pin) Contains(ref block.Ref) (bool, error) {
	if ref.RequiresHash() {
		return p.store.continuesBlock(ref, p.View.End)
	}
	// A format 1 genesis block cannot be looked up behind the legacy horizon.
	if ref.ID == p.View.Genesis.ID() {
		return true, nil
	}
	position, found, err := p.store.findMerged(ref, 0)
	if entry, isShort := parseShortRef(ref); isShort && !found && err == nil {
		position, found, err = p.store.findLastBlock(entry)
	}
	switch {
	case !found || err != nil || position >= p.View.End:
		return false, err
	case position != unknownPosition:
		return true, nil
	case ref.Dot.IsLegacy():
		// A later state merge may have brought the block.
		return p.store.View().LegacyHorizon.End <= p.View.End, nil
	}
	dot, isCovered := p.View.Forks.Resolve(ref.Dot, ref.ID.HashPrefix()), false
	err = p.VisitContext(dot.Writer, func(entry causal.Entry) bool {
		isCovered = entry.Writer == dot.Writer && entry.Covers(dot, ref.ID.HashPrefix())
		return false
	})
	return isCovered, err
}
