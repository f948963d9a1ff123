package keyvalue

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// maxBackdatedSearchVersions bounds the versions of one key that hasBackdatedWrite reads. Beyond that it assumes a backdated one.
const maxBackdatedSearchVersions = 256

// protectBackdatedEdits keeps the patch of row from replacing an edit that may be a later write of a slow clock.
// A row with a previous value needs no protection, since it tells which leaves have changed.
func (im *importer) protectBackdatedEdits(patch *document.Patch, row *api.Operation, live []store.Entry) error {
	if !im.backdatedKeys[row.Key] {
		if isBackdated, err := im.table.hasBackdatedWrite(im.raceGuard, []byte(row.Key), live); !isBackdated {
			return err
		}
		im.backdatedKeys[row.Key] = true
	}
	if row.Previous == nil {
		patch.ConcurrentBefore = im.raceGuard.GetProtectedMillis()
	}
	return nil
}

// hasBackdatedWrite reports whether live, or a version that it has superseded, has merged after the start of guard and was written
// at an earlier time, as by a slow clock. It does not look behind the request's own blocks. The caller has locked the positions.
func (t *Table) hasBackdatedWrite(guard *store.RaceGuard, key []byte, live []store.Entry) (bool, error) {
	var pending []block.Version
	for _, entry := range live {
		if !entry.Deleted && guard.IsProtected(entry.Position, entry.Version.Time) && !guard.IsOwnBlock(entry.Dot) {
			if !guard.IsProtectedTime(entry.Version.Time) || entry.IsInstalled() {
				return true, nil
			}
			pending = append(pending, entry.Version)
		}
	}
	for i := 0; i < len(pending); i++ {
		if i == maxBackdatedSearchVersions {
			return true, nil
		}
		superseded, isBackdated, err := t.readProtectedVersion(guard, key, pending[i])
		if isBackdated || err != nil {
			return isBackdated, err
		}
		for _, version := range superseded {
			if len(pending) <= maxBackdatedSearchVersions && !slices.Contains(pending, version) {
				pending = append(pending, version)
			}
		}
	}
	return false, nil
}

// readProtectedVersion returns zero values for a version that guard does not protect. A protected one without a block counts as backdated.
func (t *Table) readProtectedVersion(guard *store.RaceGuard, key []byte, version block.Version) (superseded []block.Version, isBackdated bool, err error) {
	positions, err := t.Store.FindVersionPositions(key, version)
	if err != nil {
		return nil, false, err
	}
	positions = slices.DeleteFunc(positions, store.IsFilledPosition)
	for _, position := range positions {
		if !guard.IsProtected(position, version.Time) {
			continue
		}
		source, err := t.Store.ReadPack(position, store.DecodeKeys)
		if errors.Is(err, store.ErrPruned) {
			return nil, true, nil
		} else if err != nil {
			return nil, false, err
		}
		content := &source.Blocks[position-source.First]
		index, found := slices.BinarySearchFunc(content.Operations, key, func(operation block.Operation, key []byte) int { return bytes.Compare(operation.Key, key) })
		if found && content.GetVersion(index, &source.Hashes()[position-source.First]) == version && !guard.IsOwnBlock(content.Dot) {
			// The time of the block is that of its writer's clock, which the version's time can exceed.
			return content.Operations[index].Supersedes, !guard.IsProtectedTime(content.Time), nil
		}
	}
	horizonEnd := t.Store.View().Horizon.End
	return nil, len(positions) == 0 && horizonEnd > 0 && guard.IsProtected(horizonEnd-1, version.Time), nil
}
