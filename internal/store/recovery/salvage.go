package recovery

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// rebuildFileName marks the index as corrupt until it has been removed.
const rebuildFileName = "REBUILD"

// Salvage holds the log files that the replay cannot use, until their valid packs have been ingested as if a peer
// had sent them: those above a lost block stay staged until it returns. Damage after the checkpoint moves the
// segments from there on; a corrupt index moves every file. Each step can be repeated.
type Salvage struct {
	root          layout.Directory
	log, salvaged mergelog.Files
}

// NewSalvage returns the salvage of the store in root.
func NewSalvage(root layout.Directory) Salvage {
	return Salvage{root, mergelog.Files{Directory: root.GetChild(layout.LogDirectoryName)}, mergelog.Files{Directory: root.GetChild(layout.SalvageDirectoryName)}}
}

// MarkIndexCorrupt makes IsIndexCorrupt true until DiscardIndex succeeds.
func (s Salvage) MarkIndexCorrupt() error {
	return fileutil.WriteFile(s.root.FS, s.root.Join(rebuildFileName), nil)
}

// IsIndexCorrupt reports whether DiscardIndex is due.
func (s Salvage) IsIndexCorrupt() (bool, error) { return s.root.Contains(rebuildFileName) }

// IsPending reports whether Drain is due.
func (s Salvage) IsPending() (bool, error) { return s.root.Contains(layout.SalvageDirectoryName) }

// DiscardIndex moves the whole log to the salvage, and removes the index, which must be closed.
func (s Salvage) DiscardIndex() error {
	names, err := s.log.List()
	if err = errors.Join(err, s.MarkIndexCorrupt()); err == nil {
		err = s.moveFiles(s.log.Directory, names, "")
	}
	// The log positions that name the copy files are about to change.
	copies := s.root.GetChild(layout.CopyDirectoryName)
	if err == nil {
		names, err = copies.List()
	}
	if err == nil && len(names) > 0 {
		err = s.moveFiles(copies, names, "")
	}
	if err == nil {
		err = errors.Join(s.root.GetChild(layout.IndexDirectoryName).RemoveAll(), s.root.Sync())
	}
	if err != nil {
		return err
	}
	return errors.Join(s.root.FS.Remove(s.root.Join(rebuildFileName)), s.root.Sync())
}

// CutLog moves the segments that follow a damaged replay to the salvage, and copies the one in which it ended.
func (s Salvage) CutLog(replayed *mergelog.Writer) error {
	numbers, err := s.log.ListSegments(replayed.ID().Number)
	if err != nil {
		return err
	}
	var names []string
	for _, number := range numbers {
		names = append(names, mergelog.FileID{Number: number}.GetName())
	}
	cutName := ""
	if replayed.Offset() > 0 {
		cutName = mergelog.FileID{Number: replayed.ID().Number - 1}.GetName()
	}
	return s.moveFiles(s.log.Directory, names, cutName)
}

// moveFiles moves files of source to the salvage directory, and copies one there unless copiedName is empty.
func (s Salvage) moveFiles(source layout.Directory, names []string, copiedName string) error {
	existing, err := s.salvaged.List()
	if err = errors.Join(err, s.salvaged.Create()); err != nil {
		return err
	}
	// An interrupted recovery may have left other files of the same names.
	getTarget := func(name string) string {
		for slices.Contains(existing, name) {
			name += "+"
		}
		return s.salvaged.Join(name)
	}
	if copiedName != "" {
		err = fileutil.LinkOrCopy(s.root.FS, source.Join(copiedName), getTarget(copiedName))
	}
	for i := len(names) - 1; i >= 0 && err == nil; i-- {
		err = s.root.FS.Rename(source.Join(names[i]), getTarget(names[i]))
	}
	if err == nil {
		err = s.salvaged.Sync()
	}
	if err != nil {
		return err
	}
	return source.Sync()
}

// Drain passes each salvaged file to ingest, oldest first, and then removes it. ingest must make its
// commits durable. remainingBytes is the size of that file and of those after it, without the copy files.
func (s Salvage) Drain(ingest func(records *mergelog.RecordScanner, remainingBytes int64) error) error {
	names, err := s.salvaged.List()
	if err != nil {
		return err
	}
	remainingBytes := make([]int64, len(names)+1)
	for i, name := range slices.Backward(names) {
		info, err := s.root.FS.Stat(s.salvaged.Join(name))
		if err != nil {
			return err
		}
		remainingBytes[i] = remainingBytes[i+1]
		if !mergelog.IsCopyFile(name) {
			remainingBytes[i] += info.Size()
		}
	}
	for i, name := range names {
		records, err := s.salvaged.NewScanner(name)
		if err != nil {
			return err
		}
		if err := errors.Join(ingest(records, remainingBytes[i]), records.Close()); err != nil {
			return err
		}
		// Removing each file in turn needs little more space than the log had.
		if err := s.root.FS.Remove(s.salvaged.Join(name)); err != nil {
			return err
		}
	}
	return errors.Join(s.salvaged.RemoveAll(), s.root.Sync())
}
