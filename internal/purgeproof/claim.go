// Package purgeproof signs and verifies purges.
//
// A purge is the only thing that removes a key's winner, so a node takes one from a tablet only with a relay's signature.
// A purge block carries that in block.Block.Proof. Each replica keeps the claims of its latest purges, and a snapshot repeats them.
package purgeproof

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

const (
	// signatureContext separates these signatures from the others of a relay's key.
	signatureContext = "dagkv purge\x00"
	// maxCoveredDots keeps a proof within block.MaxProofBytes.
	maxCoveredDots = 128
)

// ErrUnproven reports a purge that no relay of this fleet has signed.
var ErrUnproven = errors.New("a purge lacks the signature of a relay of this fleet")

// Signer is the identity of a device, such as identity.Credentials.
type Signer interface {
	// SignAsRelay returns a signature that includes the signer's certificate.
	SignAsRelay(message []byte) []byte
	// VerifyRelaySignature returns an error unless a relay of the fleet has signed message.
	VerifyRelaySignature(message, signature []byte) error
}

// Claim says that the block with Dot is a purge. It stands for that block after the block is pruned.
type Claim struct {
	Dot block.Dot
	// TimeLimit exceeds the time of every tombstone that the block or an ancestor has purged.
	TimeLimit uint64
	// Covered are the dots of the purger's earlier claims, which this one replaces.
	Covered []block.Dot
	// OperationsDigest binds Signature to the keys and tombstones of the block.
	OperationsDigest block.ID
	// Signature is empty for a purge of the third release.
	Signature []byte
}

// IsPurge reports whether content has a purge operation.
func IsPurge(content *block.Block) bool {
	return slices.ContainsFunc(content.Operations, func(operation block.Operation) bool { return operation.Purged })
}

// makeUnsignedClaim returns the part of a claim that follows from the operations of content.
func makeUnsignedClaim(content *block.Block) Claim {
	claim, digest := Claim{Dot: content.Dot}, sha256.New()
	var encoded []byte
	for i := range content.Operations {
		operation := &content.Operations[i]
		if !operation.Purged {
			continue
		}
		encoded = codec.AppendUints(codec.AppendBytes(encoded[:0], operation.Key), uint64(len(operation.Supersedes)))
		for _, tombstone := range operation.Supersedes {
			encoded, claim.TimeLimit = tombstone.Append(encoded), max(claim.TimeLimit, tombstone.Time+1)
		}
		digest.Write(encoded)
	}
	claim.OperationsDigest = block.Hash(digest.Sum(nil)).ID()
	return claim
}

// SignBlock sets the proof of content, a purge block whose ancestors have the claims earlier.
func SignBlock(signer Signer, content *block.Block, earlier Claims) {
	claim := makeUnsignedClaim(content)
	claim.TimeLimit = max(claim.TimeLimit, earlier.GetTimeLimit())
	for _, covered := range earlier[:min(len(earlier), maxCoveredDots)] {
		claim.Covered = append(claim.Covered, covered.Dot)
	}
	claim.Signature = signer.SignAsRelay(claim.makeMessage())
	content.Proof = claim.appendProof(nil)
}

// ReadBlockClaim returns the claim of a purge block. It has no signature if the proof is absent or malformed.
func ReadBlockClaim(content *block.Block) Claim {
	unsigned := makeUnsignedClaim(content)
	claim, reader := unsigned, codec.NewReader(content.Proof)
	if claim.readProof(reader); reader.Finish() != nil || claim.TimeLimit < unsigned.TimeLimit {
		return unsigned
	}
	return claim
}

// Verify returns ErrUnproven unless a relay of the fleet of signer has signed c.
func (c *Claim) Verify(signer Signer) error {
	if len(c.Signature) == 0 {
		return fmt.Errorf("%w: block %s has none", ErrUnproven, c.Dot)
	}
	if err := signer.VerifyRelaySignature(c.makeMessage(), c.Signature); err != nil {
		return fmt.Errorf("%w: block %s: %w", ErrUnproven, c.Dot, err)
	}
	return nil
}

func (c *Claim) makeMessage() []byte {
	return c.appendLimits(append(c.Dot.Append([]byte(signatureContext)), c.OperationsDigest[:]...))
}

func (c *Claim) appendLimits(buffer []byte) []byte {
	buffer = codec.AppendUints(buffer, c.TimeLimit, uint64(len(c.Covered)))
	for _, dot := range c.Covered {
		buffer = dot.Append(buffer)
	}
	return buffer
}

func (c *Claim) appendProof(buffer []byte) []byte {
	return codec.AppendBytes(c.appendLimits(buffer), c.Signature)
}

func (c *Claim) readProof(reader *codec.Reader) {
	c.TimeLimit = reader.Uint()
	for range reader.Count(maxCoveredDots) {
		c.Covered = append(c.Covered, block.ReadDot(reader))
	}
	c.Signature = append([]byte(nil), reader.Next(reader.Count(block.MaxProofBytes))...)
}
