package syncer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

// A new purge from a tablet needs the signature of a relay that is not revoked. One from a relay needs none, since that could sign any.

// verifyPurgeBlocks returns an error if received has a purge that this node lacks and cannot accept from the peer. It takes the mutex itself.
func (s *Session) verifyPurgeBlocks(received *pack.Pack) error {
	r := s.replica
	for i := range received.Blocks {
		if content := &received.Blocks[i]; purgeproof.IsPurge(content) && !s.peer.IsRelay && !r.isStored(received.GetBlockLink(i).Ref()) {
			claim := purgeproof.ReadBlockClaim(content)
			err := claim.Verify(r.config.Signer)
			// Only tablets may have the last purge of a relay that has failed, and their writes descend from it.
			if errors.Is(err, identity.ErrRevoked) && !r.mayRemoveValue(content) {
				continue
			}
			if err := r.judgeUnprovenPurge(err); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayRemoveValue is false if no operation of purge supersedes a live version other than a tombstone.
func (r *Replica) mayRemoveValue(purge *block.Block) bool {
	return slices.ContainsFunc(purge.Operations, func(operation block.Operation) bool {
		live, err := r.store.FindVersions(operation.Key)
		return err != nil || slices.ContainsFunc(live, func(entry store.Entry) bool {
			return !entry.Deleted && slices.Contains(operation.Supersedes, entry.Version)
		})
	})
}

// verifyPurgeClaims is verifyPurgeBlocks for the target of a snapshot. An installation ignores the claims that are counted here.
func (s *Session) verifyPurgeClaims(claims purgeproof.Claims) error {
	if s.peer.IsRelay {
		return nil
	}
	claims, err := s.replica.store.SelectNewClaims(claims)
	for _, claim := range claims {
		if err := s.replica.judgeUnprovenPurge(claim.Verify(s.replica.config.Signer)); err != nil {
			return err
		}
	}
	return err
}

// judgeUnprovenPurge takes the result of Claim.Verify, and returns nil if the purge is acceptable. It takes the mutex itself.
func (r *Replica) judgeUnprovenPurge(err error) error {
	if err == nil || r.needsHistoryFromTablets() {
		return nil
	}
	return fmt.Errorf("%w; this node takes such a purge only from a relay", err)
}

// needsHistoryFromTablets reports whether this node is not ready, and neither is any relay that it knows. Only tablets then have the history,
// which may include the purges of the third release, of a previous CA and of a revoked relay. A new tablet waits for no absent relay. It takes the mutex itself.
func (r *Replica) needsHistoryFromTablets() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	machine := r.readiness.machine
	// A modified tablet may connect first, and name no relay.
	mayFindRelay := machine.GetPhase() == readiness.PhaseContacting && r.config.HasOnlyTabletAddresses != nil && !r.config.HasOnlyTabletAddresses()
	isNewTablet := !r.config.IsRelay && r.State() == StateJoining && !machine.HasServed()
	return r.State() != StateReady && !mayFindRelay && !slices.ContainsFunc(r.devices.table.ListRelays(), func(name string) bool {
		s := r.sessionsByName[name]
		if s != nil && s.offer.hasAnnouncement {
			return s.isPeerReady()
		}
		return (s != nil || !isNewTablet) && !machine.HasAnsweredUnready(name)
	})
}
