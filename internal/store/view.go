package store

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
)

// Head is a merged block without a merged child.
type Head struct {
	Position uint64
	Hash     block.Hash
}

// Range is the log positions from First up to but excluding End.
type Range struct{ First, End uint64 }

// Len returns the number of positions in r.
func (r Range) Len() uint64 { return r.End - r.First }

// Contains reports whether position is in r.
func (r Range) Contains(position uint64) bool { return r.First <= position && position < r.End }

// View is the immutable summary of a replica after one commit.
type View struct {
	// End is the number of merged blocks, which hold log positions 0 to End - 1.
	End uint64
	// Heads are in log order.
	Heads []Head
	// Genesis is the zero hash until the first block is merged.
	Genesis      block.Hash
	StagedCount  uint64
	MissingCount int
	Replication  Replication
	Horizon      Horizon
	// IsSweeping says that staged blocks may be ready to merge.
	IsSweeping bool
	// SnapshotCount is the number of snapshots installed since Open. Each voids all earlier positions.
	SnapshotCount uint64
	// Generation changes when unsynced commits are discarded. Positions at or
	// above End that were learned under an earlier generation are void.
	Generation uint64

	sequence   uint64
	logOffset  int64
	superseded chan struct{}
	digestOnce sync.Once
	digest     block.ID
}

// Superseded is closed when a newer view is published.
func (v *View) Superseded() <-chan struct{} { return v.superseded }

// Digest is equal on two replicas exactly when their merged histories are.
func (v *View) Digest() block.ID {
	v.digestOnce.Do(func() {
		hasher := sha256.New()
		for _, hash := range slices.SortedFunc(slices.Values(ListHashes(v.Heads)), block.CompareHashes) {
			hasher.Write(hash[:])
		}
		v.digest = block.ID(hasher.Sum(nil))
	})
	return v.digest
}

// ListHashes returns the hash of each head.
func ListHashes(heads []Head) []block.Hash {
	hashes := make([]block.Hash, len(heads))
	for i, head := range heads {
		hashes[i] = head.Hash
	}
	return hashes
}
