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
			// IsMerged knows a block of a hole only by its dot, which a CID lacks.
			if _, isFilled, err := n.store.FindStoredPosition(ref.ID); isFilled || err != nil {
				return isFilled, err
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
	wait := &relayWait{id: hash.ID()}
	return n.waitAcrossRuns(ctx, func(run *replicaRun) error { return n.waitForRelayCopy(ctx, run, wait) })
}

// relayWait is the part of a WaitForRelay that outlives a rebuild.
type relayWait struct {
	id block.ID
	// witness is empty until the block is merged here. Relays that have all of its blocks have the block, even in a hole.
	witness []block.Ref
}

// waitForRelayCopy ends with the journal's confirmation, or with the answers to queries by ID or by witness.
func (n *Node) waitForRelayCopy(ctx context.Context, run *replicaRun, wait *relayWait) error {
	errRelayed := errors.New("a query has proven that a relay has saved the block")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var cancelFunctions []func()
	defer func() {
		for _, cancelQuery := range cancelFunctions {
			cancelQuery()
		}
	}()
	awaitBlocks := func(refs ...block.Ref) {
		remainingCount := len(refs) // The replica's mutex guards it.
		for _, ref := range refs {
			cancelFunctions = append(cancelFunctions, run.replica.AwaitBlock(ref, func() {
				if remainingCount--; remainingCount == 0 {
					cancel(errRelayed)
				}
			}))
		}
	}
	var isWitnessAwaited bool
	err := n.waitForView(ctx, run, func(*store.View) (isConfirmed bool, err error) {
		byRelay := n.credentials.Role != identity.RoleRelay || run.replica.HasOtherRelay()
		if isConfirmed, err = n.store.IsConfirmed(wait.id, byRelay); isConfirmed || err != nil || isWitnessAwaited {
			return isConfirmed, err
		}
		if len(wait.witness) == 0 {
			wait.witness = n.store.FindWitness(wait.id)
		}
		if len(cancelFunctions) == 0 && (len(wait.witness) != 1 || wait.witness[0].ID != wait.id) {
			awaitBlocks(block.Ref{ID: wait.id})
		}
		awaitBlocks(wait.witness...)
		isWitnessAwaited = len(wait.witness) > 0
		return false, nil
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
