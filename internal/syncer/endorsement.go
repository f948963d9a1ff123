package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/wire"
)

// No node takes a revoked relay's purge claim from a tablet. So a relay that has such a claim signs it with its own key,
// and a tablet asks a relay for that signature. Its state is then acceptable again at a site without an uplink.
const (
	// These space the checks of the signatures. A relay's precedes most snapshots that follow the revocation.
	relayEndorsementInterval, tabletEndorsementInterval = 200 * time.Millisecond, 5 * time.Second
)

// endorsementPolicy spaces the queries of a tablet whose relay has no such signature, or runs the fourth release.
var endorsementPolicy = backoff.Policy{Min: tabletEndorsementInterval, Max: time.Hour}

// endorsement is guarded by Replica.mutex.
type endorsement struct {
	checkedAt time.Time
	retry     backoff.Backoff
	// signed has claims with valid signatures, until Maintain has passed them to the store.
	signed purgeproof.Claims
}

// checkEndorsements runs in each tick.
func (r *Replica) checkEndorsements(now time.Time) {
	e, claims, interval := &r.endorsement, r.store.View().Purges.Claims, tabletEndorsementInterval
	if r.config.IsRelay {
		interval = relayEndorsementInterval
	}
	if len(claims) == 0 || now.Sub(e.checkedAt).Abs() < interval {
		return
	}
	e.checkedAt = now
	revoked := slices.DeleteFunc(slices.Clone(claims), func(claim purgeproof.Claim) bool {
		return !errors.Is(claim.Verify(r.config.Signer), identity.ErrRevoked)
	})
	switch {
	case len(revoked) == 0:
		e.retry.Reset()
	case r.config.IsRelay:
		r.acceptEndorsements(revoked.Sign(r.config.Signer))
	case e.retry.IsDue(now):
		relay := r.chooseSession(func(s *Session) bool { return s.peer.IsRelay && s.isPeerReady() })
		if relay == nil || len(relay.queries.open) >= maxOpenQueries {
			return
		}
		e.retry.RecordFailure(now, endorsementPolicy)
		relay.sendQuery(&wire.Query{Predicate: wire.PredicatePurgeClaims}, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
			reader := codec.NewReader(answer.PurgeClaims)
			if signed := purgeproof.ReadClaims(reader); reader.Finish() == nil {
				r.acceptEndorsements(signed)
			}
		}))
	}
}

// acceptEndorsements omits the invalid ones of signed, such as those of a relay that is revoked itself.
func (r *Replica) acceptEndorsements(signed purgeproof.Claims) {
	if signed = slices.DeleteFunc(signed, func(claim purgeproof.Claim) bool { return claim.Verify(r.config.Signer) != nil }); len(signed) > 0 {
		r.endorsement.signed = signed
		r.requestMaintenance()
	}
}

// saveEndorsements runs in Maintain.
func (r *Replica) saveEndorsements() {
	r.mutex.Lock()
	signed := r.endorsement.signed
	r.endorsement.signed = nil
	r.mutex.Unlock()
	if len(signed) == 0 {
		return
	}
	if err := r.store.ReplaceClaimSignatures(signed); err != nil {
		r.logger.Debug("cannot store the new signature of a purge yet", "error", err)
	}
}

// answerPurgeClaims runs without Replica.mutex.
func (s *Session) answerPurgeClaims(query *wire.Query) {
	encoded := s.replica.store.View().Purges.Claims.Append(nil)
	if len(encoded) > wire.MaxPurgeClaimBytes || len(query.Refs)+len(query.Versions) > 0 {
		s.queueUnlocked(query.Refuse())
		return
	}
	s.queueUnlocked(&wire.Answer{RequestID: query.RequestID, PurgeClaims: encoded})
}
