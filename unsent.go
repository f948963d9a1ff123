package dagkv

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

const (
	// relayQueryInterval spaces the rounds of trackRelayCopies, and relayQueryTimeout ends one, so that none outlasts its route.
	relayQueryInterval, relayQueryTimeout = 2 * time.Second, 10 * time.Second
	// maxCountedPacks limits the disk reads of CountUnreplicatedOperations.
	maxCountedPacks = 2000
)

// countUnconfirmedBlocks returns how many local blocks no relay is known to have.
func (run *replicaRun) countUnconfirmedBlocks(replication *store.Replication) uint64 {
	count := replication.UnrelayedCount
	if relayed := run.relayedDot.Load(); relayed != nil {
		count = min(count, replication.LastNumber-min(replication.LastNumber, run.store.GetJournal().FindNumber(*relayed)))
	}
	return max(count, replication.UnreplicatedCount)
}

// trackRelayCopies sets run.relayedDot on a tablet that reaches its relay through other tablets, since only a connected relay confirms writes unasked.
func (n *Node) trackRelayCopies(run *replicaRun) {
	for {
		select {
		case <-time.After(relayQueryInterval):
		case <-run.running.Done():
			return
		}
		view := run.store.View()
		replication := &view.Replication
		if run.countUnconfirmedBlocks(replication) == 0 {
			_ = run.waitFor(run.running, view.Superseded()) // The next round ends with the run.
			continue
		}
		if !run.replica.HasIndirectRelayRoute() {
			continue
		}
		last := replication.Last
		ctx, cancel := context.WithTimeout(run.running, relayQueryTimeout)
		cancelQuery := run.replica.AwaitBlock(last, func() {
			run.relayedDot.Store(&last.Dot)
			cancel()
		})
		<-ctx.Done()
		cancelQuery()
		cancel()
	}
}

// CountUnreplicatedOperations returns how many puts, deletes and patches the blocks of Status.UnreplicatedBlocks have.
// It reads a limited number of them. If isExact is false, it has counted each other one as a single operation.
func (n *Node) CountUnreplicatedOperations(ctx context.Context) (operationCount uint64, isExact bool, err error) {
	err = n.useStore(func() error {
		view := n.store.View()
		unreadCount, packCount := view.Replication.UnreplicatedCount, 0
		for _, positions := range view.Replication.Unreplicated {
			for position := max(positions.First, view.GetPrunedEnd()); position < positions.End && packCount < maxCountedPacks; packCount++ {
				source, err := n.store.ReadPack(position, mergelog.DecodeKeys)
				if err != nil {
					return err
				}
				for ; position < min(positions.End, source.Range().End); position++ {
					if content := &source.Blocks[position-source.First]; string(content.Author) == n.credentials.Name || len(content.Operations) == 0 {
						operationCount, unreadCount = operationCount+uint64(len(content.Operations)), unreadCount-min(unreadCount, 1)
					}
				}
				if err := ctx.Err(); err != nil {
					return err
				}
			}
		}
		operationCount, isExact = operationCount+unreadCount, unreadCount == 0
		return nil
	})
	return operationCount, isExact, err
}
