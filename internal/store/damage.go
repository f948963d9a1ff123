package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

const (
	damageSetting = "damaged"
	// maxDamagedPacks limits the damaged set. Further packs join it when they are next read or scrubbed.
	maxDamagedPacks = 1024
)

// damageSet is the packs of the log that could not be read. Any goroutine may
// add to it, under any lock, so maintenance saves it afterwards.
type damageSet struct {
	mutex sync.Mutex
	// packs is in log order.
	packs     []Range
	isChanged bool
	// ids caches what the index says about the packs.
	ids map[Range][]block.ID
}

// reportDamage adds a pack to the damaged set, and returns the error for its reader.
func (s *Store) reportDamage(positions Range, cause error) error {
	err, d := &DamageError{positions, cause}, &s.damage
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index, found := slices.BinarySearchFunc(d.packs, positions.First, func(other Range, first uint64) int { return cmp.Compare(other.First, first) })
	if !found && len(d.packs) < maxDamagedPacks {
		s.options.Logger.Warn("stored blocks are damaged and will be fetched again", "error", err)
		d.packs, d.isChanged = slices.Insert(d.packs, index, positions), true
		s.background.requestMaintenance()
	}
	return err
}

func (s *Store) removeDamage(positions Range) {
	defer s.background.requestMaintenance()
	d := &s.damage
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.packs, d.isChanged = slices.DeleteFunc(d.packs, func(other Range) bool { return other == positions }), true
	delete(d.ids, positions)
}

// ListDamage returns the log positions of the damaged packs, in log order.
func (s *Store) ListDamage() []Range {
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	return slices.Clone(s.damage.packs)
}

// CountDamaged returns the number of blocks in the damaged packs.
func (s *Store) CountDamaged() (count uint64) {
	for _, positions := range s.ListDamage() {
		count += positions.Len()
	}
	return count
}

func (s *Store) loadDamage() error {
	value, err := s.GetSetting(damageSetting)
	s.damage.packs = nil
	for reader := codec.NewReader(value); reader.Len() > 0; {
		s.damage.packs = append(s.damage.packs, Range{reader.Uint(), reader.Uint()})
	}
	return err
}

// maintainDamage saves the damaged set, and moves damaged records behind the
// checkpoint while their effects are in memory: the next replay could not get past them.
func (s *Store) maintainDamage() error {
	s.retrySkippedValues()
	d := &s.damage
	d.mutex.Lock()
	packs, isChanged := slices.Clone(d.packs), d.isChanged
	d.isChanged = false
	d.mutex.Unlock()
	if !isChanged {
		return nil
	}
	var value []byte
	for _, positions := range packs {
		value = codec.AppendUints(value, positions.First, positions.End)
	}
	err := s.PutSettings(Setting{damageSetting, value})
	if err == nil && len(packs) > 0 && packs[len(packs)-1].End > s.getCheckpointEnd() {
		err = s.Checkpoint()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isChanged = d.isChanged || err != nil
	return err
}

// readUncached is ReadPack from the disk.
func (s *Store) readUncached(position uint64, depth Depth) (*LogPack, error) {
	return s.readPackWith(position, func(at location) (*LogPack, error) { return s.readRecordAt(at, depth) })
}

// readPackWith adds the pack that contains position to the damaged set if read fails.
func (s *Store) readPackWith(position uint64, read func(location) (*LogPack, error)) (*LogPack, error) {
	var previous location
	for {
		at, err := s.findLocation(position)
		if err != nil {
			return nil, err
		}
		result, err := read(at)
		if err == nil {
			return result, nil
		}
		// A checkpoint may have repacked the segment since findLocation.
		if !errors.Is(err, fs.ErrNotExist) || at == previous {
			return nil, s.reportDamage(at.positions, err)
		}
		previous = at
	}
}
