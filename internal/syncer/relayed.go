package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// A tablet that reaches a relay only through other tablets gets no confirmation from it.
// While a writer waits, a query goes up the tree once a second, to the first relay, and
// the reply returns by the same path. Nothing is saved, so a lost message costs one second.

// relayWaiter is a writer that waits for a relay to save its block.
type relayWaiter struct {
	id      block.ID
	onSaved func()
}

// AwaitRelay calls onSaved, which must not block, when a relay beyond other tablets reports the block. cancel ends the wait.
func (r *Replica) AwaitRelay(id block.ID, onSaved func()) (cancel func()) {
	waiter := &relayWaiter{id, onSaved}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.relayWaiters = append(r.relayWaiters, waiter)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.relayWaiters = slices.DeleteFunc(r.relayWaiters, func(other *relayWaiter) bool { return other == waiter })
	}
}

// askDistantRelay starts a query. A source that is a relay confirms writes by itself.
func (r *Replica) askDistantRelay() {
	if len(r.relayWaiters) == 0 || r.parent == nil || r.parent.peer.IsRelay {
		return
	}
	var ids []block.ID
	for _, waiter := range r.relayWaiters[:min(len(r.relayWaiters), maxGapCount)] {
		ids = append(ids, waiter.id)
	}
	r.parent.queue(&Message{kind: kindRelayQuery, ids: ids})
}

// handleRelayQuery answers or forwards a query. Its hop count ends a loop of a changing tree.
func (s *Session) handleRelayQuery(m *Message) {
	switch r := s.replica; {
	case r.config.IsRelay:
		if saved := slices.DeleteFunc(m.ids, func(id block.ID) bool { return !r.isRetained(id) }); len(saved) > 0 {
			s.queue(&Message{kind: kindRelayed, ids: saved})
		}
	case r.parent != nil && m.number < maxRouteLength:
		s.confirm.hasRelayQuery = true
		r.parent.queue(&Message{kind: kindRelayQuery, number: m.number + 1, ids: m.ids})
	}
}

// handleRelayed passes a reply to the local writers, and to each subscriber that has asked.
func (s *Session) handleRelayed(m *Message) {
	r := s.replica
	for _, waiter := range r.relayWaiters {
		if slices.Contains(m.ids, waiter.id) {
			waiter.onSaved()
		}
	}
	if s != r.parent || m.number >= maxRouteLength {
		return
	}
	for _, other := range r.sessions {
		if other != s && other.confirm.hasRelayQuery {
			other.queue(&Message{kind: kindRelayed, number: m.number + 1, ids: m.ids})
		}
	}
}
