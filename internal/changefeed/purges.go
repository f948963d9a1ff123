package changefeed

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// ChangePurge says that the tombstones of a key have been removed. A mirror that keeps the greatest version
// of each key forgets a version that is not greater than Version, and then applies Winner.
type ChangePurge struct {
	Key string
	// Version is that of the purge itself, which no read shows.
	Version api.Version
	// Supersedes are the tombstones. They are unknown in a gap.
	Supersedes []api.Version
	// Winner is the key's current winner, if that is less than Version: an edit that the purger had not seen.
	Winner *ChangeOperation
}

var errPurgesCollected = fmt.Errorf("%w: the markers of purges were collected during a gap; repeat the request", api.ErrBusy)

// makePurge reads the state, so the caller is inside useStore.
func (f *changeFeed) makePurge(key []byte, version block.Version, supersedes []block.Version) (ChangePurge, error) {
	purge := ChangePurge{Key: string(key), Version: api.Version(version.String()), Supersedes: formatVersions(supersedes)}
	f.run.Store.LockPositions()
	defer f.run.Store.UnlockPositions()
	err := f.table.ReadVersions(key, func(live []store.Entry) error {
		f.requireLiveVersions(live)
		if purge.Winner = nil; live[0].Version.Compare(version) > 0 {
			return nil
		}
		content, err := f.run.Store.ReadContent(key, live[0])
		purge.Winner = makeLiveOperation(key, live[0], content)
		return err
	})
	if errors.Is(err, api.ErrNotFound) {
		err = nil
	}
	return purge, err
}

// listPurges returns the selected purges of a block.
func (f *changeFeed) listPurges(content *block.Block, hash *block.Hash) (purges []ChangePurge, err error) {
	for i := 0; i < len(content.Operations) && err == nil; i++ {
		if operation := &content.Operations[i]; operation.Purged && bytes.HasPrefix(operation.Key, f.prefix) {
			err = f.table.UseRun(f.run, func() error {
				purge, err := f.makePurge(operation.Key, content.GetVersion(i, hash), operation.Supersedes)
				purges = append(purges, purge)
				return err
			})
		}
	}
	return purges, err
}

func makeLiveOperation(key []byte, entry store.Entry, content store.Content) *ChangeOperation {
	return &ChangeOperation{
		Key: string(key), Value: keyvalue.CopyValue(entry, content), Deleted: entry.Deleted, Version: api.Version(entry.Version.String()), Supersedes: []api.Version{},
	}
}

func formatVersions(versions []block.Version) []api.Version {
	formatted := make([]api.Version, len(versions))
	for i, version := range versions {
		formatted[i] = api.Version(version.String())
	}
	return formatted
}
