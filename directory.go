package dagkv

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/watermark"
)

// partialDirectoryName holds the blocks and the snapshot that have partly arrived.
const partialDirectoryName = "partial"

// segmentDirectoryName holds a relay's blocks as it sends them to tablets. They are derived from the log.
const segmentDirectoryName = "edits"

// cutDirectoryName holds the layers that a relay serves. They are derived from the state.
const cutDirectoryName = "cuts"

// subdirectories are the paths of a node's directories outside its store.
type subdirectories struct {
	partial, segments, cuts, indexes, watermark, network string
	replacedNetwork                                      []string
}

// openSubdirectories replaces the unreadable directories. A relay may be the only holder of a revocation, so it fails instead
// of replacing its network directory until its revocations are in their control file.
// Without its watermark, a node cannot rule out a rollback, and recovers.
func openSubdirectories(replicaStore *store.Store, dataDirectory string, isRelay bool) (paths subdirectories, err error) {
	for name, path := range map[string]*string{
		partialDirectoryName: &paths.partial, segmentDirectoryName: &paths.segments, cutDirectoryName: &paths.cuts,
		indexDirectoryName: &paths.indexes, watermark.DirectoryName: &paths.watermark,
	} {
		if *path, err = replicaStore.OpenDisposableDirectory(name); err != nil {
			return paths, err
		}
	}
	_, controlError := fileutil.Disk.Stat(control.ListPaths(fileutil.Disk, filepath.Join(dataDirectory, control.DirectoryName), revocation.RecordName)[1])
	paths.network, paths.replacedNetwork, err = replicaStore.OpenRetainedDirectory(store.NetworkDirectoryName, !isRelay || controlError == nil)
	if errors.Is(err, store.ErrUnreadableDirectory) {
		err = fmt.Errorf("this relay could admit a revoked device: %w, and repeat \"dagkv fleet revoke\" for each name in revoked.txt", err)
	}
	return paths, err
}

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
// It also refuses the replica of another release, whose format would be raised by the test for data.
func checkNewDirectory(directory, credentialsFile string) error {
	if text, err := fileutil.ReadFile(fileutil.Disk, filepath.Join(directory, store.FormatFileName)); err == nil && !bytes.Equal(text, store.MakeFormatText()) {
		return fmt.Errorf("%w: %s holds a replica with the format %.40q", ErrDirectoryNotEmpty, directory, bytes.TrimSpace(text))
	}
	names, err := listForeignEntries(directory)
	for _, name := range names {
		if !strings.HasPrefix(name, ".") && !slices.Contains([]string{"lost+found", store.LockFileName, store.FormatFileName + ".tmp", filepath.Base(credentialsFile), filepath.Base(credentialsFile) + identity.CopySuffix}, name) {
			return fmt.Errorf("%w: %s", ErrDirectoryNotEmpty, filepath.Join(directory, name))
		}
	}
	return err
}

// claimSubdirectories refuses the files of another program that the node would remove. It then makes the subdirectories
// private, since a copy may have widened their modes.
func claimSubdirectories(directory string) error {
	if err := checkReservedEntries(layout.Directory{FS: fileutil.Disk, Path: directory}); err != nil {
		return err
	}
	names := append(store.ListDirectoryNames(), partialDirectoryName, segmentDirectoryName, cutDirectoryName, watermark.DirectoryName, control.DirectoryName,
		indexDirectoryName, layout.PinnedDirectoryName, layout.AttachmentDirectoryName)
	for _, name := range names {
		fileutil.RestrictMode(filepath.Join(directory, name), 0o700)
	}
	return nil
}
