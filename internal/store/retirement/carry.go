package retirement

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/staging"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxVersionBatch limits the versions of one commit.
const maxVersionBatch = 512

// watchIndex returns tables with reads that set isIndexUnreadable if they fail.
func (r *retiredStore) watchIndex(tables layout.Directory) layout.Directory {
	tables.FS = recovery.WatchReadErrors(tables.FS, func(error) { r.isIndexUnreadable = true })
	return tables
}

// visitOwnStaged calls visit for this device's staged blocks, which a peer that is gone may have sent. Peers send those of other devices again.
func (r *retiredStore) visitOwnStaged(ctx context.Context, visit func(*pack.Pack) error) error {
	found, _ := recovery.FindReplaceable(r.directory, layout.IndexDirectoryName) // After a failure, no table is listed either.
	if r.isLeftover || r.hasUnlistedFiles && len(r.files) == 0 && len(r.indexes) == 0 {
		return nil
	}
	visitOwn := func(p *pack.Pack) error {
		own, err := p.Select(func(i int) bool { return r.set.successor.IsOwnWrite(&p.Blocks[i]) })
		if own == nil || err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		return visit(own)
	}
	err := staging.VisitIntactPacks(r.watchIndex(found.Current), r.getLog(), visitOwn)
	if fileutil.IsUnreadable(err) && (r.hasUnlistedFiles || slices.ContainsFunc(r.files, func(file *logFile) bool { return file.isUnreadable })) {
		r.isIndexUnreadable, err = true, nil
	}
	if err != nil {
		return err
	}
	return staging.Copies{Directory: r.watchIndex(r.directory.GetChild(layout.OwnStagedDirectoryName))}.Visit(visitOwn)
}

// restoreStaged durably passes this device's staged blocks to the successor. Only a provisional one stages them, since a later one may have carried them.
func (r *retiredStore) restoreStaged(ctx context.Context) error {
	if r.isStagedRestored {
		return nil
	}
	r.stagedTips = nil
	err := r.set.successor.RunDurably(func() error {
		return r.visitOwnStaged(ctx, func(own *pack.Pack) error {
			statuses, err := r.set.successor.Merge(own, r.set.isProvisional)
			r.stagedTips.addUnsafe(own, statuses)
			return err
		})
	})
	r.isStagedRestored = err == nil
	return err
}

// carry durably carries the unsafe blocks and the intact versions, and reports what damage has destroyed.
func (r *retiredStore) carry(ctx context.Context) error {
	if r.isCarried || r.isWhole {
		return nil
	}
	successor := r.set.successor
	var blockCount, versionCount int
	var skipped state.SkippedDamage
	carryPack := func(p *pack.Pack) error {
		count, err := successor.Carry(p)
		blockCount += count
		return err
	}
	if err := successor.RunDurably(func() (err error) {
		for i := 0; i < len(r.files) && err == nil; i++ {
			if !r.files[i].isSafe {
				err = r.files[i].visitPacks(ctx, func(p *mergelog.Pack) error { return carryPack(p.Pack) })
			}
		}
		if err == nil && len(r.stagedTips) > 0 {
			err = r.visitOwnStaged(ctx, carryPack)
		}
		if err == nil && len(r.indexes) > 0 && !r.isIndexSafe {
			versionCount, skipped, err = r.carryVersions(ctx)
		}
		return err
	}); err != nil {
		return err
	}
	entry, hasSkippedDamage := r.set.record.getEntry(r.generation), skipped.MayHideVersions()
	areHolesMerged, err := successor.AreMerged(slices.DeleteFunc(slices.Clone(entry.heads), func(head block.Ref) bool { return head == block.Ref{} }))
	hasUnmerged := slices.ContainsFunc(r.files, (*logFile).hasUnmerged)
	// A successor with a hole cannot look up a head of format 1. A later head or a block of the log descends from it, and stands for it.
	dottedHeads := slices.DeleteFunc(slices.Clone(entry.heads), func(head block.Ref) bool { return head.Dot.IsLegacy() })
	areDottedHeadsMerged := areHolesMerged
	if !areDottedHeadsMerged && !hasUnmerged && len(dottedHeads) > 0 && err == nil {
		areDottedHeadsMerged, err = successor.AreMerged(dottedHeads)
	}
	// An unmerged block has lost an ancestor, unless that is in a hole, whose effects the index has supplied.
	isLoss := areHolesMerged && hasUnmerged && (entry.hasHeads || len(r.indexes) == 0 || hasSkippedDamage) || !areDottedHeadsMerged && (hasSkippedDamage || len(r.indexes) == 0)
	if isLoss && !r.isComplete && !r.isLeftover && !entry.wasCarried && err == nil {
		err = successor.RecordLoss(blockCount)
	}
	if r.isLeftover && skipped.HasLayerValues && err == nil {
		if r.reportUnreadableLayers(); !r.isLayerLossReported {
			err = successor.RecordLoss(blockCount)
			r.isLayerLossReported = err == nil
		}
	}
	if areHolesMerged && len(entry.heads) > 0 && !r.isLeftover && len(r.indexes) == 1 && err == nil {
		err = r.carryPrunedIDs(ctx)
	}
	if err != nil {
		return err
	}
	if !r.isLeftover {
		_ = r.set.record.markCarried(r.generation) // Otherwise the next run may repeat the report.
	}
	if blockCount+versionCount > 0 {
		r.set.logger.Warn("writes that only a retired store had were written again", "blocks", blockCount, "versions", versionCount, "directory", r.directory.Path)
	}
	for _, file := range r.files {
		file.isSafe = true
	}
	hasEveryBlock := entry.hasHeads && !slices.Contains(entry.heads, block.Ref{}) && areHolesMerged && !hasUnmerged && !r.isLeftover && len(r.indexes) == 1 && !r.hasUnlistedFiles
	r.isCarried, r.isIndexSafe = true, r.isIndexSafe || !r.isIndexUnreadable || hasEveryBlock
	return nil
}

// carryPrunedIDs lets the successor, which has merged the holes, recognise this device's pruned blocks by their CIDs.
func (r *retiredStore) carryPrunedIDs(ctx context.Context) error {
	var batch []block.ID
	err := state.VisitIntactPrunedIDs(r.watchIndex(r.indexes[0]), r.logStart, func(id block.ID) (err error) {
		if batch = append(batch, id); len(batch) == pack.MaxBlocks {
			batch, err = nil, r.set.successor.AddPrunedIDs(batch)
		}
		return errors.Join(err, ctx.Err())
	})
	return errors.Join(err, r.set.successor.AddPrunedIDs(batch))
}

// indexReader reads the versions of the retired indexes.
type indexReader struct {
	state.IntactSource
	log *logReader
	// readFailure is a failed read that is no bad sector.
	readFailure error
}

func (r *retiredStore) newIndexReader() *indexReader {
	reader := &indexReader{log: newLogReader(r.files)}
	layers := r.watchIndex(r.getLayerDirectory())
	layers.FS = recovery.WatchReadErrors(layers.FS, func(err error) {
		if !fileutil.IsUnreadable(err) {
			reader.readFailure = err
		}
	})
	reader.IntactSource = state.IntactSource{
		IndexPaths: r.listIndexPaths(), Layers: layers, FindContent: r.set.successor.FindContent, FindVersions: r.set.successor.FindVersions, ReadLogged: reader.log.readContent,
	}
	return reader
}

func (i *indexReader) getError() error { return cmp.Or(i.readFailure, i.log.err) }

func (r *retiredStore) carryVersions(ctx context.Context) (carriedCount int, skipped state.SkippedDamage, err error) {
	var batch []state.IntactVersion
	var batchBytes int
	reader := r.newIndexReader()
	commitBatch := func() error {
		// A version whose read has failed may be incomplete, and only a bad sector is a reason to carry it like that.
		if err := reader.getError(); err != nil {
			return err
		}
		count, err := r.set.successor.CarryVersions(batch)
		carriedCount, batch, batchBytes = carriedCount+count, nil, 0
		return errors.Join(err, ctx.Err())
	}
	purgeTimeLimit, err := readPurgeTimeLimit(reader.Layers.FS, reader.IndexPaths)
	if err != nil {
		return 0, skipped, err
	}
	addVersion := func(version state.IntactVersion) bool {
		// A superseded value that awaits its collection can outlast every other trace of a purged key.
		if version.HasLostEntry && !version.IsUnpurged && version.Version.Time < purgeTimeLimit {
			return true
		}
		version.Author, version.Value, version.Names.Names = bytes.Clone(version.Author), bytes.Clone(version.Value), slices.Clone(version.Names.Names)
		batch, batchBytes = append(batch, version), batchBytes+len(version.Value)+len(version.Names.Names)
		if len(batch) == maxVersionBatch || batchBytes >= pack.TargetBytes {
			err = commitBatch()
		}
		return err == nil
	}
	skipped, readError := state.VisitIntactVersions(reader.IntactSource, addVersion)
	skipped.HasEntries, skipped.HasValues = skipped.HasEntries || r.hasAbsentTable(keyspace.State), skipped.HasValues || r.hasAbsentTable(keyspace.Value)
	if skipped.HasEntries && err == nil && readError == nil {
		readError = state.VisitUnindexedVersions(reader.IntactSource, !skipped.HasNames && !r.hasAbsentTable(keyspace.Names), addVersion)
	}
	if err = errors.Join(err, readError); err == nil {
		err = commitBatch()
	}
	r.isIndexUnreadable = r.isIndexUnreadable || reader.log.hasBadSector
	return carriedCount, skipped, err
}

// hasAbsentTable reports whether an index is known to lack a table that may have keys with prefix.
func (r *retiredStore) hasAbsentTable(prefix byte) bool {
	return slices.ContainsFunc(r.indexes, func(tables layout.Directory) bool {
		isAbsent, _ := index.HasAbsentTable(tables.FS, tables.Path, []byte{prefix}, []byte{prefix + 1})
		return isAbsent
	})
}

// readPurgeTimeLimit returns the greatest intact time limit of the purges that the indexes at paths have merged.
func readPurgeTimeLimit(fileSystem vfs.FS, paths []string) (timeLimit uint64, err error) {
	entries := index.NewIntactIterator(fileSystem, paths, []byte(keyspace.Purges))
	for entries.Next() {
		for _, value := range entries.AllValues {
			timeLimit = max(timeLimit, frontier.ReadPurges(codec.NewReader(value)).Claims.GetTimeLimit())
		}
	}
	return timeLimit, entries.Close()
}
