package query

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/norvane/dagkv/internal/store"
)

// sweepPageKeys bounds the keys for which a sweep pins one view.
const sweepPageKeys = 16 << 10

// Index is one declared index.
type Index struct {
	definition Definition
	set        *Set
	table      table
	// The other fields need Set.mutex.
	rows *rowReader
	// sweep is nil while the index follows the log.
	sweep *sweep
	// hasReportedFailure lasts until a sweep has ended.
	hasReportedFailure bool
}

// sweep compares each key's live versions with its row. It builds an index, and also repairs one after whatever the log does not have:
// a snapshot, a prune, a restore or a rebuild. It reads only the documents that differ.
type sweep struct {
	// cursor becomes that of the table at the end.
	cursor  cursor
	lastKey []byte
}

// update does one step, and reports whether there is more.
func (x *Index) update(ctx context.Context) (more bool, err error) {
	source := &x.set.config.Source
	if err := x.prepareTable(); err != nil {
		return false, err
	}
	timeline := source.GetTimeline()
	if x.table.cursor.isValid(timeline) && x.table.cursor.first >= source.Store.View().End {
		return false, nil
	}
	scanner, err := source.Store.NewScanner([]byte(x.definition.Prefix), nil)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	if source.GetTimeline() != timeline {
		return true, nil
	}
	if x.table.cursor.isValid(timeline) {
		if keys, next, err := source.listChangedKeys(x.definition.Prefix, x.table.cursor.first, scanner.GetEnd(), math.MaxUint64); err == nil {
			return next < scanner.GetEnd(), x.updateKeys(ctx, scanner, keys, next)
		}
	}
	if x.sweep == nil || x.sweep.cursor.timeline != timeline {
		x.sweep = &sweep{cursor: cursor{timeline: timeline, first: scanner.GetEnd()}}
		x.table.setCursor(cursor{})
	}
	return scanner.GetEnd() > 0, x.sweepPage(ctx, scanner)
}

// prepareTable opens the table, and saves it if that is due.
func (x *Index) prepareTable() error {
	t := &x.table
	if t.hasFailed.Load() {
		if !x.hasReportedFailure {
			t.logger.Warn("the files of a declared index are damaged or cannot be written; rebuilding it")
		}
		x.hasReportedFailure = true
		if err := x.remove(); err != nil {
			return err
		}
	}
	if t.db == nil {
		if err := x.set.checkSpace(0); err != nil {
			return err
		}
		return t.open(x.set.config.Store.View().End)
	}
	if x.isFull() || t.cursor.first >= t.savedCursor.first+maxUnsavedBlocks || t.cursor.first > 0 && t.savedCursor.first == 0 {
		return x.save()
	}
	return nil
}

func (x *Index) isFull() bool { return x.table.unsavedBytes >= x.set.maxUnsavedBytes }

func (x *Index) save() error {
	if err := x.set.checkSpace(int64(x.table.unsavedBytes)); err != nil {
		return err
	}
	return x.table.save()
}

func (x *Index) remove() error {
	x.sweep = nil
	return x.table.remove()
}

// updateKeys takes the keys that have changed from the cursor up to log position next.
func (x *Index) updateKeys(ctx context.Context, scanner *store.Scanner, keys []string, next uint64) error {
	current := x.table.cursor
	current.last = scanner.GetEnd()
	x.table.setCursor(current)
	for _, key := range keys {
		live, err := scanner.ReadKey([]byte(key))
		if err != nil {
			return err
		}
		change, err := x.table.findRow(key)
		if err == nil {
			err = x.updateRow(ctx, scanner, key, live, change)
		}
		if err == nil && x.isFull() {
			err = x.save()
		}
		if err != nil {
			return err
		}
	}
	current.first = next
	x.table.setCursor(current)
	return nil
}

func (x *Index) updateRow(ctx context.Context, scanner *store.Scanner, key string, live []store.Entry, change rowChange) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	if computeDigest(live) != change.digest {
		if change.row, _, err = x.rows.readRow(scanner, live); err != nil {
			return fmt.Errorf("read key %.64q: %w", key, err)
		}
		x.table.setRow(key, change)
	}
	return nil
}

// sweepPage joins the keys after the sweep's last one with their saved rows.
func (x *Index) sweepPage(ctx context.Context, scanner *store.Scanner) (err error) {
	if len(x.sweep.lastKey) == 0 {
		// Later pages have unsaved rows only for the keys that they have passed.
		if err := x.save(); err != nil {
			return err
		}
	}
	saved, err := x.table.db.NewIterator([]byte(rowSpace))
	if err != nil {
		return x.table.recordFailure(err)
	}
	defer func() { err = errors.Join(err, x.table.recordFailure(saved.Close())) }()
	start := append(bytes.Clone(x.sweep.lastKey), 0)
	if err := scanner.MoveTo(start); err != nil {
		return err
	}
	x.sweep.cursor.last = scanner.GetEnd()
	saved.SeekGE(append([]byte(rowSpace), start...))
	key, live, err := scanner.Next()
	for keyCount := 0; err == nil && saved.Error() == nil && keyCount < sweepPageKeys && !x.isFull(); keyCount++ {
		if key == nil && !saved.Valid() {
			x.table.setCursor(x.sweep.cursor)
			x.sweep, x.hasReportedFailure = nil, false
			return nil
		}
		current, currentLive, change := string(key), live, rowChange{}
		if saved.Valid() && (key == nil || string(saved.Key()[1:]) <= current) {
			if current = string(saved.Key()[1:]); current != string(key) {
				currentLive = nil
			}
			change.row = decodeRow(saved.Value())
			change.savedMembers = change.members
			saved.Next()
		}
		if err := x.updateRow(ctx, scanner, current, currentLive, change); err != nil {
			return err
		}
		if x.sweep.lastKey = append(x.sweep.lastKey[:0], current...); currentLive != nil {
			key, live, err = scanner.Next()
		}
	}
	return err
}
