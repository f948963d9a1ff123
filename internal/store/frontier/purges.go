package frontier

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// PurgeWitnesses names two histories by their heads. Each list is empty until there is such a purge.
type PurgeWitnesses struct {
	// Merged includes every purge that a replica has merged.
	Merged []block.Ref
	// Collected includes every one of those whose marker the replica no longer has.
	Collected []block.Ref
	// TimeLimit exceeds the time of every version that a purge of Merged has superseded, directly or through a tombstone.
	// It is 0 if that is unknown, as for the purges that an earlier release has merged or has sent in a snapshot.
	TimeLimit uint64
	// Claims prove the purges of Merged to a peer.
	Claims purgeproof.Claims
}

// Purges summarises the merged purges. Views share it, so its slices are replaced, never modified.
type Purges struct {
	PurgeWitnesses
	// MergedEnd and CollectedEnd are the lengths of the prefixes of the log that include the two histories.
	// A marker below CollectedEnd is void, even while the index still has it.
	MergedEnd, CollectedEnd uint64
}

// Exist reports whether the replica has merged a purge. A version may then be superseded although its key has no later one.
func (w *PurgeWitnesses) Exist() bool { return len(w.Merged) > 0 }

// MayHaveSuperseded reports whether a merged purge can explain that the key of version has neither it nor a later one.
func (w *PurgeWitnesses) MayHaveSuperseded(version block.Version) bool {
	return w.Exist() && (w.TimeLimit == 0 || version.Time < w.TimeLimit)
}

// MakeMutation returns the mutation that stores p.
func (p *Purges) MakeMutation() mergelog.Mutation {
	value := appendRefs(appendRefs(codec.AppendUints(nil, p.MergedEnd, p.CollectedEnd), p.Merged), p.Collected)
	return mergelog.Mutation{Key: keyspace.Purges, Value: p.Claims.Append(codec.AppendUints(value, p.TimeLimit))}
}

func readPurges(reader *codec.Reader) (p Purges) {
	p.MergedEnd, p.CollectedEnd, p.Merged, p.Collected = reader.Uint(), reader.Uint(), readRefs(reader), readRefs(reader)
	if reader.Len() > 0 {
		p.TimeLimit = reader.Uint()
	}
	if reader.Len() > 0 {
		p.Claims = purgeproof.ReadClaims(reader)
		return p
	}
	for _, ref := range p.Merged { // The third release has stored no claims.
		p.Claims = p.Claims.Add(purgeproof.Claim{Dot: ref.Dot, TimeLimit: p.TimeLimit})
	}
	return p
}

// maxPurgeWitnessWriters limits a witness that consists of purges instead of heads.
const maxPurgeWitnessWriters = 32

// AddPurges records that f has merged the purges in the history of witness. Purges.Merged keeps the last block of each writer, so that
// it depends on no concurrent block. It becomes the heads of f if it exceeds maxPurgeWitnessWriters, or has a dot that orders no blocks.
// timeLimit is their PurgeWitnesses.TimeLimit.
func (f *Frontier) AddPurges(witness []block.Ref, timeLimit uint64) {
	if timeLimit == 0 || f.Purges.Exist() && f.Purges.TimeLimit == 0 {
		f.Purges.TimeLimit = 0
	} else {
		f.Purges.TimeLimit = max(f.Purges.TimeLimit, timeLimit)
	}
	refs := slices.Concat(f.Purges.Merged, witness)
	hasUnorderedDot := slices.ContainsFunc(refs, func(ref block.Ref) bool { return ref.Dot.IsLegacy() })
	slices.SortStableFunc(refs, func(a, b block.Ref) int { return b.Dot.Compare(a.Dot) })
	refs = slices.CompactFunc(refs, func(a, b block.Ref) bool { return a.Dot.Writer == b.Dot.Writer })
	if hasUnorderedDot || len(refs) > maxPurgeWitnessWriters {
		refs = ListRefs(f.Heads)
	}
	f.Purges.MergedEnd, f.Purges.Merged = f.End, refs
}

// listPurges returns the blocks of merged that have a purge, and their PurgeWitnesses.TimeLimit.
func listPurges(merged *mergelog.Pack) (refs []block.Ref, timeLimit uint64) {
	var latestTime uint64
	for i := range merged.Blocks {
		hasPurge := false
		for j := range merged.Blocks[i].Operations {
			if operation := &merged.Blocks[i].Operations[j]; operation.Purged {
				hasPurge = true
				for _, tombstone := range operation.Supersedes {
					latestTime = max(latestTime, tombstone.Time)
				}
			}
		}
		if hasPurge {
			refs = append(refs, merged.GetBlockLink(i).Ref())
		}
	}
	return refs, latestTime + 1
}

// addClaims records the claims of the purge blocks of merged.
func (p *Purges) addClaims(merged *mergelog.Pack) {
	for i := range merged.Blocks {
		if purgeproof.IsPurge(&merged.Blocks[i]) {
			p.Claims = p.Claims.Add(purgeproof.ReadBlockClaim(&merged.Blocks[i]))
		}
	}
}
