package dagkv

import (
	"context"
	"slices"

	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/store/state"
	"github.com/norvane/dagkv/internal/syncer"
)

// HasHoleAnswer reports whether a connected peer has answered if it has the state that a rebuild would discard.
func (n *Node) HasHoleAnswer() bool {
	return slices.ContainsFunc(n.gate.GetRun().Replica.Status(0).Peers, func(peer syncer.PeerStatus) bool { return peer.HasHoleAnswer })
}

// WaitForDeclinedRebuild returns nil once waitUntilRebuildable has checked the current peers and waits again.
func (n *Node) WaitForDeclinedRebuild(ctx context.Context) error {
	for range 2 { // The channel is unbuffered, so a complete check lies between two sends.
		select {
		case n.endedSessions <- syncer.PeerStatus{}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// AcquireWatchSlots takes every slot in which watchers read packs.
func (n *Node) AcquireWatchSlots() (release func()) {
	for range n.gate.ReadBudget.WatcherCount {
		<-n.gate.ReadBudget.WatchSlots
	}
	return func() {
		for range n.gate.ReadBudget.WatcherCount {
			n.gate.ReadBudget.WatchSlots <- nil
		}
	}
}

// AcquireScanMemory takes all memory of open scans except freeBytes. hasWaiter is closed once a scan waits for it.
func (n *Node) AcquireScanMemory(freeBytes int64) (hasWaiter <-chan struct{}, release func()) {
	pool, revoked := n.gate.ReadBudget.Iterators, make(chan struct{})
	client := &budget.Client{Revoke: func() { close(revoked) }}
	client.BlockedCount.Store(1)
	free := pool.TryAcquire(freeBytes, new(budget.Client))
	defer free.Release()
	lease := pool.TryAcquire(freeBytes, client)
	for sizeBytes := freeBytes; lease.Resize(sizeBytes); {
		sizeBytes += freeBytes
	}
	return revoked, lease.Release
}

// ReserveVersions delays later writes by 1 ms for each element of keys, as writes in progress do.
func (n *Node) ReserveVersions(keys []string) (release func()) {
	_, release = n.table.ReserveVersions(keys)
	return release
}

// CountCurrentIndexes returns how many declared indexes describe the newest view.
func (n *Node) CountCurrentIndexes() int { return n.gate.GetRun().Indexes.CountCurrent() }

// RemoveWinner removes the greatest version of key as a scan does a named one. That adds no block.
func RemoveWinner(n *Node, key string) error {
	live, err := n.gate.Store.FindVersions([]byte(key))
	if err != nil {
		return err
	}
	return n.gate.Store.RemoveNamedVersions([]state.KeyVersion{{Key: []byte(key), Version: live[0].Version}})
}

// AddStatementWithoutApplying is AddStatement without the wait for the datasets, as for a statement from a peer.
func (n *Node) AddStatementWithoutApplying(data []byte) error { return n.overlay.AddStatements(data) }
