package retirement

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxCachedPackBytes limits the decoded packs of a logReader.
const maxCachedPackBytes = 16 << 20

// logReader reads values from retired log files by position. It needs no index, and scans a file when that is first needed.
type logReader struct {
	files []*logFile
	// locations has the intact packs of each scanned file, in ascending order of their positions.
	locations   map[*logFile][]*packLocation
	cached      map[*packLocation]*mergelog.Pack
	cachedBytes int
	// err is the first failed read that is no damage. hasBadSector says that a bad sector may hide a requested value.
	err          error
	hasBadSector bool
}

type packLocation struct {
	positions mergelog.Range
	start     mergelog.ScanPosition
}

func newLogReader(files []*logFile) *logReader {
	return &logReader{files: files, locations: make(map[*logFile][]*packLocation), cached: make(map[*packLocation]*mergelog.Pack)}
}

// readContent returns mergelog.ErrPruned if no readable pack has written entry.
func (l *logReader) readContent(entry state.Entry) (state.Content, error) {
	for _, file := range l.files {
		if entry.Position < file.start || entry.Position >= file.end {
			continue
		}
		if p := l.findPack(file, entry.Position); p != nil {
			if content, found := state.FindContent(p, entry); found {
				return content, nil
			}
		}
	}
	l.hasBadSector = l.hasBadSector || slices.ContainsFunc(l.files, func(file *logFile) bool { return file.isUnreadable })
	return state.Content{}, mergelog.ErrPruned
}

// findPack returns the first pack of file that ends after position, or nil.
func (l *logReader) findPack(file *logFile, position uint64) *mergelog.Pack {
	locations, isScanned := l.locations[file]
	if !isScanned {
		var start mergelog.ScanPosition
		for p, next := l.readPack(file, start); p != nil; p, next = l.readPack(file, start) {
			locations, start = append(locations, &packLocation{p.Range(), start}), next
		}
		slices.SortStableFunc(locations, func(a, b *packLocation) int { return cmp.Compare(a.positions.End, b.positions.End) })
		l.locations[file] = locations
	}
	index, _ := slices.BinarySearchFunc(locations, position+1, func(location *packLocation, end uint64) int { return cmp.Compare(location.positions.End, end) })
	if index == len(locations) {
		return nil
	}
	p := l.cached[locations[index]]
	if p != nil {
		return p
	}
	if p, _ = l.readPack(file, locations[index].start); p == nil || p.DecodeValues() != nil {
		return nil
	}
	if l.cachedBytes += p.RawSize(); l.cachedBytes > maxCachedPackBytes {
		clear(l.cached)
		l.cachedBytes = p.RawSize()
	}
	l.cached[locations[index]] = p
	return p
}

func (l *logReader) readPack(file *logFile, start mergelog.ScanPosition) (*mergelog.Pack, mergelog.ScanPosition) {
	p, next, hasUnreadableBytes, err := file.files.ReadPackAt(file.name, start)
	if hasUnreadableBytes || fileutil.IsUnreadable(err) {
		file.isUnreadable = true
	} else if !errors.Is(err, fs.ErrNotExist) {
		l.err = cmp.Or(l.err, err)
	}
	return p, next
}
