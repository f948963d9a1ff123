package store

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// After a hidden fork, a peer that has the heads of the base may still lack some of its blocks. Only the peer's whole context shows that.

// findDroppedHeads looks for blocks of the base that an exact peer lacks, although it has the heads of that base.
//
// A state merge under a hidden fork drops the head and the versions of the local branch, because the count of the other branch covers
// them. Those blocks stay known by hash, so they never merge again, and an adoption of a state without them would be final.
// The merge instead restores their heads and stays inexact. The peer then fetches them, and a later adoption brings their versions.
func (in *Installation) findDroppedHeads() (err error) {
	local := in.start
	if in.Lineage != frontier.Exact || !local.IsInexact() || len(local.Forks) == 0 {
		return nil
	}
	// hasChild has the unvisited parents of the blocks that the peer lacks.
	hasChild := make(map[block.Hash]bool)
	visitBlock := func(head Head) (isLocalOnly bool) {
		isHead := !hasChild[head.Hash]
		delete(hasChild, head.Hash)
		if head.Dot.IsLegacy() || err != nil {
			return false
		}
		var isShared bool
		if isShared, err = in.isInPeerContext(head.Dot, head.Hash.ID().HashPrefix()); isShared {
			return false
		}
		if head.Position < in.BaseEnd {
			if in.peerLacksBase = true; isHead {
				in.droppedHeads = append(in.droppedHeads, head)
			}
		}
		return true
	}
	readError := in.store.visitLogBackward(Range{End: local.End}, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
		if visitBlock(Head{Position: source.First + uint64(index), Link: source.GetBlockLink(index)}) {
			for _, parent := range source.Parents(index) {
				hasChild[source.Table[parent]] = true
			}
		}
		return err == nil
	})
	for _, hole := range local.Holes {
		for _, head := range hole.Heads {
			visitBlock(head)
		}
	}
	if err = cmp.Or(err, readError); err == nil && !in.peerLacksBase && in.plan.AdoptsPeer {
		in.uncountedKey, err = in.findUncountedVersion()
		in.peerLacksBase = in.uncountedKey != nil
	}
	in.differsFromPeer = in.peerLacksBase
	return err
}

// findUncountedVersion returns a key with a live version in the base whose block the peer's whole context does not count, or nil.
// That block is in a hole and no head leads to it, so this version may be the only copy of its write.
func (in *Installation) findUncountedVersion() (key []byte, err error) {
	scanner, err := in.store.NewScanner(nil, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	for {
		key, live, err := scanner.Next()
		if key == nil || err != nil {
			return nil, err
		}
		for _, entry := range live {
			if entry.Position >= in.BaseEnd || entry.Dot.IsLegacy() {
				continue
			}
			if isCounted, err := in.isInPeerContext(entry.Dot, entry.Version.HashPrefix); !isCounted {
				return slices.Clone(key), err
			}
		}
	}
}

// IsAdoptionUnsafe reports whether snapshot, which has the whole context, lacks a live version of view to which no head leads.
// A merge would then keep that version and stay inexact, until the peer has the block or a write supersedes the version.
func (s *Store) IsAdoptionUnsafe(view *View, snapshot *Snapshot) (isUnsafe bool, err error) {
	in := &Installation{Snapshot: *snapshot, store: s, start: view}
	if in.plan, err = s.PlanMerge(view, snapshot); err == nil {
		err = in.findDroppedHeads()
	}
	if in.uncountedKey == nil || err != nil {
		return false, err
	}
	s.options.Logger.Warn("an exact peer lacks a version whose block is not stored here; the node stays inexact until the peer has it or the key is written again",
		"key", string(in.uncountedKey))
	return true, nil
}

// restoreHeads returns heads, which are in log order, with those of dropped that are below end.
func restoreHeads(heads, dropped []Head, end uint64) []Head {
	heads = slices.Clone(heads)
	for _, head := range dropped {
		if head.Position < end {
			heads = append(heads, head)
		}
	}
	slices.SortFunc(heads, func(a, b Head) int { return cmp.Compare(a.Position, b.Position) })
	return slices.Compact(heads)
}

// listUnbackedEntries returns, for each writer of which the base counts more blocks than the adopted exact state, the peer's entry.
//
// Those blocks are not stored and have no live version, or findDroppedHeads would have prevented the adoption. If they stayed
// counted they would never merge again, and this replica would tell its peers that their versions are superseded.
func (in *Installation) listUnbackedEntries() (entries []ContextEntry, err error) {
	local := in.start
	if !in.plan.AdoptsPeer || in.Lineage != frontier.Exact {
		return nil, nil
	}
	pin, err := in.store.NewPin()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, pin.Close()) }()
	var peerError, lookupError error
	nextEntry, stop := iter.Pull(func(yield func(ContextEntry) bool) {
		peerError = in.Context.Visit(func(entry ContextEntry) error {
			if !yield(entry) {
				return io.EOF
			}
			return nil
		})
	})
	defer stop()
	next, hasNext := nextEntry()
	err = pin.VisitContext(0, func(mine ContextEntry) bool {
		for hasNext && next.Writer < mine.Writer {
			next, hasNext = nextEntry()
		}
		theirs, limit := ContextEntry{Writer: mine.Writer}, local.Forks.FindLimit(mine.Writer)
		if hasNext && next.Writer == mine.Writer {
			theirs = next
		}
		isInBase := mine.Position < in.BaseEnd || mine.Position == unbasedPosition
		if !isInBase || theirs.Count >= min(mine.Count, limit) || mine.Writer == block.Writer(in.store.localWriter.Load()) {
			return true
		}
		// The blocks of this device stay known by hash.
		var isOwn bool
		if _, isOwn, lookupError = in.store.FindOwnEntry(mine.Writer); !isOwn {
			theirs.Position = mine.Position
			entries = append(entries, theirs)
		}
		return lookupError == nil
	})
	return entries, cmp.Or(err, peerError, lookupError)
}

// lowerEntry replaces the entries of a writer that count more blocks than entry.
func (in *Installation) lowerEntry(merged, unstored *index.Run, entry ContextEntry) error {
	previous, err := in.store.findEntry(causal.Unstored, entry.Writer)
	putEntry := func(run *index.Run, space causal.Space) {
		change := space.MakeMutation(entry)
		if entry.Count == 0 {
			change.Value = nil
		}
		putMutations(run, change)
	}
	if putEntry(merged, causal.Merged); previous.Count > entry.Count {
		putEntry(unstored, causal.Unstored)
	}
	return err
}
