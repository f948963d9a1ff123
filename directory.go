package dagkv

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

const (
	identityFileName = "IDENTITY"
	identitySetting  = "identity"
)

// checkDirectoryIdentity makes a directory recovering if it is a copy, or was
// another device's. The store records the device name and a file identity that
// copying does not preserve, so a restore is detected without any peer.
func checkDirectoryIdentity(replicaStore *store.Store, directory, deviceName string) (restored bool, err error) {
	path := filepath.Join(directory, identityFileName)
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		err = fileutil.WriteFile(vfs.Default, path, nil)
	}
	if err != nil {
		return false, err
	}
	fileIdentity, err := fileutil.ReadIdentity(path)
	if err != nil {
		return false, err
	}
	current := fmt.Sprintf("%s %s", fileIdentity, deviceName)
	recorded, err := replicaStore.GetSetting(identitySetting)
	if err != nil || string(recorded) == current {
		return false, err
	}
	settings := []store.Setting{{Name: identitySetting, Value: []byte(current)}}
	if restored = replicaStore.View().End > 0; restored {
		settings = append(settings, syncer.RecoveringSetting())
	}
	if err := replicaStore.PutSettings(settings...); err != nil {
		return false, err
	}
	return restored, replicaStore.Sync()
}
