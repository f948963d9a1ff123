package fleet

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

const watchRetryInterval = 50 * time.Millisecond

// watcher is a client that scans once and then applies watch events, resuming by cursor across restarts.
type watcher struct {
	mutex  sync.Mutex
	mirror map[string]record.Entry
}

func (w *watcher) applyEntries(isReset bool, entries ...record.Entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isReset {
		w.mirror = map[string]record.Entry{}
	}
	for _, entry := range entries {
		if entry.Version > w.mirror[entry.Key].Version {
			w.mirror[entry.Key] = entry
		}
	}
}

// matchesScan reports whether the watcher has caught up with a scan of its prefix.
func (w *watcher) matchesScan(entries []record.Entry) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	presentCount := 0
	for _, entry := range w.mirror {
		if entry.WriteID != "" {
			presentCount++
		}
	}
	for _, entry := range entries {
		if w.mirror[entry.Key] != entry {
			return false
		}
	}
	return w.mirror != nil && presentCount == len(entries)
}

func (n *node) getWatchPrefix() string {
	if n.Group.Observer {
		return record.AuditPrefix
	}
	return record.TracePrefix
}

func (n *node) watchChanges(ctx context.Context) {
	for cursor := ""; network.Sleep(ctx, watchRetryInterval); {
		if !n.isReady.Load() {
			continue
		}
		start := record.Now()
		err := n.api.watch(ctx, n.getWatchPrefix(), cursor, func() error {
			if cursor != "" {
				return nil
			}
			entries, err := n.scan(ctx, record.KindWatchStart, n.getWatchPrefix())
			if err == nil {
				n.watcher.applyEntries(true, entries...)
			}
			return err
		}, func(entry record.Entry, nextCursor string) {
			n.appendEvent(record.Event{Kind: record.KindWatch, Entries: []record.Entry{entry}})
			n.watcher.applyEntries(false, entry)
			cursor = nextCursor
		})
		if getStatusCode(err) == http.StatusGone {
			cursor = ""
			_, _ = n.sampleStatus(ctx, true) // The checker looks for the cause in this sample, or else in the next.
			n.appendEvent(record.Event{Kind: record.KindWatchExpired})
		} else if getStatusCode(err) != 0 { // A stream also ends when its cursor expires.
			n.checkResponse(ctx, start, err)
		}
	}
}
