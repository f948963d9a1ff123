package frontier

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// PurgeWitnesses names two histories by their heads. Each list is empty until there is such a purge.
type PurgeWitnesses struct {
	// Merged includes every purge that a replica has merged.
	Merged []block.Ref
	// Collected includes every one of those whose marker the replica no longer has.
	Collected []block.Ref
}

// Purges summarises the merged purges. Views share it, so its slices are replaced, never modified.
type Purges struct {
	PurgeWitnesses
	// MergedEnd and CollectedEnd are the lengths of the two histories, which are prefixes of the log.
	// A marker below CollectedEnd is void, even while the index still has it.
	MergedEnd, CollectedEnd uint64
}

// Exist reports whether the replica has merged a purge. A version may then be superseded although its key has no later one.
func (w *PurgeWitnesses) Exist() bool { return len(w.Merged) > 0 }

// MakeMutation returns the mutation that stores p.
func (p *Purges) MakeMutation() mergelog.Mutation {
	value := codec.AppendUints(nil, p.MergedEnd, p.CollectedEnd)
	return mergelog.Mutation{Key: keyspace.Purges, Value: appendRefs(appendRefs(value, p.Merged), p.Collected)}
}

func readPurges(reader *codec.Reader) (p Purges) {
	p.MergedEnd, p.CollectedEnd, p.Merged, p.Collected = reader.Uint(), reader.Uint(), readRefs(reader), readRefs(reader)
	return p
}

func hasPurge(merged *mergelog.Pack) bool {
	for i := range merged.Blocks {
		if slices.ContainsFunc(merged.Blocks[i].Operations, func(operation block.Operation) bool { return operation.Purged }) {
			return true
		}
	}
	return false
}
