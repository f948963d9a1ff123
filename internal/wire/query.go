package wire

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// MaxQueryCount limits the Refs of a Query.
const MaxQueryCount = 1024

// MaxPurgeClaimBytes limits Answer.PurgeClaims. A claim has about 600 bytes.
const MaxPurgeClaimBytes = 32 << 10

// Predicate says what a Query asks of each block. An unknown one is refused.
type Predicate uint8

const (
	// PredicateStored holds for a merged or staged block. The sender of a fetch asks it.
	PredicateStored Predicate = iota + 1
	// PredicateClaim is PredicateStored, and reserves the other blocks for that sender.
	PredicateClaim
	// PredicateReadable holds if a fetch would deliver the block now.
	PredicateReadable
	// PredicateMerged holds for a block that is merged and durable.
	PredicateMerged
	// PredicateOnRelay holds if a relay has merged the block. A tablet forwards it.
	PredicateOnRelay
	// PredicateInSnapshot holds if the open snapshot contains the block.
	PredicateInSnapshot
	// PredicateAbsent holds for one block that a ready relay and all relays connected to it lack, as do the tablets on the route and their peers.
	PredicateAbsent
	// PredicateOnTwoRelays is PredicateMerged for the receiver and for another ready relay that is not leaving the dataset.
	PredicateOnTwoRelays
	// PredicateSuperseded asks for a verdict on each of Query.Versions. A peer without a final one asks its connected relays, within the hop limit.
	PredicateSuperseded
	// PredicatePurgeClaims has no blocks, and asks for Answer.PurgeClaims.
	PredicatePurgeClaims
)

func (p Predicate) String() string {
	return getEnumName(p, "none", "stored", "claim", "readable", "merged", "on-relay", "in-snapshot", "absent", "on-two-relays", "superseded", "purge-claims")
}

// Query asks whether Predicate holds for each of Refs.
type Query struct {
	RequestID uint64
	Predicate Predicate
	Refs      []block.Ref
	// HopLimit is how many more times the query may be forwarded upstream.
	HopLimit uint64
	// Origin is the name of the relay that has asked PredicateOnRelay, if it was a relay.
	Origin string
	// IsStanding, for PredicateReadable, delays the answer until it differs from the last one, the
	// receiver can send one of Refs or a state that has it, or the receiver gets another such query.
	IsStanding bool
	// Versions replace Refs for PredicateSuperseded.
	Versions []block.UndecidedVersion
}

func (m *Query) listFields() []field {
	return []field{
		{1, "request", makeUint(&m.RequestID)},
		{2, "predicate", makeUint(&m.Predicate)},
		{3, "refs", makeRefs(&m.Refs, MaxQueryCount)},
		{5, "hop-limit", makeBoundedUint(&m.HopLimit, MaxRouteLength)},
		{7, "origin", makeText(&m.Origin)},
		{8, "standing", makeBool(&m.IsStanding)},
		{9, "versions", makeList(&m.Versions, MaxQueryCount, makeUndecidedVersion)},
	}
}

func makeUndecidedVersion(u *block.UndecidedVersion) value {
	return structValue{fields: []field{
		{1, "key", sizedValue[[]byte]{target: &u.Key, limit: block.MaxKeyBytes}},
		{2, "version", makeVersion(&u.Version)},
		{3, "later", makeList(&u.Later, block.MaxLaterVersions, makeVersion)},
	}}
}

func makeVerdict(v *block.Verdict) value {
	makeWitness := func(witness *[]block.Dot) value {
		dots := makeList(witness, block.MaxWitnessDots, func(dot *block.Dot) value { return dotValue{target: dot} })
		return structValue{fields: []field{{1, "dots", dots}}}
	}
	return structValue{fields: []field{{1, "witnesses", makeList(&v.Witnesses, block.MaxWitnessCount, makeWitness)}, {2, "final", makeBool(&v.IsFinal)}}}
}

// Evaluate returns the answer that has the result of holds for each block.
func (m *Query) Evaluate(holds func(block.Ref) bool) *Answer {
	answer := &Answer{RequestID: m.RequestID, Bits: make([]bool, len(m.Refs))}
	for i, ref := range m.Refs {
		answer.Bits[i] = holds(ref)
	}
	return answer
}

// Refuse returns the answer that says nothing about the Refs.
func (m *Query) Refuse() *Answer { return &Answer{RequestID: m.RequestID, IsRefused: true} }

// Answer has one of Bits for each block of a Query, or none if IsRefused.
type Answer struct {
	RequestID uint64
	IsRefused bool
	Bits      []bool
	// These say why PredicateReadable does not hold: the block is stored and cannot be read, is merged and not
	// stored, or may be in a hole that cannot name it. Each is empty if it has no set bit. PredicateMerged has the last one too.
	UnreadableBits, PrunedBits, UnknownBits []bool
	// NeedsBlocks, for PredicateMerged, says that the sender may have to fetch merged blocks from the asker: to repair damage, or to fill its history.
	NeedsBlocks bool
	// Verdicts has one element for each of the first Query.Versions, at least one, or none if IsRefused.
	Verdicts []block.Verdict
	// PurgeClaims are the encoded claims of the sender, for PredicatePurgeClaims.
	PurgeClaims []byte
}

func (m *Answer) listFields() []field {
	return []field{
		{1, "request", makeUint(&m.RequestID)},
		{2, "refused", makeBool(&m.IsRefused)},
		{3, "bits", makeBits(&m.Bits, MaxQueryCount)},
		{4, "unreadable", makeBits(&m.UnreadableBits, MaxQueryCount)},
		{5, "pruned", makeBits(&m.PrunedBits, MaxQueryCount)},
		{6, "unknown", makeBits(&m.UnknownBits, MaxQueryCount)},
		{7, "needs-blocks", makeBool(&m.NeedsBlocks)},
		{8, "verdicts", makeList(&m.Verdicts, MaxQueryCount, makeVerdict)},
		{9, "purge-claims", sizedValue[[]byte]{target: &m.PurgeClaims, limit: MaxPurgeClaimBytes}},
	}
}

// HoldsForAll reports whether the predicate holds for every block.
func (m *Answer) HoldsForAll() bool { return !m.IsRefused && !slices.Contains(m.Bits, false) }

// SelectRefs returns those of a query's refs whose bit is set in bits, a field of its answer.
func SelectRefs(refs []block.Ref, bits []bool) (selected []block.Ref) {
	for i, isSet := range bits[:min(len(bits), len(refs))] {
		if isSet {
			selected = append(selected, refs[i])
		}
	}
	return selected
}
