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
	// state is nil once the pin is closed.
	state *index.Iterator
}

// NewPin pins the newest view. The caller closes the pin before the store.
func (s *Store) NewPin() (*Pin, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	state, err := s.index.NewIterator([]byte{prefixState})
	return &Pin{View: s.View(), store: s, tables: []*memtable{s.active, s.frozen}, state: state}, err
}

// NewScanner starts a scan of the pinned keys that are greater than startAfter. It outlives the pin.
func (p *Pin) NewScanner(startAfter []byte) (*Scanner, error) {
	return p.store.openScanner(nil, startAfter, func() (*View, []*memtable, *index.Iterator, error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.state == nil {
			return nil, nil, nil, errors.New("the pinned view has been released")
		}
		state, err := p.state.Clone(pebble.CloneOptions{})
		return p.View, p.tables, state, err
	})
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
	return state.Close()
}
