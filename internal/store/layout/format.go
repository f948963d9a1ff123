package layout

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// Format is the version of the directory layout, the log records and the index keys. Package migration raises an earlier one.
const Format = 4

// Revision is raised once per release that adds to the stored formats, so that earlier releases refuse the store.
const Revision = 3

// firstReleasedRevision and the later ones open without a migration, since each has only added to the previous one.
const firstReleasedRevision = 2

// migratingRevision is that of a store whose migration to Format is unfinished.
const migratingRevision = 0

// RestoringFormat is the content of the format file until a restore is complete.
const RestoringFormat = "incomplete restore\n"

// MakeFormatText returns the content of the format file.
func MakeFormatText() []byte { return formatVersion(Format, Revision) }

// MakeMigratingFormatText returns the content of the format file of a store that needs a migration.
func MakeMigratingFormatText() []byte { return formatVersion(Format, migratingRevision) }

// formatVersion adds a checksum from format 4 on, so that a flipped bit does not name another version.
func formatVersion(format, revision int) []byte {
	if format < 4 {
		return fmt.Appendf(nil, "dagkv store %d\n", format)
	}
	text := fmt.Appendf(nil, "dagkv store %d.%d", format, revision)
	return fmt.Appendf(text, " %08x\n", crc32.ChecksumIEEE(text))
}

// CheckFormatText returns an error that names subject unless this release reads the format that text names.
func CheckFormatText(subject string, text []byte) (needsMigration bool, err error) {
	for format := 1; format <= Format; format++ {
		needsMigration = needsMigration || bytes.Equal(text, formatVersion(format, migratingRevision))
	}
	if needsMigration {
		return true, nil
	}
	for revision := firstReleasedRevision; revision <= Revision; revision++ {
		if bytes.Equal(text, formatVersion(Format, revision)) {
			return false, nil
		}
	}
	return false, fmt.Errorf("%s has format %.40q, and this release reads up to \"dagkv store %d.%d\": upgrade dagkv", subject, bytes.TrimSpace(text), Format, Revision)
}

// WriteFormat atomically replaces the content of the format file.
func (d Directory) WriteFormat(text []byte) error {
	return fileutil.WriteFile(d.FS, d.Join(FormatFileName), text)
}

// OverwriteFormat is WriteFormat within the file's only sector, which also succeeds on a full disk. text is not shorter than the file.
func (d Directory) OverwriteFormat(text []byte) error {
	file, err := d.FS.OpenReadWrite(d.Join(FormatFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(text, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// isFormatDamaged reports whether the format file, of which text is the readable part, names no format and is not longer than a valid one.
func (d Directory) isFormatDamaged(text []byte) bool {
	var format, revision int
	fieldCount, _ := fmt.Sscanf(string(text), "dagkv store %d.%d", &format, &revision)
	// One flipped bit turns the text of format 3 into that of 7, so no release uses that number.
	isLater := fieldCount == 1 && format >= Format && format != 7 && string(text) == fmt.Sprintf("dagkv store %d\n", format)
	if isLater || format > 0 && bytes.Equal(text, formatVersion(format, revision)) || string(text) == RestoringFormat {
		return false
	}
	info, err := d.FS.Stat(d.Join(FormatFileName))
	return err == nil && info.Size() <= int64(len(MakeFormatText())) && info.Size() != int64(len(RestoringFormat))
}

// CheckFormat refuses a format that this release cannot read, and otherwise makes the format file name Format, so that earlier releases refuse it.
// A store whose format file is damaged or absent needs a migration, which changes no version of a store that has had one.
func (d Directory) CheckFormat() (needsMigration bool, err error) {
	text, err := fileutil.ReadFile(d.FS, d.Join(FormatFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if needsMigration, err = d.Contains(LogDirectoryName); needsMigration || err != nil {
			return true, errors.Join(err, d.WriteFormat(MakeMigratingFormatText()))
		}
		return false, d.WriteFormat(MakeFormatText())
	case (err == nil || fileutil.IsUnreadable(err)) && d.isFormatDamaged(text):
		return true, d.WriteFormat(MakeMigratingFormatText())
	case err != nil:
		return false, err
	case string(text) == RestoringFormat:
		return false, fmt.Errorf("%s holds an interrupted restore: delete the directory and restore again", d.Path)
	}
	needsMigration, err = CheckFormatText(d.Path, text)
	raised := MakeFormatText()
	if needsMigration {
		raised = MakeMigratingFormatText()
	}
	if err == nil && !bytes.Equal(text, raised) {
		err = d.OverwriteFormat(raised)
	}
	return needsMigration, err
}
