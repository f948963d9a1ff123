package keywatch

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/store"
)

// A page of a hole examines at most holePageKeyCount keys, and ends once the changed ones take holePageBytes.
const holePageKeyCount, holePageBytes = 16 << 10, 8 << 10

// holePage has the next keys that a hole has changed.
type holePage struct {
	keys []holeKey
	// lastKey is the last examined key. isLast says that no key follows it.
	lastKey string
	isLast  bool
}

type holeKey struct {
	key string
	// hasMarker says that a purge may have removed the winner of key.
	hasMarker bool
	// mayHaveTombstone is false if key has only markers that came with the first hole.
	mayHaveTombstone bool
}

// findAdjacentHoles returns the first hole that ends after position, extended by those that follow it without a stored block.
// Its Stamp is the least of theirs, since the hole of a lost block can lie between the Stamp and the First of a snapshot's.
func findAdjacentHoles(view *store.View, position uint64) (holes store.Hole, found bool) {
	for holes, found = view.FindNextHole(position); found && view.IsInHole(holes.End); {
		next, _ := view.FindNextHole(holes.End)
		holes.End, holes.Stamp = next.End, min(holes.Stamp, next.Stamp)
	}
	return holes, found
}

// readHoleEvent is readEvent for a cursor in hole, a result of findAdjacentHoles. The log has no blocks there, so it lists the keys whose
// live versions came with that hole. A version that has been superseded since needs no event, because its successor comes later.
func (w *watcher) readHoleEvent(view *store.View, hole store.Hole) (event api.Event, err error) {
	cursor, page := &w.cursor, &w.holePage
	if cursor.holeEnd == 0 {
		cursor.holeEnd = hole.End
	}
	if len(page.keys) == 0 && !page.isLast {
		if *page, err = w.readHolePage(hole.Stamp); err != nil {
			return api.Event{}, err
		}
	}
	for len(page.keys) > 0 {
		changed := page.keys[0]
		cursor.holeKey, page.keys = changed.key, page.keys[1:]
		if event.Record, err = w.readHoleWinner(changed, hole.Stamp); event.Key != "" || err != nil {
			return event, err
		}
	}
	if cursor.holeKey = page.lastKey; page.isLast {
		// An event has added the purges of these holes, but there may have been none.
		cursor.purges.addHole(view, hole)
		cursor.position, cursor.operation, cursor.holeEnd, cursor.holeKey, *page = cursor.holeEnd, 0, 0, "", holePage{}
	}
	return api.Event{}, nil
}

// isFromHole reports whether entry came with the holes at the cursor, the first of which has stamp.
func (w *watcher) isFromHole(entry store.Entry, stamp uint64) bool {
	return entry.Position < w.cursor.holeEnd && (entry.Position >= w.cursor.position || entry.IsInstalled() && entry.Position >= stamp)
}

// readHolePage also lists the keys that were purged since stamp, since the purge may have removed a tombstone of the hole.
func (w *watcher) readHolePage(stamp uint64) (page holePage, err error) {
	scanner, err := w.table.Store.NewScanner(w.prefix, []byte(w.cursor.holeKey))
	if err != nil {
		return holePage{}, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	// This view is not older than the scanner.
	if scanner.IncludeMarkers(stamp); isCursorExpired(w.table.Run, w.cursor, w.table.Store.View()) {
		return holePage{}, api.ErrCursorExpired
	}
	for keyCount, byteCount := 1, 0; ; keyCount++ {
		key, entries, err := scanner.Next()
		if page.isLast = key == nil; page.isLast || err != nil {
			return page, err
		}
		hasMarker := slices.ContainsFunc(entries, func(entry store.Entry) bool { return entry.Purged })
		if hasMarker || slices.ContainsFunc(entries, func(entry store.Entry) bool { return w.isFromHole(entry, stamp) }) {
			mayHaveTombstone := slices.ContainsFunc(entries, func(entry store.Entry) bool { return !entry.Purged || !entry.IsInstalled() || entry.Position > stamp })
			page.keys, byteCount = append(page.keys, holeKey{string(key), hasMarker, mayHaveTombstone}), byteCount+len(key)
		}
		if keyCount == holePageKeyCount || byteCount >= holePageBytes {
			page.lastKey = string(key)
			return page, nil
		}
	}
}

// readHoleWinner takes a key of a holePage. A marker does not name its tombstone, so a purged key can have no event.
// One that the first hole has purged needs none: the installation has voided every cursor unless that key had no value.
func (w *watcher) readHoleWinner(changed holeKey, stamp uint64) (api.Record, error) {
	record, err := w.readRecord([]byte(changed.key), nil, func(live []store.Entry, includesLosers bool) bool {
		// A purge since the page was read is later in the log, and reports the winner that it uncovers.
		return live[0].Position < w.cursor.holeEnd && (includesLosers || changed.hasMarker || w.isFromHole(live[0], stamp))
	})
	switch {
	case !errors.Is(err, api.ErrNotFound):
		return record, err
	case changed.mayHaveTombstone:
		return api.Record{}, errWatchPurged
	}
	return api.Record{}, nil
}
