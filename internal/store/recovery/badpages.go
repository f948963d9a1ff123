package recovery

import (
	"context"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// FindBadPages reads every file of directory, and returns the offsets of the unreadable pages by file name.
func FindBadPages(ctx context.Context, directory layout.Directory) (map[string][]int64, error) {
	names, err := directory.List()
	offsets := make(map[string][]int64)
	for i := 0; i < len(names) && err == nil; i++ {
		var offset int64
		err = visitPages(directory.FS, directory.Join(names[i]), func(isBad bool) error {
			if isBad {
				offsets[names[i]] = append(offsets[names[i]], offset)
			}
			offset += fileutil.PageBytes
			return context.Cause(ctx)
		})
		if errors.Is(err, fs.ErrNotExist) {
			err = nil // A checkpoint or a prune has removed it since the listing.
		}
	}
	return offsets, err
}

// visitPages calls visit for each page of the file at path, and tells whether it has a bad sector.
func visitPages(fileSystem vfs.FS, path string, visit func(isBad bool) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	buffer := make([]byte, fileutil.PageBytes)
	for offset := int64(0); offset < info.Size(); offset += fileutil.PageBytes {
		_, err := file.ReadAt(buffer[:min(fileutil.PageBytes, info.Size()-offset)], offset)
		if err != nil && !fileutil.IsUnreadable(err) {
			return err
		}
		if err := visit(err != nil); err != nil {
			return err
		}
	}
	return nil
}
