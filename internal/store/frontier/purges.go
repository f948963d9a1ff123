package frontier

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// PurgeWitnesses names two histories. Each list is empty until there is such a purge.
type PurgeWitnesses struct {
	// Claims stand for every purge that a replica has merged.
	Claims purgeproof.Claims
	// Collected are the heads of a history with every one of those whose marker the replica no longer has.
	Collected []block.Dot
}

// Purges summarises the merged purges. Views share it, so its slices are replaced, never modified.
type Purges struct {
	PurgeWitnesses
	// MergedEnd and CollectedEnd are the lengths of the prefixes of the log that include the two histories.
	// A marker below CollectedEnd is void, even while the index still has it.
	MergedEnd, CollectedEnd uint64
}

// Exist reports whether the replica has merged a purge. A version may then be superseded although its key has no later one.
func (w *PurgeWitnesses) Exist() bool { return len(w.Claims) > 0 }

// MayHaveSuperseded reports whether a merged purge can explain that the key of version has neither it nor a later one.
func (w *PurgeWitnesses) MayHaveSuperseded(version block.Version) bool {
	return version.Time < w.Claims.GetTimeLimit()
}

// Append appends the encoding that ReadPurgeWitnesses reads.
func (w *PurgeWitnesses) Append(buffer []byte) []byte {
	buffer = codec.AppendUints(w.Claims.Append(buffer), uint64(len(w.Collected)))
	for _, dot := range w.Collected {
		buffer = dot.Append(buffer)
	}
	return buffer
}

// ReadPurgeWitnesses reverses PurgeWitnesses.Append.
func ReadPurgeWitnesses(reader *codec.Reader) (w PurgeWitnesses) {
	w.Claims = purgeproof.ReadClaims(reader)
	for range reader.Count(reader.Len()) {
		w.Collected = append(w.Collected, block.ReadDot(reader))
	}
	return w
}

// CollectAll makes every marker void.
func (p *Purges) CollectAll() { p.CollectedEnd, p.Collected = p.MergedEnd, p.Claims.ListDots() }

// MakeMutation returns the mutation that stores p.
func (p *Purges) MakeMutation() mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.Purges, Value: p.Append(codec.AppendUints(nil, p.MergedEnd, p.CollectedEnd, 0))}
}

// ReadPurges reverses MakeMutation. It also reads the value of the third release, which has blocks in place of the 0, and no claims.
func ReadPurges(reader *codec.Reader) (p Purges) {
	p.MergedEnd, p.CollectedEnd = reader.Uint(), reader.Uint()
	merged := readRefs(reader)
	if len(merged) == 0 {
		p.PurgeWitnesses = ReadPurgeWitnesses(reader)
		return p
	}
	for _, ref := range readRefs(reader) {
		p.Collected = append(p.Collected, ref.Dot)
	}
	timeLimit := reader.Uint()
	for _, ref := range merged {
		p.Claims = p.Claims.Add(purgeproof.Claim{Dot: ref.Dot, TimeLimit: timeLimit})
	}
	return p
}

// AddPurges records that f has merged the purges of claims.
func (f *Frontier) AddPurges(claims purgeproof.Claims) {
	f.Purges.MergedEnd, f.Purges.Claims = f.End, f.Purges.Claims.Add(claims...)
}

// listClaims returns the claims of the purge blocks of merged.
func listClaims(merged *mergelog.Pack) (claims purgeproof.Claims) {
	for i := range merged.Blocks {
		if purgeproof.IsPurge(&merged.Blocks[i]) {
			claims = claims.Add(purgeproof.ReadBlockClaim(&merged.Blocks[i]))
		}
	}
	return claims
}
