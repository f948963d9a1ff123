package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// filledBucketSize is the number of filled positions whose packs one key lists. A memtable has only point lookups.
const filledBucketSize = 256

// hashPrefixBytes is the part of a block ID that its versions carry, and so the part that is in the key of a filled block.
const hashPrefixBytes = 8

// IsFilledPosition reports whether position belongs to a fill instead of the log.
func IsFilledPosition(position uint64) bool { return frontier.IsFilledPosition(position) }

// GetFilledHoleEnd returns the end of the hole whose fill contains position.
func GetFilledHoleEnd(position uint64) uint64 { return frontier.GetFilledHoleEnd(position) }

// ComparePositions orders the blocks of the log and of the fills, with each fill at the end of its hole.
func ComparePositions(a, b uint64) int { return frontier.ComparePositions(a, b) }

// ListIncompleteFills returns the fill of each hole that has missing blocks, oldest first.
func (v *View) ListIncompleteFills() (fills []Fill) {
	for _, hole := range v.Holes {
		if fill := v.Fills.FindFill(hole); len(fill.Missing) > 0 {
			fills = append(fills, fill)
		}
	}
	return fills
}

// CountUnstored returns the number of merged blocks that neither the log nor a fill stores. It is 0 exactly if the history is complete.
func (v *View) CountUnstored() (count uint64) {
	for _, hole := range v.Holes {
		holeCount := v.Fills.CountUnstored(hole)
		if holeCount == 0 && count > 0 {
			// The rest of its length is blocks behind an earlier hole, which a state merge has counted late.
			holeCount = hole.Len() - min(hole.Len(), v.Fills.FindFill(hole).Positions.Len())
		}
		count += holeCount
	}
	return count
}

// CountFilledBytes estimates the size of the filled blocks from position on, in the order of ComparePositions.
func (v *View) CountFilledBytes(position uint64) (byteCount int64) {
	for _, fill := range v.Fills {
		if fill.Positions.Contains(position) {
			byteCount += int64(fill.ByteCount / fill.Positions.Len() * (fill.Positions.End - position))
		} else if ComparePositions(position, fill.Positions.First) < 0 {
			byteCount += int64(fill.ByteCount)
		}
	}
	return byteCount
}

// IsUnstored reports whether position is in a hole, or in a fill that has been pruned.
func (v *View) IsUnstored(position uint64) bool {
	return v.IsInHole(position) || IsFilledPosition(position) && !v.Fills.ContainsFilled(&v.History, position)
}

func makeFilledBucketKey(bucket uint64) string {
	return keyspace.MakeNumberKey(keyspace.FilledBucket, bucket)
}

func makeFilledBlockKey(hashPrefix uint64) string {
	return keyspace.MakeNumberKey(keyspace.FilledBlock, hashPrefix)
}

func encodeFilledBlock(id block.ID, position uint64) []byte {
	return append(codec.AppendUints(nil, position), id[hashPrefixBytes:]...)
}

// FindStoredPosition returns the position of a merged and durable block that the log or a fill stores.
func (s *Store) FindStoredPosition(id block.ID) (position uint64, found bool, err error) {
	return s.findStored(s.View(), id)
}

func (s *Store) findStored(view *View, id block.ID) (position uint64, found bool, err error) {
	position, found, err = s.state.FindPosition(id, 0)
	if err != nil || found && position < view.End && !view.IsInHole(position) {
		return position, found, err
	}
	position, suffix, err := s.findFilled(view, id.HashPrefix())
	return position, bytes.Equal(suffix, id[hashPrefixBytes:]), err
}

// FindFilledPosition returns the position of the filled block that may have written version.
func (s *Store) FindFilledPosition(version block.Version) (position uint64, found bool, err error) {
	position, suffix, err := s.findFilled(s.View(), version.HashPrefix)
	return position, suffix != nil, err
}

// findFilled returns the position and the rest of the ID of the filled block with hashPrefix. idSuffix is nil if view has none.
func (s *Store) findFilled(view *View, hashPrefix uint64) (position uint64, idSuffix []byte, err error) {
	if len(view.Fills) == 0 {
		return 0, nil, nil
	}
	value, err := s.state.GetLatest(makeFilledBlockKey(hashPrefix))
	reader := codec.NewReader(value)
	if position = reader.Uint(); !view.Fills.ContainsFilled(&view.History, position) {
		return 0, nil, err
	}
	return position, reader.Rest(), err
}

// findFilledRange returns the positions of the filled pack that contains position, or a HoleError.
func (s *Store) findFilledRange(position uint64) (Range, error) {
	value, err := s.state.GetLatest(makeFilledBucketKey(position / filledBucketSize))
	if err != nil {
		return Range{}, err
	}
	for reader := codec.NewReader(value); reader.Len() > 0 && reader.Err() == nil; {
		first := reader.Uint()
		if positions := (Range{First: first, End: first + reader.Uint()}); positions.Contains(position) {
			return positions, nil
		}
	}
	return Range{}, &mergelog.HoleError{Positions: Range{First: position, End: position + 1}}
}

// loadFilledPack returns the filled pack that contains position, with its links decoded. Its externals have unknownPosition.
func (s *Store) loadFilledPack(position uint64) (*LogPack, error) {
	positions, err := s.findFilledRange(position)
	if err != nil {
		return nil, err
	}
	encoded, err := s.state.GetLatest(keyspace.MakeNumberKey(keyspace.FilledPack, positions.First))
	if err != nil {
		return nil, err
	}
	if encoded == nil {
		return nil, &mergelog.HoleError{Positions: positions} // It has been pruned since the first lookup.
	}
	reader := codec.NewReader(encoded)
	p := pack.ReadHeader(reader)
	if p.Payload, err = reader.Rest(), reader.Err(); err == nil {
		err = p.DecodeLinks()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: a filled pack of the hole that ends at log position %d: %w", ErrDamaged, GetFilledHoleEnd(position), err)
	}
	return &LogPack{Pack: p, First: positions.First, ExternalPositions: make([]uint64, p.ExternalCount)}, nil
}

// readFilledPack is ReadPack for a filled position.
func (s *Store) readFilledPack(position uint64, level DecodeLevel) (*LogPack, error) {
	source, err := s.loadFilledPack(position)
	switch {
	case err != nil:
		return nil, err
	case level == DecodeKeys:
		return source, source.DecodeKeys()
	case level > DecodeKeys:
		return source, source.DecodeValues()
	}
	return source, nil
}

// FindParentPosition is FindStoredPosition for an entry of the table of source. It needs no lookup for most.
func (s *Store) FindParentPosition(source *LogPack, tableIndex uint16) (position uint64, found bool, err error) {
	view := s.View()
	position = source.GetPosition(tableIndex)
	// A fill follows hashes, so after a clone it may take a block that the state lacks. That block is merged later, and the log has it too.
	mayBeInLog := IsFilledPosition(position) && !view.hasRegularFill(GetFilledHoleEnd(position))
	if position != unknownPosition && !view.IsUnstored(position) && !mayBeInLog {
		return position, true, nil
	}
	return s.findStored(view, source.Table[tableIndex].ID())
}

// hasRegularFill reports whether the hole that ends at end is filled with as many blocks as its state merge has counted.
func (v *View) hasRegularFill(end uint64) bool {
	index := slices.IndexFunc(v.Fills, func(fill Fill) bool { return fill.Hole.End == end })
	return index >= 0 && len(v.Fills[index].Missing) == 0 && v.Fills[index].Positions.Len() == v.Fills[index].Hole.Len() && v.End == v.BlockCount
}
