package store

import (
	"errors"
	"io/fs"
)

func (s *Store) reportDamage(positions Range, cause error) error {
	return &DamageError{positions, cause}
}

// readUncached is ReadPack from the disk.
func (s *Store) readUncached(position uint64, depth Depth) (*LogPack, error) {
	var previous location
	for {
		at, err := s.findLocation(position)
		if err != nil {
			return nil, err
		}
		result, err := s.readRecordAt(at, depth)
		if err == nil {
			return result, nil
		}
		if !errors.Is(err, fs.ErrNotExist) || at == previous {
			return nil, s.reportDamage(at.positions, err)
		}
		previous = at
	}
}
