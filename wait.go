package dagkv

import (
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/store"
)

// WaitForPosition returns once the write at position is merged on this replica, so that
// later reads reflect it. The replica needs neither a peer nor its history to know that.
func (n *Node) WaitForPosition(ctx context.Context, position Position) error {
	ref, err := parsePosition(position)
	if err != nil {
		return err
	}
	return n.waitForMerge(ctx, ref, "")
}

// WaitForBlock is WaitForPosition for a CID. A replica that does not store another device's block needs a peer that does.
func (n *Node) WaitForBlock(ctx context.Context, id BlockID) error {
	hash, err := parseBlockID(id)
	if err != nil {
		return err
	}
	return n.waitForMerge(ctx, block.Ref{ID: hash.ID()}, "")
}

// WaitForWrite takes a Position or a BlockID, like the after parameter of the HTTP API. key
// is the key that will be read, or empty. A block that wrote one of its live versions needs no peer.
func (n *Node) WaitForWrite(ctx context.Context, positionOrBlock, key string) error {
	ref, err := parseWriteRef(positionOrBlock)
	if err != nil {
		return err
	}
	return n.waitForMerge(ctx, ref, key)
}

func (n *Node) waitForMerge(ctx context.Context, ref block.Ref, key string) error {
	return n.waitAcrossRuns(ctx, func(run *replicaRun) error {
		defer run.replica.AwaitBlock(ref, nil)()
		return n.waitForView(ctx, run, func(view *store.View) (bool, error) {
			if isMerged, err := n.store.IsMerged(ref); isMerged || err != nil || len(view.Holes) == 0 {
				return isMerged, err
			}
			return n.hasLiveVersion(key, ref.ID)
		})
	})
}

func (n *Node) hasLiveVersion(key string, id block.ID) (bool, error) {
	if validateKey(key) != nil {
		return false, nil //nolint:nilerr // Such a key has no version, and its read reports why.
	}
	n.store.LockPositions()
	defer n.store.UnlockPositions()
	live, err := n.store.FindVersions([]byte(key))
	return slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Version.HashPrefix == id.HashPrefix() }), err
}

// WaitForRelay returns once a relay has saved the block, which this node must have written. On a
// relay it waits for a second copy: on another relay, or on any peer if the fleet has no other.
func (n *Node) WaitForRelay(ctx context.Context, id BlockID) error {
	hash, err := parseBlockID(id)
	if err != nil {
		return err
	}
	return n.waitAcrossRuns(ctx, func(run *replicaRun) error { return n.waitForRelayCopy(ctx, run, hash.ID()) })
}

func (n *Node) waitForRelayCopy(ctx context.Context, run *replicaRun, id block.ID) error {
	errRelayed := errors.New("a relay beyond other tablets has saved the block")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer run.replica.AwaitBlock(block.Ref{ID: id}, func() { cancel(errRelayed) })()
	err := n.waitForView(ctx, run, func(view *store.View) (bool, error) {
		confirmedEnd := view.Replication.RelayEnd
		if n.credentials.Role == identity.RoleRelay && !run.replica.HasOtherRelay() {
			confirmedEnd = max(confirmedEnd, view.Replication.PeerEnd)
		}
		return n.store.IsInPrefix(id, confirmedEnd)
	})
	if errors.Is(context.Cause(ctx), errRelayed) {
		return nil
	}
	return err
}

// waitForView returns once isReached holds. It tests that again in each new view.
func (n *Node) waitForView(ctx context.Context, run *replicaRun, isReached func(*store.View) (bool, error)) error {
	for {
		view, isDone := run.store.View(), false
		err := n.useRun(run, func() (err error) {
			isDone, err = isReached(view)
			return err
		})
		if err != nil || isDone || defect.IsEnabled(defect.NoWait) {
			return err
		}
		if err := run.waitFor(ctx, view.Superseded()); err != nil {
			return err
		}
	}
}
