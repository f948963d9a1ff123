package store

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/state"
)

// A state merge records, under the Stamp of its hole, what the hole's heads cannot tell: at which count each
// writer's blocks enter the hole, and the heads of the log prefix that ends with it. Other holes have no such keys.

// holePrefixSuffix takes the position of the writer in the key of the prefix. No dot has that writer.
const holePrefixSuffix = math.MaxUint64

func makeHoleKey(stamp uint64, writer block.Writer) string {
	return string(binary.BigEndian.AppendUint64([]byte(keyspace.MakeNumberKey(keyspace.HoleIndex, stamp)), uint64(writer)))
}

// putHoleStart records that the installation's hole has the blocks of writer above count. An empty log needs no such key.
func (in *Installation) putHoleStart(run *index.Run, writer block.Writer, count uint64) {
	if in.start.End > 0 {
		run.Put([]byte(makeHoleKey(in.start.End, writer)), codec.AppendUints(nil, count))
	}
}

// putHolePrefix records the heads of next, which ends with the installation's hole, and the versions that it has removed without a name.
func (in *Installation) putHolePrefix(run *index.Run, next *frontier.Frontier) {
	run.Put([]byte(makeHoleKey(in.start.End, holePrefixSuffix)), frontier.EncodePrefixHeads(next.End, next.Heads))
	state.PutUnnamedVersions(run, makeHoleKey(in.start.End, holePrefixSuffix), in.keys.unnamed)
}

// ReadHolePrefixHeads returns the log positions of the heads of the prefix that ends with hole, or nil if they are not recorded.
func (s *Store) ReadHolePrefixHeads(hole Hole) ([]uint64, error) {
	value, err := s.state.GetLatest(makeHoleKey(hole.Stamp, holePrefixSuffix))
	if value == nil || err != nil {
		return nil, err
	}
	end, heads, err := frontier.DecodePrefixHeads(value)
	if end != hole.End {
		return nil, err
	}
	return heads, err
}

// findOwningHole returns the index of the hole that has a merged, unstored block, which is known not to be in any later hole.
// If the dot cannot tell, it returns the last hole that may have the block, and isCertain is false.
func (s *Store) findOwningHole(holes []Hole, dot block.Dot) (holeIndex int, isCertain bool, err error) {
	if dot.IsLegacy() {
		return len(holes) - 1, len(holes) == 1, nil
	}
	for i, hole := range slices.Backward(holes[1:]) {
		heads, err := s.ReadHolePrefixHeads(hole)
		if heads == nil {
			return i + 1, false, err
		}
		value, err := s.state.GetLatest(makeHoleKey(hole.Stamp, dot.Writer))
		if err != nil || value != nil && dot.Sequence > codec.NewReader(value).Uint() {
			return i + 1, true, err
		}
	}
	return 0, true, nil
}
