package dagkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/syncer"
)

// forceReadyTimeout bounds the wait for the fsync of the ready state.
const forceReadyTimeout = 10 * time.Second

// ForceReady ends the wait of a joining or recovering node, as Options.ForceReady does at Open, and returns once the node serves
// data. Reads may then return older values than before. It has no effect on a ready node, and returns ErrNotReady
// for one without any block, and ErrForbidden on a tablet that has the dataset from a relay's backup and without a grant.
// A dataset without a block is given up: until it has one or the node restarts, BackupWithout may omit it.
// After ErrStorage, the node becomes ready as soon as its disk accepts that state.
//
// On the Node that Open has returned it is ForceDatasetsReady for all datasets that the device holds.
func (n *Node) ForceReady() error {
	if n != n.root {
		return n.forceDatasetReady(true)
	}
	list, _ := n.datasets.List()
	names := make([]string, len(list))
	for index, held := range list {
		names[index] = held.Name
	}
	return n.ForceDatasetsReady(names...)
}

// ForceDatasetsReady is ForceReady for each dataset of names. It goes on after an error, and returns the errors of all.
// It returns ErrUnknownDataset only if the device holds none of names. Of several datasets it gives up only a default one that has a descriptor, as after a split.
func (n *Node) ForceDatasetsReady(names ...string) error {
	var failures []error
	unknownError := cmp.Or(context.Cause(n.root.gate.Closing), fmt.Errorf("%w: this node holds no dataset", ErrUnknownDataset))
	unknownCount, isSplit := 0, n.statements.Set.GetDescriptor(DefaultDataset) != nil
	for _, name := range names {
		node, err := n.Dataset(name)
		if err == nil {
			err = node.forceDatasetReady(len(names) == 1 || name == DefaultDataset && isSplit)
		}
		switch {
		case errors.Is(err, ErrUnknownDataset):
			unknownError, unknownCount = err, unknownCount+1
		case err != nil && len(names) > 1:
			failures = append(failures, fmt.Errorf("dataset %q: %w", name, err))
		case err != nil:
			return err
		}
	}
	if unknownCount == len(names) {
		return unknownError
	}
	return errors.Join(failures...)
}

func (n *Node) forceDatasetReady(mayGiveUp bool) error {
	run := n.gate.GetRun()
	if err := n.gate.UseRun(run, func() error {
		if run.Store.View().End == 0 {
			err := fmt.Errorf("%w: it has no block to serve, and must first reach a peer", ErrNotReady)
			if held, _ := n.datasets.List(); mayGiveUp && len(held) > 1 {
				n.givenUpRun.Store(run)
				err = fmt.Errorf("%w; until then, or until a restart, backups omit it if they name it, as \"dagkv backup\" does", err)
			}
			return err
		}
		if run.Replica.State() != syncer.StateReady {
			if n.isUngrantedRelayCopy() {
				return fmt.Errorf("%w: this device has no grant for %q", ErrForbidden, n.name)
			}
			n.logger.Warn("forced to be ready; reads may return older values than before")
			run.Replica.ForceReady()
		}
		return nil
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), forceReadyTimeout)
	defer cancel()
	err := run.WaitFor(ctx, run.Replica.Ready())
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: the ready state is not durable after %v", ErrStorage, forceReadyTimeout)
	}
	return err
}
