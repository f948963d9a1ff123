package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// A tablet that reaches a relay only through other tablets gets no confirmation from it.
// While a writer waits, a query goes up the tree once a second, to the first relay, and
// the reply returns by the same path. Nothing is saved, so a lost message costs one second.

// askDistantRelay starts a query. A source that is a relay confirms writes by itself.
func (r *Replica) askDistantRelay() {
	if r.parent == nil || r.parent.peer.IsRelay {
		return
	}
	var ids []block.ID
	for _, waiter := range r.waiters {
		if waiter.onRelayed != nil && len(ids) < maxGapCount {
			ids = append(ids, waiter.id)
		}
	}
	if len(ids) > 0 {
		r.parent.queue(&Message{kind: kindRelayQuery, ids: ids})
	}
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
	for _, waiter := range r.waiters {
		if waiter.onRelayed != nil && slices.Contains(m.ids, waiter.id) {
			waiter.onRelayed()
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
