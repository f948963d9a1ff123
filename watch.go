package dagkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/norvane/dagkv/internal/store"
)

// watchCursor is a position in the merge log. The log is this replica's own order,
// so a cursor also names the timeline, which a restore or a wipe replaces.
type watchCursor struct {
	timeline, position uint64
	// operation is the index of the next operation in the block at position.
	operation int
}

const (
	watchCursorFormat = "%x-%d-%d"
	// maxReadingWatchers bounds the decoded packs, of up to 8 MiB each, that watchers read at once.
	maxReadingWatchers = 2
)

func (c watchCursor) String() string {
	return fmt.Sprintf(watchCursorFormat, c.timeline, c.position, c.operation)
}

// Watch yields the current winner of each key that changes after Watch returns,
// or after options.Cursor. It never yields an older version of a key after a
// newer one, and quick changes to one key may coalesce. A slow consumer delays
// nothing else. The sequence ends with an error when ctx ends or the node closes.
func (n *Node) Watch(ctx context.Context, options WatchOptions) (iter.Seq2[Event, error], error) {
	var start watchCursor
	var run *replicaRun
	if err := n.useData(ctx, func() (err error) {
		run = n.replicaRun
		start, err = n.resolveCursor(options.Cursor)
		return err
	}); err != nil {
		return nil, err
	}
	if options.OnStart != nil {
		options.OnStart(start.String())
	}
	return func(yield func(Event, error) bool) {
		w := &watcher{node: n, run: run, prefix: []byte(options.Prefix), cursor: start}
		for {
			event, err := w.waitForEvent(ctx)
			if !yield(event, err) || err != nil {
				return
			}
		}
	}, nil
}

func (n *Node) resolveCursor(text string) (watchCursor, error) {
	present := watchCursor{timeline: n.replica.Timeline(), position: n.store.View().End}
	if text == "" {
		return present, nil
	}
	var cursor watchCursor
	_, err := fmt.Sscanf(text, watchCursorFormat, &cursor.timeline, &cursor.position, &cursor.operation)
	if err != nil || cursor.String() != text || cursor.operation < 0 {
		return cursor, fmt.Errorf("%w: %.64q is not a watch cursor", ErrInvalid, text)
	}
	if cursor.timeline != present.timeline || cursor.position > present.position || cursor.position < n.store.View().Horizon.End {
		return cursor, fmt.Errorf("%w: it is from another replica, or from before a restore, a snapshot or a prune", ErrCursorExpired)
	}
	return cursor, nil
}

// watcher reads the merge log as a list of changed keys.
type watcher struct {
	node   *Node
	run    *replicaRun
	prefix []byte
	cursor watchCursor
	// source is the pack that was last read. An idle watcher holds none.
	source *store.LogPack
}

func (w *watcher) waitForEvent(ctx context.Context) (event Event, err error) {
	for event.Key == "" && err == nil {
		if view := w.run.store.View(); w.cursor.position >= view.End {
			w.source = nil
			err = w.run.waitFor(ctx, view.Superseded())
		} else {
			err = w.node.useData(ctx, func() (err error) {
				event, err = w.readEvent(view.End)
				return err
			})
		}
	}
	return event, err
}

// readEvent advances through the pack at the cursor, up to position end. It returns the zero Event if it finds none there.
func (w *watcher) readEvent(end uint64) (Event, error) {
	w.node.watchSlots <- struct{}{}
	defer func() { <-w.node.watchSlots }()
	w.node.store.LockPositions()
	defer w.node.store.UnlockPositions()
	if w.cursor.timeline != w.node.replica.Timeline() || w.cursor.position < w.node.store.View().Horizon.End {
		return Event{}, ErrCursorExpired
	}
	source, err := w.loadPack()
	if err != nil {
		return Event{}, err
	}
	for end = min(end, source.Range().End); w.cursor.position < end; w.cursor.position, w.cursor.operation = w.cursor.position+1, 0 {
		for operations := source.Blocks[w.cursor.position-source.First].Operations; w.cursor.operation < len(operations); {
			key := operations[w.cursor.operation].Key
			w.cursor.operation++
			if !bytes.HasPrefix(key, w.prefix) {
				continue
			}
			if record, err := w.readWinner(key); record.Key != "" || err != nil {
				return Event{record, w.cursor.String()}, err
			}
		}
	}
	return Event{}, nil
}

// loadPack returns the pack at the cursor.
func (w *watcher) loadPack() (*store.LogPack, error) {
	if w.source != nil && w.source.Range().Contains(w.cursor.position) {
		return w.source, nil
	}
	source, err := w.node.store.ReadPack(w.cursor.position, store.DepthSharedIfLarge)
	if errors.Is(err, store.ErrPruned) {
		err = ErrCursorExpired
	}
	w.source = source
	return source, err
}

// readWinner returns the zero Record for a winner that is later in the log, which is reported when the cursor reaches it.
func (w *watcher) readWinner(key []byte) (record Record, err error) {
	err = w.node.readVersions(key, func(live []store.Entry) (err error) {
		if record = (Record{}); live[0].Position <= w.cursor.position {
			record, err = makeRecord(key, live, func(entry store.Entry) (store.Content, error) { return w.readContent(key, entry) })
		}
		return err
	})
	return record, err
}

// readContent prefers the current pack, which has the values of the next events too.
func (w *watcher) readContent(key []byte, entry store.Entry) (store.Content, error) {
	if content, found := store.FindContent(w.source, entry); found {
		return content, nil
	}
	return w.node.store.ReadContent(key, entry)
}
