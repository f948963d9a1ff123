package store

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/norvane/dagkv/internal/index"
)

// Pin keeps the state of one view readable. It copies nothing: it holds on to
// the memtables and index files of that moment.
type Pin struct {
	View *View

	store  *Store
	tables []*memtable
	mutex  sync.Mutex
	// state is nil once the pin is closed. values spares a late scan the log reads for versions superseded since.
	state, values *index.Iterator
}

// NewPin pins the newest view. The caller closes the pin before the store.
func (s *Store) NewPin() (*Pin, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	state, err := s.index.NewIterator([]byte{prefixState})
	if err != nil {
		return nil, err
	}
	values, err := s.index.NewIterator([]byte{prefixValue})
	if err != nil {
		return nil, errors.Join(err, state.Close())
	}
	return &Pin{View: s.View(), store: s, tables: []*memtable{s.active, s.frozen}, state: state, values: values}, nil
}

// NewScanner starts a scan of the pinned keys that are greater than startAfter. It outlives the pin.
func (p *Pin) NewScanner(startAfter []byte) (*Scanner, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == nil {
		return nil, errors.New("the pinned view has been released")
	}
	scanner, err := p.store.openScanner(nil, startAfter, func() (*View, []*memtable, *index.Iterator, error) {
		state, err := p.state.Clone(pebble.CloneOptions{})
		return p.View, p.tables, state, err
	})
	if err != nil {
		return nil, err
	}
	if scanner.pinnedValues, err = p.values.Clone(pebble.CloneOptions{}); err != nil {
		return nil, errors.Join(err, scanner.Close())
	}
	return scanner, nil
}

// Close releases the view. It is idempotent.
func (p *Pin) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == nil {
		return nil
	}
	state := p.state
	p.state = nil
	return errors.Join(state.Close(), p.values.Close())
}
