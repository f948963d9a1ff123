package dagkv

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/store"
)

// Get returns the winning version of key. For a deleted key it returns
// ErrNotFound together with the tombstone's record.
func (n *Node) Get(ctx context.Context, key string) (record Record, err error) {
	err = n.useVersions(ctx, key, func(live []store.Entry) error {
		record, err = n.readRecord([]byte(key), live)
		return err
	})
	if err == nil && record.Deleted {
		err = ErrNotFound
	}
	return record, err
}

func (n *Node) useVersions(ctx context.Context, key string, use func([]store.Entry) error) error {
	if err := validateKey(key); err != nil {
		return err
	}
	return n.useData(ctx, func() error {
		n.store.LockPositions()
		defer n.store.UnlockPositions()
		return n.readVersions([]byte(key), use)
	})
}

// readVersions passes the live versions of key to use. A version can be superseded and
// pruned before use reads its value; use then runs again with the newer ones.
func (n *Node) readVersions(key []byte, use func([]store.Entry) error) error {
	var previous []store.Entry
	for {
		live, err := n.store.FindVersions(key)
		if err != nil {
			return err
		}
		if len(live) == 0 {
			return ErrNotFound
		}
		if err = use(live); !errors.Is(err, store.ErrPruned) || slices.Equal(live, previous) {
			return err
		}
		previous = live
	}
}

func (n *Node) readRecord(key []byte, live []store.Entry) (Record, error) {
	return makeRecord(key, live, func(entry store.Entry) (store.Content, error) { return n.store.ReadContent(key, entry) })
}

func makeRecord(key []byte, live []store.Entry, readContent func(store.Entry) (store.Content, error)) (Record, error) {
	record := Record{Key: string(key), Version: Version(live[0].Version.String()), Deleted: live[0].Deleted, ConflictCount: len(live) - 1}
	if record.Deleted {
		return record, nil
	}
	content, err := readContent(live[0])
	record.Value = copyValue(live[0], content)
	return record, err
}

// copyValue returns nil only for a tombstone.
func copyValue(entry store.Entry, content store.Content) []byte {
	if entry.Deleted {
		return nil
	}
	return append([]byte{}, content.Value...)
}

// WaitForBlock returns once the block is merged on this replica, so that later reads reflect it.
func (n *Node) WaitForBlock(ctx context.Context, id BlockID) error {
	hash, err := parseBlockID(id)
	if err != nil {
		return err
	}
	return n.waitAcrossRuns(ctx, func(run *replicaRun) error {
		defer run.replica.AwaitBlock(block.Ref{ID: hash.ID()}, nil)()
		return n.waitForPosition(ctx, run, hash, func(uint64, *store.View) bool { return true })
	})
}

// WaitForRelay returns once a relay has saved the block, which this node must have written. On a
// relay it waits for a second copy: on another relay, or on any peer if the fleet has no other.
func (n *Node) WaitForRelay(ctx context.Context, id BlockID) error {
	hash, err := parseBlockID(id)
	if err != nil {
		return err
	}
	return n.waitAcrossRuns(ctx, func(run *replicaRun) error { return n.waitForRelayCopy(ctx, run, hash) })
}

func (n *Node) waitForRelayCopy(ctx context.Context, run *replicaRun, hash block.Hash) error {
	errRelayed := errors.New("a relay beyond other tablets has saved the block")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer run.replica.AwaitBlock(block.Ref{ID: hash.ID()}, func() { cancel(errRelayed) })()
	err := n.waitForPosition(ctx, run, hash, func(position uint64, view *store.View) bool {
		if n.credentials.Role != identity.RoleRelay {
			return position < view.Replication.RelayEnd
		}
		return position < view.Replication.RelayEnd || position < view.Replication.PeerEnd && !run.replica.HasOtherRelay()
	})
	if errors.Is(context.Cause(ctx), errRelayed) {
		return nil
	}
	return err
}

func (n *Node) waitForPosition(ctx context.Context, run *replicaRun, hash block.Hash, accept func(position uint64, view *store.View) bool) error {
	for {
		view, isAccepted := run.store.View(), false
		err := n.useRun(run, func() error {
			position, merged, err := n.store.FindPosition(hash.ID())
			isAccepted = merged && accept(position, view) || defect.IsEnabled(defect.NoWait)
			return err
		})
		if err == nil && !isAccepted {
			err = run.waitFor(ctx, view.Superseded())
		}
		if err != nil || isAccepted {
			return err
		}
	}
}

func parseBlockID(id BlockID) (block.Hash, error) {
	hash, err := block.ParseHash(string(id))
	if err != nil {
		return hash, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return hash, nil
}
