package dagkv

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// ChangePurge says that the tombstones of a key have been removed. A mirror that keeps the greatest version
// of each key forgets a version that is not greater than Version, and then applies Winner.
type ChangePurge struct {
	Key string
	// Version is that of the purge itself, which no read shows.
	Version Version
	// Supersedes are the tombstones. They are unknown in a gap.
	Supersedes []Version
	// Winner is the key's current winner, if that is less than Version: an edit that the purger had not seen.
	Winner *ChangeOperation
}

var errPurgesCollected = fmt.Errorf("%w: the markers of purges were collected during a gap; repeat the request", ErrBusy)

// makePurge reads the state, so the caller is inside useStore.
func (f *changeFeed) makePurge(key []byte, version block.Version, supersedes []block.Version) (ChangePurge, error) {
	purge := ChangePurge{Key: string(key), Version: Version(version.String()), Supersedes: formatVersions(supersedes)}
	f.run.store.LockPositions()
	defer f.run.store.UnlockPositions()
	err := f.node.readVersions(key, func(live []store.Entry) error {
		if purge.Winner = nil; live[0].Version.Compare(version) > 0 {
			return nil
		}
		content, err := f.run.store.ReadContent(key, live[0])
		purge.Winner = makeLiveOperation(key, live[0], content)
		return err
	})
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return purge, err
}

// listPurges returns the selected purges of a block.
func (f *changeFeed) listPurges(content *block.Block, hash *block.Hash) (purges []ChangePurge, err error) {
	for i := 0; i < len(content.Operations) && err == nil; i++ {
		if operation := &content.Operations[i]; operation.Purged && bytes.HasPrefix(operation.Key, f.prefix) {
			err = f.node.useRun(f.run, func() error {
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
		Key: string(key), Value: copyValue(entry, content), Deleted: entry.Deleted, Version: Version(entry.Version.String()), Supersedes: []Version{},
	}
}

func formatVersions(versions []block.Version) []Version {
	formatted := make([]Version, len(versions))
	for i, version := range versions {
		formatted[i] = Version(version.String())
	}
	return formatted
}
