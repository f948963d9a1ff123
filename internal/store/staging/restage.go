package staging

import (
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A state merge may cover any staged block or missing parent. So it starts an empty area, and the sweep
// ingests the old packs again, as if a peer had sent them: merged blocks drop out, and the others merge or are staged anew.

// maxSkippedNumbers limits the lookups of one step among the numbers of packs that are gone.
const maxSkippedNumbers = 1024

// StartRestaging returns an area without tips and missing blocks, in which all packs of a wait to be ingested again.
func (a *Area) StartRestaging() *Area {
	next := NewArea()
	next.counters.nextPack, next.counters.firstPack = a.counters.nextPack, a.counters.nextPack
	next.counters.restageCursor, next.counters.restageCount = a.counters.restageCursor, a.CountBlocks()
	if next.counters.restageCount == 0 {
		next.counters.restageCursor = a.counters.nextPack
	}
	return next
}

// ListRestagingMutations returns the mutations that turn a into the result of StartRestaging.
func (a *Area) ListRestagingMutations() (mutations []mergelog.Mutation) {
	for _, hash := range slices.SortedFunc(maps.Keys(a.missing), block.CompareHashes) {
		mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.Missing, hash[:])})
	}
	for _, hash := range slices.SortedFunc(maps.Keys(a.tips), block.CompareHashes) {
		mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.StagedTip, hash[:])})
	}
	return append(mutations, a.StartRestaging().counters.MakeMutation())
}

// IsRestaging reports whether packs from before a state merge remain.
func (a *Area) IsRestaging() bool { return a.counters.restageCursor < a.counters.firstPack }

// VisitOldPacksOnce calls visit for the unmerged blocks of each pack that is still to be ingested again, newest first.
// It does nothing if it has done that since the restaging of a began.
func (s *Sweeper) VisitOldPacksOnce(a *Area, reader Reader, visit func(*pack.Pack) error) error {
	counters := a.counters
	for end := counters.firstPack; end > counters.restageCursor && s.visitedFirstPack != counters.firstPack; end-- {
		p, err := reader.readUnmerged(end - 1)
		if p != nil && err == nil {
			err = visit(p)
		}
		if err != nil {
			return err
		}
	}
	s.visitedFirstPack = counters.firstPack
	return nil
}

// TakeOldPack removes the next pack from before a state merge, and returns its unmerged blocks, or nil.
func (c *Change) TakeOldPack(reader Reader) (*pack.Pack, error) {
	for range maxSkippedNumbers {
		if c.counters.restageCount == 0 || c.counters.restageCursor >= c.counters.firstPack {
			c.counters.restageCursor, c.counters.restageCount = c.counters.firstPack, 0
			break
		}
		number := c.counters.restageCursor
		c.counters.restageCursor++
		p, err := reader.readUnmerged(number)
		if err != nil {
			return nil, err
		}
		if p != nil {
			c.record.Mutations = append(c.record.Mutations, listPackDeletions(number)...)
			return p, c.unstageBlocks(reader, p)
		}
	}
	return nil, nil //nolint:nilnil // The caller commits the cursor alone.
}

func (c *Change) unstageBlocks(reader Reader, p *pack.Pack) error {
	for _, hash := range p.Hashes() {
		// A peer may have sent the block again since the state merge.
		if isStaged, err := reader.Contains(c.counters, hash.ID()); err != nil {
			return err
		} else if !isStaged {
			c.record.Mutations = append(c.record.Mutations, mergelog.Mutation{Key: keyspace.MakeIDKey(keyspace.StagedBlock, hash.ID())})
		}
	}
	c.counters.restageCount -= uint64(p.Len())
	return nil
}

func listPackDeletions(number uint64) []mergelog.Mutation {
	return []mergelog.Mutation{{Key: keyspace.MakeNumberKey(keyspace.StagedState, number)}, {Key: keyspace.MakeNumberKey(keyspace.StagedPack, number)}}
}

// GetFirstNumber returns a pack number below which no pack is staged.
func (s Counters) GetFirstNumber() uint64 { return s.restageCursor }

// CopyCounters returns an area with the counters of a, and without its tips and missing blocks.
func (a *Area) CopyCounters() *Area {
	copied := NewArea()
	copied.counters = a.counters
	return copied
}

// ReadFormerPack returns the blocks that store format 3 has kept under a number below GetFirstNumber, or nil, and the mutations that remove them.
func (r Reader) ReadFormerPack(number uint64) (p *pack.Pack, deletions []mergelog.Mutation, err error) {
	key := keyspace.MakeUnplacedKey(number)
	encoded, err := r.GetValue(key)
	if encoded != nil && err == nil {
		p, err = decodePack(encoded)
	} else if err == nil {
		p, err = r.readUnmerged(number)
	}
	if p == nil || err != nil {
		return nil, nil, err
	}
	return p, append(listPackDeletions(number), mergelog.Mutation{Key: key}), nil
}
