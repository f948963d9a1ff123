package fleet

import (
	"context"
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
	if err == nil && network.Sleep(arrivals, keyLifetime) && n.isUp.Load() {
		_, _ = l.sendWrite(ctx, n, []operation{{key: key}}, writeOptions{ifVersion: saved.Version}) // The record has the outcome.
	}
}
