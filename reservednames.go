package dagkv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// releaseLayout describes the entries that one release has added to a data directory.
type releaseLayout struct {
	// formatText is the format file of that release, and evidencePaths exist only once it has run.
	formatText    string
	evidencePaths []string
	// reserved matches the lowercase names whose content a node may change or remove from that release on.
	reserved *regexp.Regexp
}

// format4Paths are the copies of the control file that the first run of store format 4 creates.
var format4Paths = []string{control.DirectoryName + "/fleet.0", control.DirectoryName + "/fleet.1"}

// containsAny takes an error for absence, which leads to a refusal at worst.
func containsAny(directory layout.Directory, paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		exists, _ := directory.Contains(path)
		return exists
	})
}

// releaseLayouts is in the order of release. A new subdirectory belongs in the last element.
var releaseLayouts = []releaseLayout{
	{"dagkv store 1\n", nil, regexp.MustCompile(`^(log|index|orphans|salvage|network|partial|links\.tmp)$`)},
	{"dagkv store 2\n", nil, regexp.MustCompile(`^(copies|watermark)$`)},
	{"dagkv store 3\n", []string{layout.FleetFileName}, regexp.MustCompile(`^(edits|values|staged-copy|kept-copy|unreadable|(index|values|copies)\.\d+|index\.retained-\d+)$`)},
	{"dagkv store 4.2 b6bb7007\n", format4Paths, regexp.MustCompile(`^(control|indexes|journal|own-staged|pinned|attachments|datasets|store-\d+)$`)},
	{string(layout.MakeFormatText()), nil, regexp.MustCompile(`^(layers|cuts)$`)},
}

// countOwningReleases returns how many of releaseLayouts have owned their names in directory, whose entries are names.
func countOwningReleases(directory layout.Directory, names []string) int {
	if !slices.Contains(names, layout.FormatFileName) && !slices.Contains(names, fileutil.IdentityFileName) {
		return 0
	}
	text, _ := fileutil.ReadFile(directory.FS, directory.Join(layout.FormatFileName)) // The store handles an absent or damaged file.
	index := slices.IndexFunc(releaseLayouts, func(release releaseLayout) bool { return string(text) == release.formatText })
	if index < 0 {
		return len(releaseLayouts)
	}
	// A flipped bit, or an older copy that was restored over the directory, makes the format file name an earlier release.
	for later := index + 1; later < len(releaseLayouts); later++ {
		if containsAny(directory, releaseLayouts[later].evidencePaths) {
			index = later
		}
	}
	return index + 1
}

// checkReservedEntries refuses a directory that is new or of an earlier release, and has an entry with a name that only later releases use.
// It precedes any change, so the earlier release still opens the directory.
func checkReservedEntries(directory layout.Directory) error {
	names, err := directory.List()
	if err != nil {
		return fmt.Errorf("list the data directory: %w", err)
	}
	ownerCount := countOwningReleases(directory, names)
	for _, name := range names {
		isReserved := slices.ContainsFunc(releaseLayouts[ownerCount:], func(release releaseLayout) bool { return release.reserved.MatchString(strings.ToLower(name)) })
		switch {
		case !isReserved || name == layout.DatasetDirectoryName && hasOnlyReplicas(directory.GetChild(name)):
		case ownerCount == 0:
			return fmt.Errorf("%w: %s is not part of a dagkv replica; use an empty directory", ErrDirectoryNotEmpty, directory.Join(name))
		default:
			if children, err := directory.GetChild(name).List(); len(children) > 0 || err != nil {
				return fmt.Errorf("%w: %s is not part of this replica, and this release uses that name; move it elsewhere, and start again", ErrDirectoryNotEmpty, directory.Join(name))
			}
		}
	}
	return nil
}

// hasOnlyReplicas holds for the further datasets of a data directory that has lost its other files, or into which they were restored.
func hasOnlyReplicas(parent layout.Directory) bool {
	names, err := parent.List()
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		children, err := parent.GetChild(name).List()
		return err != nil || len(children) > 0 && countOwningReleases(parent.GetChild(name), children) == 0
	})
}
