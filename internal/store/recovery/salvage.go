package recovery

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// duplicateSuffix is appended to the name of a moved file until that is unique.
const duplicateSuffix = "+"

// DiscardIndex runs PhaseDiscard, and clears the cause. The index must be closed, and nothing else may use r.
func (r *Rebuild) DiscardIndex() error {
	tables, indexError := FindReplaceable(r.root, layout.IndexDirectoryName)
	if indexError == nil {
		_ = r.root.FS.Remove(tables.Current.Join(ReserveFileName)) // On a full disk, even the salvage directory needs that space.
	}
	copies, copiesError := FindReplaceable(r.root, layout.CopyDirectoryName)
	names, err := r.log.List()
	if err = errors.Join(err, indexError, copiesError, r.Require(PhaseDiscard)); err == nil {
		err = r.moveFiles(r.log.Directory, names, nil)
	}
	// The log positions that name the copy files are about to change.
	if err == nil {
		names, err = copies.Current.List()
	}
	if err == nil && len(names) > 0 {
		err = r.moveFiles(copies.Current, names, nil)
	}
	if err == nil {
		err = errors.Join(r.removeOrRetainIndex(tables.Current), r.root.Sync())
	}
	if err != nil {
		return err
	}
	r.cause.Store(nil)
	r.needed = make(chan struct{})
	return r.advance(PhaseDiscard, PhaseIngest)
}

// CutLog starts PhaseIngest for the segments that follow a damaged replay, and for a copy of the one in which it ended.
// It also copies each segment that an earlier salvage has cut, whose tail may have intact instances of the damaged records.
func (r *Rebuild) CutLog(replayed *mergelog.Writer) error {
	numbers, err := r.log.ListSegments(0)
	if err = errors.Join(err, r.Require(PhaseIngest)); err != nil {
		return err
	}
	var movedNames, copiedNames []string
	for _, number := range numbers {
		name := mergelog.FileID{Number: number}.GetName()
		if number >= replayed.ID().Number {
			movedNames = append(movedNames, name)
			continue
		}
		_, isCut, err := r.log.InspectTail(number)
		if err != nil {
			return err
		}
		if isCut || number+1 == replayed.ID().Number && replayed.Offset() > 0 {
			copiedNames = append(copiedNames, name)
		}
	}
	return r.moveFiles(r.log.Directory, movedNames, copiedNames)
}

// moveFiles moves the files names of source to the salvage directory, and copies the files copiedNames there.
func (r *Rebuild) moveFiles(source layout.Directory, names, copiedNames []string) error {
	existing, err := r.salvaged.List()
	if err = errors.Join(err, r.salvaged.Create()); err != nil {
		return err
	}
	// An interrupted recovery may have left other files of the same names.
	getTarget := func(name string) string {
		if hasAdjacentSegment(name, existing) {
			name += duplicateSuffix
		}
		return r.salvaged.Join(makeUniqueName(name, existing))
	}
	for i := 0; i < len(copiedNames) && err == nil; i++ {
		err = fileutil.LinkOrCopy(r.root.FS, source.Join(copiedNames[i]), getTarget(copiedNames[i]))
		if fileutil.IsUnreadable(err) {
			err = r.replaceWithCopy(source.Join(copiedNames[i]), getTarget(copiedNames[i]))
		}
	}
	for i := len(names) - 1; i >= 0 && err == nil; i-- {
		err = r.root.FS.Rename(source.Join(names[i]), getTarget(names[i]))
	}
	if err == nil {
		err = r.salvaged.Sync()
	}
	if err != nil {
		return err
	}
	return source.Sync()
}

// hasAdjacentSegment reports whether name is a segment, and existing has its predecessor or its successor. Those may be
// of another log, so name must not pass for a segment: openSalvaged would take a valid length from an unrelated header.
func hasAdjacentSegment(name string, existing []string) bool {
	number, isSegment := mergelog.ParseSegmentName(name)
	return isSegment && slices.ContainsFunc(existing, func(other string) bool {
		otherNumber, isOtherSegment := mergelog.ParseSegmentName(other)
		return isOtherSegment && (otherNumber == number+1 || otherNumber+1 == number)
	})
}

// replaceWithCopy moves the file at path, which has a bad sector, to target, and leaves a copy with zeros for its unreadable pages.
// It stands in for a hard link. After a crash between the renames, the log lacks the file, and the salvage has it.
func (r *Rebuild) replaceWithCopy(path, target string) error {
	temporaryPath := path + ".tmp"
	err := copyReadablePages(r.root.FS, path, temporaryPath)
	if err == nil {
		err = r.root.FS.Rename(path, target)
	}
	if err == nil {
		err = r.salvaged.Sync()
	}
	if err != nil {
		return err
	}
	return r.root.FS.Rename(temporaryPath, path)
}

func copyReadablePages(fileSystem vfs.FS, oldPath, newPath string) error {
	file, err := fileSystem.Create(newPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = visitPages(fileSystem, oldPath, func(page []byte, _ bool) error {
		_, err := file.Write(page)
		return err
	})
	return errors.Join(err, file.Sync(), file.Close())
}

func makeUniqueName(name string, existing []string) string {
	for slices.Contains(existing, name) {
		name += duplicateSuffix
	}
	return name
}

// openSalvaged returns a scanner of the file name, which ends before any records that were discarded. names are all salvaged files.
func (r *Rebuild) openSalvaged(name string, names []string) (*mergelog.RecordScanner, error) {
	records, err := r.salvaged.NewScanner(name)
	number, isSegment := mergelog.ParseSegmentName(name)
	// The successor of a segment that is here twice may be from an interrupted salvage, which has not ingested the records behind its cut.
	if err != nil || !isSegment || slices.Contains(names, name+duplicateSuffix) {
		return records, err
	}
	if records.ValidLength, _, err = r.salvaged.InspectTail(number); err != nil {
		return nil, errors.Join(err, records.Close())
	}
	return records, nil
}

// mayBeLinkedInLog reports whether the salvaged file name of size bytes may be a hard link that CutLog has made.
func (r *Rebuild) mayBeLinkedInLog(name string, size int64) bool {
	info, err := r.root.FS.Stat(r.log.Join(strings.TrimRight(name, duplicateSuffix)))
	return !errors.Is(err, fs.ErrNotExist) && (err != nil || info.Size() == size)
}

// IngestFunc durably ingests a salvaged file. remainingBytes is the size of that file and of those after it, without the copy files.
// With mayMove, it may return a targetPath to which the file is moved instead of being removed.
type IngestFunc func(records *mergelog.RecordScanner, remainingBytes int64, mayMove bool) (targetPath string, err error)

// Drain runs PhaseIngest. It passes each salvaged file to ingest, oldest first, and then removes it if it was readable.
func (r *Rebuild) Drain(ingest IngestFunc) error {
	names, err := r.salvaged.List()
	if err != nil {
		return err
	}
	remainingBytes := make([]int64, len(names)+1)
	for i, name := range slices.Backward(names) {
		info, err := r.root.FS.Stat(r.salvaged.Join(name))
		if err != nil {
			return err
		}
		remainingBytes[i] = remainingBytes[i+1]
		if !mergelog.IsCopyFile(name) {
			remainingBytes[i] += info.Size()
		}
	}
	for i, name := range names {
		records, err := r.openSalvaged(name, names)
		if err != nil {
			return err
		}
		targetPath, err := ingest(records, remainingBytes[i], !r.mayBeLinkedInLog(name, records.GetSize()))
		switch err = errors.Join(err, records.Close()); {
		case err != nil:
		case records.HasUnreadableBytes():
			err = r.keepUnreadable(r.salvaged, name, records.ValidLength)
		case targetPath != "":
			if err = r.root.FS.Rename(r.salvaged.Join(name), targetPath); err == nil {
				err = errors.Join(fileutil.SyncDirectory(r.root.FS, r.root.FS.PathDir(targetPath)), r.salvaged.Sync())
			}
		default:
			err = r.root.FS.Remove(r.salvaged.Join(name)) // Removing each file in turn needs little more space than the log had.
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(r.salvaged.RemoveAll(), r.root.Sync()); err != nil {
		return err
	}
	return r.advance(PhaseIngest, PhaseUnacknowledged)
}
