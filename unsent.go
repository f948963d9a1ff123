package dagkv

import (
	"context"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

const (
	// relayQueryInterval spaces the rounds of trackRelayCopies, and relayQueryTimeout ends one, so that none outlasts its route.
	relayQueryInterval, relayQueryTimeout = 2 * time.Second, 10 * time.Second
	// maxCountedPacks limits the disk reads of CountUnreplicatedOperations.
	maxCountedPacks = 2000
)

// countUnconfirmedBlocks returns how many blocks of outbox no relay is known to have. A relay has relayed, which may be nil, and its ancestors.
func countUnconfirmedBlocks(outbox store.Outbox, relayed *block.Dot) (count uint64) {
	for _, entry := range slices.Backward(outbox) {
		last, confirmedCount := entry.Last.Dot.Sequence, entry.Relay.Count
		if relayed != nil && relayed.Writer == entry.GetWriter() {
			return count + last - min(last, max(confirmedCount, relayed.Sequence))
		}
		count += last - min(last, confirmedCount)
	}
	return count
}

// trackRelayCopies sets run.relayedDot on a tablet that reaches its relay through other tablets, since only a connected relay confirms writes unasked.
func (n *Node) trackRelayCopies(run *replicaRun) {
	for {
		select {
		case <-time.After(relayQueryInterval):
		case <-run.running.Done():
			return
		}
		outbox := run.store.View().Replication.Outbox
		if countUnconfirmedBlocks(outbox, run.relayedDot.Load()) == 0 || !run.replica.HasIndirectRelayRoute() {
			continue
		}
		last := outbox[len(outbox)-1].Last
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
		view, replication := n.replica.GetReplication()
		unreadCount, packCount := replication.CountUnreplicated()+n.store.CountSalvagedWrites(replication), 0
		for _, positions := range replication.Unreplicated {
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
