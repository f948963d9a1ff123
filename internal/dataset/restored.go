package dataset

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/store/archive"
	"github.com/norvane/dagkv/internal/store/layout"
)

func (d Directory) getDirectory(name string) layout.Directory {
	return layout.Directory{FS: d.Root.FS, Path: d.GetPath(name)}
}

// ReadOrigin says whether the dataset name was restored from a backup, and has not been ready with rights since.
func (d Directory) ReadOrigin(name string) archive.Origin {
	return archive.ReadOrigin(d.getDirectory(name))
}

// clearOriginWhenReady makes a restored dataset the device's own once the open replica is ready, unless ctx ends first.
func (w *worker) clearOriginWhenReady(ctx context.Context) {
	config, replica := &w.manager.config, w.replica
	if config.Directory.ReadOrigin(w.name) == archive.OriginLocal {
		return
	}
	w.manager.group.Go(func() {
		if replica.WaitUntilReady(ctx) == nil {
			_ = archive.ClearOrigin(config.Directory.getDirectory(w.name)) // The next start tries again.
		}
	})
}

// isUngrantedCopy reports whether a tablet has the open replica only from a backup, and has neither rights in it nor writes to pass on.
// A relay keeps such a replica, since a later descriptor may name it as the only holder.
func (w *worker) isUngrantedCopy(ctx context.Context, p plan) bool {
	config := &w.manager.config
	if config.Self.IsRelay || p.rights.MayConnect() {
		return false
	}
	origin := config.Directory.ReadOrigin(w.name)
	if origin == archive.OriginLocal {
		return false
	}
	content, err := w.replica.GetContent(ctx)
	// Only a replica that has been ready can have writes of this device.
	return err == nil && (!content.HasUnsentWrites || origin == archive.OriginRelayBackup && !w.replica.IsReady())
}

// eraseUngrantedCopy first waits for the statements of a peer, since a grant that is newer than the backup may name the dataset.
func (w *worker) eraseUngrantedCopy(ctx context.Context) error {
	m := w.manager
	if m.config.Statements.GetDescriptor(w.name) == nil {
		return nil // The statements of a new CA have not reached this dataset yet.
	}
	if err := m.waitForPeerStatements(ctx); err != nil {
		return err
	}
	m.config.Logger.Info("erasing a restored dataset that the grant does not name", "dataset", w.name)
	return w.erase()
}

// waitForPeerStatements returns once a dataset has been current with a peer at two successive polls, or the device has a grant without datasets.
func (m *Manager) waitForPeerStatements(ctx context.Context) error {
	set, self := m.config.Statements, m.config.Self
	isCurrent := func(held Held) bool {
		return held.Replica != nil && held.Replica.GetProgress() == Progress{HasPeer: true, IsCurrent: true}
	}
	for wasInformed := false; ; {
		list, _ := m.List()
		isInformed := slices.ContainsFunc(list, isCurrent) || set.Get(statement.GrantKey(self.Name)) != nil && len(set.ListDatasets(self)) == 0
		if isInformed && wasInformed {
			return ctx.Err()
		}
		wasInformed = isInformed
		select {
		case <-time.After(offlinePollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkDefaultGenesis fails if the open default dataset is another one by its genesis. Earlier releases have archived a single dataset without its name.
func (w *worker) checkDefaultGenesis() error {
	if w.name != statement.DefaultDataset {
		return nil
	}
	config, genesis := &w.manager.config, w.replica.GetGenesis()
	for _, name := range config.Statements.ListDescribed() {
		if name != w.name && config.Statements.GetDescriptor(name).GetGenesisID() == genesis {
			return fmt.Errorf("%s holds the dataset %q in place of %q, according to the genesis in the descriptor; if the directory was restored from a backup of %[2]q alone, "+
				"empty it and restore that with --data %[4]s; otherwise keep it, and correct the descriptor with dagkv fleet dataset --genesis",
				config.Directory.Root.Path, name, w.name, config.Directory.GetPath(name))
		}
	}
	return nil
}
