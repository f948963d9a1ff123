package syncer

import (
	"fmt"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/purgeproof"
)

// requiresPurgeProofs reports whether a new purge from the peer needs a signature. A relay could sign any. A node that is not ready
// takes the whole history from its peers, which may include the unsigned purges of the third release, and those of a previous CA.
func (s *Session) requiresPurgeProofs() bool {
	return !s.peer.IsRelay && s.replica.State() == StateReady
}

// verifyPurgeBlocks returns an error if received has a purge that this node lacks and cannot accept from the peer.
func (s *Session) verifyPurgeBlocks(received *pack.Pack) error {
	for i := range received.Blocks {
		if content := &received.Blocks[i]; purgeproof.IsPurge(content) && s.requiresPurgeProofs() && !s.replica.isStored(received.GetBlockLink(i).Ref()) {
			if err := s.verifyPurgeClaim(purgeproof.ReadBlockClaim(content)); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyPurgeClaims is verifyPurgeBlocks for the target of a snapshot. An installation ignores the claims that are counted here.
func (s *Session) verifyPurgeClaims(claims purgeproof.Claims) error {
	if !s.requiresPurgeProofs() {
		return nil
	}
	claims, err := s.replica.store.SelectNewClaims(claims)
	for _, claim := range claims {
		if err := s.verifyPurgeClaim(claim); err != nil {
			return err
		}
	}
	return err
}

func (s *Session) verifyPurgeClaim(claim purgeproof.Claim) error {
	if err := claim.Verify(s.replica.config.Signer); err != nil {
		return fmt.Errorf("%w; this node takes such a purge only from a relay", err)
	}
	return nil
}
