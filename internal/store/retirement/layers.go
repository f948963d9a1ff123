package retirement

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/layout"
)

// The index of a leftover shares the directory of its layer files with the current store.

// HoldsLayerFile reports whether the index of a leftover has adopted the file name in that directory.
func (s *Set) HoldsLayerFile(name string) bool {
	return slices.Contains(*s.leftoverLayerNames.Load(), name)
}

func (r *retiredStore) getLayerDirectory() layout.Directory {
	return r.directory.GetChild(layout.LayerDirectoryName)
}

func (r *retiredStore) listIndexPaths() (paths []string) {
	for _, tables := range r.indexes {
		paths = append(paths, tables.Path)
	}
	return paths
}

// listLayerFiles sets layerNames.
func (r *retiredStore) listLayerFiles() (err error) {
	if len(r.indexes) > 0 && (r.isLeftover || slices.Contains(r.entries, layout.LayerDirectoryName)) {
		r.layerNames, err = layerset.ListIntactNames(r.directory.FS, r.listIndexPaths())
	}
	return err
}

// mayNeedLoggedBases reports whether an uncarried value in a layer file may be an edit of one that only the log has.
func (r *retiredStore) mayNeedLoggedBases() bool {
	return len(r.layerNames) > 0 && len(r.indexes) > 0 && !r.isIndexSafe && !r.isWhole
}

// reportUnreadableLayers follows the carry of a leftover that has skipped values in layer files.
// It keeps the index while one of those files is absent, since the operator may still have it.
func (r *retiredStore) reportUnreadableLayers() {
	directory := r.getLayerDirectory()
	for _, name := range r.layerNames {
		if isPresent, _ := directory.Contains(name); !isPresent {
			r.isIndexUnreadable = true
			r.set.logger.Error("a retained index has values in a layer file that is absent; move that file here from the old data directory", "file", directory.Join(name))
		}
	}
}

// removeLeftoverLayers follows the removal of the indexes.
func (r *retiredStore) removeLeftoverLayers() error {
	directory := r.getLayerDirectory()
	for _, name := range r.layerNames {
		if r.set.successor.HasAdoptedLayer(name) {
			continue
		}
		if err := directory.FS.Remove(directory.Join(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	r.layerNames = nil
	return nil
}
