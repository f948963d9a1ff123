package mergelog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store/layout"
)

// maxCopyFileBytes ends a copy file, which bounds the search for one copy.
const maxCopyFileBytes = 32 << 20

// CopyFiles is a directory with copies of records that have none in their own file. The name of each file is a range of log positions.
type CopyFiles struct{ layout.Directory }

// The name of a copy file sorts after that of every log file, so a salvage reaches it last.
const (
	copyFilePrefix = "copy-"
	copyFileFormat = copyFilePrefix + "%015d-%015d"
)

// IsCopyFile reports whether name is that of a copy file.
func IsCopyFile(name string) bool { return strings.HasPrefix(name, copyFilePrefix) }

func getCopyFileName(positions Range) string {
	return fmt.Sprintf(copyFileFormat, positions.First, positions.End)
}

// ListRanges returns the log positions of each file, in log order.
func (c CopyFiles) ListRanges() (ranges []Range, err error) {
	names, err := c.List()
	for _, name := range names {
		var positions Range
		if _, err := fmt.Sscanf(name, copyFileFormat, &positions.First, &positions.End); err == nil {
			ranges = append(ranges, positions)
		}
	}
	return ranges, err
}

// Remove removes the file of a result of ListRanges.
func (c CopyFiles) Remove(positions Range) error {
	if err := c.FS.Remove(c.Join(getCopyFileName(positions))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// IsDamaged reports whether the file of a result of ListRanges has an invalid or unreadable frame, or ends before its last pack. It was complete when it got its name.
func (c CopyFiles) IsDamaged(positions Range) (bool, error) {
	file, size, err := Files(c).open(getCopyFileName(positions))
	if err != nil {
		return false, err
	}
	defer file.Close()
	var last frame
	for offset := int64(fileHeaderBytes); offset < size; offset += int64(len(last)) {
		if last, err = readFrame(file, offset, size); isDamage(err) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return last == nil || getCopiedEnd(last) != positions.End, nil
}

// getCopiedEnd returns the log position after the pack that a checked frame repeats, or 0 if it repeats none.
func getCopiedEnd(copied frame) uint64 {
	if original := frame(copied.getPayload()); original.hasValidHeader(copied.getOffsetField()) {
		if record, err := decodeRecord(original); err == nil && record.Merged != nil {
			return record.Merged.Range().End
		}
	}
	return 0
}

// WriteCopies durably copies the first packs of locations, which are in log order, to one new
// copy file, and returns their count. The file ends before a damaged pack, since its name stands for the packs that have a copy.
// If that is the first pack, the count is 0.
func (r *Reader) WriteCopies(locations []Location) (count int, err error) {
	const temporaryName = "incomplete"
	copies := r.copies
	if err := copies.Create(); err != nil {
		return 0, err
	}
	writer, err := Files(copies).createFile(temporaryName, 0)
	if err != nil {
		return 0, err
	}
	for ; count < len(locations) && writer.next < maxCopyFileBytes && err == nil; count++ {
		at := locations[count]
		encoded, readError := r.readChecked(at, at.Size)
		if isDamage(readError) || errors.Is(readError, fs.ErrNotExist) {
			_ = r.ReportDamage(at.Positions, readError) // It returns its arguments as an error.
			break
		}
		if err = readError; err == nil {
			err = writer.appendCopy(encoded, at.Offset)
		}
	}
	if err = errors.Join(err, writer.Finish()); err == nil && count > 0 {
		name := getCopyFileName(Range{locations[0].Positions.First, locations[count-1].Positions.End})
		err = copies.FS.Rename(copies.Join(temporaryName), copies.Join(name))
	}
	if err != nil || count == 0 {
		_ = copies.FS.Remove(copies.Join(temporaryName)) // It only takes space, and a retry replaces it.
		return 0, err
	}
	return count, copies.Sync()
}

// findCopy returns a valid copy of the record at a location, or nil.
func (r *Reader) findCopy(at Location) frame {
	if at.CopyOffset > 0 {
		file, _, err := r.files.open(at.File.GetName())
		if err != nil {
			return nil
		}
		defer file.Close()
		original, _ := readCopy(file, at.CopyOffset, at.Offset) // The caller reports the failure of the original.
		return original
	}
	ranges, _ := r.copies.ListRanges()
	for _, positions := range ranges {
		if !positions.Contains(at.Positions.First) {
			continue
		}
		// The range of a file that starts with a late copy may include those of other files.
		if original := r.copies.findInFile(getCopyFileName(positions), at); original != nil {
			return original
		}
	}
	return nil
}

func (c CopyFiles) findInFile(name string, at Location) frame {
	file, size, err := Files(c).open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	for offset := int64(fileHeaderBytes); ; {
		found, _ := findFrame(file, &offset, size)
		if found == nil {
			return nil
		}
		if original := frame(found.getPayload()); found.getKind() == kindCopy && len(original) == at.Size && original.check(at.Offset) == nil {
			if _, err := decodePackAt(original, at); err == nil {
				return original
			}
		}
	}
}

// restore overwrites the damaged record at a location with its copy.
func (f Files) restore(at Location, original frame) error {
	file, err := f.FS.OpenReadWrite(f.GetPath(at.File), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may modify the slice that it is given.
	if _, err = file.WriteAt(bytes.Clone(original), at.Offset); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
