package layersync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/store"
)

var (
	// errInapplicable means that the layers cannot be merged into this store, whatever is tried again.
	errInapplicable = errors.New("the layers do not apply to this replica")
	errObsolete     = errors.New("the layers are already merged")
)

// findFirstLayer returns the index of the last of headers whose starting cut destination has merged.
// Nothing else records which layers are installed, so a crash or another source of blocks cannot mislead a plan.
func findFirstLayer(destination *store.Store, headers []*layerfile.Header) (int, error) {
	for i, header := range headers[1:] {
		if previous := headers[i]; header.Genesis != previous.Genesis || !haveSameIDs(header.From, block.ListRefs(previous.Heads)) {
			return 0, fmt.Errorf("%w: layer %d does not start at the end of the previous one", errInapplicable, i+1)
		}
	}
	if isMerged, err := destination.AreMerged(block.ListRefs(headers[len(headers)-1].Heads)); isMerged || err != nil {
		return 0, cmp.Or(err, errObsolete)
	}
	for i, header := range slices.Backward(headers) {
		if isMerged, err := destination.AreMerged(header.From); isMerged || err != nil {
			return i, err
		}
	}
	return 0, fmt.Errorf("%w: it lacks their starting cut of %d blocks", errInapplicable, headers[0].FromBlockCount)
}

func haveSameIDs(a, b []block.Ref) bool {
	compare := func(x, y block.Ref) int { return slices.Compare(x.ID[:], y.ID[:]) }
	return slices.Equal(slices.SortedFunc(slices.Values(a), compare), slices.SortedFunc(slices.Values(b), compare))
}

// describeSnapshot returns the history at the end of headers, the first of which destination can start with.
// isProven says that destination knows that starting cut by hash, and not only by counts.
func describeSnapshot(destination *store.Store, headers []*layerfile.Header, context joinedContext, absentTips []block.ID) (snapshot store.Snapshot, isProven bool, err error) {
	first, last, view := headers[0], headers[len(headers)-1], destination.View()
	snapshot = store.Snapshot{
		Genesis: last.Genesis, Heads: last.Heads, Purges: store.PurgeWitnesses{Claims: last.Claims, Collected: last.Collected},
		HasDotless: last.HasDotless, HasWholeContext: len(first.From) == 0,
	}
	if snapshot.OmitsMarkers = view.End == 0 && snapshot.Purges.Exist(); view.End > 0 {
		if err := requireMarkers(destination, headers); err != nil {
			return snapshot, false, err
		}
	}
	if snapshot.SharedHeads, err = context.findSharedHeads(view, first.From, last.Heads, absentTips); err != nil {
		return snapshot, false, err
	}
	base, err := dag.FindAncestors(destination, first.From)
	if err != nil {
		return snapshot, false, err
	}
	snapshot.BaseEnd, snapshot.Context = base.Floor(), context
	return snapshot, base.IsExact && (view.End == 0 || !last.HasDotless && !view.HasDotless()), nil
}

// requireMarkers refuses layers that may omit the marker of a purge which destination lacks. Only a download by key ranges can find those keys.
func requireMarkers(destination *store.Store, headers []*layerfile.Header) error {
	last := headers[len(headers)-1]
	lacksPurge, err := destination.HasSkippedPurge(last.Claims)
	for i := 0; i < len(headers) && err == nil && !lacksPurge; i++ {
		var hasCollected bool
		hasCollected, err = destination.CoversDots(headers[i].Collected...)
		lacksPurge = !hasCollected || len(headers[i].From) == 0 && len(headers[i].Claims) > 0
	}
	if err == nil && lacksPurge {
		return fmt.Errorf("%w: it lacks a purge whose markers they omit", errInapplicable)
	}
	return err
}

// joinedContext is the store.SnapshotContext of consecutive layers. Its writers ascend.
type joinedContext []layerfile.ContextEntry

func (c joinedContext) getEntry(index int) store.ContextEntry {
	return store.ContextEntry{Writer: c[index].Writer, Count: c[index].Count, Check: c[index].Check}
}

// Find implements store.SnapshotContext.
func (c joinedContext) Find(writer block.Writer) (store.ContextEntry, error) {
	index, found := slices.BinarySearchFunc(c, writer, func(entry layerfile.ContextEntry, writer block.Writer) int { return cmp.Compare(entry.Writer, writer) })
	if !found {
		return store.ContextEntry{Writer: writer}, nil
	}
	return c.getEntry(index), nil
}

// Visit implements store.SnapshotContext.
func (c joinedContext) Visit(visit func(store.ContextEntry) error) (err error) {
	for index := 0; index < len(c) && err == nil; index++ {
		err = visit(c.getEntry(index))
	}
	return err
}

// findSharedHeads returns store.Snapshot.SharedHeads. A local head that the starting cut has is among its heads, from.
// The context counts any other one that the layers have. After a fork it counts more, which absentTips or the check of a writer's last block expose.
func (c joinedContext) findSharedHeads(view *store.View, from []block.Ref, to []block.Link, absentTips []block.ID) (map[block.Hash]bool, error) {
	isShared, isStart := map[block.Hash]bool{view.Genesis: true}, make(map[block.ID]bool)
	for _, head := range from {
		isStart[head.ID] = true
	}
	for _, head := range to {
		isShared[head.Hash] = true
	}
	for _, head := range view.Heads {
		entry, _ := c.Find(head.Dot.Writer)
		switch {
		case isShared[head.Hash] || isStart[head.Hash.ID()]:
			isShared[head.Hash] = true
		case head.Dot.IsLegacy():
			return nil, fmt.Errorf("%w: no count tells whether they have its head %s of format 1", errInapplicable, head.Hash)
		case !slices.Contains(absentTips, head.Hash.ID()):
			isShared[head.Hash] = entry.Covers(head.Dot) && (entry.Count > head.Dot.Sequence || entry.EndsWith(head.Ref()))
		}
	}
	return isShared, nil
}
