package store

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/frontier"
)

// View is the immutable summary of a replica after one commit.
type View struct {
	// End is the length of the log, which has the positions 0 to End - 1.
	End uint64
	// BlockCount is the sum of the context. Replicas compare it, since End differs between them after a clone or a repair.
	// It is 0 only in an empty store, although no context counts a block of format 1.
	BlockCount uint64
	// Heads are in log order.
	Heads []Head
	// Genesis is the zero hash until the first block is merged.
	Genesis      block.Hash
	StagedCount  uint64
	MissingCount int
	// Replication is set only in a published view.
	Replication Replication
	History
	Fills frontier.Fills
	// DotlessEnd is that of the frontier.
	DotlessEnd uint64
	Purges     Purges
	// MergedBytes is the uncompressed size of the blocks merged since Open. LocalBytes is the part that was written here.
	MergedBytes, LocalBytes uint64
	// IsSweeping says that staged blocks may be ready to merge.
	IsSweeping bool
	// IsRestaging says that the sweep has yet to ingest blocks that were staged before a state merge. Tips omits them.
	IsRestaging bool
	// SnapshotCount is the number of snapshots installed since Open. Each has added a hole, or removed versions.
	SnapshotCount uint64
	// IrregularCount is the number of commits since Open with a block that does not continue its writer's count, or that repeats a forgotten version.
	IrregularCount uint64
	// CorrectionCount is the durable number of state changes that no log position records.
	CorrectionCount uint64
	// Generation changes when unsynced commits are discarded. Positions at or
	// above End that were learned under an earlier generation are void.
	Generation uint64

	sequence   uint64
	logOffset  int64
	superseded chan struct{}
	localSpans []frontier.LocalSpan
	// earlierWrites are the unreplicated ones of an earlier store format, until the migration has moved them to the journal.
	earlierWrites []Range
	// digestCache may be nil. It is shared with the views that differ only in Replication.
	digestCache *digestCache
}

type digestCache struct {
	once   sync.Once
	digest block.ID
}

// Superseded is closed when a newer view is published.
func (v *View) Superseded() <-chan struct{} { return v.superseded }

// Follows reports whether v includes the commit of earlier, which may have been a result of GetLatestView.
func (v *View) Follows(earlier *View) bool {
	return v.Generation == earlier.Generation && v.sequence >= earlier.sequence
}

// Digest covers the heads.
func (v *View) Digest() block.ID {
	cache := v.digestCache
	if cache == nil {
		cache = new(digestCache)
	}
	cache.once.Do(func() {
		hasher := sha256.New()
		for _, hash := range slices.SortedFunc(slices.Values(ListHashes(v.Heads)), block.CompareHashes) {
			hasher.Write(hash[:])
		}
		cache.digest = block.ID(hasher.Sum(nil))
	})
	return cache.digest
}

// Tips describes the stored blocks exactly: they are the ancestors of Heads and
// Staged, not passing through Missing. It includes commits that are not yet durable.
type Tips struct {
	Heads  []Head
	Staged []block.Link
	// Missing is ordered oldest first.
	Missing []MissingBlock
}

// Tips returns the sync position of the replica.
func (s *Store) Tips() Tips {
	s.mutex.RLock()
	tips := Tips{s.frontier.Heads, s.frontier.Staging.ListTips(), s.frontier.Staging.ListMissing()}
	s.mutex.RUnlock()
	slices.SortFunc(tips.Staged, func(a, b block.Link) int { return block.CompareHashes(a.Hash, b.Hash) })
	slices.SortFunc(tips.Missing, func(a, b MissingBlock) int {
		return cmp.Or(a.Since.Compare(b.Since), block.CompareHashes(a.Hash, b.Hash))
	})
	return tips
}
