package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// modelKey has every version of a key. Unlike a replica, the model forgets none.
type modelKey struct {
	name      string
	versions  []*modelVersion
	byVersion map[block.Version]*modelVersion
	// writers are the blocks with an operation on the key.
	writers []*modelBlock
	// purgeTimeLimit exceeds the time of each purged tombstone of the key.
	purgeTimeLimit uint64
}

// modelVersion is live in a history that has one of adders and none of superseders.
type modelVersion struct {
	block.Version
	key *modelKey
	// operation and author are set once there is an adder.
	operation store.Operation
	author    string
	// mayLackAuthor says that a damaged node has carried this delete without its author.
	mayLackAuthor bool
	// adders are the original block and its carriers.
	adders, superseders []*modelBlock
}

func (m *model) getKey(name string) *modelKey {
	if m.keys[name] == nil {
		m.keys[name] = &modelKey{name: name, byVersion: make(map[block.Version]*modelVersion)}
	}
	return m.keys[name]
}

// listKeys returns the keys in order.
func (m *model) listKeys() []string { return slices.Sorted(maps.Keys(m.keys)) }

func (k *modelKey) getVersion(version block.Version) *modelVersion {
	if k.byVersion[version] == nil {
		k.byVersion[version] = &modelVersion{Version: version, key: k}
		k.versions = append(k.versions, k.byVersion[version])
	}
	return k.byVersion[version]
}

// addOperations records the versions that added writes, and those that content, its stored form, supersedes.
func (m *model) addOperations(added *modelBlock, content *block.Block) {
	for _, stored := range content.Operations {
		key, operation := m.getKey(string(stored.Key)), added.findOperation(string(stored.Key))
		key.writers = append(key.writers, added)
		for _, version := range stored.Supersedes {
			superseded := key.getVersion(version)
			if superseded.superseders = append(superseded.superseders, added); stored.Purged {
				key.purgeTimeLimit = max(key.purgeTimeLimit, version.Time+1)
				added.purgeTimeLimit = max(added.purgeTimeLimit, version.Time+1)
			}
		}
		if !stored.Purged {
			written := key.getVersion(operation.Version)
			written.operation, written.author, written.adders = operation, added.author, append(written.adders, added)
		}
	}
}

func containsAny(set *bitset.BitSet, blocks []*modelBlock) bool {
	return slices.ContainsFunc(blocks, func(b *modelBlock) bool { return set.Test(b.index) })
}

// listLive returns the versions that are live in history, the winner first.
func (k *modelKey) listLive(history *bitset.BitSet) (live []block.Version) {
	for _, version := range k.versions {
		if !containsAny(history, version.superseders) && containsAny(history, version.adders) {
			live = append(live, version.Version)
		}
	}
	slices.SortFunc(live, func(a, b block.Version) int { return b.Compare(a) })
	return live
}

// evidence bounds the blocks whose effects a state has. Both sets are the history of its heads, unless it has doubtful blocks.
type evidence struct {
	history, doubtful *bitset.BitSet
}

// hasAny reports whether the state must have the effect of one of blocks.
func (e evidence) hasAny(blocks []*modelBlock) bool {
	return slices.ContainsFunc(blocks, func(b *modelBlock) bool { return e.history.Test(b.index) && !e.doubtful.Test(b.index) })
}

// mayHaveAny reports whether it may have one.
func (e evidence) mayHaveAny(blocks []*modelBlock) bool {
	return containsAny(e.history, blocks) || containsAny(e.doubtful, blocks)
}

// compareVersions requires that shown, the winner first, are the live versions of k. Without doubtful blocks or carriers it allows no difference.
func (m *model) compareVersions(k *modelKey, shown []block.Version, e evidence) error {
	describe := func(problem string, version block.Version) error {
		return fmt.Errorf("it has versions %v, expected %v: %v %s", shown, k.listLive(e.history), k.getVersion(version).describe(e), problem)
	}
	for index, version := range shown {
		switch known := k.byVersion[version]; {
		case index > 0 && shown[index-1].Compare(version) <= 0:
			return describe("is out of order", version)
		case known == nil || !e.mayHaveAny(known.adders):
			return describe("is not in its history", version)
		case e.hasAny(known.superseders) && !known.mayFollowItsName(e, index == 0) && !m.mayReturn(known, shown, e.doubtful):
			return describe("is superseded", version)
		}
	}
	// A state has the writes of its ancestors of format 1, although it may lack the names that they have superseded.
	isRequired := func(b *modelBlock) bool {
		return e.history.Test(b.index) && (!e.doubtful.Test(b.index) || !m.miscounted.Test(b.index))
	}
	for _, known := range k.versions {
		if !e.mayHaveAny(known.superseders) && slices.ContainsFunc(known.adders, isRequired) && !slices.Contains(shown, known.Version) && !m.mayBeLost(known, shown, e.doubtful) {
			return describe("is absent", known.Version)
		}
	}
	return nil
}

// describe names the blocks that add and supersede v. It marks those outside the history of e with "-", and the doubtful ones with "?".
func (v *modelVersion) describe(e evidence) string {
	listBlocks := func(blocks []*modelBlock) (names []string) {
		for _, b := range blocks {
			name := fmt.Sprintf("%v@%v", b, b.Dot)
			if !e.history.Test(b.index) {
				name += "-"
			}
			if e.doubtful.Test(b.index) {
				name += "?"
			}
			names = append(names, name)
		}
		return names
	}
	return fmt.Sprintf("%v (added by %v, superseded by %v)", v.Version, listBlocks(v.adders), listBlocks(v.superseders))
}

// compareContent requires that entry and content are what a client has submitted for v.
func (v *modelVersion) compareContent(entry store.Entry, content store.Content) error {
	if entry.Deleted != v.operation.Deleted || !bytes.Equal(content.Value, v.operation.Value) || string(content.Author) != v.author && (!v.mayLackAuthor || len(content.Author) > 0) {
		return fmt.Errorf("version %v is %.20q by %q with deleted=%v, expected %.20q by %q with deleted=%v",
			v.Version, content.Value, content.Author, entry.Deleted, v.operation.Value, v.author, v.operation.Deleted)
	}
	return nil
}

func listVersions(entries []store.Entry) (versions []block.Version) {
	for _, entry := range entries {
		versions = append(versions, entry.Version)
	}
	return versions
}
