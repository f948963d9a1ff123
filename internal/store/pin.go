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
	pin.FirstMarker = view.Purges.CollectedEnd
	return &Pin{pin, view, s}, nil
}

// Contains reports whether a block is part of the pinned history. A hole covers the zero dot, unless its hash is known and later.
// For a result of MakeVersionRef it is false only if no later view has the block either.
func (p *Pin) Contains(ref block.Ref) (bool, error) {
	if isVersionRef(ref) {
		return p.store.hasVersionBlock(ref)
	}
	position, found, err := p.store.findCovered(ref)
	switch {
	case err != nil || !found || position >= p.View.End:
		return false, err
	case position != unknownPosition || ref.Dot.IsLegacy():
		return true, nil
	}
	isCovered := false
	err = p.VisitContext(ref.Dot.Writer, func(entry causal.Entry) bool {
		isCovered = entry.Writer == ref.Dot.Writer && entry.Covers(ref.Dot)
		return false
	})
	return isCovered, err
}

// keyReader reads the entries and the names of one view.
type keyReader struct {
	view    *View
	scanner *Scanner
	names   *NameReader
}

// newKeyReader starts at the first key after startAfter, in the latest commit.
func (s *Store) newKeyReader(startAfter []byte) (*keyReader, error) {
	pin, err := s.NewPin()
	if err != nil {
		return nil, err
	}
	defer pin.Close() //nolint:errcheck // Only the clones of its iterators read.
	reader := &keyReader{view: pin.View}
	if reader.scanner, err = pin.NewScanner(startAfter); err != nil {
		return nil, err
	}
	if reader.names, err = pin.NewNameReader(); err != nil {
		return nil, errors.Join(err, reader.scanner.Close())
	}
	return reader, nil
}

func (r *keyReader) close() error { return errors.Join(r.scanner.Close(), r.names.Close()) }
