package snapshot

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// askAboutPurgedVersions asks whether the sender has merged the blocks of the local versions that a count would remove: by a collected purge,
// or by a floor or a short name if their blocks may be pruned here. The sender fetches any other block, and a verification then restores its versions.
// The base needs no question, and a writer's last such block stands for its earlier ones unless the sender lacks it.
func (d *Download) askAboutPurgedVersions() (*Step, error) {
	view, baseEnd := d.destination.View(), d.getPass().BaseEnd
	hasUnsharedHole := view.Horizon.End > baseEnd && d.hasKeys()
	if !d.progress.OmitsMarkers && !hasUnsharedHole || !d.GetTarget().KnowsEveryBlock || d.isPurgeChecked || view.End <= baseEnd {
		return nil, nil
	}
	peer, err := d.describeSnapshot()
	if err != nil {
		return nil, err
	}
	var refs []block.Ref
	var through []byte
	var cursor *layerCursor
	indexes, errFull := make(map[block.Writer]int), errors.New("the question is full")
	err = d.visitExpectedKeys(&cursor, Interval{After: d.purgeCheckedThrough}, func(expected *expectedKey) error {
		for _, entry := range expected.local {
			ref, ok := store.MakeVersionRef(entry)
			if !ok || entry.Position < peer.BaseEnd || !hasUnsharedHole && !peer.Purges.MayHaveSuperseded(entry.Version) || !expected.isPurgedOnly(entry) {
				continue
			}
			if isCounted, err := countsEntry(&peer, entry); err != nil {
				return err
			} else if !isCounted {
				continue
			}
			if index, isListed := indexes[ref.Dot.Writer]; !isListed || d.forks.HasWriter(ref.Dot.Writer) {
				indexes[ref.Dot.Writer], refs = len(refs), append(refs, ref)
			} else if ref.Dot.Sequence > refs[index].Dot.Sequence {
				refs[index] = ref
			}
		}
		if len(refs) >= MaxAskedBlocks/2 {
			through = bytes.Clone(expected.key)
			return errFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errFull) {
		return nil, err
	}
	if d.isPurgeChecked = len(refs) == 0; d.isPurgeChecked {
		return nil, nil
	}
	refs = refs[:min(len(refs), MaxAskedBlocks)]
	return d.ask(refs, func(isContained []bool) {
		hasNewWriter := false
		for i, ref := range refs {
			if wasKnown := d.forks.HasWriter(ref.Dot.Writer); !isContained[i] {
				d.forks.Add(ref.Dot)
				hasNewWriter = hasNewWriter || !wasKnown && d.forks.HasWriter(ref.Dot.Writer)
			}
		}
		if !hasNewWriter {
			d.purgeCheckedThrough, d.isPurgeChecked = through, through == nil
		}
	}), nil
}

// countsEntry reports whether peer counts the block of a local entry, or the original of a carried version that a collected purge may have removed.
func countsEntry(peer *store.Snapshot, entry store.Entry) (bool, error) {
	isCounted, err := peer.CountsBlock(entry.Dot, entry.Position)
	if isCounted || err != nil || entry.Origin.IsLegacy() || !peer.OmitsMarkers || !peer.Purges.MayHaveSuperseded(entry.Version) {
		return isCounted, err
	}
	return peer.CountsBlock(entry.Origin, math.MaxUint64)
}

// isPurgedOnly reports whether the sender lacks a local entry, and has no name for it.
func (e *expectedKey) isPurgedOnly(entry store.Entry) bool {
	return e.isStored && !slices.Contains(e.versions, entry.Version) && !e.names.Contains(store.MakeName(entry.Version))
}
