package keywatch

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
)

var errWatchPurged = fmt.Errorf("%w: a purge may have removed a tombstone that is later than the last value of its key", api.ErrCursorExpired)

// maxExpiredCursors exceeds the number of watches that a relay serves.
const maxExpiredCursors = 1 << 14

// ExpiredCursors has the last start or event cursors of the watches that have ended with errWatchPurged. Nothing in such a cursor shows
// its expiry, and an HTTP stream ends without a cause, so its client would resume forever. A forgotten cursor costs one more such stream.
type ExpiredCursors struct {
	mutex  sync.Mutex
	hashes map[[sha256.Size]byte]bool
}

func hashCursor(run *instance.Run, cursor watchCursor, prefix string) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%d %s %s", run.ID, cursor, prefix))
}

func (s *ExpiredCursors) addCursor(run *instance.Run, cursor watchCursor, prefix string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hashes == nil || len(s.hashes) >= maxExpiredCursors {
		s.hashes = make(map[[sha256.Size]byte]bool)
	}
	s.hashes[hashCursor(run, cursor, prefix)] = true
}

func (s *ExpiredCursors) hasCursor(run *instance.Run, cursor watchCursor, prefix string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hashes[hashCursor(run, cursor, prefix)]
}

// watchPurges summarizes the purges of watched keys since the start of a watch. It is part of the cursor, and zero without any.
type watchPurges struct {
	firstPosition uint64
	// maxTime is the time of the greatest tombstone.
	maxTime uint64
}

// addOperation ignores an operation that is not a purge.
func (p *watchPurges) addOperation(operation *block.Operation, position uint64) {
	if operation.Purged {
		p.firstPosition, p.maxTime = min(cmp.Or(p.firstPosition, position), position), max(p.maxTime, instance.GetMaxTombstoneTime(operation))
	}
}

// addHole takes any purge since the start of hole for one of a watched key, with the greatest tombstone of all purges.
func (p *watchPurges) addHole(view *store.View, hole store.Hole) {
	if instance.HasPurgeFrom(view, hole.First) {
		p.firstPosition, p.maxTime = min(cmp.Or(p.firstPosition, hole.First), hole.First), max(p.maxTime, max(view.Purges.Claims.GetTimeLimit(), 1)-1)
	}
}

// checkPurges keeps the versions of each key ascending. A purge is the only way for a winner to decrease: it uncovers an edit that its
// tombstones had not seen. The consumer would keep the tombstone, so the cursor expires. A lesser tombstone gives way to the purged one.
func (w *watcher) checkPurges(ctx context.Context, record api.Record) (api.Event, error) {
	if err := w.searchLaterPurges(ctx); err != nil {
		return api.Event{}, err
	}
	event := api.Event{Record: record, Cursor: w.cursor.String()}
	isLater := func(version block.Version) bool { return api.Version(version.String()) > event.Version }
	isTimeLater := func(time uint64) bool { return isLater(block.Version{Time: time, HashPrefix: math.MaxUint64}) }
	purges := w.cursor.purges
	if purges == (watchPurges{}) || !isTimeLater(purges.maxTime) {
		return event, nil
	}
	tombstones, err := w.table.ListPurgedTombstones(ctx, w.run, []byte(event.Key), func(purge instance.PurgeBlock) bool {
		return store.ComparePositions(purge.Position, purges.firstPosition) >= 0 && isTimeLater(purge.MaxTime)
	})
	switch isPurged, hasUnstoredPurge := slices.ContainsFunc(tombstones, isLater), purges.firstPosition < w.run.Store.View().Horizon.End; {
	case err != nil:
		return api.Event{}, err
	case isPurged && event.Deleted && !hasUnstoredPurge: // An unstored purge may have removed a tombstone that is later than any of tombstones.
		event.Version = api.Version(slices.MaxFunc(tombstones, block.Version.Compare).String())
	case isPurged || hasUnstoredPurge:
		return api.Event{}, errWatchPurged
	}
	return event, nil
}

// searchLaterPurges adds the purges that the cursor has not reached, since an event shows the state after them.
func (w *watcher) searchLaterPurges(ctx context.Context) (err error) {
	end := w.run.Store.View().Purges.MergedEnd
	for w.purgeSearchEnd = max(w.purgeSearchEnd, w.cursor.position); w.purgeSearchEnd < end && err == nil; {
		err = errors.Join(ctx.Err(), w.table.UseRun(w.run, w.searchNextPack))
	}
	return err
}

func (w *watcher) searchNextPack() error {
	view := w.run.Store.View()
	if hole, _ := view.FindNextHole(w.purgeSearchEnd); hole.Contains(w.purgeSearchEnd) && hole.First > 0 {
		w.cursor.purges.addHole(view, hole)
		w.purgeSearchEnd = hole.End
		return nil
	}
	slot := w.turn.acquireSlot(w.table.ReadBudget.WatchSlots)
	defer w.turn.releaseSlot(w.table.ReadBudget.WatchSlots, slot, false)
	source, err := w.run.Store.ReadPack(w.purgeSearchEnd, store.DecodeSharedIfLarge)
	if errors.Is(err, store.ErrPruned) {
		return api.ErrCursorExpired
	} else if err != nil {
		return err
	}
	for ; w.purgeSearchEnd < source.Range().End; w.purgeSearchEnd++ {
		operations := source.Blocks[w.purgeSearchEnd-source.First].Operations
		for i := range operations {
			if bytes.HasPrefix(operations[i].Key, w.prefix) {
				w.cursor.purges.addOperation(&operations[i], w.purgeSearchEnd)
			}
		}
	}
	return nil
}
