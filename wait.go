package dagkv

import (
	"context"
	"errors"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
)

// WaitForPosition returns once the write at position is merged on this replica, so that
// later reads reflect it. A replica that does not store another device's block may need a peer that does, once that write is overwritten.
func (n *Node) WaitForPosition(ctx context.Context, position Position) error {
	ref, err := api.ParsePosition(position)
	if err != nil {
		return err
	}
	return n.gate.WaitForWrite(ctx, ref, "")
}

// WaitForBlock is WaitForPosition for a CID.
func (n *Node) WaitForBlock(ctx context.Context, id BlockID) error {
	hash, err := api.ParseBlockID(id)
	if err != nil {
		return err
	}
	return n.gate.WaitForWrite(ctx, block.Ref{ID: hash.ID()}, "")
}

// WaitForWrite takes a Position or a BlockID, like the after parameter of the HTTP API. key
// is the key that will be read, or empty. A block that wrote one of its versions is found faster.
func (n *Node) WaitForWrite(ctx context.Context, positionOrBlock, key string) error {
	ref, err := api.ParseWriteRef(positionOrBlock)
	if err != nil {
		return err
	}
	return n.gate.WaitForWrite(ctx, ref, key)
}

// WaitForRelay returns once a relay has saved the block, which this node must have written. On a
// relay it waits for a second copy: on another relay, or on any peer if the fleet has no other.
func (n *Node) WaitForRelay(ctx context.Context, id BlockID) error {
	hash, err := api.ParseBlockID(id)
	if err != nil {
		return err
	}
	wait := &relayWait{id: hash.ID()}
	return n.gate.WaitAcrossRuns(ctx, func(run *instance.Run) error { return n.waitForRelayCopy(ctx, run, wait) })
}

// relayWait is the part of a WaitForRelay that outlives a rebuild.
type relayWait struct {
	id block.ID
	// witness is empty until the block is merged here. Relays that have all of its blocks have the block, even in a hole.
	witness []block.Ref
}

// waitForRelayCopy ends with the journal's confirmation, or with the answers to queries by ID or by witness.
func (n *Node) waitForRelayCopy(ctx context.Context, run *instance.Run, wait *relayWait) error {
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
			cancelFunctions = append(cancelFunctions, run.Replica.AwaitBlock(ref, func() {
				if remainingCount--; remainingCount == 0 {
					cancel(errRelayed)
				}
			}))
		}
	}
	var isWitnessAwaited bool
	err := n.gate.WaitForView(ctx, run, func(*store.View) (isConfirmed bool, err error) {
		byRelay := n.credentials.Role != identity.RoleRelay || run.Replica.HasOtherRelay()
		if isConfirmed, err = n.gate.Store.IsConfirmed(wait.id, byRelay); isConfirmed || err != nil || isWitnessAwaited {
			return isConfirmed, err
		}
		if len(wait.witness) == 0 {
			wait.witness = n.gate.Store.FindWitness(wait.id)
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
