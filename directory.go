package dagkv

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

const (
	identitySetting = "identity"
	// partialDirectoryName holds the blocks and the snapshot that have partly arrived.
	partialDirectoryName = "partial"
)

// listForeignEntries returns the entries of directory, unless it is absent or already a replica.
func listForeignEntries(directory string) ([]string, error) {
	names, err := fileutil.Disk.List(directory)
	if errors.Is(err, fs.ErrNotExist) || slices.Contains(names, store.FormatFileName) || slices.Contains(names, fileutil.IdentityFileName) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("list the data directory: %w", err)
	}
	slices.Sort(names)
	return names, nil
}

// checkNewDirectory refuses a directory that holds other files than credentialsFile and those of an interrupted start.
func checkNewDirectory(directory, credentialsFile string) error {
	names, err := listForeignEntries(directory)
	for _, name := range names {
		if !strings.HasPrefix(name, ".") && !slices.Contains([]string{"lost+found", store.LockFileName, store.FormatFileName + ".tmp", filepath.Base(credentialsFile)}, name) {
			return fmt.Errorf("%w: %s", ErrDirectoryNotEmpty, filepath.Join(directory, name))
		}
	}
	return err
}

// claimSubdirectories refuses another program's "log" or "index", which the store would take for
// damage and remove. It then makes the subdirectories private, since a copy may have widened their modes.
func claimSubdirectories(directory string) error {
	foreignNames, err := listForeignEntries(directory)
	if err != nil {
		return err
	}
	names := append(store.ListDirectoryNames(), partialDirectoryName)
	for _, name := range foreignNames {
		if slices.Contains(names, strings.ToLower(name)) {
			return fmt.Errorf("%w: %s is not part of a dagkv replica; use an empty directory", ErrDirectoryNotEmpty, filepath.Join(directory, name))
		}
	}
	for _, name := range names {
		fileutil.RestrictMode(filepath.Join(directory, name), 0o700)
	}
	return nil
}

// checkDirectoryIdentity makes a directory recovering if it is a copy, or was
// another device's. The store records the device name and a file identity that
// copying does not preserve, so a restore is detected without any peer.
func checkDirectoryIdentity(replicaStore *store.Store, directory, deviceName string) (restored bool, err error) {
	path := filepath.Join(directory, fileutil.IdentityFileName)
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		err = fileutil.WriteFile(fileutil.Disk, path, nil)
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
