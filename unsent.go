package dagkv

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/instance"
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
func countUnconfirmedBlocks(run *instance.Run, replication *store.Replication) uint64 {
	count := replication.UnrelayedCount
	if relayed := run.RelayedDot.Load(); relayed != nil {
		count = min(count, replication.LastNumber-min(replication.LastNumber, run.Store.GetJournal().FindNumber(*relayed)))
	}
	return max(count, replication.UnreplicatedCount)
}

// trackRelayCopies sets run.relayedDot on a tablet that reaches its relay through other tablets, since only a connected relay confirms writes unasked.
func (n *Node) trackRelayCopies(run *instance.Run) {
	for {
		select {
		case <-time.After(relayQueryInterval):
		case <-run.Running.Done():
			return
		}
		view := run.Store.View()
		replication := &view.Replication
		if countUnconfirmedBlocks(run, replication) == 0 {
			_ = run.WaitFor(run.Running, view.Superseded()) // The next round ends with the run.
			continue
		}
		if !run.Replica.HasIndirectRelayRoute() {
			continue
		}
		last := replication.Last
		ctx, cancel := context.WithTimeout(run.Running, relayQueryTimeout)
		cancelQuery := run.Replica.AwaitBlock(last, func() {
			run.RelayedDot.Store(&last.Dot)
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
	err = n.gate.UseStore(func() error {
		view := n.gate.Store.View()
		unreadCount, packCount := view.Replication.UnreplicatedCount, 0
		for _, positions := range view.Replication.Unreplicated {
			for position := max(positions.First, view.GetPrunedEnd()); position < positions.End && packCount < maxCountedPacks; packCount++ {
				source, err := n.gate.Store.ReadPack(position, mergelog.DecodeKeys)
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
