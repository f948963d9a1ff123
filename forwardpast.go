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

// addPredecessors adds what version has superseded in the source to the pending versions of f.walk. The caller is within UseData of the source.
func (f *forwarder) addPredecessors(key []byte, version block.Version) error {
	if f.walk.Key = key; f.walk.Store != f.source.gate.Store {
		f.walk.Store, f.walk.Source = f.source.gate.Store, nil
	}
	step, err := f.walk.ReadVersion(version)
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
