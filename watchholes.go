package dagkv

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// A page of a hole examines at most holePageKeyCount keys, and ends once the changed ones take holePageBytes.
const holePageKeyCount, holePageBytes = 16 << 10, 8 << 10

// holePage has the next keys that a hole has changed.
type holePage struct {
	keys []string
	// lastKey is the last examined key. isLast says that no key follows it.
	lastKey string
	isLast  bool
}

// readHoleEvent is readEvent for a cursor in hole. The log has no blocks there, so it lists the keys whose live versions came with
// that hole or the adjacent ones. A version that has been superseded since needs no event, because its successor comes later.
func (w *watcher) readHoleEvent(view *store.View, hole store.Hole) (event Event, err error) {
	cursor, page := &w.cursor, &w.holePage
	if cursor.holeEnd == 0 {
		for cursor.holeEnd = hole.End; view.IsInHole(cursor.holeEnd); {
			next, _ := view.FindNextHole(cursor.holeEnd)
			cursor.holeEnd = next.End
		}
	}
	if len(page.keys) == 0 && !page.isLast {
		if *page, err = w.readHolePage(hole.Stamp); err != nil {
			return Event{}, err
		}
	}
	for len(page.keys) > 0 {
		cursor.holeKey, page.keys = page.keys[0], page.keys[1:]
		if event.Record, err = w.readHoleWinner([]byte(cursor.holeKey), hole.Stamp); event.Key != "" || err != nil {
			return event, err
		}
	}
	if cursor.holeKey = page.lastKey; page.isLast {
		// An event has added the purges of these holes, but there may have been none.
		cursor.purges.addHole(view, hole)
		cursor.position, cursor.operation, cursor.holeEnd, cursor.holeKey, *page = cursor.holeEnd, 0, 0, "", holePage{}
	}
	return Event{}, nil
}

// isFromHole reports whether entry came with the holes at the cursor, the first of which has stamp.
func (w *watcher) isFromHole(entry store.Entry, stamp uint64) bool {
	return entry.Position < w.cursor.holeEnd && (entry.Position >= w.cursor.position || entry.IsInstalled() && entry.Position >= stamp)
}

// readHolePage also lists the keys that were purged since stamp, since the purge may have removed a tombstone of the hole.
func (w *watcher) readHolePage(stamp uint64) (page holePage, err error) {
	scanner, err := w.node.store.NewScanner(w.prefix, []byte(w.cursor.holeKey))
	if err != nil {
		return holePage{}, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	// This view is not older than the scanner.
	if scanner.IncludeMarkers(stamp); w.node.isCursorExpired(w.cursor, w.node.store.View()) {
		return holePage{}, ErrCursorExpired
	}
	for keyCount, byteCount := 1, 0; ; keyCount++ {
		key, entries, err := scanner.Next()
		if page.isLast = key == nil; page.isLast || err != nil {
			return page, err
		}
		if slices.ContainsFunc(entries, func(entry store.Entry) bool { return entry.Purged || w.isFromHole(entry, stamp) }) {
			page.keys, byteCount = append(page.keys, string(key)), byteCount+len(key)
		}
		if keyCount == holePageKeyCount || byteCount >= holePageBytes {
			page.lastKey = string(key)
			return page, nil
		}
	}
}

// readHoleWinner takes a key of a holePage. A purged key gives a delete without a version, which checkPurges adds.
func (w *watcher) readHoleWinner(key []byte, stamp uint64) (Record, error) {
	isFromHole := func(entry store.Entry) bool { return w.isFromHole(entry, stamp) }
	record, err := w.readRecord(key, nil, "", func(live []store.Entry, includesLosers bool) bool {
		// A key without such a version has a marker, whose purge may have uncovered the winner.
		return live[0].Position < w.cursor.holeEnd && (includesLosers || isFromHole(live[0]) || !slices.ContainsFunc(live, isFromHole))
	})
	if errors.Is(err, ErrNotFound) {
		return Record{Key: string(key), Deleted: true}, nil
	}
	return record, err
}
