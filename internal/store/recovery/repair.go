package recovery

import (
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
	// built is the result of builder, which is empty afterwards.
	built *pack.Pack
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

// AddBlock takes the first needed block, which is block index of source. source has verified hashes.
// Canonical bytes would not do: they lack the dots of the parents, which may be pruned here.
func (r *Repair) AddBlock(source *pack.Pack, index int) error {
	if hash := source.Hashes()[index]; len(r.Needed) == 0 || hash.ID() != r.Needed[0] {
		return fmt.Errorf("%w: block %s is not the one that was requested", codec.ErrMalformed, hash)
	}
	if err := source.Decode(); err != nil {
		return err
	}
	r.builder.AddFrom(source, index) // These blocks have been one pack, so they fit in one.
	r.Needed = r.Needed[1:]
	return nil
}

// BuildPack returns the pack of a repair that needs no more blocks, and may be called again.
// findPosition returns the log position of a parent.
func (r *Repair) BuildPack(findPosition func(block.ID) (uint64, error)) (*mergelog.Pack, error) {
	if r.built == nil {
		built, err := r.builder.Build()
		if err != nil {
			return nil, err
		}
		r.built = built
	}
	repaired := &mergelog.Pack{Pack: r.built, First: r.Positions.First}
	// The index finds a pack by its last position, so one of another length would replace the location of a neighbour.
	if repaired.Range() != r.Positions {
		return nil, fmt.Errorf("the repaired pack has the log positions %v, expected %v", repaired.Range(), r.Positions)
	}
	for _, hash := range r.built.Externals() {
		position, err := findPosition(hash.ID())
		if err != nil {
			return nil, err
		}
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
	return !HasValidHashes(source.Pack) && source.Range() == positions, nil
}

// HasValidHashes reports whether the decoded blocks of p have the hashes that its table names.
func HasValidHashes(p *pack.Pack) bool {
	return checkHashes(p, slices.Clone(p.Hashes()), new(block.Encoder)) == nil
}
