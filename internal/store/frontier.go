package store

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// noStagedPack is a staged pack number that no pack has.
const noStagedPack = math.MaxUint64

// frontier is the replica's whole sync position. Its size follows the width of the DAG.
//
// Stored blocks are the ancestors of heads and stagedTips, not passing through missing.
type frontier struct {
	end     uint64
	genesis block.Hash
	// heads is replaced, never modified, since views share it.
	heads       []Head
	replication Replication
	horizon     Horizon
	// horizonPositions indexes horizon.Heads.
	horizonPositions map[block.ID]uint64
	// stagedTips are the staged blocks without a stored child.
	stagedTips map[block.Hash]struct{}
	// missing are the parents of staged blocks that are not stored.
	missing map[block.Hash]missingEntry
	staging stagingState
}

type missingEntry struct {
	// firstWaiter is the lowest staged pack that has the block as a parent.
	firstWaiter uint64
	sinceMillis uint64
}

func (e missingEntry) encode() []byte { return codec.AppendUints(nil, e.firstWaiter, e.sinceMillis) }

type stagingState struct {
	blockCount uint64
	nextPack   uint64
	// cursor is the ready queue: no staged pack below it has a block whose parents are all merged.
	cursor uint64
}

func (s stagingState) makeMutation() mutation {
	return mutation{keyStaging, codec.AppendUints(nil, s.blockCount, s.nextPack, s.cursor)}
}

func newFrontier() *frontier {
	return &frontier{
		stagedTips: make(map[block.Hash]struct{}),
		missing:    make(map[block.Hash]missingEntry),
		staging:    stagingState{cursor: noStagedPack},
	}
}

func (f *frontier) applyMerge(merged *LogPack, local bool) {
	if f.end == 0 {
		f.genesis = merged.Hashes()[0]
	}
	parents := slices.Sorted(slices.Values(merged.ExternalPositions))
	heads := make([]Head, 0, len(f.heads)+1)
	for _, head := range f.heads {
		if _, isParent := slices.BinarySearch(parents, head.Position); !isParent {
			heads = append(heads, head)
		}
	}
	for i, hash := range merged.Hashes() {
		if !merged.HasChild[merged.ExternalCount+i] {
			heads = append(heads, Head{merged.First + uint64(i), hash})
		}
	}
	f.heads, f.end = heads, merged.Range().End
	if local {
		f.replication.addLocal(merged.Range())
	}
}

// applyMutation mirrors the index keys that the frontier holds in memory.
func (f *frontier) applyMutation(m mutation) {
	reader := codec.NewReader(m.value)
	var hash block.Hash
	copy(hash[:], m.key[1:])
	switch {
	case m.key == keyStaging:
		f.staging = stagingState{reader.Uint(), reader.Uint(), reader.Uint()}
	case m.key == keyHorizon:
		f.setHorizon(reader)
	case m.key == keyReplication:
		f.replication.confirm(reader.Uint(), reader.Uint())
	case m.key[0] == prefixMissing && m.value == nil:
		delete(f.missing, hash)
	case m.key[0] == prefixMissing:
		f.missing[hash] = missingEntry{reader.Uint(), reader.Uint()}
	case m.key[0] == prefixStagedTip && m.value == nil:
		delete(f.stagedTips, hash)
	case m.key[0] == prefixStagedTip:
		f.stagedTips[hash] = struct{}{}
	}
}

// appendCheckpoint appends the fields that no mutation carries.
func (f *frontier) appendCheckpoint(buffer []byte) []byte {
	buffer = codec.AppendUints(append(buffer, f.genesis[:]...), f.end)
	buffer = codec.AppendUints(appendHeads(buffer, f.heads), uint64(len(f.replication.Unreplicated)))
	for _, positions := range f.replication.Unreplicated {
		buffer = codec.AppendUints(buffer, positions.First, positions.End)
	}
	return buffer
}

func (f *frontier) readCheckpoint(reader *codec.Reader) {
	reader.Fill(f.genesis[:])
	f.end, f.heads = reader.Uint(), readHeads(reader)
	for range reader.Count(reader.Len()) {
		f.replication.Unreplicated = append(f.replication.Unreplicated, Range{reader.Uint(), reader.Uint()})
	}
}

func appendHeads(buffer []byte, heads []Head) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(heads)))
	for _, head := range heads {
		buffer = append(codec.AppendUints(buffer, head.Position), head.Hash[:]...)
	}
	return buffer
}

func readHeads(reader *codec.Reader) []Head {
	heads := make([]Head, reader.Count(reader.Len()))
	for i := range heads {
		heads[i].Position = reader.Uint()
		reader.Fill(heads[i].Hash[:])
	}
	return heads
}

// MissingBlock is a parent of a staged block that is not stored.
type MissingBlock struct {
	Hash  block.Hash
	Since time.Time
}

// Tips describes the stored blocks exactly: they are the ancestors of Heads and
// Staged, not passing through Missing. It includes commits that are not yet durable.
type Tips struct {
	Heads  []Head
	Staged []block.Hash
	// Missing is ordered oldest first.
	Missing []MissingBlock
}

// Tips returns the sync position of the replica.
func (s *Store) Tips() Tips {
	s.mutex.RLock()
	tips := Tips{Heads: s.frontier.heads, Staged: slices.Collect(maps.Keys(s.frontier.stagedTips))}
	for hash, entry := range s.frontier.missing {
		tips.Missing = append(tips.Missing, MissingBlock{hash, time.UnixMilli(int64(entry.sinceMillis))})
	}
	s.mutex.RUnlock()
	slices.SortFunc(tips.Staged, block.CompareHashes)
	slices.SortFunc(tips.Missing, func(a, b MissingBlock) int {
		return cmp.Or(a.Since.Compare(b.Since), block.CompareHashes(a.Hash, b.Hash))
	})
	return tips
}
