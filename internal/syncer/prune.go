package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// Pruning loses no data, since the state has every live version. But a relay that lacks the pruned blocks must take
// state, and then all of its peers must. So a tablet keeps what no relay has confirmed, up to unconfirmedBudgetFactor times its budget.
const (
	// DefaultRetentionBytes keeps about three hours of the fleet's peak for peers without a relay.
	DefaultRetentionBytes   = 512 << 20
	unconfirmedBudgetFactor = 2
	// postponedExcessDivisor limits how far the log exceeds its budget while pruning waits for a catch-up.
	postponedExcessDivisor = 8
	// holeBudgetBytes limits the memory of the holes of a node that prunes by size: about 2,000 holes with one head, or 40 with 100.
	holeBudgetBytes    = 512 << 10
	maxPruningAskDelay = time.Minute
)

var errPrefixUnreplicated = errors.New("the prefix has a local write whose confirmation is void")

// pruning is a prefix of the log that exceeds the budget. Replica.mutex guards it.
type pruning struct {
	// prefix has End 0 if there is none.
	prefix     store.Prefix
	isApproved bool
	// confirmedCount is how many of its first heads a relay has. One question names at most wire.MaxQueryCount.
	confirmedCount int
	// askDelay doubles while no relay has the heads, since each question repeats all of them.
	askDelay time.Duration
	askedAt  time.Time
}

// maintainLog does one step of pruning, and reports whether there is more.
func (r *Replica) maintainLog() (more bool, err error) {
	r.mutex.Lock()
	current, space := r.pruning, r.space
	awaitsFetches := space.level < store.SpaceLow && slices.ContainsFunc(r.sessions, (*Session).hasOutdatedDotlessFetch)
	r.mutex.Unlock()
	_ = r.store.CommitReleasedHole() // The store has logged a failure, and the next step tries again.
	var next pruning
	switch {
	case r.config.RetentionBytes == 0, defect.IsEnabled(defect.NoPruningWhileStaged) && r.store.View().StagedCount > 0:
		return false, nil
	case r.store.HasDamagedIndex():
		// The rebuild discards the index, so the log must keep its blocks. This drops the proposed prefix.
	case current.isApproved && awaitsFetches:
		return false, nil
	case current.isApproved:
		if more, err = r.prune(r.shortenPrefix(current.prefix, space)); more || err != nil {
			return err == nil, err
		}
	case current.prefix.End == 0:
		// A tablet must ask a relay about this prefix.
		next.prefix, err = r.proposePrefix(space, store.SpaceLow, 1)
		next.isApproved = r.config.IsRelay && next.prefix.End > 0
	default:
		// This prefix cannot wait for a relay's answer.
		next.prefix, err = r.proposePrefix(space, store.SpaceFull, unconfirmedBudgetFactor)
		if next.prefix.End == 0 {
			return false, err
		}
		next.isApproved = true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pruning = next
	return next.prefix.End > 0 || current.isApproved && r.space.level >= store.SpaceLow, err
}

func (r *Replica) prune(prefix store.Prefix) (more bool, err error) {
	if prefix.End > max(r.store.View().Replication.ReplicatedEnd, r.store.View().GetPrunedEnd()) && !defect.IsEnabled(defect.PruneUnreplicated) {
		return false, errPrefixUnreplicated
	}
	more, err = r.store.Prune(prefix)
	if err != nil && r.store.MeasureSpace().GetLevel() == store.SpaceExhausted && r.store.ReleaseOldestFile(prefix) == nil {
		return r.store.Prune(prefix)
	}
	return more, err
}

// shortenPrefix returns the oldest files of prefix while space is low. Pruning copies all values of
// a prefix before it removes a file, and one that was proposed for the budget may exceed the free space.
func (r *Replica) shortenPrefix(prefix store.Prefix, space spaceState) store.Prefix {
	if space.level < store.SpaceLow || prefix.End <= r.store.View().GetPrunedEnd() {
		return prefix
	}
	if oldest, err := r.store.ProposeOldestFiles(prefix.End, r.getMinFreedBytes(space)); oldest.End > 0 && err == nil {
		return oldest
	}
	return prefix
}

// proposePrefix returns the prefix to prune for free space, from minLevel on, or else the one that exceeds budgetFactor times a budget.
func (r *Replica) proposePrefix(space spaceState, minLevel store.SpaceLevel, budgetFactor int) (store.Prefix, error) {
	if space.level >= minLevel {
		if prefix, err := r.proposeForSpace(r.getMinFreedBytes(space)); prefix.End > 0 || err != nil {
			return prefix, err
		}
	}
	if r.config.RetentionBytes >= unlimitedRetentionBytes {
		return store.Prefix{}, nil
	}
	if prefix, err := r.store.ProposeHolePrune(budgetFactor * holeBudgetBytes); prefix.End > 0 || err != nil {
		return prefix, err
	}
	budgetBytes := int64(budgetFactor) * r.config.RetentionBytes
	if budgetFactor == 1 && r.store.IsMaintenancePostponed() {
		if prefix, err := r.store.ProposePrune(budgetBytes + budgetBytes/postponedExcessDivisor); prefix.End == 0 {
			return prefix, err
		}
	}
	return r.store.ProposePrune(budgetBytes)
}

// proposeForSpace keeps the unreplicated writes, since the index has only one copy of them. New writes fail instead.
func (r *Replica) proposeForSpace(minBytes int64) (store.Prefix, error) {
	return r.store.ProposeOldestFiles(r.store.View().Replication.ReplicatedEnd, minBytes)
}

// askAboutPruning asks a relay whether it has the proposed prefix. A tablet upstream forwards the question.
func (r *Replica) askAboutPruning(now time.Time) {
	p, asked := &r.pruning, r.upstream
	if p.prefix.End == 0 || p.isApproved || now.Sub(p.askedAt) < p.askDelay {
		return
	}
	if index := slices.IndexFunc(r.sessions, func(s *Session) bool { return s.peer.IsRelay }); index >= 0 && (asked == nil || !asked.peer.IsRelay) {
		asked = r.sessions[index]
	}
	if asked == nil || len(asked.queries.open) >= maxOpenQueries {
		return
	}
	end, first := p.prefix.End, p.confirmedCount
	heads := p.prefix.Heads[first:min(len(p.prefix.Heads), first+wire.MaxQueryCount)]
	p.askedAt, p.askDelay = now, min(max(2*p.askDelay, time.Second), maxPruningAskDelay)
	query := &wire.Query{Predicate: wire.PredicateOnRelay, Refs: store.ListRefs(heads), HopLimit: wire.MaxRouteLength}
	asked.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		if !answer.HoldsForAll() || p.prefix.End != end || p.confirmedCount != first || p.isApproved {
			return
		}
		p.confirmedCount, p.askDelay = first+len(heads), 0
		if p.isApproved = p.confirmedCount == len(p.prefix.Heads); p.isApproved {
			r.requestMaintenance()
		}
	}))
}
