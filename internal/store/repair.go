package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

// maxIndexedRepairBlocks limits the IDs that one pass over the index collects.
const maxIndexedRepairBlocks = 128 << 10

// Repair collects the blocks of one damaged pack. They return to their old log positions, and nothing is merged again.
type Repair struct {
	Positions Range
	// Needed are the blocks that have not arrived, in log order.
	Needed        []block.ID
	builder       pack.Builder
	snapshotCount uint64
}

// StartRepair returns the repair of a pack of ListDamage. If the pack is readable
// again or no longer stored, it leaves the damaged set, and the result is nil.
func (s *Store) StartRepair(positions Range) (*Repair, error) {
	view := s.View()
	if isDamaged, err := s.recheckDamage(positions); !isDamaged {
		return nil, err
	}
	repair := &Repair{Positions: positions, snapshotCount: view.SnapshotCount}
	// A checkpoint puts the pack's location and the IDs of its blocks in the index.
	if positions.End > s.getCheckpointEnd() {
		if err := s.Checkpoint(); err != nil {
			return nil, err
		}
		return s.StartRepair(positions)
	}
	header, err := s.readUncached(positions.End-1, DepthLinks)
	if err != nil {
		repair.Needed, err = s.findIndexedIDs(positions)
		return repair, err
	}
	for _, hash := range header.Hashes() {
		repair.Needed = append(repair.Needed, hash.ID())
	}
	return repair, nil
}

func (s *Store) recheckDamage(positions Range) (isDamaged bool, err error) {
	if positions.End > s.View().Horizon.End && positions.End <= s.LatestEnd() {
		var source *LogPack
		if source, err = s.readUncached(positions.End-1, DepthValues); err == nil {
			isDamaged = checkHashes(source.Pack, slices.Clone(source.Hashes()), new(block.Encoder)) != nil && source.Range() == positions
		} else if damage, isDamage := errors.AsType[*DamageError](err); isDamage {
			isDamaged, err = damage.Positions == positions, nil
		}
	}
	if !isDamaged && err == nil {
		s.removeDamage(positions)
	}
	return isDamaged, err
}

// findIndexedIDs serves a pack whose header is damaged too. The index is ordered by ID,
// so this reads all of it, and collects the IDs of the next damaged packs on the way.
func (s *Store) findIndexedIDs(positions Range) ([]block.ID, error) {
	d := &s.damage
	d.mutex.Lock()
	ids := d.ids[positions]
	d.mutex.Unlock()
	if ids != nil {
		return ids, nil
	}
	packs, found := []Range{positions}, map[Range][]block.ID{positions: make([]block.ID, positions.Len())}
	count := positions.Len()
	for _, next := range s.ListDamage() {
		if next.First >= packs[len(packs)-1].End && next.End <= s.getCheckpointEnd() && count+next.Len() <= maxIndexedRepairBlocks {
			packs, found[next], count = append(packs, next), make([]block.ID, next.Len()), count+next.Len()
		}
	}
	if err := s.index.Visit([]byte{prefixPosition}, func(key, value []byte) error {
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
		r.builder.Add(hash, parents, content)
		r.Needed = r.Needed[1:]
	}
	return err
}

// FinishRepair writes the pack of a repair that needs no more blocks to a file of its own, and points the index at it.
func (s *Store) FinishRepair(repair *Repair) error {
	built, err := repair.builder.Build()
	if err != nil {
		return err
	}
	repaired := &LogPack{Pack: built, First: repair.Positions.First}
	for _, hash := range built.Externals() {
		// A parent that is not found is behind the horizon, and gets prunedPosition.
		position, _, err := s.findMerged(hash.ID(), 0)
		if err != nil {
			return err
		}
		repaired.ExternalPositions = append(repaired.ExternalPositions, position)
	}
	// The locks keep a snapshot from renumbering the log, and a prune from removing the new file.
	return s.withCommitLock(func() error {
		s.checkpointMutex.Lock()
		defer s.checkpointMutex.Unlock()
		if s.snapshotCount != repair.snapshotCount || repair.Positions.End <= s.frontier.horizon.End {
			return nil
		}
		locations, err := s.writePackFile(fileID{repaired.First, repairFile}, func(joiner *packJoiner) error { return joiner.emit(repaired) })
		if err != nil {
			return err
		}
		run := s.index.NewRun("repair")
		writeLocations(run, locations)
		if err := run.Commit(); err != nil {
			return err
		}
		s.removeDamage(repair.Positions)
		s.options.Logger.Info("repaired damaged blocks", "count", built.Len())
		return nil
	})
}
