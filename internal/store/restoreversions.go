package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A state merge under a hidden fork drops the versions of stored blocks that a count of the other branch covers.
// Those blocks never merge again, so only the nodes that store them can bring their versions back.

// versionID identifies one write.
type versionID struct {
	key     string
	version block.Version
}

// restoration has the stored ambiguous blocks that markFork could not name, since they precede a hole.
type restoration struct {
	// names are their context entries, newest first.
	names []ContextEntry
	// versions are their writes that no stored block supersedes.
	versions map[versionID]Entry
	// heads are those without a stored child. A peer drops its own head for a block that the context names, so it must be a head here.
	heads map[block.Hash]Head
}

// RestoreForkedVersions makes each version of an unnamed stored ambiguous block live, unless a stored block supersedes it. One that a block
// in a hole has superseded returns as a conflict. It also restores their heads, names them in the context, so that a restart does not
// repeat it, and draws a new lineage. It does nothing until the forks change.
// The caller runs it on the goroutine that commits installations. A prepared one then fails with ErrSnapshotOutdated.
func (s *Store) RestoreForkedVersions() error {
	view := s.View()
	if !view.IsInexact() || s.restoredForks.Includes(view.Forks) {
		return nil
	}
	r, err := s.findUnnamedBlocks(view)
	if err == nil && len(r.names) > 0 {
		err = s.restoreVersions(r, view)
	}
	if err == nil {
		s.restoredForks = view.Forks
	}
	return err
}

func (s *Store) findUnnamedBlocks(view *View) (r restoration, err error) {
	r.versions, r.heads = make(map[versionID]Entry), make(map[block.Hash]Head)
	// The pack at the end of the pruned prefix may include pruned blocks, whose values ReadContent refuses.
	positions, readCount := Range{First: view.GetPrunedEnd(), End: view.Horizon.End}, 0
	readError := s.visitLogBackward(positions, mergelog.DecodeKeys, func(source *LogPack, index int) bool {
		link, position := source.GetBlockLink(index), source.First+uint64(index)
		hashPrefix, isNamed := link.Hash.ID().HashPrefix(), true
		if readCount++; view.Forks.IsAmbiguous(link.Dot) {
			isNamed, err = s.CoversDot(link.Dot, hashPrefix)
		}
		if !isNamed {
			r.names = append(r.names, causal.NewEntry(view.Forks.Resolve(link.Dot, hashPrefix), hashPrefix, position))
			r.heads[link.Hash] = Head{Position: position, Link: link}
			written := &source.Blocks[index]
			for operationIndex, operation := range written.Operations {
				if operation.Purged {
					continue
				}
				version := written.GetVersion(operationIndex, &link.Hash)
				r.versions[versionID{string(operation.Key), version}] = Entry{
					Version: version, Dot: link.Dot, Position: position, Operation: uint16(operationIndex), Deleted: operation.Deleted,
				}
			}
		}
		return err == nil && readCount < maxNamingScan && max(len(r.names), len(r.versions)) < MaxNamedBlocks
	})
	return r, cmp.Or(err, readError)
}

// removeSuperseded removes from r the versions that the stored blocks in positions supersede, and the heads that they link.
func (s *Store) removeSuperseded(r restoration, positions Range) error {
	return s.visitLogBackward(positions, mergelog.DecodeKeys, func(source *LogPack, index int) bool {
		for _, parent := range source.Parents(index) {
			delete(r.heads, source.Table[parent])
		}
		for _, operation := range source.Blocks[index].Operations {
			for _, version := range operation.Supersedes {
				delete(r.versions, versionID{string(operation.Key), version})
			}
		}
		return len(r.versions)+len(r.heads) > 0
	})
}

// restoreVersions commits r, which was read from view, in one atomic ingestion.
func (s *Store) restoreVersions(r restoration, view *View) error {
	names, states, values := s.index.NewRun("restored-context"), s.index.NewRun("restored-state"), s.index.NewRun("restored-values")
	defer names.Discard()
	defer states.Discard()
	defer values.Discard()
	if err := errors.Join(s.migrateHorizon(), s.removeSuperseded(r, Range{First: r.names[len(r.names)-1].Position, End: view.End})); err != nil {
		return err
	}
	if err := s.putDroppedVersions(r.versions, states, values); err != nil {
		return err
	}
	slices.SortFunc(r.names, func(a, b ContextEntry) int { return cmp.Compare(a.Writer, b.Writer) })
	for _, name := range slices.CompactFunc(r.names, func(a, b ContextEntry) bool { return a.Writer == b.Writer }) {
		putMutations(names, causal.Merged.MakeMutation(name))
	}
	return s.withCompleteIndex(func() error {
		versionCount := len(r.versions)
		if err := s.removeSuperseded(r, Range{First: view.End, End: s.frontier.End}); err != nil {
			return err
		}
		if len(r.versions) < versionCount {
			return ErrSnapshotOutdated
		}
		next, heads := *s.frontier, slices.Collect(maps.Values(r.heads))
		next.Heads, next.Horizon.Heads = restoreHeads(next.Heads, heads, next.End), restoreHeads(next.Horizon.Heads, heads, next.Horizon.End)
		next.SetLineage(next.Lineage.MakeSuccessor(s.options.Random()), Prefix{End: next.End, Heads: next.Heads})
		next.ApplyMutation(next.MakeMutation())
		if err := s.switchState(&next, s.startSwitchRun(&next), values, names, states); err != nil {
			return s.reportFailure(err)
		}
		s.options.Logger.Info("restored the versions of stored blocks of a forked writer", "versions", versionCount)
		return nil
	})
}

// putDroppedVersions adds the versions that are not live to both runs, and removes the others from versions.
func (s *Store) putDroppedVersions(versions map[versionID]Entry, states, values *index.Run) error {
	compareIDs := func(a, b versionID) int { return cmp.Or(cmp.Compare(a.key, b.key), a.version.Compare(b.version)) }
	for _, id := range slices.SortedFunc(maps.Keys(versions), compareIDs) {
		key, entry := []byte(id.key), versions[id]
		live, err := s.FindVersions(key)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(live, func(other Entry) bool { return other.Version == id.version }) {
			delete(versions, id)
			continue
		}
		content, err := s.state.ReadContent(key, entry)
		if err != nil {
			return err
		}
		states.Put(keyspace.AppendVersionKey(nil, keyspace.State, key, id.version), entry.AppendValue(nil))
		values.Put(keyspace.AppendVersionKey(nil, keyspace.Value, key, id.version), content.AppendValue(nil))
	}
	return nil
}
