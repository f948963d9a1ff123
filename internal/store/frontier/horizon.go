package frontier

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Horizon is the prefix of the merge log that was pruned, or replaced by a
// snapshot. Its blocks are merged, but of their hashes only the heads are known.
type Horizon struct {
	End uint64
	// Heads are in log order.
	Heads []Head
}

// MakeMutation returns the mutation that stores h.
func (h Horizon) MakeMutation() mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.Horizon, Value: appendHeads(codec.AppendUints(nil, h.End), h.Heads)}
}

func (f *Frontier) setHorizon(reader *codec.Reader) {
	f.Horizon = Horizon{End: reader.Uint(), Heads: readHeads(reader)}
	f.horizonPositions = make(map[block.ID]uint64, len(f.Horizon.Heads))
	for _, head := range f.Horizon.Heads {
		f.horizonPositions[head.Hash.ID()] = head.Position
	}
}

// FindHorizonHead returns the log position of a head of the horizon.
func (f *Frontier) FindHorizonHead(id block.ID) (position uint64, found bool) {
	position, found = f.horizonPositions[id]
	return position, found
}
