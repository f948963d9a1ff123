// Package keywatch reports the keys whose value changes on this replica.
package keywatch

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"time"
	"weak"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/memorylimit"
	"github.com/norvane/dagkv/internal/store"
)

// watchProgressInterval is the least time between two calls of WatchOptions.OnProgress.
const watchProgressInterval = time.Second

// Start implements dagkv.Node.Watch.
func Start(ctx context.Context, table *keyvalue.Table, expired *ExpiredCursors, options api.WatchOptions) (iter.Seq2[api.Event, error], error) {
	var start watchCursor
	var run *instance.Run
	if err := table.UseData(ctx, func() (err error) {
		run = table.Run
		if start, err = resolveCursor(table, options.Cursor); err != nil || options.Cursor == "" {
			return err
		}
		return checkFirstEvent(table, start, options)
	}); err != nil {
		return nil, err
	}
	if options.Cursor != "" && expired.hasCursor(run, start, options.Prefix) {
		return nil, errWatchPurged
	}
	if options.OnStart != nil {
		options.OnStart(start.String())
	}
	return func(yield func(api.Event, error) bool) {
		w := &watcher{table: table, run: run, options: options, prefix: []byte(options.Prefix), cursor: start, reported: start}
		w.progressTime = time.Now().Add(watchProgressInterval)
		for {
			eventCursor := w.cursor
			event, err := w.waitForEvent(ctx)
			if errors.Is(err, errWatchPurged) {
				expired.addCursor(run, eventCursor, options.Prefix)
			}
			if !yield(event, err) || err != nil {
				return
			}
		}
	}, nil
}

// checkFirstEvent returns ErrDamaged if a watch from start would end with it at once.
// An HTTP client learns the cause of a failed stream only from the refusal of its last cursor.
func checkFirstEvent(table *keyvalue.Table, start watchCursor, options api.WatchOptions) error {
	end := table.Store.View().End
	if start.position >= end {
		return nil
	}
	probe := &watcher{table: table, options: options, prefix: []byte(options.Prefix), cursor: start}
	if _, err := probe.readEvent(end); errors.Is(err, api.ErrDamaged) {
		return err
	}
	return nil
}

// watcher reads the merge log as a list of changed keys.
type watcher struct {
	table   *keyvalue.Table
	run     *instance.Run
	options api.WatchOptions
	prefix  []byte
	// reported is the last cursor that the consumer got.
	cursor, reported watchCursor
	// progressTime is when OnProgress may be called next.
	progressTime time.Time
	// source is the pack that was last read. It is weak so that a stalled consumer retains none. sourceRange outlives it.
	source      weak.Pointer[store.LogPack]
	sourceRange store.Range
	// purgeSearchEnd is the position up to which cursor.purges is complete, if that is beyond the cursor.
	purgeSearchEnd uint64
	turn           slotTurn
	// lastMergeKey and lastMergeVersion are those of the last merged document that was read.
	lastMergeKey     string
	lastMergeVersion api.Version
	holePage         holePage
}

func (w *watcher) waitForEvent(ctx context.Context) (event api.Event, err error) {
	for event.Key == "" && err == nil {
		if w.hasUnreportedProgress() && !time.Now().Before(w.progressTime) {
			w.reportProgress()
		}
		if view := w.run.Store.View(); w.cursor.position >= view.End && w.cursor.timeline == w.run.GetWatchTimeline(view) {
			err = w.waitForView(ctx, view)
		} else {
			before := w.cursor
			err = w.table.UseData(ctx, func() (err error) {
				event, err = w.readEvent(view.End)
				return err
			})
			if err == nil && event.Key != "" {
				event, err = w.checkPurges(ctx, event.Record)
			}
			if errors.Is(err, errWatchPurged) {
				w.cursor.position = voidPosition // An HTTP client learns the cause only from the refusal of its last cursor.
			} else if err != nil {
				w.cursor = before // It may have passed the operation that failed.
			}
		}
	}
	if err != nil && w.hasUnreportedProgress() {
		w.reportProgress()
	}
	w.reported = w.cursor
	return event, err
}

func (w *watcher) hasUnreportedProgress() bool {
	return w.options.OnProgress != nil && w.cursor != w.reported
}

func (w *watcher) reportProgress() {
	w.reported, w.progressTime = w.cursor, time.Now().Add(watchProgressInterval)
	w.options.OnProgress(w.cursor.String())
}

// waitForView returns once view is superseded, or a progress report is due.
func (w *watcher) waitForView(ctx context.Context, view *store.View) error {
	if !w.hasUnreportedProgress() {
		return w.run.WaitFor(ctx, view.Superseded())
	}
	waitContext, cancel := context.WithDeadline(ctx, w.progressTime)
	defer cancel()
	err := w.run.WaitFor(waitContext, view.Superseded())
	if errors.Is(err, context.DeadlineExceeded) {
		return ctx.Err()
	}
	return err
}

// readEvent advances through the pack or the hole at the cursor, up to position end. It returns the zero Event if it finds none there.
// checkPurges adds the cursor.
func (w *watcher) readEvent(end uint64) (api.Event, error) {
	source := w.turn.acquireSlot(w.table.ReadBudget.WatchSlots)
	defer func() {
		w.turn.releaseSlot(w.table.ReadBudget.WatchSlots, source, w.sourceRange.Contains(w.cursor.position))
	}()
	view := w.table.Store.View()
	if isCursorExpired(w.table.Run, w.cursor, view) {
		return api.Event{}, api.ErrCursorExpired
	}
	if hole, _ := findAdjacentHoles(view, w.cursor.position); hole.Contains(w.cursor.position) {
		return w.readHoleEvent(view, hole)
	}
	w.cursor.holeEnd, w.cursor.holeKey = 0, "" // Only a client's own text has them here.
	source, err := w.loadPack()
	if err != nil {
		return api.Event{}, err
	}
	for end = min(end, source.Range().End); w.cursor.position < end; w.cursor.position, w.cursor.operation = w.cursor.position+1, 0 {
		for operations := source.Blocks[w.cursor.position-source.First].Operations; w.cursor.operation < len(operations); {
			index := w.cursor.operation
			w.cursor.operation++
			if !bytes.HasPrefix(operations[index].Key, w.prefix) {
				continue
			}
			w.cursor.purges.addOperation(&operations[index], w.cursor.position)
			if record, err := w.readWinner(source, index); record.Key != "" || err != nil {
				return api.Event{Record: record}, err
			}
		}
	}
	return api.Event{}, nil
}

// loadPack returns the pack at the cursor.
func (w *watcher) loadPack() (*store.LogPack, error) {
	depth := store.DecodeSharedIfLarge
	if w.sourceRange.Contains(w.cursor.position) {
		if source := w.source.Value(); source != nil {
			return source, nil
		}
		depth = store.DecodeValues // The collector has freed it, so use the shared cache this time.
		defer w.turn.start(time.Now())
	}
	source, err := w.table.Store.ReadPack(w.cursor.position, depth)
	if errors.Is(err, store.ErrPruned) {
		err = api.ErrCursorExpired
	}
	if err != nil {
		return nil, err
	}
	memorylimit.PaceAllocation(source.RawSize())
	w.source, w.sourceRange = weak.Make(source), source.Range()
	return source, nil
}

// readWinner returns the zero Record unless the block at the cursor is to be reported for the key of its operation index.
func (w *watcher) readWinner(source *store.LogPack, index int) (api.Record, error) {
	content, hash := &source.Blocks[w.cursor.position-source.First], &source.Hashes()[w.cursor.position-source.First]
	operation, version := &content.Operations[index], api.Version(content.GetVersion(index, hash).String())
	record, err := w.readRecord(operation.Key, source, func(live []store.Entry, includesLosers bool) bool {
		return w.isReported(operation, live, includesLosers)
	})
	if !errors.Is(err, api.ErrNotFound) {
		return record, err
	}
	// The key was purged before the cursor reached its tombstone.
	if operation.Deleted && !operation.Purged {
		return api.Record{Key: string(operation.Key), Version: version, Deleted: true}, nil
	}
	return api.Record{}, nil
}

// readRecord returns the winner of key if isReported accepts its live versions, or its merged document if that accepts them with
// the losers. Otherwise it returns the zero Record. source is the pack at the cursor, if any.
func (w *watcher) readRecord(key []byte, source *store.LogPack, isReported func(live []store.Entry, includesLosers bool) bool) (record api.Record, err error) {
	w.table.Store.LockPositions()
	defer w.table.Store.UnlockPositions()
	if isCursorExpired(w.table.Run, w.cursor, w.table.Store.View()) {
		return api.Record{}, api.ErrCursorExpired
	}
	err = w.table.ReadVersions(key, func(live []store.Entry) (err error) {
		record = api.Record{}
		isChanged := isReported(live, w.options.Conflicts)
		if !isChanged && (w.options.Raw || !isReported(live, true) || source != nil && w.isMergeRedundant(key, live)) {
			return nil
		}
		readContent := func(entry store.Entry) (store.Content, error) {
			// The current pack has the values of the next events too.
			if source != nil {
				if content, found := store.FindContent(source, entry); found {
					return content, nil
				}
			}
			return w.table.Store.ReadContent(key, entry)
		}
		isMerged := false
		if record, err = keyvalue.MakeRawRecord(key, live, readContent); err == nil && !w.options.Raw && document.MayHaveStamps(record.Value) {
			// The watch slot bounds these merges.
			isMerged, err = keyvalue.MergeRecord(&record, new(document.Document), live, readContent)
		}
		if isMerged {
			w.lastMergeKey, w.lastMergeVersion = record.Key, record.Version
		} else if !isChanged {
			record = api.Record{} // A version that loses changes only a document.
		}
		return err
	})
	return record, err
}

// isMergeRedundant reports whether a losing version at the cursor needs no event. A merge shows all of live, so only the last
// of them in the log reports it. Otherwise a backlog of concurrent patches would merge all of them once for each.
func (w *watcher) isMergeRedundant(key []byte, live []store.Entry) bool {
	return slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Position > w.cursor.position }) ||
		string(key) == w.lastMergeKey && api.CombineVersions(keyvalue.ListVersions(live)) == w.lastMergeVersion
}

// isReported relies on a version being greater than all that it supersedes, so that a winner changes only
// to a version that is merged at that moment. One that is later in the log is reported when the cursor reaches it.
// The exception is a purge, which uncovers an edit that had lost to its tombstones.
func (w *watcher) isReported(operation *block.Operation, live []store.Entry, includesLosers bool) bool {
	if operation.Purged {
		isUncovered := live[0].Version.Compare(operation.Supersedes[len(operation.Supersedes)-1]) < 0
		return live[0].Position < w.cursor.position && (isUncovered || includesLosers)
	}
	isAtCursor := func(entry store.Entry) bool { return entry.Position == w.cursor.position }
	return isAtCursor(live[0]) || includesLosers && live[0].Position < w.cursor.position && slices.ContainsFunc(live, isAtCursor)
}
