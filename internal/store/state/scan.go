package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

// A scan reads a pack per value that is not yet in the index. The cost of that is the
// pack's stored size within these bounds, and valueRunCost is that of copying one run of values.
const (
	minPackReadCost, maxPackReadCost = 2 << 10, 64 << 10
	valueRunCost                     = 16 * maxPackReadCost
)

// Scanner iterates in key order over the state of one view. It is not safe for concurrent use.
type Scanner struct {
	db     *DB
	end    uint64
	tables []tableCursor
	state  *index.Iterator
	// stateKey is the user key at the state iterator, or empty at its end.
	stateKey []byte
	// selectedKeys is tables as it was at the start. The first seek sets it.
	selectedKeys []tableCursor

	// values holds the versions below valueEnd that were still live there.
	values *index.Iterator
	// finalValues is the values of exactly this view, which the copier sets when it reaches
	// end. Later runs delete versions that the view shows. DB.mutex guards it.
	finalValues *index.Iterator
	// earlierValues are the values as they were when the view was pinned, and before the installations since the start of the scan.
	// An installation adds one to offeredValues, which DB.mutex guards, if the scan may open values again.
	earlierValues, offeredValues []*index.Iterator
	valuePrefix                  []byte
	valueEnd                     uint64
	// valueKey is the last key that was sought in values, and previousValueKey the one before.
	valueKey, previousValueKey []byte
	// layers has at least the files that the view refers to, except those whose values are in values.
	layers *layerset.Reader
	// valueError is the first failed read of a value. Pebble clears it at the next seek, and may then report each later key as absent.
	valueError error
	// logReadCost counts since this scan last copied values.
	logReadCost int
	cacheReader valuecache.Reader

	key     []byte
	changes keyChanges
	// names is zero in the scanner of a Pin, whose callers apply the names themselves.
	names nameFilter
	// firstMarker is the argument of IncludeMarkers.
	firstMarker uint64
	// generation is DB.generation at the start. skips is nil without a filter.
	generation uint64
	skips      *skipCursor
}

// tableCursor is the unvisited keys of a memtable that the scan selects.
type tableCursor struct {
	table *Memtable
	keys  keyList
	order []uint32
}

// NewScanner starts a scan of the keys that begin with prefix and are greater than startAfter.
func (d *DB) NewScanner(prefix, startAfter []byte) (*Scanner, error) {
	scanner, err := d.openScanner(prefix, startAfter, d.layers.NewReader(), func() (uint64, []*Memtable, *index.Iterator, error) {
		state, err := d.index.NewIterator(keyspace.AppendKeyPrefix(nil, keyspace.State, prefix))
		return d.options.GetVisibleEnd(), []*Memtable{d.active, d.frozen}, state, err
	})
	if err == nil {
		scanner.names = nameFilter{db: d, state: scanner.state}
	}
	return scanner, err
}

// openScanner calls openState under DB.mutex. It takes over layers.
func (d *DB) openScanner(prefix, startAfter []byte, layers *layerset.Reader, openState func() (uint64, []*Memtable, *index.Iterator, error)) (*Scanner, error) {
	scanner := &Scanner{db: d, layers: layers, firstMarker: noMarkers, valuePrefix: keyspace.AppendKeyPrefix(nil, keyspace.Value, prefix)}
	d.mutex.Lock()
	end, tables, state, err := openState()
	scanner.generation = d.generation
	if err == nil {
		scanner.end, scanner.state, scanner.valueEnd = end, state, d.values.end.Load()
		scanner.values, err = d.index.NewIterator(scanner.valuePrefix)
		if err != nil {
			err = errors.Join(err, state.Close())
		} else {
			d.scanners[scanner] = struct{}{}
		}
	}
	d.mutex.Unlock()
	if err != nil {
		layers.Close()
		return nil, err
	}
	for _, table := range tables {
		if table == nil {
			continue
		}
		order, keys := d.sortKeys(&table.state)
		order = order[sort.Search(len(order), func(i int) bool {
			key := keys.getKey(order[i])
			return bytes.Compare(key, prefix) >= 0 && bytes.Compare(key, startAfter) > 0
		}):]
		order = order[:sort.Search(len(order), func(i int) bool { return !bytes.HasPrefix(keys.getKey(order[i]), prefix) })]
		scanner.tables = append(scanner.tables, tableCursor{table, keys, order})
	}
	// 0x01 sorts after the terminator of startAfter, and before every longer key.
	scanner.loadStateKey(state.SeekGE(append(keyspace.AppendKeyPrefix(nil, keyspace.State, startAfter), 1)))
	return scanner, nil
}

func (c *Scanner) loadStateKey(valid bool) {
	c.stateKey = c.stateKey[:0]
	if valid {
		c.stateKey = keyspace.AppendUserKey(c.stateKey, c.state.Key())
	}
}

// Next returns the next key and its live versions, the winner first, or a nil
// key at the end. The results are valid until the next call.
func (c *Scanner) Next() ([]byte, []Entry, error) {
	for {
		if err := c.state.Error(); err != nil {
			return nil, nil, fmt.Errorf("%w: scan the state: %w", mergelog.ErrDamaged, err)
		}
		next := c.stateKey
		for _, cursor := range c.tables {
			if len(cursor.order) > 0 {
				if key := cursor.keys.getKey(cursor.order[0]); len(next) == 0 || bytes.Compare(key, next) < 0 {
					next = key
				}
			}
		}
		if len(next) == 0 {
			return nil, nil, nil
		}
		if c.skipRangeAt(next) {
			continue
		}
		c.key = append(c.key[:0], next...)
		live := c.collectVersions()
		if c.state.Error() != nil {
			continue
		}
		live, err := c.names.apply(c.key, live)
		if err != nil {
			return nil, nil, err
		}
		if c.recordKey(live); len(live) > 0 {
			return c.key, live, nil
		}
	}
}

// IncludeMarkers makes Next also return the markers of purges from log position first on, in the order of their versions.
func (c *Scanner) IncludeMarkers(first uint64) { c.firstMarker = first }

// IncludeNamed makes Next also return the versions that have merged after their names, which no read shows.
func (c *Scanner) IncludeNamed() { c.names.state = nil }

// SkipBelow makes Next continue at key or after it.
func (c *Scanner) SkipBelow(key []byte) {
	for i := range c.tables {
		cursor := &c.tables[i]
		cursor.order = cursor.order[sort.Search(len(cursor.order), func(i int) bool { return bytes.Compare(cursor.keys.getKey(cursor.order[i]), key) >= 0 }):]
	}
	// A seek would clear the error of a failed read.
	if len(c.stateKey) > 0 && bytes.Compare(c.stateKey, key) < 0 && c.state.Error() == nil {
		c.loadStateKey(c.state.SeekGE(keyspace.AppendKeyPrefix(nil, keyspace.State, key)))
	}
}

// collectVersions advances every source past c.key.
func (c *Scanner) collectVersions() []Entry {
	c.changes.added, c.changes.removed = c.changes.added[:0], c.changes.removed[:0]
	for bytes.Equal(c.stateKey, c.key) {
		c.changes.added = append(c.changes.added, DecodeEntry(c.state.Key(), c.state.Value()))
		c.loadStateKey(c.state.Next())
	}
	for i := range c.tables {
		if cursor := &c.tables[i]; len(cursor.order) > 0 && bytes.Equal(cursor.keys.getKey(cursor.order[0]), c.key) {
			c.db.mutex.RLock()
			cursor.table.collectChanges(&c.changes, int(cursor.order[0]), c.end)
			c.db.mutex.RUnlock()
			cursor.order = cursor.order[1:]
		}
	}
	return c.changes.resolve(c.firstMarker)
}

// ReadContent returns the content of a version of the current key, valid until the next call.
// It is fastest in ascending order of key and version.
func (c *Scanner) ReadContent(entry Entry) (Content, error) {
	if entry.Reference == "" {
		return c.readStoredContent(entry)
	}
	return c.db.readLayerContent(c.layers, c.key, entry, c.readStoredContent)
}

// ReadBase returns the value of a base that an edit of key, which the scanner may have passed, has in this view.
func (c *Scanner) ReadBase(key []byte, base layerset.Base) ([]byte, error) {
	defer func(current []byte) { c.key = current }(c.key)
	c.key = key
	content, err := c.readStoredContent(makeBaseEntry(base))
	return content.Value, err
}

func (c *Scanner) readStoredContent(entry Entry) (Content, error) {
	isIndexed := entry.IsInstalled() || entry.Position < c.valueEnd
	if !isIndexed && entry.Position >= c.db.values.end.Load() {
		if content, found := c.readCachedContent(entry.Version); found {
			return content, nil
		}
	}
	if !isIndexed {
		if err := c.advanceValues(entry.Position); err != nil {
			return Content{}, err
		}
	}
	if isIndexed || entry.Position < c.valueEnd {
		if encoded := c.readIndexedValue(entry.Version); len(encoded) > 0 {
			return DecodeContent(encoded), nil
		}
	}
	content, err := c.db.readLoggedContent(c.key, entry)
	// Only copied values are pruned, so the copier has passed the position since advanceValues.
	if errors.Is(err, mergelog.ErrPruned) && !isIndexed && entry.Position >= c.valueEnd && entry.Position < c.db.values.end.Load() {
		return c.readStoredContent(entry)
	}
	if err != nil {
		return Content{}, errors.Join(err, c.valueError)
	}
	return content, nil
}

// readIndexedValue returns nil if the version is absent or unreadable. Pebble keeps the later
// versions of a key in separate blocks, so Iterator.Value can fail after a successful seek.
func (c *Scanner) readIndexedValue(version block.Version) (encoded []byte) {
	if c.seekValue(version) {
		encoded = c.values.Value()
	}
	err := c.values.Error()
	for i := 0; i < len(c.earlierValues) && len(encoded) == 0; i++ {
		values := c.earlierValues[i]
		if values.SeekGE(c.valueKey) && bytes.Equal(values.Key(), c.valueKey) {
			encoded = values.Value()
		}
		err = cmp.Or(err, values.Error())
	}
	if len(encoded) == 0 && c.valueError == nil {
		c.valueError = err
	}
	return encoded
}

// advanceValues reopens the value iterator if more values have been copied.
// Reading the log in key order decompresses a pack per value, so a scan that
// keeps doing so copies values itself, which bounds its cost by one pass over the log.
func (c *Scanner) advanceValues(position uint64) error {
	if position >= c.db.values.end.Load() {
		cost := c.db.estimateReadCost(position)
		// A run that leaves out superseded values reads more of the log.
		if position < c.db.values.bulkStart.Load() && !c.db.IsCopyDue(0) {
			cost /= maxScannedRuns
		}
		c.addLogReadCost(cost)
	}
	if position >= c.db.values.end.Load() {
		return nil
	}
	c.db.mutex.Lock()
	defer c.db.mutex.Unlock()
	values, end := c.finalValues, c.end
	c.finalValues = nil
	if values == nil {
		var err error
		end = c.db.values.end.Load()
		if values, err = c.db.index.NewIterator(c.valuePrefix); err != nil {
			return err
		}
	}
	_ = c.values.Close() // A read error has already sent that read to the log.
	c.values, c.valueEnd = values, end
	c.earlierValues, c.offeredValues = append(c.earlierValues, c.offeredValues...), nil
	return nil
}

func (c *Scanner) addLogReadCost(cost int) {
	if c.logReadCost += cost; c.logReadCost >= valueRunCost {
		c.logReadCost = 0
		_ = c.db.CopyValues() // The log still has the values.
	}
}

// findCopyLimit returns the position at which the next run of values must end: that of the newest view, or of an open scan.
func (d *DB) findCopyLimit(start uint64) uint64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	end := d.options.GetVisibleEnd()
	for scanner := range d.scanners {
		if scanner.end > start {
			end = min(end, scanner.end)
		}
	}
	return end
}

// setValueEnd records a finished run, and hands the values to the scans of the view that it reached.
func (d *DB) setValueEnd(position uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.values.end.Store(position)
	for scanner := range d.scanners {
		if scanner.end == position && scanner.finalValues == nil {
			scanner.finalValues, _ = d.index.NewIterator(scanner.valuePrefix) // Without it, the scan reads the log.
		}
	}
}

// offerValues precedes an installation, which removes values that the open scans show.
func (d *DB) offerValues() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for scanner := range d.scanners {
		if scanner.end > d.values.end.Load() {
			values, err := d.index.NewIterator(scanner.valuePrefix)
			if err != nil {
				return err
			}
			scanner.offeredValues = append(scanner.offeredValues, values)
		}
	}
	return nil
}

// seekValue steps before it seeks: the version is usually next, and a seek visits every level.
func (c *Scanner) seekValue(version block.Version) bool {
	// With dozens of uncompacted runs, a seek costs more than this many steps.
	const maxSteps = 64
	c.previousValueKey, c.valueKey = c.valueKey, keyspace.AppendVersionKey(c.previousValueKey[:0], keyspace.Value, c.key, version)
	isAhead := bytes.Compare(c.valueKey, c.previousValueKey) >= 0
	for stepCount := 0; isAhead && stepCount < maxSteps && c.values.Valid(); stepCount++ {
		if comparison := bytes.Compare(c.values.Key(), c.valueKey); comparison >= 0 {
			return comparison == 0
		}
		c.values.Next()
	}
	return c.values.SeekGE(c.valueKey) && bytes.Equal(c.values.Key(), c.valueKey)
}

// Close releases the view.
func (c *Scanner) Close() error {
	if c.skips != nil {
		c.endRun(1)
	}
	c.db.mutex.Lock()
	delete(c.db.scanners, c)
	c.db.mutex.Unlock()
	c.layers.Close()
	err := c.names.close()
	for _, iterator := range slices.Concat([]*index.Iterator{c.state, c.values, c.finalValues}, c.earlierValues, c.offeredValues) {
		if iterator != nil {
			err = errors.Join(err, iterator.Close())
		}
	}
	return err
}

func (d *DB) estimateReadCost(position uint64) int {
	at, err := d.log.FindLocation(position)
	if err == nil && d.log.GetCached(at) != nil {
		return 0
	}
	return min(max(at.Size, minPackReadCost), maxPackReadCost)
}
