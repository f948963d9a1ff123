// Package staging keeps the blocks that have an unmerged ancestor, as whole packs that are numbered in arrival order.
// When a missing block merges, a sweep goes through the packs from its first waiter on, and merges what has
// become ready, one pack per record. The package only builds records: its caller commits them.
package staging

import (
	"math"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

const (
	// MaxMissing and maxTips limit the width of the staging area, not its
	// depth. A pack that would exceed either is dropped and fetched again later.
	MaxMissing = 16384
	maxTips    = 65536
)

// noPack is a staged pack number that no pack has.
const noPack = math.MaxUint64

// Area is the in-memory summary of the staged blocks. It changes only through Apply and SkipPack, and has no lock.
type Area struct {
	// tips are the staged blocks without a stored child.
	tips map[block.Hash]block.Dot
	// missing are the parents of staged blocks that are not stored.
	missing  map[block.Hash]missingEntry
	counters Counters
}

type missingEntry struct {
	// firstWaiter is the lowest staged pack that has the block as a parent.
	firstWaiter uint64
	sinceMillis uint64
	dot         block.Dot
}

func (e missingEntry) encode() []byte {
	return e.dot.Append(codec.AppendUints(nil, e.firstWaiter, e.sinceMillis))
}

// Counters is the value of keyspace.Staging.
type Counters struct {
	blockCount uint64
	nextPack   uint64
	// cursor is the ready queue: no staged pack below it has a block whose parents are all merged.
	cursor uint64
	// The packs below firstPack are from before a state merge, and blockCount omits them.
	// Those from restageCursor on, with restageCount blocks, are still to be ingested again.
	firstPack, restageCursor, restageCount uint64
}

// MakeMutation returns the mutation that stores s.
func (s Counters) MakeMutation() mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.Staging, Value: codec.AppendUints(nil, s.blockCount, s.nextPack, s.cursor, s.firstPack, s.restageCursor, s.restageCount)}
}

// NewArea returns an empty area.
func NewArea() *Area {
	return &Area{make(map[block.Hash]block.Dot), make(map[block.Hash]missingEntry), Counters{cursor: noPack}}
}

// Apply mirrors a mutation of keyspace.Staging, keyspace.Missing or keyspace.StagedTip, and ignores any other.
func (a *Area) Apply(m mergelog.Mutation) {
	reader := codec.NewReader(m.Value)
	var hash block.Hash
	copy(hash[:], m.Key[1:])
	switch {
	case m.Key == keyspace.Staging:
		a.counters = Counters{reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint()} // Version 1 has three, and the rest read as 0.
	case m.Key[0] == keyspace.Missing && m.Value == nil:
		delete(a.missing, hash)
	case m.Key[0] == keyspace.Missing:
		a.missing[hash] = missingEntry{reader.Uint(), reader.Uint(), block.ReadDot(reader)}
	case m.Key[0] == keyspace.StagedTip && m.Value == nil:
		delete(a.tips, hash)
	case m.Key[0] == keyspace.StagedTip:
		a.tips[hash] = block.ReadDot(reader)
	}
}

// GetCounters returns the current counters.
func (a *Area) GetCounters() Counters { return a.counters }

// CountBlocks returns the number of staged blocks.
func (a *Area) CountBlocks() uint64 { return a.counters.blockCount + a.counters.restageCount }

// CountMissing returns the number of missing blocks.
func (a *Area) CountMissing() int { return len(a.missing) }

// IsMissing reports whether a block is the parent of a staged one, and is not stored.
func (a *Area) IsMissing(hash block.Hash) bool {
	_, found := a.missing[hash]
	return found
}

// IsSweepDue reports whether staged blocks may be ready to merge.
func (a *Area) IsSweepDue() bool { return a.counters.cursor != noPack || a.IsRestaging() }

// MissingBlock is a parent of a staged block that is not stored.
type MissingBlock struct {
	block.Link
	Since time.Time
}

// ListTips returns the staged blocks without a stored child, in no order.
func (a *Area) ListTips() (tips []block.Link) {
	for hash, dot := range a.tips {
		tips = append(tips, block.Link{Hash: hash, Dot: dot})
	}
	return tips
}

// ListMissing returns the missing blocks, in no order.
func (a *Area) ListMissing() (missing []MissingBlock) {
	for hash, entry := range a.missing {
		missing = append(missing, MissingBlock{block.Link{Hash: hash, Dot: entry.dot}, time.UnixMilli(int64(entry.sinceMillis))})
	}
	return missing
}
