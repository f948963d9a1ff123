package dagkv

import (
	"context"
	"errors"
	"slices"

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
	paceAllocation(len(content.Value))
	return append([]byte{}, content.Value...)
}
