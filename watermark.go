package dagkv

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
	"github.com/norvane/dagkv/internal/watermark"
)

const (
	// watermarkInterval is the least time between two fsyncs of the watermark.
	watermarkInterval = 2 * time.Second
	// identitySetting is what format 1 has in place of a watermark: the identity of fileutil.IdentityFileName, and the device's name.
	identitySetting = "identity"
)

// checkWatermark makes replicaStore recovering if its directory is a copy, has been rolled back, or was another device's.
func (n *Node) checkWatermark(replicaStore *store.Store) (isStale bool, err error) {
	end := replicaStore.View().End
	verdict, highestEnd, err := n.watermark.Check(end)
	if err != nil {
		return false, err
	}
	identityPath := filepath.Join(n.options.DataDirectory, fileutil.IdentityFileName)
	fileIdentity, err := fileutil.ReadIdentity(identityPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = fileutil.WriteFile(fileutil.Disk, identityPath, nil)
	}
	recorded, settingError := replicaStore.GetSetting(identitySetting)
	if replicaStore.IsDamageToPrunedIndex(settingError) {
		settingError = nil
	}
	if err = errors.Join(err, settingError); err != nil {
		return false, err
	}
	matchesFormat1 := string(recorded) == fmt.Sprintf("%s %s", fileIdentity, n.credentials.Name)
	isCurrent := verdict == watermark.Current || verdict == watermark.Absent && matchesFormat1
	// The syncer makes a rebuilt store recovering too, but keeps its record of the fleet.
	isRebuilt := verdict == watermark.Truncated && replicaStore.IsRebuilt()
	if isStale = !isCurrent && !isRebuilt && max(end, highestEnd) > 0; isStale {
		if err := syncer.MarkRestored(replicaStore); err != nil {
			return false, err
		}
	}
	if verdict == watermark.Current {
		replicaStore.ConfirmLogEnd()
	}
	// A full disk must not prevent a start. trackWatermark tries again.
	if n.watermark.Record(end) == nil && matchesFormat1 {
		// A new identity keeps a rollback to the files of format 1 from matching again.
		_ = fileutil.WriteFile(fileutil.Disk, identityPath, nil)
	}
	replicaStore.SetPublishHook(n.watermark.Advance)
	return isStale, nil
}

// trackWatermark syncs the watermark until run ends. It has no timer while the view stays the same.
func (n *Node) trackWatermark(run *instance.Run) {
	for isFailing := false; ; {
		view := run.Store.View()
		err := n.watermark.Sync()
		if err != nil && !isFailing {
			n.logger.Warn("a rollback to this state cannot be detected without a peer until the disk recovers", "error", err)
		}
		isFailing = err != nil
		select {
		case <-run.Running.Done():
			return
		case <-time.After(watermarkInterval):
		}
		if !isFailing && run.WaitFor(n.gate.Closing, view.Superseded()) != nil {
			return
		}
	}
}
