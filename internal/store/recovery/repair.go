package recovery

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxIndexedRepairBlocks limits the IDs that one pass over the index collects.
const maxIndexedRepairBlocks = 128 << 10

// Repair collects the blocks of one damaged pack. They return to their old log positions, and nothing is merged again.
type Repair struct {
	Positions mergelog.Range
	// Needed are the blocks that have not arrived, in log order.
	Needed  []block.ID
	builder pack.Builder
}

// FindIndexedIDs returns the block IDs of a pack whose header is damaged too. The index is ordered by ID,
// so this reads all of it, and also collects the IDs of the next damaged packs below checkpointEnd.
func (d *DamageSet) FindIndexedIDs(indexDB *index.DB, positions mergelog.Range, checkpointEnd uint64) ([]block.ID, error) {
	d.mutex.Lock()
	ids := d.ids[positions]
	d.mutex.Unlock()
	if ids != nil {
		return ids, nil
	}
	packs, found := []mergelog.Range{positions}, map[mergelog.Range][]block.ID{positions: make([]block.ID, positions.Len())}
	count := positions.Len()
	for _, next := range d.List() {
		if next.First >= packs[len(packs)-1].End && next.End <= checkpointEnd && count+next.Len() <= maxIndexedRepairBlocks {
			packs, found[next], count = append(packs, next), make([]block.ID, next.Len()), count+next.Len()
		}
	}
	if err := indexDB.Visit([]byte{keyspace.Position}, func(key, value []byte) error {
		position := codec.NewReader(value).Uint()
		if i := sort.Search(len(packs), func(i int) bool { return packs[i].End > position }); i < len(packs) && packs[i].Contains(position) {
			copy(found[packs[i]][position-packs[i].First][:], key[1:])
		}
		return nil
	}); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ids = found
	return found[positions], nil
}

// AddBlock takes the canonical bytes of the first needed block.
func (r *Repair) AddBlock(canonical []byte) error {
	hash := block.Hash(sha256.Sum256(canonical))
	if len(r.Needed) == 0 || hash.ID() != r.Needed[0] {
		return fmt.Errorf("%w: block %s is not the one that was requested", codec.ErrMalformed, hash)
	}
	content, parents, err := block.Decode(canonical)
	if err == nil {
		// These blocks have been one pack, so they fit in one.
		links := make([]block.Link, len(parents))
		for i := range parents {
			links[i].Hash = parents[i]
		}
		r.builder.Add(hash, links, content)
		r.Needed = r.Needed[1:]
	}
	return err
}

// BuildPack returns the pack of a repair that needs no more blocks. findPosition returns the log position of a parent.
func (r *Repair) BuildPack(findPosition func(block.ID) (uint64, block.Dot, error)) (*mergelog.Pack, error) {
	built, err := r.builder.Build()
	if err != nil {
		return nil, err
	}
	repaired := &mergelog.Pack{Pack: built, First: r.Positions.First}
	for i, hash := range built.Externals() {
		position, dot, err := findPosition(hash.ID())
		if err != nil {
			return nil, err
		}
		built.Dots[i] = dot
		repaired.ExternalPositions = append(repaired.ExternalPositions, position)
	}
	return repaired, nil
}

// IsStillDamaged reads the pack at positions again. It reports false if the log has other pack boundaries there now.
func IsStillDamaged(log *mergelog.Reader, positions mergelog.Range) (bool, error) {
	source, _, err := log.ReadUncached(positions.End-1, mergelog.DecodeValues)
	if damage, isDamage := errors.AsType[*mergelog.DamageError](err); isDamage {
		return damage.Positions == positions, nil
	}
	if err != nil {
		return false, err
	}
	return checkHashes(source.Pack, slices.Clone(source.Hashes()), new(block.Encoder)) != nil && source.Range() == positions, nil
}
