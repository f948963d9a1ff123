package state

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// Pin keeps the state of one view readable. It copies nothing: it references
// the memtables and index files of that moment.
type Pin struct {
	db     *DB
	end    uint64
	tables []*Memtable
	mutex  sync.Mutex
	// state is nil once the pin is closed. values spares a late scan the log reads for versions superseded since.
	state, values *index.Iterator
}

// NewPin pins the state at log position getEnd(), which must be the visible end. The caller closes the pin before the index.
func (d *DB) NewPin(getEnd func() uint64) (*Pin, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	state, err := d.index.NewIterator([]byte{keyspace.State})
	if err != nil {
		return nil, err
	}
	values, err := d.index.NewIterator([]byte{keyspace.Value})
	if err != nil {
		return nil, errors.Join(err, state.Close())
	}
	return &Pin{db: d, end: getEnd(), tables: []*Memtable{d.active, d.frozen}, state: state, values: values}, nil
}

// NewScanner starts a scan of the pinned keys that are greater than startAfter. It outlives the pin.
func (p *Pin) NewScanner(startAfter []byte) (*Scanner, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == nil {
		return nil, errors.New("the pinned view has been released")
	}
	scanner, err := p.db.openScanner(nil, startAfter, func() (uint64, []*Memtable, *index.Iterator, error) {
		state, err := p.state.Clone(pebble.CloneOptions{})
		return p.end, p.tables, state, err
	})
	if err != nil {
		return nil, err
	}
	scanner.pinnedValues, err = p.values.Clone(pebble.CloneOptions{})
	if err != nil {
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
