package purgeproof

import (
	"bytes"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// Claims summarise the purges of a history: each purge is one of them or an ancestor of one. There is
// one claim unless relays have purged concurrently. They ascend by dot, and are replaced, never modified.
type Claims []Claim

// Add returns c with added, without the claims that another one covers.
func (c Claims) Add(added ...Claim) Claims {
	all := slices.Concat(c, added)
	slices.SortStableFunc(all, func(a, b Claim) int { return a.Dot.Compare(b.Dot) })
	// Two clones of a relay may have purged under one dot.
	var result Claims
	for _, claim := range all {
		if last := len(result) - 1; last >= 0 && result[last].Dot == claim.Dot {
			if claim.TimeLimit > result[last].TimeLimit {
				result[last] = claim
			}
		} else if !slices.ContainsFunc(all, func(other Claim) bool { return other.covers(&claim) }) {
			result = append(result, claim)
		}
	}
	return result
}

// covers reports whether c makes earlier redundant.
func (c *Claim) covers(earlier *Claim) bool {
	isNotOlder := func(dot block.Dot) bool {
		return dot.Writer == earlier.Dot.Writer && dot.Sequence >= earlier.Dot.Sequence
	}
	return c.Dot != earlier.Dot && c.TimeLimit >= earlier.TimeLimit && (isNotOlder(c.Dot) || slices.ContainsFunc(c.Covered, isNotOlder))
}

// Sign returns c with the signatures of signer.
func (c Claims) Sign(signer Signer) Claims {
	signed := slices.Clone(c)
	for i := range signed {
		signed[i].Signature = signer.SignAsRelay(signed[i].makeMessage())
	}
	return signed
}

// ReplaceSignatures returns c with the signature of each claim of signed that is otherwise equal to one of c, and reports a change.
func (c Claims) ReplaceSignatures(signed Claims) (result Claims, isChanged bool) {
	result = slices.Clone(c)
	for i := range result {
		for _, other := range signed {
			if bytes.Equal(other.makeMessage(), result[i].makeMessage()) && !bytes.Equal(other.Signature, result[i].Signature) {
				result[i].Signature, isChanged = other.Signature, true
			}
		}
	}
	return result, isChanged
}

// ListDots returns the dot of each claim.
func (c Claims) ListDots() (dots []block.Dot) {
	for i := range c {
		dots = append(dots, c[i].Dot)
	}
	return dots
}

// GetTimeLimit returns a time that exceeds that of every purged tombstone, or 0 without a claim.
func (c Claims) GetTimeLimit() (timeLimit uint64) {
	for i := range c {
		timeLimit = max(timeLimit, c[i].TimeLimit)
	}
	return timeLimit
}

// Append appends the encoding that ReadClaims reads.
func (c Claims) Append(buffer []byte) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(c)))
	for i := range c {
		buffer = c[i].appendProof(append(c[i].Dot.Append(buffer), c[i].OperationsDigest[:]...))
	}
	return buffer
}

// ReadClaims returns claims that do not alias the input of reader.
func ReadClaims(reader *codec.Reader) (claims Claims) {
	for range reader.Count(reader.Len() / len(block.ID{})) {
		claim := Claim{Dot: block.ReadDot(reader)}
		reader.Fill(claim.OperationsDigest[:])
		claim.readProof(reader)
		claims = append(claims, claim)
	}
	return claims
}
