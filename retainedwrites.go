package dagkv

import (
	"context"
	"hash/maphash"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// retainedWrites lists the versions of the discarded indexes whose import would overwrite no greater version.
type retainedWrites struct {
	node  *Node
	store *store.Store
	paths []string
	// stagedVersions has the greatest listed version of each key, by its hash with seed. It stays empty without paths.
	stagedVersions map[uint64]block.Version
	seed           maphash.Seed
}

func (n *Node) prepareRetainedWrites() (*retainedWrites, error) {
	w := &retainedWrites{node: n, stagedVersions: make(map[uint64]block.Version), seed: maphash.MakeSeed()}
	return w, n.useStore(func() (err error) {
		w.store = n.store
		w.paths, err = w.store.ListDiscardedIndexes()
		return err
	})
}

// excludeUpTo takes the staged writes in ascending order of their versions.
func (w *retainedWrites) excludeUpTo(staged stagedWrite) {
	if len(w.paths) > 0 {
		w.stagedVersions[maphash.String(w.seed, staged.key)] = staged.version
	}
}

// yieldAll returns nil once yield has returned false.
func (w *retainedWrites) yieldAll(ctx context.Context, yield func(Record, error) bool) (err error) {
	more := true
	readError := w.store.VisitRetainedVersions(w.paths, func(version store.RetainedVersion) bool {
		isNewer := false
		if err = ctx.Err(); err == nil && version.Version.Compare(w.stagedVersions[maphash.Bytes(w.seed, version.Key)]) > 0 {
			err = w.node.useStore(func() (err error) {
				isNewer, err = w.node.store.IsNewerThanState(version)
				return err
			})
		}
		if isNewer {
			value := copyValue(version.Entry, store.Content{Value: version.Value})
			more = yield(stagedWrite{version.Version, string(version.Key), value, version.Deleted}.makeRecord(), nil)
		}
		return more && err == nil
	})
	if err != nil || !more {
		return err
	}
	return readError
}
