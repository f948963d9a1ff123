package state

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
)

// Pin keeps the state of one view readable. It references
// the memtables and index files of that moment.
type Pin struct {
	// FirstMarker is the position below which markers are void. As in a join, those make no name valid in a digest.
	FirstMarker uint64

	db *DB
	// generation is DB.generation at end.
	end, generation uint64
	digests         digestScan
	tables          []*Memtable
	mutex           sync.Mutex
	// state is nil once the pin is closed. values spares a late scan the log reads for versions superseded since.
	state, values, context, names *index.Iterator
	layers                        *layerset.Reader
	// recentContext has the entries of the memtables, which override those of context, in ascending order.
	recentContext []causal.Entry
}

// NewPin pins the latest commit, which ends at log position end. The caller excludes commits, and closes the pin before the index.
func (d *DB) NewPin(end uint64) (*Pin, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	p := &Pin{db: d, layers: d.layers.NewReader(), end: end, generation: d.generation, tables: []*Memtable{d.active, d.frozen}}
	var stateError, valuesError, contextError, namesError error
	p.state, stateError = d.index.NewIterator([]byte{keyspace.State})
	p.values, valuesError = d.index.NewIterator([]byte{keyspace.Value})
	p.context, contextError = d.index.NewIterator([]byte(causal.Merged))
	p.names, namesError = d.index.NewIterator([]byte{keyspace.Names})
	if err := errors.Join(stateError, valuesError, contextError, namesError); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	for _, table := range p.tables {
		if table != nil {
			p.recentContext = append(p.recentContext, table.context.entries...)
		}
	}
	slices.SortStableFunc(p.recentContext, compareWriters)
	p.recentContext = slices.CompactFunc(p.recentContext, func(a, b causal.Entry) bool { return a.Writer == b.Writer })
	return p, nil
}

func compareWriters(a, b causal.Entry) int { return cmp.Compare(a.Writer, b.Writer) }

var errReleased = errors.New("the pinned view has been released")

func (p *Pin) cloneContext() (*index.Iterator, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == nil {
		return nil, errReleased
	}
	return p.context.Clone(pebble.CloneOptions{})
}

// VisitContext calls visit for the pinned context's entries from writer first on, in ascending order, until it returns false.
func (p *Pin) VisitContext(first block.Writer, visit func(causal.Entry) bool) error {
	iterator, err := p.cloneContext()
	if err != nil {
		return err
	}
	start, _ := slices.BinarySearchFunc(p.recentContext, causal.Entry{Writer: first}, compareWriters)
	recent, valid := p.recentContext[start:], iterator.SeekGE([]byte(causal.Merged.MakeKey(first)))
	// A failed read must not look like the end of the index's entries.
	for (valid || len(recent) > 0) && iterator.Error() == nil {
		var entry causal.Entry
		if valid && (len(recent) == 0 || causal.ParseWriter(iterator.Key()) <= recent[0].Writer) {
			entry = causal.DecodeEntry(causal.ParseWriter(iterator.Key()), iterator.Value())
			valid = iterator.Next()
		}
		if len(recent) > 0 && (entry.Writer == 0 || entry.Writer == recent[0].Writer) {
			entry, recent = recent[0], recent[1:]
		}
		if !visit(entry) {
			break
		}
	}
	return iterator.Close()
}

// NewScanner starts a scan of the pinned keys that are greater than startAfter. It outlives the pin.
func (p *Pin) NewScanner(startAfter []byte) (*Scanner, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == nil {
		return nil, errReleased
	}
	scanner, err := p.db.openScanner(nil, startAfter, p.layers.Clone(), func() (uint64, []*Memtable, *index.Iterator, error) {
		state, err := p.state.Clone(pebble.CloneOptions{})
		return p.end, p.tables, state, err
	})
	if err != nil {
		return nil, err
	}
	values, err := p.values.Clone(pebble.CloneOptions{})
	if err != nil {
		return nil, errors.Join(err, scanner.Close())
	}
	scanner.earlierValues = append(scanner.earlierValues, values)
	return scanner, nil
}

// NewNameReader returns a reader of the pinned names. It outlives the pin.
func (p *Pin) NewNameReader() (*NameReader, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == nil {
		return nil, errReleased
	}
	iterator, err := p.names.Clone(pebble.CloneOptions{})
	if err != nil {
		return nil, err
	}
	return &NameReader{db: p.db, end: p.end, tables: p.tables, iterator: iterator}, nil
}

// Close releases the view. It is idempotent.
func (p *Pin) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.layers.Close()
	var err error
	for _, iterator := range []*index.Iterator{p.state, p.values, p.context, p.names} {
		if iterator != nil {
			err = errors.Join(err, iterator.Close())
		}
	}
	p.state, p.values, p.context, p.names = nil, nil, nil, nil
	return err
}
