package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/store/layout"
)

// retainedPrefix and a number name a discarded index that may have the last copy of values.
const retainedPrefix = layout.IndexDirectoryName + ".retained-"

// ReserveFileName is a file in the directory of an index. It holds the disk space for the start that discards that index.
const ReserveFileName = "RESERVE"

// ListRetainedIndexes returns the indexes in root that DiscardIndex has renamed instead of removing them.
func ListRetainedIndexes(root layout.Directory) (retained []layout.Directory, err error) {
	names, err := root.List()
	for _, name := range names {
		if strings.HasPrefix(name, retainedPrefix) {
			retained = append(retained, root.GetChild(name))
		}
	}
	return retained, err
}

// removeOrRetainIndex renames tables if it has layout.HoleHeadsFileName, and otherwise removes it.
func (r *Rebuild) removeOrRetainIndex(tables layout.Directory) error {
	hasHoles, err := tables.Contains(layout.HoleHeadsFileName)
	if !hasHoles && err == nil {
		return tables.RemoveAll()
	}
	names, listError := r.root.List()
	if listError != nil {
		return errors.Join(err, listError)
	}
	number := 1
	for slices.Contains(names, fmt.Sprint(retainedPrefix, number)) {
		number++
	}
	return r.root.FS.Rename(tables.Path, r.root.Join(fmt.Sprint(retainedPrefix, number)))
}
