package dagkv

import (
	"context"
	"fmt"
	"hash/maphash"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

const maxLoggedKeys = 20

// retainedWrites lists the versions of the discarded indexes whose import would overwrite no greater version.
type retainedWrites struct {
	node  *Node
	store *store.Store
	paths []string
	// stagedVersions has the greatest listed version of each key, by its hash with seed. It stays empty without paths.
	stagedVersions map[uint64]block.Version
	seed           maphash.Seed
	// These describe the omissions. purgedKeys has up to maxLoggedKeys.
	olderStagedCount, purgedCount int
	purgedKeys                    []string
}

func (n *Node) prepareRetainedWrites() (*retainedWrites, error) {
	w := &retainedWrites{node: n, stagedVersions: make(map[uint64]block.Version), seed: maphash.MakeSeed()}
	return w, n.useStore(func() (err error) {
		w.store = n.store
		w.paths, err = w.store.ListDiscardedIndexes()
		return err
	})
}

// admitStaged takes the staged writes in ascending order of their versions, and reports whether to list staged.
func (w *retainedWrites) admitStaged(staged stagedWrite) (isListed bool, err error) {
	if len(w.paths) == 0 {
		return true, nil
	}
	w.stagedVersions[maphash.String(w.seed, staged.key)] = staged.version
	// The dot stays unset, since the context may count another branch of a fork.
	version := store.RetainedVersion{Entry: store.Entry{Version: staged.version}, Key: []byte(staged.key)}
	if isListed, err = w.isNewerThanState(version); !isListed {
		w.olderStagedCount++
	} else if staged.isLegacy {
		return w.isUnpurged(version)
	}
	return isListed, err
}

func (w *retainedWrites) isNewerThanState(version store.RetainedVersion) (isNewer bool, err error) {
	err = w.node.useStore(func() (err error) {
		isNewer, err = w.node.store.IsNewerThanState(version)
		return err
	})
	return isNewer && err == nil, err
}

// isUnpurged reports whether no purged tombstone can have superseded version, and otherwise records its omission.
func (w *retainedWrites) isUnpurged(version store.RetainedVersion) (bool, error) {
	var mayBePurged bool
	err := w.node.useStore(func() (err error) {
		mayBePurged, err = w.node.store.MayBePurged(version)
		return err
	})
	if mayBePurged {
		if w.purgedCount++; len(w.purgedKeys) < maxLoggedKeys {
			w.purgedKeys = append(w.purgedKeys, string(version.Key))
		}
	}
	return !mayBePurged && err == nil, err
}

func (w *retainedWrites) logOmissions() {
	if w.olderStagedCount > 0 {
		w.node.logger.Warn("the export omits staged writes whose import would overwrite a greater version", "count", w.olderStagedCount)
	}
	if w.purgedCount > 0 {
		w.node.logger.Warn("the export omits writes whose keys may have been deleted and purged since", "count", w.purgedCount, "first_keys", w.purgedKeys)
	}
}

// yieldAll returns nil once yield has returned false.
func (w *retainedWrites) yieldAll(ctx context.Context, yield func(Record, error) bool) (err error) {
	more := true
	readError := w.store.VisitRetainedVersions(w.paths, func(version store.RetainedVersion) bool {
		isListed := false
		if err = ctx.Err(); err == nil && version.Version.Compare(w.stagedVersions[maphash.Bytes(w.seed, version.Key)]) > 0 {
			isListed, err = w.isNewerThanState(version)
		}
		if isListed {
			isListed, err = w.isUnpurged(version)
		}
		if isListed {
			value := copyValue(version.Entry, store.Content{Value: version.Value})
			more = yield(stagedWrite{version: version.Version, key: string(version.Key), value: value, isDeleted: version.Deleted}.makeRecord(), nil)
		}
		return more && err == nil
	})
	if err != nil || !more {
		return err
	}
	return readError
}

// checkRetainedWritesAreMerged returns ErrDamaged if a discarded index, which no backup or peer gets, has a write that the state lacks.
func (n *Node) checkRetainedWritesAreMerged(ctx context.Context) (err error) {
	if err := n.useData(ctx, func() error { return nil }); err != nil {
		return err
	}
	retained, readError := n.prepareRetainedWrites()
	if len(retained.paths) > 0 {
		readError = retained.yieldAll(ctx, func(Record, error) bool {
			err = fmt.Errorf("%w: some values are only in %s, which no peer or backup gets; save them with dagkv export --staged, and import them",
				ErrDamaged, strings.Join(retained.paths, ", "))
			return false
		})
	}
	if readError != nil && ctx.Err() == nil {
		n.logger.Warn("a discarded index is unreadable, and may have values that the backup lacks", "error", readError)
	}
	return err
}
