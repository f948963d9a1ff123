package dataset

import (
	"errors"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
)

const (
	// erasedSuffix renames the directory of a dataset before its files are removed. No dataset's name has a dot.
	erasedSuffix = ".erased"
	// erasingFileName is the name of the format file while the default dataset is erased. A rename needs no free space.
	erasingFileName = "ERASING"
)

// Directory is a data directory. The default dataset is stored in it, and each other one in a subdirectory of the same layout.
type Directory struct {
	Root layout.Directory
	// OtherEntries are the names that belong to a replica, besides those of package layout.
	OtherEntries []string
	// SharedRecords start the names of the control files that all datasets share.
	SharedRecords []string
}

func (d Directory) getParent() layout.Directory { return d.Root.GetChild(layout.DatasetDirectoryName) }

// GetPath returns the directory of the dataset name.
func (d Directory) GetPath(name string) string {
	if name == statement.DefaultDataset {
		return d.Root.Path
	}
	return d.getParent().Join(name)
}

// ListStored returns the datasets other than the default one that have a directory. It completes interrupted erasures.
func (d Directory) ListStored() ([]string, error) {
	names, err := d.getParent().List()
	for _, name := range names {
		if strings.HasSuffix(name, erasedSuffix) {
			_ = d.getParent().GetChild(name).RemoveAll() // The next start tries again.
		}
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return statement.ValidateDatasetName(name) != nil || name == statement.DefaultDataset
	}), err
}

// HasFurtherDatasets reports whether any dataset but the default one has files.
func (d Directory) HasFurtherDatasets() bool {
	names, _ := d.getParent().List() // ListStored reports an error.
	return len(names) > 0
}

// IsStored reports whether the closed dataset name has files. It first completes an interrupted erasure of them.
func (d Directory) IsStored(name string) (bool, error) {
	if name == statement.DefaultDataset {
		if err := d.ResumeDefaultErasure(); err != nil {
			return false, err
		}
		return d.Root.Contains(layout.LogDirectoryName)
	}
	if isErased, _ := d.getParent().Contains(name + erasedSuffix); isErased {
		if err := d.removeErased(name); err != nil {
			return false, err
		}
	}
	return d.getParent().Contains(name)
}

// Erase removes the files of the closed dataset name. After a crash they are either all there, or are removed at the next start.
func (d Directory) Erase(name string) error {
	if name == statement.DefaultDataset {
		if err := d.Root.FS.Rename(d.Root.Join(layout.FormatFileName), d.Root.Join(erasingFileName)); err != nil {
			return err
		}
		return d.ResumeDefaultErasure()
	}
	if err := d.Root.FS.Rename(d.GetPath(name), d.GetPath(name)+erasedSuffix); err != nil {
		return err
	}
	return d.removeErased(name)
}

func (d Directory) removeErased(name string) error {
	if err := d.getParent().Sync(); err != nil {
		return err
	}
	return d.getParent().GetChild(name + erasedSuffix).RemoveAll()
}

// IsErasingDefault reports whether an erasure of the default dataset has begun and not ended.
func (d Directory) IsErasingDefault() bool {
	isErasing, _ := d.Root.Contains(erasingFileName) // The store reports an unreadable directory.
	return isErasing
}

// ResumeDefaultErasure completes an erasure of the default dataset, if one has begun. The caller holds the lock of Root.
// What all datasets share stays, as does any file of another program.
func (d Directory) ResumeDefaultErasure() error {
	if !d.IsErasingDefault() {
		return nil
	}
	if err := d.Root.Sync(); err != nil {
		return err
	}
	isControlErased := func(name string) bool {
		return !slices.ContainsFunc(d.SharedRecords, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	if err := errors.Join(removeEntries(d.Root.GetChild(control.DirectoryName), isControlErased), removeEntries(d.Root, d.isReplicaEntry)); err != nil {
		return err
	}
	if err := d.Root.FS.Rename(d.Root.Join(erasingFileName), d.Root.Join(layout.FormatFileName)); err != nil {
		return err
	}
	return d.Root.Sync()
}

// isReplicaEntry also matches a temporary file, and the replacements NAME.1, NAME.2 and so on of an unreadable directory, with their markers.
// Without the marker of NAME, such an entry belongs to another program, as a rotated log.1 does.
func (d Directory) isReplicaEntry(name string) bool {
	isNumber := func(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }
	stem, isMarker := strings.CutSuffix(name, recovery.ReplacedSuffix)
	if index := strings.LastIndexByte(stem, '.'); index >= 0 && isNumber(stem[index+1:]) {
		stem = stem[:index]
		if isReplaced, err := d.Root.Contains(stem + recovery.ReplacedSuffix); !isReplaced && !isMarker && err == nil {
			return false
		}
	}
	number, isStore := strings.CutPrefix(stem, layout.StoreDirectoryPrefix)
	return isStore && isNumber(number) || slices.Contains(layout.ListFileNames(), strings.TrimSuffix(stem, ".tmp")) ||
		stem != layout.NetworkDirectoryName && slices.Contains(slices.Concat(layout.ListDirectoryNames(), d.OtherEntries), stem)
}

func removeEntries(directory layout.Directory, isRemoved func(name string) bool) error {
	names, err := directory.List()
	if len(names) == 0 {
		return err
	}
	for _, name := range names {
		if isRemoved(name) {
			err = errors.Join(err, directory.GetChild(name).RemoveAll())
		}
	}
	return errors.Join(err, directory.Sync())
}
