package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// keyLifetime lets other nodes merge a key, and then miss its delete.
const keyLifetime = 3 * time.Second

// createAndDeleteKey writes a new key, which every scan of the contended keys covers, and deletes that version unless arrivals ends first.
// No edit is concurrent with the delete, so the checker's order of versions also holds after a purge: the value must never return.
func (l *load) createAndDeleteKey(ctx, arrivals context.Context, n *node) {
	key := record.ContendedPrefix + "deleted/" + l.generateWriteID()
	saved, err := l.sendWrite(ctx, n, []operation{{key, []byte(`{"open":true}`)}}, writeOptions{})
	if err != nil || !network.Sleep(arrivals, keyLifetime) || !n.isUp.Load() {
		return
	}
	if saved, err = l.sendWrite(ctx, n, []operation{{key: key}}, writeOptions{ifVersion: saved.Version}); err == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.deletes = append(l.deletes, saved)
	}
}

// waitUntilPurged fails unless the stopped load has deleted a key, and n loses the tombstones of all those deletes within convergenceWaitTimeout.
func (l *load) waitUntilPurged(ctx context.Context, n *node) error {
	remaining := l.deletes
	if len(remaining) == 0 {
		return errors.New("the scenario has expects_purges, and no delete of deletes_per_second was acknowledged")
	}
	var readError error
	err := waitUntil(ctx, convergenceWaitTimeout, "every tombstone is purged", func() bool {
		for ; len(remaining) > 0; remaining = remaining[1:] {
			var versions []string
			versions, readError = n.api.listVersions(ctx, remaining[0].key)
			if readError != nil && getStatusCode(readError) != http.StatusNotFound || slices.Contains(versions, remaining[0].Version) {
				return false
			}
		}
		return true
	})
	if err != nil && len(remaining) > 0 {
		return errors.Join(fmt.Errorf("%w: key %q, tombstone %s", err, remaining[0].key, remaining[0].Version), readError)
	}
	return err
}
