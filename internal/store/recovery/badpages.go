package recovery

import (
	"context"
	"errors"
	"io/fs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// FindBadPages reads every file of directory, and returns the offsets of the unreadable pages by file name.
func FindBadPages(ctx context.Context, directory layout.Directory) (map[string][]int64, error) {
	names, err := directory.List()
	offsets := make(map[string][]int64)
	for i := 0; i < len(names) && err == nil; i++ {
		var offset int64
		err = visitPages(directory.FS, directory.Join(names[i]), func(_ []byte, isBad bool) error {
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
