package syncer

import (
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
	maxPruningAskDelay      = time.Minute
)

// pruning is a prefix of the log that exceeds the budget. Replica.mutex guards it.
type pruning struct {
	// prefix has End 0 if there is none.
	prefix     store.Prefix
	isApproved bool
	// askDelay doubles while no relay has the heads, since each question repeats all of them.
	askDelay time.Duration
	askedAt  time.Time
}

// maintainLog does one step of pruning, and reports whether there is more.
func (r *Replica) maintainLog() (more bool, err error) {
	r.mutex.Lock()
	current := r.pruning
	r.mutex.Unlock()
	var next pruning
	switch {
	case r.config.RetentionBytes == 0, defect.IsEnabled(defect.NoPruningWhileStaged) && r.store.View().StagedCount > 0:
		return false, nil
	case current.isApproved:
		if more, err = r.store.Prune(current.prefix); more && err == nil {
			return true, nil
		}
	case current.prefix.End == 0:
		next.prefix, err = r.store.ProposePrune(r.config.RetentionBytes)
		next.isApproved = r.config.IsRelay && next.prefix.End > 0
	default:
		if next.prefix, err = r.store.ProposePrune(unconfirmedBudgetFactor * r.config.RetentionBytes); next.prefix.End == 0 {
			return false, err
		}
		next.isApproved = true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pruning = next
	return next.isApproved, err
}

// askAboutPruning asks a relay whether it has the proposed prefix. A tablet upstream forwards the question.
func (r *Replica) askAboutPruning(now time.Time) {
	p, asked := &r.pruning, r.upstream
	if p.prefix.End == 0 || p.isApproved || now.Sub(p.askedAt) < p.askDelay || len(p.prefix.Heads) > wire.MaxQueryCount {
		return
	}
	if index := slices.IndexFunc(r.sessions, func(s *Session) bool { return s.peer.IsRelay }); index >= 0 && (asked == nil || !asked.peer.IsRelay) {
		asked = r.sessions[index]
	}
	if asked == nil || len(asked.queries.open) >= maxOpenQueries {
		return
	}
	end := p.prefix.End
	p.askedAt, p.askDelay = now, min(max(2*p.askDelay, time.Second), maxPruningAskDelay)
	query := &wire.Query{Predicate: wire.PredicateOnRelay, Refs: store.ListRefs(p.prefix.Heads), HopLimit: wire.MaxRouteLength}
	asked.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		if answer.HoldsForAll() && p.prefix.End == end {
			p.isApproved = true
			r.requestMaintenance()
		}
	}))
}
