package instance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/remotecall"
	"github.com/norvane/dagkv/internal/store"
)

// Ticket is a point in a node's merge order and clock. An HTTP write that carries it supersedes no later version.
// A caller in this process needs none, since the node sees the end of its context before each commit.
type Ticket = remotecall.Ticket

// IssueTicket implements dagkv.Node.IssueTicket.
func (g *Gate) IssueTicket() Ticket {
	run := g.GetRun()
	return Ticket{RunID: run.ID + run.Store.CountConfirmations(), Position: run.Store.View().End, Time: time.Now()}
}

// NewRaceGuard returns nil for a caller in this process.
func (g *Gate) NewRaceGuard(ctx context.Context) *store.RaceGuard {
	start, isRemote := remotecall.GetStart(ctx)
	if !isRemote {
		return nil
	}
	run := g.GetRun()
	confirmationCount := start.RunID - run.ID
	isOfRun := confirmationCount <= run.Store.CountConfirmations()
	if !isOfRun {
		start.Position, confirmationCount = 0, 0 // Any version may have merged after a ticket of another node, or from before a restart or a rebuild.
	}
	protectedFrom := store.EarliestVersionTime
	if start.HasGracePeriod {
		protectedFrom = limitToPresent(start.Time).Add(start.GracePeriod)
	}
	guard := store.NewRaceGuard(start.Position, protectedFrom)
	guard.ConfirmationCount, guard.KeepsBackdated = confirmationCount, isOfRun && start.HasGracePeriod && start.GracePeriod == 0
	guard.IsExpired = start.IsExpired
	if guard.KeepsBackdated && len(start.AwaitedWrites) > 0 {
		guard.AwaitedEnd = g.findAwaitedEnd(run, start.AwaitedWrites)
	}
	return guard
}

// findAwaitedEnd returns the log position after the merged blocks that have the given positions or CIDs.
func (g *Gate) findAwaitedEnd(run *Run, writes []string) (end uint64) {
	// After an error the versions stay conflicts.
	_ = g.UseRun(run, func() error {
		for _, write := range writes {
			ref, err := api.ParseWriteRef(write)
			if err != nil {
				continue // It is empty.
			}
			position, isFound, err := run.Store.FindPosition(ref.ID)
			if err != nil {
				return err
			}
			// The versions of a snapshot do not have the positions of their blocks.
			if horizonEnd := run.Store.View().Horizon.End; !isFound || position < horizonEnd {
				end = max(end, horizonEnd)
			} else {
				end = max(end, position+1)
			}
		}
		return nil
	})
	return end
}

// GetWriteTime dates a remote write at the last time at which its caller is known to have waited for it,
// so that no delay lets it win against a later write that has not replicated here.
func GetWriteTime(ctx context.Context) time.Time {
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

// WriteToStore saves none of writes if ctx ends before their commit starts. The caller is within UseData.
func (g *Gate) WriteToStore(ctx context.Context, guard *store.RaceGuard, writes []*store.Write) error {
	writes[0].CheckCanceled = ctx.Err
	for _, write := range writes {
		write.RaceGuard = guard
	}
	err := g.UseWriteAccess(func() error { return g.Store.Write(writes...) })
	if !errors.Is(err, store.ErrNewerVersion) {
		return err
	}
	class := api.ErrBusy
	if start, _ := remotecall.GetStart(ctx); start.IsFromClient {
		class = api.ErrStaleTicket
	}
	return fmt.Errorf("%w: %w; repeat the operation to overwrite it", class, err)
}
