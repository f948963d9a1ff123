package retirement

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/norvane/dagkv/internal/store/layout"
)

// The first store of a data directory is of generation 0, and is in that directory itself. Each later one is in a subdirectory
// with its generation in the name. The highest generation is the current store.

// ReserveFileName is a file in the directory of an index. It holds the disk space for the start of its successor.
const ReserveFileName = "RESERVE"

// The entries of a directory that belong to its store. Those that this release does not create are from store formats 1 to 3.
var (
	logEntry   = regexp.MustCompile(`^(log|copies(\.\d+)?|salvage|orphans|unreadable|staged-copy)$`)
	indexEntry = regexp.MustCompile(`^index(\.\d+|\.retained-\d+)?$`)
	cacheEntry = regexp.MustCompile(`^values(\.\d+)?(\.replaced)?$`)
	otherEntry = regexp.MustCompile(`^(own-staged|layers|HOLES|REBUILD(\.ingest|\.done)?|(index|copies)(\.\d+)?\.replaced)$`)
	// interruptedEntry shows that an earlier release has not finished a rebuild.
	interruptedEntry = regexp.MustCompile(`^(salvage|REBUILD(\.ingest|\.done)?)$`)
)

// GetDirectory returns the directory of the store of generation.
func GetDirectory(root layout.Directory, generation uint64) layout.Directory {
	if generation == 0 {
		return root
	}
	return root.GetChild(fmt.Sprint(layout.StoreDirectoryPrefix, generation))
}

// listGenerations returns them in ascending order, and always includes 0.
func listGenerations(root layout.Directory) ([]uint64, error) {
	names, err := root.List()
	generations := []uint64{0}
	for _, name := range names {
		generation, _ := strconv.ParseUint(name[min(len(name), len(layout.StoreDirectoryPrefix)):], 10, 64)
		if generation > 0 && name == fmt.Sprint(layout.StoreDirectoryPrefix, generation) {
			generations = append(generations, generation)
		}
	}
	slices.Sort(generations)
	return generations, err
}

// FindCurrent returns the generation of the current store. isInterrupted says that an earlier release has left it in a rebuild.
func FindCurrent(root layout.Directory) (generation uint64, isInterrupted bool, err error) {
	generations, err := listGenerations(root)
	if generation = generations[len(generations)-1]; generation > 0 || err != nil {
		return generation, false, err
	}
	names, err := root.List()
	return 0, slices.ContainsFunc(names, interruptedEntry.MatchString), err
}

// Retire durably makes an empty store the successor of the closed one of generation. It may be repeated.
func Retire(root layout.Directory, generation uint64) error {
	directory := GetDirectory(root, generation)
	// On a full disk, even the new directory needs the space of these files, which have no content of their own.
	names, _ := directory.List()
	for _, name := range names {
		if indexEntry.MatchString(name) {
			_ = root.FS.Remove(directory.GetChild(name).Join(ReserveFileName))
		} else if cacheEntry.MatchString(name) {
			_ = directory.GetChild(name).RemoveAll()
		}
	}
	if err := errors.Join(GetDirectory(root, generation+1).Create(), root.Sync()); err != nil {
		return fmt.Errorf("retire the damaged store in %s: %w", directory.Path, err)
	}
	return nil
}

// FindCurrentDirectory returns the directory of the current store, or root if that cannot be listed.
func FindCurrentDirectory(root layout.Directory) layout.Directory {
	generations, _ := listGenerations(root)
	return GetDirectory(root, generations[len(generations)-1])
}
