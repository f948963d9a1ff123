package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// A tablet that reaches a relay only through other tablets gets no confirmation from it.
// While a writer waits, a query goes up the tree once a second, to the first relay, and
// the reply returns by the same path. Nothing is saved, so a lost message costs one second.

// askDistantRelay starts a query. An upstream that is a relay confirms writes by itself.
func (r *Replica) askDistantRelay() {
	if r.upstream == nil || r.upstream.peer.IsRelay {
		return
	}
	var ids []block.ID
	for _, waiter := range r.waiters {
		if waiter.onRelayed != nil && len(ids) < wire.MaxGapCount {
			ids = append(ids, waiter.id)
		}
	}
	if len(ids) > 0 {
		r.upstream.queue(&wire.RelayQuery{IDs: ids})
	}
}

// handleRelayQuery answers or forwards a query. Its hop count ends a loop of a changing tree.
func (s *Session) handleRelayQuery(m *wire.RelayQuery) {
	switch r := s.replica; {
	case r.config.IsRelay:
		if saved := slices.DeleteFunc(m.IDs, func(id block.ID) bool { return !r.isRetained(id) }); len(saved) > 0 {
			s.queue(&wire.Relayed{IDs: saved})
		}
	case r.upstream != nil && m.HopCount < wire.MaxRouteLength:
		s.confirm.hasRelayQuery = true
		r.upstream.queue(&wire.RelayQuery{HopCount: m.HopCount + 1, IDs: m.IDs})
	}
}

// handleRelayed passes a reply to the local writers, and to each subscriber that has asked.
func (s *Session) handleRelayed(m *wire.Relayed) {
	r := s.replica
	for _, waiter := range r.waiters {
		if waiter.onRelayed != nil && slices.Contains(m.IDs, waiter.id) {
			waiter.onRelayed()
		}
	}
	if s != r.upstream || m.HopCount >= wire.MaxRouteLength {
		return
	}
	for _, other := range r.sessions {
		if other != s && other.confirm.hasRelayQuery {
			other.queue(&wire.Relayed{HopCount: m.HopCount + 1, IDs: m.IDs})
		}
	}
}
