package changefeed

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// One page of a gap examines at most gapPageKeys keys. A line ends after gapLineBytes of keys and values.
	gapPageKeys, gapLineBytes = 1024, 256 << 10
)

// waitForFill returns once isMissing is false, or no connected peer can supply a block of a hole. onIdle is called while it waits.
func (f *changeFeed) waitForFill(ctx context.Context, isMissing func() bool, onIdle func() error) error {
	for isMissing() && f.run.Replica.IsFillingHoles() {
		hadTurn := f.hasTurn
		f.releaseTurn() // A fill may take hours.
		err := f.run.WaitFor(ctx, f.run.Replica.NextTick())
		if err == nil && hadTurn {
			err = f.acquireTurn(ctx)
		}
		if err == nil {
			err = onIdle()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// repeatAfterPrune calls read again if the feed accepts gaps, and a prune has removed the blocks that read was about to load.
func (f *changeFeed) repeatAfterPrune(ctx context.Context, read func() error) error {
	for {
		unstoredCount := f.run.Store.View().CountUnstored()
		err := read()
		if !f.options.Gaps || !errors.Is(err, store.ErrPruned) {
			return err
		}
		// The view shows a prune once that is durable.
		if err := f.useStore(ctx, f.run.Store.Sync); err != nil {
			return err
		}
		if f.run.Store.View().CountUnstored() == unstoredCount {
			return err
		}
	}
}

// enterHole lets the traversal continue with the stored blocks of hole. It first reports the others as a gap, or fails.
func (f *changeFeed) enterHole(ctx context.Context, hole store.Hole) error {
	isMissing := func() bool { return f.run.Store.View().Fills.CountUnstored(hole) > 0 }
	if err := f.waitForFill(ctx, isMissing, func() error { return f.repeatCursor(idleCursorInterval) }); err != nil {
		return err
	}
	fill, hasGap := f.traversal.EnterHole(hole)
	switch {
	case (hasGap || len(fill.Missing) > 0) && !f.options.Gaps:
		return errChangesPruned
	case !hasGap:
		if hole.HasLateAncestors {
			f.cursor.reportedEnd = hole.End
		}
		return nil
	}
	if err := f.streamGap(ctx, hole, fill); err != nil {
		return err
	}
	f.cursor.reportedEnd = hole.End
	for _, link := range fill.Missing {
		f.cursor.heads[link.Hash.ID()] = link.Dot
	}
	return nil
}

// gapScope selects the versions of the blocks of hole that fill lacks, or all if isReset.
type gapScope struct {
	hole                store.Hole
	fill                store.Fill
	hasMarkers, isReset bool
}

// gapVersion is a live version of an unstored block, or the marker of a purge that may have removed the tombstone of one.
type gapVersion struct {
	key   []byte
	entry store.Entry
	// isAbsent says that the key of a marker has no live version.
	isAbsent bool
}

// streamGap yields, in at least one Change, the live versions of the blocks of hole that fill lacks.
// Each page has its own view. A version that is superseded meanwhile is omitted, since its successor comes later in the feed.
func (f *changeFeed) streamGap(ctx context.Context, hole store.Hole, fill store.Fill) error {
	// A consumer that has seen no block holds no key that could have been deleted.
	scope := gapScope{hole: hole, fill: fill, hasMarkers: len(f.cursor.heads) > 0 || f.blockCount > 0}
	if f.cursor.needsReset || scope.hasMarkers && f.run.Store.View().Purges.CollectedEnd > hole.Stamp {
		scope.hasMarkers, scope.isReset = false, true
	}
	line, lineBytes, hasLine := Change{Gap: true, Reset: scope.isReset}, 0, false
	f.passedEnd = 0
	for lastKey := []byte{}; lastKey != nil; {
		var versions []gapVersion
		if err := f.useStore(ctx, func() (err error) {
			versions, lastKey, err = f.listGapVersions(scope, lastKey)
			return err
		}); err != nil {
			return err
		}
		f.requirePresent()
		for _, version := range versions {
			size, err := f.addGapVersion(ctx, &line, version)
			if errors.Is(err, store.ErrPruned) {
				f.requirePresent()
				continue
			} else if err != nil {
				return err
			}
			if lineBytes += size; lineBytes < gapLineBytes {
				continue
			}
			// An error may end the gap from here on, when the consumer has discarded its keys, or has received its first ones.
			f.cursor.needsReset = !scope.hasMarkers
			if _, err := f.yieldChange(ctx, line); err != nil {
				return err
			}
			line, lineBytes, hasLine = Change{Gap: true}, 0, true
		}
	}
	if lineBytes > 0 || !hasLine {
		f.cursor.needsReset = !scope.hasMarkers
		if _, err := f.yieldChange(ctx, line); err != nil {
			return err
		}
	}
	f.cursor.needsReset = false
	f.blockCount++
	return nil
}

// requirePresent records in the cursor that a gap omits the versions that any merged block has superseded.
func (f *changeFeed) requirePresent() {
	view := f.run.Store.View()
	f.cursor.requirePrefix(view, view.End)
}

// listGapVersions examines one page of the keys that follow after. lastKey is nil after the last page.
func (f *changeFeed) listGapVersions(scope gapScope, after []byte) (versions []gapVersion, lastKey []byte, err error) {
	scanner, err := f.run.Store.NewScanner(f.prefix, after)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	hole, fill := scope.hole, scope.fill
	if scope.hasMarkers {
		// This view is not older than the scanner.
		if scanner.IncludeMarkers(hole.Stamp); f.run.Store.View().Purges.CollectedEnd > hole.Stamp {
			return nil, nil, errPurgesCollected
		}
	}
	for range gapPageKeys {
		key, live, err := scanner.Next()
		if key == nil || err != nil {
			return versions, nil, err
		}
		lastKey = bytes.Clone(key)
		if index := slices.IndexFunc(live, func(entry store.Entry) bool { return entry.Purged }); index >= 0 {
			marker := live[index]
			live = slices.DeleteFunc(live, func(entry store.Entry) bool { return entry.Purged })
			versions = append(versions, gapVersion{lastKey, marker, len(live) == 0})
		}
		for _, entry := range live {
			if scope.isReset {
				versions = append(versions, gapVersion{lastKey, entry, false})
				continue
			}
			if !hole.Contains(entry.Position) && (!entry.IsInstalled() || entry.Position != hole.Stamp) {
				// A later carrier may have moved a version out of hole, and its line omits that version.
				if entry.Position < hole.End {
					continue
				}
				if isMoved, err := f.run.Store.IsRepeatOfUnstored(key, entry); err != nil {
					return nil, nil, err
				} else if !isMoved {
					continue
				}
			}
			position, isFilled, err := f.run.Store.FindFilledPosition(entry.Version)
			if err != nil {
				return nil, nil, err
			}
			if !isFilled || !fill.Positions.Contains(position) {
				versions = append(versions, gapVersion{lastKey, entry, false})
			}
		}
	}
	return versions, lastKey, nil
}

// addGapVersion returns the size that it has added to line. The marker of a key without a version also passes for its tombstone.
func (f *changeFeed) addGapVersion(ctx context.Context, line *Change, version gapVersion) (size int, err error) {
	err = f.useStore(ctx, func() (err error) {
		var content store.Content
		if version.entry.Purged {
			var purge ChangePurge
			if purge, err = f.makePurge(version.key, version.entry.Version, nil); purge.Winner != nil {
				size += len(purge.Winner.Value)
			}
			line.Purges = append(line.Purges, purge)
		} else {
			content, err = f.run.Store.ReadContent(version.key, version.entry)
		}
		if err == nil && (!version.entry.Purged || version.isAbsent) {
			line.Operations = append(line.Operations, *makeLiveOperation(version.key, version.entry, content))
		}
		size += len(version.key) + len(content.Value) + 2*block.VersionBytes
		return err
	})
	return size, err
}
