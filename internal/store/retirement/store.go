package retirement

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/state"
)

// retiredStore is the remaining files of one generation. Set.mutex guards it.
type retiredStore struct {
	set        *Set
	generation uint64
	directory  layout.Directory
	// isLeftover says that the store is the current one, and that only the files which an earlier release has set aside in it are retired.
	isLeftover bool

	// entries are the names in directory that remain to be removed. files and indexes are in those.
	entries []string
	files   []*logFile
	indexes []layout.Directory
	// layerNames are the layer files that indexes have adopted.
	layerNames []string
	// logStart is the first log position that this run has read.
	logStart uint64
	// hasUnlistedFiles says that the listing of a directory has failed.
	hasUnlistedFiles bool

	// isStagedRestored says that restoreStaged has run. stagedTips are the blocks that it could not keep.
	isStagedRestored bool
	stagedTips       tipSet
	// isIndexSafe says that the successor or a peer has the content of the indexes. isIndexUnreadable says that a read of them has failed.
	isIndexSafe, isIndexUnreadable bool
	// isWhole says that the successor has every block. isCarried says that it has the effects of all that was readable.
	isWhole, isCarried bool
	// isComplete is the result of Set.ProveComplete, and isProofNeeded keeps the files for it.
	isComplete, isProofNeeded bool
	// isLayerLossReported says that this run has reported the unreadable layer values of a leftover.
	isLayerLossReported bool
}

// listFiles starts again from the content of the disk.
func (r *retiredStore) listFiles() error {
	*r = retiredStore{set: r.set, generation: r.generation, directory: r.directory, isLeftover: r.isLeftover, logStart: math.MaxUint64}
	names, err := r.listDirectory(r.directory)
	current, findError := recovery.FindReplaceable(r.directory, layout.IndexDirectoryName)
	if r.isLeftover {
		err = errors.Join(err, findError)
	}
	for _, name := range names {
		child := r.directory.GetChild(name)
		isRetired := logEntry.MatchString(name) || indexEntry.MatchString(name) || cacheEntry.MatchString(name) || otherEntry.MatchString(name)
		if r.isLeftover {
			isRetired = name != layout.LogDirectoryName && !strings.HasPrefix(name, layout.CopyDirectoryName) && logEntry.MatchString(name) ||
				indexEntry.MatchString(name) && child != current.Current
		}
		if !isRetired {
			continue
		}
		if r.entries = append(r.entries, name); indexEntry.MatchString(name) {
			r.indexes = append(r.indexes, child)
		} else if logEntry.MatchString(name) {
			fileNames, listError := r.listDirectory(child)
			err = errors.Join(err, listError)
			isReissued := makeReissueFilter(slices.DeleteFunc(slices.Clone(fileNames), func(name string) bool { return !isMarker(name) }))
			if name == layout.OrphanDirectoryName && r.isLeftover && r.set.successor.HasReissuedOrphans() {
				isReissued = r.set.successor.IsOwnWrite
			}
			for _, fileName := range slices.DeleteFunc(fileNames, isMarker) {
				r.files = append(r.files, &logFile{files: mergelog.Files{Directory: child}, name: fileName, isReissued: isReissued})
			}
		}
	}
	// The other directories have the end of the log, or copies.
	slices.SortStableFunc(r.files, func(a, b *logFile) int { return r.getMergeOrder(a) - r.getMergeOrder(b) })
	if r.generation > 0 {
		r.entries = append(r.entries, ".")
	}
	err = errors.Join(err, r.listLayerFiles())
	r.hasUnlistedFiles = r.hasUnlistedFiles || err != nil
	return err
}

func (r *retiredStore) getLog() mergelog.Files {
	return mergelog.Files{Directory: r.directory.GetChild(layout.LogDirectoryName)}
}

func (r *retiredStore) getMergeOrder(file *logFile) int {
	if file.files == r.getLog() {
		return 0
	}
	return 1
}

func (r *retiredStore) listDirectory(directory layout.Directory) ([]string, error) {
	names, err := recovery.ListEntries(directory)
	if fileutil.IsUnreadable(err) {
		r.hasUnlistedFiles, err = true, nil
	}
	return names, err
}

func (r *retiredStore) isRemoved() bool { return len(r.entries) == 0 && !r.hasUnlistedFiles }

// hasStagedCopies reports whether the second copy of the index's own staged blocks remains. It is removed with the index.
func (r *retiredStore) hasStagedCopies() bool {
	return slices.Contains(r.entries, layout.OwnStagedDirectoryName)
}

func (r *retiredStore) needsCarry() bool {
	return !r.isCarried && !r.isWhole && ((len(r.indexes) > 0 || r.hasStagedCopies()) && !r.isIndexSafe || slices.ContainsFunc(r.files, func(file *logFile) bool { return !file.isSafe }))
}

func (r *retiredStore) hasReadErrors() bool {
	return r.hasUnlistedFiles || r.isIndexUnreadable && !r.isIndexSafe || slices.ContainsFunc(r.files, func(file *logFile) bool { return file.isUnreadable })
}

// scheduleReread makes the next steps read again what has had a read error.
func (r *retiredStore) scheduleReread() error {
	if r.hasUnlistedFiles {
		return r.listFiles()
	}
	if !r.hasReadErrors() || r.isWhole {
		return nil
	}
	for _, file := range r.files {
		if file.isUnreadable {
			file.isScanned, file.isSafe = false, false
		}
	}
	r.isCarried, r.isStagedRestored, r.isIndexUnreadable = false, false, false
	return nil
}

// mergeNextFile merges the first file that is due, and reports whether there is one.
func (r *retiredStore) mergeNextFile(ctx context.Context) (hasMerged bool, err error) {
	index := slices.IndexFunc(r.files, func(file *logFile) bool { return file.isMergeDue(r.set.successor) })
	if index < 0 {
		return false, nil
	}
	file := r.files[index]
	if err = file.merge(ctx, r.set.successor); file.end > 0 {
		r.logStart = min(r.logStart, file.start)
	}
	return true, err
}

func (r *retiredStore) scheduleUnmergedFiles() {
	for _, file := range r.files {
		file.isScanned = file.isScanned && !file.hasUnmerged()
	}
}

// checkWhole sets isWhole. A provisional successor has only blocks of this log, so an equal length proves an equal set.
func (r *retiredStore) checkWhole() error {
	var end uint64
	for _, file := range r.files {
		if end = max(end, file.end); !file.isScanned || len(file.tips) > 0 {
			return nil
		}
	}
	if r.hasUnlistedFiles || r.isLeftover || r.set.successor.LatestEnd() < end || !r.isStagedRestored || len(r.stagedTips) > 0 || !r.getLog().HasIntactTail() {
		return nil
	}
	entry := r.set.record.getEntry(r.generation)
	// The entry says nothing about an index that an earlier release has retained.
	if r.mayHaveUnreadBlocks(end) || entry.hasHeads && len(r.indexes) > 1 {
		return nil
	}
	if !entry.hasHeads {
		r.isWhole = !r.mayHaveHoles(r.set.successor.LatestEnd())
		return nil
	}
	var err error
	r.isWhole, err = r.set.successor.AreMerged(entry.heads)
	return err
}

// mayHaveUnreadBlocks reports whether a read error may hide a block that the length end of the log does not count.
// That length proves nothing for a file of another log, or once a later store has supplied blocks too.
func (r *retiredStore) mayHaveUnreadBlocks(end uint64) (mayHideEnd bool) {
	isNewest := r == r.set.stores[len(r.set.stores)-1]
	for _, file := range r.files {
		if file.isUnreadable && (!isNewest || file.files != r.getLog()) {
			return true
		}
		// HasIntactTail has checked the segments.
		mayHideEnd = file.isUnreadable && !file.isSegment() || mayHideEnd && (file.end == 0 || file.end < end)
	}
	return mayHideEnd
}

// mayHaveHoles is for the store of a backup or of an earlier release, whose heads the Record lacks. Its log ends at end.
func (r *retiredStore) mayHaveHoles(end uint64) bool {
	return slices.Contains(r.entries, layout.HolesFileName) || slices.ContainsFunc(r.indexes, func(tables layout.Directory) bool {
		names, err := tables.List()
		hasTables := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
		return err != nil || slices.Contains(names, layout.HoleHeadsFileName) || hasTables && !state.IsDerivedFromLog(tables, end)
	})
}

// removeDerivedIndexes makes room for the merge of a log that has every block of its index.
func (r *retiredStore) removeDerivedIndexes(ctx context.Context) error {
	entry := r.set.record.getEntry(r.generation)
	if len(entry.heads) > 0 || len(r.indexes) != 1 || r.isLeftover || r.hasUnlistedFiles {
		return nil
	}
	// A failed read leaves end at 0.
	if end, _ := r.getLog().FindGaplessEnd(); end == 0 || !r.getLog().HasIntactTail() || !entry.hasHeads && r.mayHaveHoles(end) {
		return nil
	}
	if err := r.restoreStaged(ctx); err != nil || len(r.stagedTips) > 0 {
		return err
	}
	if r.indexes[0].RemoveAll() == nil {
		r.indexes = nil
	}
	return nil
}

// releaseConfirmed marks the files as safe whose heads are all confirmed or merged, and returns the other heads.
func (r *retiredStore) releaseConfirmed(confirmed map[block.Ref]bool) (unconfirmed []block.Ref) {
	if !r.isStagedRestored || slices.ContainsFunc(r.files, func(file *logFile) bool { return !file.isScanned }) {
		return nil
	}
	areConfirmed := func(heads []block.Ref) bool {
		count := len(unconfirmed)
		for _, head := range heads {
			if !confirmed[head] {
				unconfirmed = append(unconfirmed, head)
			}
		}
		return len(unconfirmed) == count
	}
	// The index may have the last copy of a damaged pack, which only the descendants of that pack name.
	isLogConfirmed := areConfirmed(r.stagedTips)
	for _, file := range r.files {
		file.isSafe = file.isSafe || areConfirmed(file.tips)
		isLogConfirmed = isLogConfirmed && file.isSafe
	}
	if r.isReinstatable() && len(confirmed) > 0 {
		r.set.record.markIncomplete(r.generation)
	}
	// Only the index of this generation has an entry.
	if entry := r.set.record.getEntry(r.generation); entry.hasHeads && !r.isLeftover && len(r.indexes) == 1 && !r.isIndexSafe {
		r.isIndexSafe = areConfirmed(entry.heads) && isLogConfirmed && !r.hasUnlistedFiles
	}
	return unconfirmed
}

// isReinstatable reports whether the next start may open this store again, which must then be complete.
func (r *retiredStore) isReinstatable() bool {
	return !r.isLeftover && r.set.successor.LatestEnd() == 0 && r.set.record.MayReinstate(r.generation)
}

// removeSafeLogFiles keeps what a start needs to repeat checkWhole and restoreStaged, and the bases of the edits in layer files.
func (r *retiredStore) removeSafeLogFiles() (err error) {
	if r.isReinstatable() || r.isProofNeeded || r.mayNeedLoggedBases() {
		return nil
	}
	var lastPack *logFile
	for _, file := range r.files {
		if file.files == r.getLog() && !file.isSegment() {
			lastPack = file
		}
	}
	keepsSegments := r.set.isProvisional || !r.isStagedRestored || len(r.stagedTips) > 0 && !r.isCarried && !r.isIndexSafe
	r.files = slices.DeleteFunc(r.files, func(file *logFile) bool {
		isRemovable := err == nil && (r.isWhole || file.isSafe && !file.isUnreadable) && (file != lastPack || !r.set.isProvisional) && (!file.isSegment() || !keepsSegments)
		if isRemovable {
			if err = file.files.FS.Remove(file.files.Join(file.name)); errors.Is(err, fs.ErrNotExist) {
				err = nil
			} else if err == nil && file.isSegment() {
				err = file.files.Sync()
			}
		}
		// The header of a segment has the valid length of the previous one, so they are removed in order.
		isRemoved := isRemovable && err == nil
		keepsSegments = keepsSegments || file.isSegment() && !isRemoved
		return isRemoved
	})
	return err
}

// removeSafeFiles removes the indexes first, since their staged packs are valid only with the segments.
func (r *retiredStore) removeSafeFiles() (err error) {
	if r.isReinstatable() || r.isProofNeeded {
		return nil
	}
	if r.set.isProvisional {
		return r.removeSafeLogFiles()
	}
	if r.isWhole || r.isIndexSafe {
		if r.hasStagedCopies() {
			if err = errors.Join(r.directory.GetChild(layout.OwnStagedDirectoryName).RemoveAll(), r.directory.Sync()); err == nil {
				r.entries = slices.DeleteFunc(r.entries, func(name string) bool { return name == layout.OwnStagedDirectoryName })
			}
		}
		r.indexes = slices.DeleteFunc(r.indexes, func(tables layout.Directory) bool {
			removeError := errors.Join(tables.RemoveAll(), r.directory.Sync())
			err = errors.Join(err, removeError)
			return removeError == nil
		})
		if directories := r.listStateDirectories(); len(r.indexes) == 0 && len(directories) > 0 {
			err = errors.Join(err, directories[0].RemoveAll())
		} else if len(r.indexes) == 0 && r.isLeftover {
			err = errors.Join(err, r.removeLeftoverLayers())
		}
	}
	if err = errors.Join(err, r.removeSafeLogFiles()); err != nil || len(r.indexes)+len(r.files) > 0 || r.hasStagedCopies() || r.hasUnlistedFiles {
		return err
	}
	for _, name := range r.entries {
		if err := r.directory.GetChild(name).RemoveAll(); err != nil {
			return err
		}
	}
	if err := r.set.root.Sync(); err != nil {
		return err
	}
	if r.entries = nil; !r.isLeftover {
		r.set.record.removeEntry(r.generation)
		r.set.logger.Info("the content of a retired store is safe, and its files are removed", "directory", r.directory.Path)
	}
	return nil
}

// listStateDirectories returns the remaining indexes, and the directory of their layer files.
func (r *retiredStore) listStateDirectories() []layout.Directory {
	if !slices.Contains(r.entries, layout.LayerDirectoryName) {
		return r.indexes
	}
	return append(slices.Clone(r.indexes), r.getLayerDirectory())
}

// measureFiles omits the files that it cannot list or inspect.
func (r *retiredStore) measureFiles() (byteCount int64) {
	for _, file := range r.files {
		byteCount += file.getSize()
	}
	for _, tables := range r.listStateDirectories() {
		totalBytes, _ := tables.MeasureFiles()
		byteCount += totalBytes
	}
	return byteCount
}
