package keyhistory

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// ancestryKeyOverheadBytes is the memory of one key of an Ancestry, without its text and its versions.
const ancestryKeyOverheadBytes = 80

// AncestryOptions selects what ReadAncestry keeps.
type AncestryOptions struct {
	// The keys have Prefix, and start at FirstKey.
	Prefix, FirstKey string
	// MaxVersionCount applies to each key, which keeps its newest versions.
	MaxVersionCount int
	// MaxBytes bounds the memory, and thus the range of keys.
	MaxBytes int
}

// Ancestry has the versions that the stored blocks supersede, for a range of keys. One pass over the log replaces a Walk of each.
type Ancestry struct {
	options AncestryOptions
	store   *store.Store
	// end is the log position at which the pass has ended.
	end uint64
	// endKey, unless empty, is the least key after the range.
	endKey string
	// superseded has ascending versions.
	superseded map[string][]block.Version
	sizeBytes  int
}

// ReadAncestry reads all stored blocks.
func ReadAncestry(ctx context.Context, table *keyvalue.Table, options AncestryOptions) (*Ancestry, error) {
	run := table.GetRun()
	a := &Ancestry{options: options, store: run.Store, end: run.Store.View().End, superseded: make(map[string][]block.Version)}
	var traversal *dag.Traversal
	err := table.UseRun(run, func() (err error) {
		traversal, err = dag.NewTraversal(run.Store, nil)
		return err
	})
	for isDone := false; err == nil && !isDone; {
		err = cmp.Or(ctx.Err(), table.UseRun(run, func() error {
			visit, err := traversal.Next(a.end)
			switch {
			case err != nil:
			case visit.Hole != nil:
				traversal.EnterHole(*visit.Hole)
			case visit.Source != nil:
				err = visit.Source.DecodeKeys()
				for i := 0; i < len(visit.Indexes) && err == nil; i++ {
					a.addBlock(&visit.Source.Blocks[visit.Indexes[i]])
				}
			default:
				isDone = true
			}
			return err
		}))
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

func (a *Ancestry) addBlock(content *block.Block) {
	prefix := []byte(a.options.Prefix)
	for i := range content.Operations {
		operation := &content.Operations[i]
		if len(operation.Supersedes) == 0 || operation.Purged || !bytes.HasPrefix(operation.Key, prefix) {
			continue
		}
		if key := string(operation.Key); a.Covers(key) {
			a.addVersions(key, operation.Supersedes)
		}
	}
	for a.sizeBytes > a.options.MaxBytes && len(a.superseded) > 1 {
		a.removeGreatestKeys()
	}
}

func (a *Ancestry) addVersions(key string, added []block.Version) {
	versions := a.superseded[key]
	a.sizeBytes -= countAncestryBytes(key, versions)
	for _, version := range added {
		if index, found := slices.BinarySearchFunc(versions, version, block.Version.Compare); !found {
			versions = slices.Insert(versions, index, version)
			versions = slices.Delete(versions, 0, max(len(versions)-a.options.MaxVersionCount, 0))
		}
	}
	a.superseded[key], a.sizeBytes = versions, a.sizeBytes+countAncestryBytes(key, versions)
}

// removeGreatestKeys shortens the range by a quarter of its keys.
func (a *Ancestry) removeGreatestKeys() {
	keys := slices.Sorted(maps.Keys(a.superseded))
	keys = keys[len(keys)*3/4:]
	a.endKey = keys[0]
	for _, key := range keys {
		a.sizeBytes -= countAncestryBytes(key, a.superseded[key])
		delete(a.superseded, key)
	}
}

func countAncestryBytes(key string, versions []block.Version) int {
	if versions == nil {
		return 0
	}
	return ancestryKeyOverheadBytes + len(key) + cap(versions)*block.VersionBytes
}

// Covers reports whether key, which has the prefix, is in the range. a may be nil.
func (a *Ancestry) Covers(key string) bool {
	return a != nil && key >= a.options.FirstKey && (a.endKey == "" || key < a.endKey)
}

// ListAncestors returns the newest superseded versions of key in ascending order, given its live versions in replicaStore.
// isKnown is false if it may have changed since the pass, or if the ancestors of one live version may have displaced those of another. a may be nil.
func (a *Ancestry) ListAncestors(replicaStore *store.Store, key string, live []store.Entry) (ancestors []block.Version, isKnown bool) {
	if !a.Covers(key) || replicaStore != a.store || slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Position >= a.end }) {
		return nil, false
	}
	if len(live) > 1 && len(a.superseded[key]) == a.options.MaxVersionCount {
		return nil, false
	}
	return slices.DeleteFunc(slices.Clone(a.superseded[key]), func(version block.Version) bool {
		return slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Version == version })
	}), true
}
