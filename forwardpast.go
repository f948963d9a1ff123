package dagkv

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/store"
)

// maxForwardedAncestors bounds the earlier versions that one forwarded version names. With forwardBatchKeys it keeps a carrier below block.MaxSupersedes.
const maxForwardedAncestors = 100

// versionReadCost is the CPU time of the index lookups for one version, in blocks of a pass over the log.
const versionReadCost = 16

// ancestryBudgetDivisor gives the ancestry of one forwarder its part of MaxResultBytes.
const ancestryBudgetDivisor = 8

// updateAncestry reads the whole log for key and the next ones, once the walks of single keys have cost as much.
// A small selection of a long log thus never reads it, and a large one decodes each pack a few times instead of once per version.
func (f *forwarder) updateAncestry(ctx context.Context, key string) (err error) {
	if !f.isListingKeys || f.ancestry.Covers(key) || f.walkCost <= f.source.gate.GetRun().Store.View().End {
		return nil
	}
	f.ancestry, f.walkCost = nil, 0
	f.ancestry, err = keyhistory.ReadAncestry(ctx, f.source.table, keyhistory.AncestryOptions{
		Prefix: f.options.Prefix + f.options.Key, FirstKey: key, MaxVersionCount: maxForwardedAncestors, MaxBytes: f.source.MaxResultBytes() / ancestryBudgetDivisor,
	})
	return err
}

// addAncestors makes copied, the carrier of one version, also supersede the newest versions that it has superseded in the source, directly or not.
// Another forwarder may have copied any of them to a relay that is cut off. The carrier of a version that the destination knows has named the earlier ones.
func (f *forwarder) addAncestors(ctx context.Context, copied *block.Block) error {
	operation, original := &copied.Operations[0], copied.GetVersion(0, nil)
	var ancestors []block.Version
	for f.walk.Pending = []block.Version{original}; len(f.walk.Pending) > 0 && len(ancestors) < maxForwardedAncestors; {
		version, isKnown := f.walk.RemoveNext(), false
		if version != original {
			ancestors = append(ancestors, version)
		}
		err := f.destination.gate.UseData(ctx, func() (err error) {
			isKnown, err = isLiveOrSuperseded(f.destination.gate.Store, operation.Key, version)
			return err
		})
		if err == nil && !isKnown {
			err = f.source.gate.UseData(ctx, func() error { return f.addPredecessors(operation.Key, version) })
		}
		if err != nil {
			return err
		}
	}
	operation.Supersedes = slices.Compact(slices.SortedFunc(slices.Values(append(ancestors, operation.Supersedes...)), block.Version.Compare))
	return nil
}

// addListedAncestors is addAncestors, given the superseded versions of the key. Which live version has superseded which is unknown, so each
// names all that are older. isPresent says that the destination has the key, and so may have named some.
func (f *forwarder) addListedAncestors(ctx context.Context, copied *block.Block, superseded []block.Version, isPresent bool) error {
	if len(superseded) == 0 {
		return nil
	}
	return f.destination.gate.UseData(ctx, func() error {
		operation, destination := &copied.Operations[0], f.destination.gate.Store
		// A known version would be carried again for its new names, also one that the destination has purged.
		if isKnown, err := isLiveOrSuperseded(destination, operation.Key, copied.GetVersion(0, nil)); isKnown || err != nil {
			return err
		}
		ancestors := slices.Clone(operation.Supersedes)
		for _, version := range superseded {
			isNeeded := version.Time < copied.Time
			if isNeeded && isPresent {
				destination.LockPositions()
				isNamed, err := destination.IsSuperseded(operation.Key, version, block.Dot{})
				if destination.UnlockPositions(); err != nil {
					return err
				}
				isNeeded = !isNamed
			}
			if isNeeded {
				ancestors = append(ancestors, version)
			}
		}
		operation.Supersedes = slices.Compact(slices.SortedFunc(slices.Values(ancestors), block.Version.Compare))
		return nil
	})
}

// addPredecessors adds what version has superseded in the source to the pending versions of f.walk. The caller is within UseData of the source.
func (f *forwarder) addPredecessors(key []byte, version block.Version) error {
	if f.walk.Key = key; f.walk.Store != f.source.gate.Store {
		f.walk.Store, f.walk.Source = f.source.gate.Store, nil
	}
	lastPack := f.walk.Source
	step, err := f.walk.ReadVersion(version)
	if f.walkCost += versionReadCost; f.walk.Source != lastPack && f.walk.Source != nil {
		f.walkCost += f.walk.Source.Range().Len()
	}
	// A carrier cannot supersede a version at block.MaxTime.
	f.walk.AddPending(slices.DeleteFunc(slices.Clone(step.SupersededVersions), func(superseded block.Version) bool { return superseded.Time >= version.Time }))
	return err
}

// isLiveOrSuperseded reports whether replica, which has all its history, has or names a version of key.
func isLiveOrSuperseded(replica *store.Store, key []byte, version block.Version) (bool, error) {
	replica.LockPositions()
	defer replica.UnlockPositions()
	live, err := replica.FindVersions(key)
	if err != nil || containsVersion(live, version) {
		return err == nil, err
	}
	return hasSuperseded(replica, key, version)
}

// hasSuperseded reports whether replica proves a version of key superseded. The caller has locked the positions.
// The name of a superseded version outlasts its block, and the block outlasts the last 16 names of a key.
func hasSuperseded(replica *store.Store, key []byte, version block.Version) (bool, error) {
	if isNamed, err := replica.IsSuperseded(key, version, block.Dot{}); isNamed || err != nil {
		return isNamed, err
	}
	return isStoredAndSuperseded(replica, key, version)
}

// requireHistory fails unless n stores every block that it has merged. The caller is within useStore.
func (n *Node) requireHistory() error {
	switch {
	case n.gate.Store.View().CountUnstored() == 0:
		return nil
	case n.gate.Replica.IsFillingHoles():
		return fmt.Errorf("%w: it is still fetching the history of dataset %q", ErrNotReady, n.name)
	}
	return fmt.Errorf("%w: device %q lacks history of dataset %q, and could revive overwritten values; forward on a relay that has all of it",
		ErrInvalid, n.credentials.Name, n.name)
}

// listSuperseded returns, in ascending order, those of the destination's versions present that the source has had, and has superseded by one of live.
// It fails if the source may have forgotten one of forwarded, those of present that are copies.
func (f *forwarder) listSuperseded(key []byte, live, present, forwarded []store.Entry) (superseded []block.Version, err error) {
	source := f.source.gate.Store
	for _, entry := range slices.Backward(present) {
		version := entry.Version
		if version.Time >= live[0].Version.Time || containsVersion(live, version) {
			continue
		}
		isSuperseded, err := hasSuperseded(source, key, version)
		if err == nil && !isSuperseded && containsVersion(forwarded, version) {
			err = f.source.requireHistory()
		}
		if err != nil {
			return nil, err
		} else if isSuperseded {
			superseded = append(superseded, version)
		}
	}
	return superseded, nil
}

// isStoredAndSuperseded reports whether source has the block that wrote a version of key, and that is not live. The caller has locked the positions.
func isStoredAndSuperseded(source *store.Store, key []byte, version block.Version) (bool, error) {
	// Another forwarder may have copied a version that is only now arriving here, so live must include its block.
	end := source.View().End
	live, err := source.FindVersions(key)
	if err != nil || containsVersion(live, version) {
		return false, err
	}
	positions, err := source.FindVersionPositions(key, version)
	walk, step := &keyhistory.Walk{Store: source, Key: key}, &keyhistory.Step{}
	for i := 0; i < len(positions) && err == nil && !step.HasBlock; i++ {
		if err = walk.ReadBlock(positions[i], version, step); errors.Is(err, store.ErrPruned) {
			err = nil
		}
	}
	return step.HasBlock && (step.Position < end || store.IsFilledPosition(step.Position)), err
}

func containsVersion(entries []store.Entry, version block.Version) bool {
	return slices.ContainsFunc(entries, func(entry store.Entry) bool { return entry.Version == version })
}
