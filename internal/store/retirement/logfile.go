package retirement

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Earlier releases have appended these to the names of moved files: one to make a name unique, and one before a file's valid length.
const duplicateSuffix, validLengthSeparator = "+", "@"

// logFile is a retired file of records, and the result of its last merge.
type logFile struct {
	files mergelog.Files
	name  string
	// isReissued, unless it is nil, selects the blocks to omit.
	isReissued func(*block.Block) bool
	// isScanned says that the fields below are valid.
	isScanned bool
	// isSafe says that the successor, the journal or a peer has each readable block. isUnreadable says that a read has failed.
	isSafe, isUnreadable bool
	// firstUnmerged is the first block of StatusUnmerged, or zero. The merge is repeated once its firstParents are merged.
	firstUnmerged block.Ref
	firstParents  []block.Ref
	// damagedLocal has the last block of each local record of which only a header is intact.
	damagedLocal []block.Ref
	// wasSpaceLow says that the merge may have left out blocks for lack of space.
	wasSpaceLow bool
	// tips are the unsafe blocks without an unsafe child in the file.
	tips tipSet
	// start is the log position of the first block, and end follows the last one.
	start, end uint64
}

// tipSet follows the childless blocks of packs in topological order.
type tipSet []block.Ref

// addUnsafe adds the blocks of p that neither the successor nor the journal has.
func (t *tipSet) addUnsafe(p *pack.Pack, statuses []BlockStatus) {
	hasChild := make(map[block.ID]bool)
	for i, status := range statuses {
		if status > StatusJournaled {
			*t = append(*t, p.GetBlockLink(i).Ref())
			for _, parent := range p.Parents(i) {
				hasChild[p.Table[parent].ID()] = true
			}
		}
	}
	*t = slices.Clone(slices.DeleteFunc(*t, func(tip block.Ref) bool { return hasChild[tip.ID] }))
}

func (f *logFile) getOriginalName() string {
	name, _, _ := strings.Cut(f.name, validLengthSeparator)
	return strings.TrimRight(name, duplicateSuffix)
}

func (f *logFile) isSegment() bool {
	_, isSegment := mergelog.ParseSegmentName(f.name)
	return isSegment
}

// getSize returns 0 if the file cannot be inspected.
func (f *logFile) getSize() int64 {
	info, err := f.files.FS.Stat(f.files.Join(f.name))
	if err != nil {
		return 0
	}
	return info.Size()
}

// findValidLength returns the offset of the first record that a failed fsync has discarded, which must stay invisible.
func (f *logFile) findValidLength() (validLength int64, err error) {
	validLength = math.MaxInt64
	if _, text, found := strings.Cut(f.name, validLengthSeparator); found {
		_, _ = fmt.Sscanf(text, "%d", &validLength)
	} else if number, isSegment := mergelog.ParseSegmentName(f.name); isSegment && f.files.FS.PathBase(f.files.Path) == layout.LogDirectoryName {
		// This also excludes what an earlier release has cut off, and has then merged or reissued.
		validLength, err = f.files.ReadValidLength(number)
	} else if isSegment {
		// With two segments of one number, the next header may be that of the other.
		if isAmbiguous, _ := f.files.Contains(f.name + duplicateSuffix); !isAmbiguous {
			validLength, _, err = f.files.InspectTail(number)
		}
	}
	return validLength, err
}

// scan calls use with a scanner of the file. A failed read proves nothing about the bytes on the disk, so it sets isUnreadable.
func (f *logFile) scan(use func(*mergelog.RecordScanner) error) error {
	records, err := f.files.NewScanner(f.name)
	if err != nil {
		if f.isUnreadable = f.isUnreadable || fileutil.IsUnreadable(err); fileutil.IsUnreadable(err) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	if records.ValidLength, err = f.findValidLength(); err == nil {
		err = use(records)
	}
	f.isUnreadable = f.isUnreadable || records.HasUnreadableBytes()
	return errors.Join(err, records.Close())
}

// visitPacks calls visit for each intact pack, with its links and keys decoded.
func (f *logFile) visitPacks(ctx context.Context, visit func(*mergelog.Pack) error) error {
	return f.scan(func(records *mergelog.RecordScanner) error {
		for {
			record, err := records.Next()
			if record == nil || err != nil || ctx.Err() != nil {
				f.damagedLocal = records.DamagedLocal
				return errors.Join(err, ctx.Err())
			}
			p := record.Merged
			if p != nil && f.isReissued != nil {
				p.Pack, err = p.Select(func(i int) bool { return !f.isReissued(&p.Blocks[i]) })
			}
			if p != nil && p.Pack != nil && err == nil {
				err = visit(p)
			}
			if err != nil {
				return err
			}
		}
	})
}

// merge durably merges the blocks that can merge, and records what remains.
func (f *logFile) merge(ctx context.Context, successor Successor) error {
	next, end := logFile{files: f.files, name: f.name, isReissued: f.isReissued, isScanned: true}, successor.LatestEnd()
	var isJournaled bool
	if err := successor.RunDurably(func() error {
		return next.visitPacks(ctx, func(p *mergelog.Pack) error {
			statuses, err := successor.Merge(p.Pack, false)
			if index := slices.Index(statuses, StatusUnmerged); index >= 0 && !next.hasUnmerged() {
				next.firstUnmerged = p.GetBlockLink(index).Ref()
				for _, parent := range p.Parents(index) {
					next.firstParents = append(next.firstParents, p.GetLink(int(parent)).Ref())
				}
			}
			if next.tips.addUnsafe(p.Pack, statuses); next.end == 0 {
				next.start = p.First
			}
			next.end, isJournaled = max(next.end, p.Range().End), isJournaled || slices.Contains(statuses, StatusJournaled)
			return err
		})
	}); err != nil {
		return err
	}
	// The journal takes a damaged last frame for a torn one, so this header may be the only trace of a write. It stays until the carry.
	if f.files.FS.PathBase(f.files.Path) == layout.LogDirectoryName {
		for _, last := range next.damagedLocal {
			successor.ExtendJournal(last)
			isJournaled = true
		}
	}
	// A later record of the file may have supplied the parents. A merge without progress must not repeat itself.
	if areMerged, _ := successor.AreMerged(next.firstParents); areMerged && successor.LatestEnd() == end {
		next.firstParents = []block.Ref{next.firstUnmerged}
	}
	next.isSafe = len(next.tips) == 0 && !isJournaled
	next.wasSpaceLow = next.hasUnmerged() && !successor.HasRoom(0)
	*f = next
	return nil
}

func (f *logFile) hasUnmerged() bool { return !f.isSafe && f.firstUnmerged != block.Ref{} }

// isMergeDue treats a failed lookup as a negative one, since Carry merges every file again.
func (f *logFile) isMergeDue(successor Successor) bool {
	if !f.isScanned || !f.hasUnmerged() {
		return !f.isScanned
	}
	areMerged, _ := successor.AreMerged(f.firstParents)
	return areMerged || f.wasSpaceLow && successor.HasRoom(f.getSize())
}

func (f *logFile) zeroReadFrames() error {
	return f.scan(func(records *mergelog.RecordScanner) error {
		for {
			if record, err := records.Next(); err != nil {
				return err
			} else if record == nil {
				return f.files.ZeroReadFrames(f.name, records)
			}
		}
	})
}
