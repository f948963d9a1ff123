package dagkv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/remotecall"
	"github.com/norvane/dagkv/internal/store"
)

// Ticket is a point in a node's merge order and clock. An HTTP write that carries it supersedes no later version.
// A caller in this process needs none, since the node sees the end of its context before each commit.
type Ticket = remotecall.Ticket

// IssueTicket returns the present point. It works in every state, and the node keeps no record of it.
func (n *Node) IssueTicket() Ticket {
	run := n.getRun()
	return Ticket{RunID: run.id, Position: run.store.View().End, Time: time.Now()}
}

// newRaceGuard returns nil for a caller in this process.
func (n *Node) newRaceGuard(ctx context.Context) *store.RaceGuard {
	start, isRemote := remotecall.GetStart(ctx)
	if !isRemote {
		return nil
	}
	if start.RunID != n.getRun().id {
		start.Position = 0 // Any version may have merged after a ticket of another node, or from before a restart or a rebuild.
	}
	if !start.HasGracePeriod {
		return store.NewRaceGuard(start.Position, store.EarliestVersionTime)
	}
	return store.NewRaceGuard(start.Position, limitToPresent(start.Time).Add(start.GracePeriod))
}

// getWriteTime dates a remote write at the last time at which its caller is known to have waited for it,
// so that no delay lets it win against a later write that has not replicated here.
func getWriteTime(ctx context.Context) time.Time {
	start, isRemote := remotecall.GetStart(ctx)
	if !isRemote {
		return time.Now()
	}
	if start.GetAge != nil {
		return limitToPresent(start.Time.Add(start.GetAge()))
	}
	return limitToPresent(start.Time)
}

func limitToPresent(moment time.Time) time.Time {
	if now := time.Now(); now.Before(moment) {
		return now
	}
	return moment
}

// writeToStore saves none of writes if ctx ends before their commit starts. The caller is within useData.
func (n *Node) writeToStore(ctx context.Context, guard *store.RaceGuard, writes []*store.Write) error {
	writes[0].CheckCanceled = ctx.Err
	for _, write := range writes {
		write.RaceGuard = guard
	}
	err := n.useWriteAccess(func() error { return n.store.Write(writes...) })
	if !errors.Is(err, store.ErrNewerVersion) {
		return err
	}
	class := ErrBusy
	if start, _ := remotecall.GetStart(ctx); start.IsFromClient {
		class = ErrStaleTicket
	}
	return fmt.Errorf("%w: %w; repeat the operation to overwrite it", class, err)
}
