package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/layout"
)

// The key spaces of a table: its cursor; sort key → offset of the key in it; key → row.
const cursorKey, sortKeySpace, rowSpace = "a", "b", "c"

// copySuffix names the directory that replaces a table's in an erasure.
const copySuffix = ".new"

var errTable = errors.New("the files of the index have failed")

// cursor says which views a table describes. A key's row holds for every view of timeline that ends
// from first to last, unless a block between those log positions has changed the key. The zero cursor describes none.
type cursor struct{ timeline, first, last uint64 }

func (c cursor) isValid(timeline uint64) bool { return c.first > 0 && c.timeline == timeline }

// row is what a table has about one key. The zero row is that of a key without a value.
type row struct {
	// digest covers the live versions.
	digest uint64
	// members is empty if the value is not a document.
	members string
}

func decodeRow(value []byte) row {
	if len(value) == 0 {
		return row{}
	}
	reader := codec.NewReader(value)
	return row{reader.Uint(), string(reader.Rest())}
}

// rowChange is a row that is only in memory, and the members of the saved one.
type rowChange struct {
	row
	savedMembers string
}

// table stores the rows of one index. One goroutine at a time changes it, and reads its fields without the mutex.
type table struct {
	directory  layout.Directory
	cacheBytes int64
	logger     *slog.Logger
	// hasFailed makes the next update start again with an empty table.
	hasFailed atomic.Bool

	mutex sync.RWMutex
	// db is nil while the table is closed.
	db                  *index.DB
	cursor, savedCursor cursor
	unsaved             map[string]rowChange
	unsavedBytes        int
	// mayHaveOldRows says that the files may contain replaced rows.
	mayHaveOldRows bool
}

func (t *table) openDB(directory layout.Directory) (*index.DB, error) {
	if err := directory.Create(); err != nil {
		return nil, err
	}
	onCorruption := func(error) { t.hasFailed.Store(true) }
	return index.Open(index.Options{FS: directory.FS, Directory: directory.Path, CacheBytes: t.cacheBytes, OnCorruption: onCorruption, Logger: t.logger})
}

// recordFailure returns nil for a nil err.
func (t *table) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	t.hasFailed.Store(true)
	return fmt.Errorf("%w: %w", errTable, err)
}

// open ignores a saved cursor beyond logEnd.
func (t *table) open(logEnd uint64) error {
	db, err := t.openDB(t.directory)
	if err != nil {
		return t.recordFailure(err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	value, err := db.Get([]byte(cursorKey))
	if t.db, t.unsaved, t.mayHaveOldRows = db, make(map[string]rowChange), true; value != nil {
		reader := codec.NewReader(value)
		if t.savedCursor = (cursor{reader.Uint(), reader.Uint(), reader.Uint()}); t.savedCursor.last <= logEnd {
			t.cursor = t.savedCursor
		}
	}
	return t.recordFailure(err)
}

// close discards the unsaved rows.
func (t *table) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.db != nil {
		_ = t.db.Close() // The next open finds any damage.
	}
	t.db, t.cursor, t.savedCursor, t.unsaved, t.unsavedBytes = nil, cursor{}, cursor{}, nil, 0
}

// remove closes the table, and removes its files.
func (t *table) remove() error {
	t.close()
	err := errors.Join(t.directory.RemoveAll(), t.getCopyDirectory().RemoveAll())
	t.hasFailed.Store(err != nil)
	return err
}

func (t *table) getCopyDirectory() layout.Directory {
	return layout.Directory{FS: t.directory.FS, Path: t.directory.Path + copySuffix}
}

func (t *table) findRow(key string) (rowChange, error) {
	if change, found := t.unsaved[key]; found {
		return change, nil
	}
	value, err := t.db.Get([]byte(rowSpace + key))
	saved := decodeRow(value)
	return rowChange{saved, saved.members}, t.recordFailure(err)
}

// setRow takes a result of findRow with a new row. The cursor's last position must cover the view that it was read from.
func (t *table) setRow(key string, change rowChange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous, found := t.unsaved[key]; found {
		t.unsavedBytes += len(change.members) - len(previous.members)
	} else {
		t.unsavedBytes += 2*entryOverheadBytes + len(key) + len(change.members) + len(change.savedMembers)
	}
	t.unsaved[key] = change
}

// getIndexedEnd returns the log position below which the rows have all changes of timeline, or 0 if they are unusable.
func (t *table) getIndexedEnd(timeline uint64) uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if !t.cursor.isValid(timeline) || t.hasFailed.Load() {
		return 0
	}
	return t.cursor.first
}

func (t *table) setCursor(next cursor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cursor = next
}

// save writes the unsaved rows and the cursor atomically. Readers go on meanwhile, since the unsaved rows hide the saved ones.
func (t *table) save() error {
	if len(t.unsaved) == 0 && t.cursor == t.savedCursor {
		return nil
	}
	type mutation struct {
		key   string
		value []byte
	}
	mutations := []mutation{{cursorKey, codec.AppendUints(nil, t.cursor.timeline, t.cursor.first, t.cursor.last)}}
	for key, change := range t.unsaved {
		var value []byte
		if change.digest != 0 {
			value = append(codec.AppendUints(nil, change.digest), change.members...)
		}
		mutations = append(mutations, mutation{rowSpace + key, value})
		if change.members != change.savedMembers && change.savedMembers != "" {
			mutations = append(mutations, mutation{sortKeySpace + change.savedMembers + key, nil})
		}
		if change.members != change.savedMembers && change.members != "" {
			mutations = append(mutations, mutation{sortKeySpace + change.members + key, codec.AppendUints(nil, uint64(len(change.members)))})
		}
	}
	slices.SortFunc(mutations, func(a, b mutation) int { return cmp.Compare(a.key, b.key) })
	run := t.db.NewRun("rows")
	for _, changed := range mutations {
		run.Put([]byte(changed.key), changed.value)
	}
	if err := run.Commit(); err != nil {
		return t.recordFailure(err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.mayHaveOldRows = t.mayHaveOldRows || len(t.unsaved) > 0
	t.savedCursor, t.unsaved, t.unsavedBytes = t.cursor, make(map[string]rowChange), 0
	return nil
}

// rewrite copies the rows into new files, and removes the old ones. A compaction could leave a member in a tombstone or in the catalog.
// After a failure, only remove may follow.
func (t *table) rewrite(ctx context.Context) error {
	if err := t.save(); err != nil || !t.mayHaveOldRows {
		return err
	}
	directory := t.getCopyDirectory()
	if err := directory.RemoveAll(); err != nil {
		return err
	}
	copied, err := t.openDB(directory)
	if err != nil {
		return err
	}
	run := copied.NewRun("copy")
	for _, space := range []string{cursorKey, sortKeySpace, rowSpace} {
		err = errors.Join(err, t.db.Visit([]byte(space), func(key, value []byte) error {
			run.Put(key, value)
			return ctx.Err()
		}))
	}
	if err == nil {
		err = errors.Join(run.Commit(), copied.Sync())
	}
	run.Discard()
	if err = errors.Join(err, copied.Close()); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err, t.db = errors.Join(t.db.Close(), t.directory.RemoveAll()), nil
	if err == nil {
		err = directory.FS.Rename(directory.Path, t.directory.Path)
	}
	if err == nil {
		t.db, err = t.openDB(t.directory)
	}
	t.mayHaveOldRows = false
	return err
}

// readCandidates adds the table's candidates to result, and returns the cursor that holds for them.
func (t *table) readCandidates(result *page) (cursor, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.db == nil || t.cursor == (cursor{}) || t.hasFailed.Load() {
		return cursor{}, nil
	}
	iterator, err := t.db.NewIterator([]byte(sortKeySpace))
	if err != nil {
		return cursor{}, t.recordFailure(err)
	}
	for valid := iterator.SeekGE([]byte(sortKeySpace + result.lower)); valid && string(iterator.Key()[1:]) < result.upper; valid = iterator.Next() {
		saved := candidate{string(iterator.Key()[1:]), int(codec.NewReader(iterator.Value()).Uint())}
		if _, isReplaced := t.unsaved[saved.getKey()]; !isReplaced {
			result.addCandidate(saved)
		}
	}
	var sortKey []byte
	for key, change := range t.unsaved {
		if sortKey = append(append(sortKey[:0], change.members...), key...); change.members != "" && result.lower <= string(sortKey) && string(sortKey) < result.upper {
			result.addCandidate(makeCandidate(change.members, key))
		}
	}
	return t.cursor, t.recordFailure(iterator.Close())
}
