package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

// A question for a device that is not connected travels along the spanning tree, and the answer returns by
// the same path. The devices on that path keep no state: the origin repeats a question that gets no answer.

func (r *Replica) routeRequest(request *wire.HeadsRequest) {
	d, carriesRequest := &r.readiness, r.makeRouteFilter(request.Questions)
	// A peer outside the tree may be the only path to another tree, so each repetition also tries one such peer in turn.
	var others []*Session
	for _, s := range r.sessions {
		if carriesRequest(s) {
			s.queueForwarded(request)
		} else {
			others = append(others, s)
		}
	}
	if len(others) > 0 && d.routedCount > 0 {
		others[d.routedCount%len(others)].queueForwarded(request)
	}
	d.routedCount++
}

// makeRouteFilter returns a function that reports whether a session is a tree edge behind which the devices of questions may be.
// A relay has hundreds of tablets, so it chooses those that rows connect to a holder. If it may lack rows, it chooses every tablet with a neighbour.
func (r *Replica) makeRouteFilter(questions []readiness.Question) func(*Session) bool {
	set := r.devices.table.GetRowSet()
	var holders []string
	for _, question := range questions {
		if r.config.IsRelay && !r.devices.table.IsRelay(question.Name) {
			holders = append(holders, question.Name)
		}
	}
	site, isComplete := set.FindSite(holders)
	isComplete = isComplete && (len(holders) == 0 || r.State() == StateReady)
	return func(s *Session) bool {
		if s.fetch.Relation != RelationSubscriber {
			return s == r.upstream
		}
		return !r.config.IsRelay || s.peer.IsRelay || s.offer.latest.LeadsToRelay || site[s.peer.Name] || !isComplete && set.GetRows(s.peer.Name).HasTablet()
	}
}

// leadsToRelay reports whether the peer is the upstream of this tablet, and reaches a relay through it.
func (s *Session) leadsToRelay() bool {
	r := s.replica
	return !r.config.IsRelay && s == r.upstream && slices.ContainsFunc(r.sessions, func(other *Session) bool {
		return other.fetch.Relation == RelationSubscriber && (other.peer.IsRelay || other.offer.latest.LeadsToRelay)
	})
}

func (s *Session) handleHeadsRequest(m *wire.HeadsRequest) {
	r := s.replica
	forwarded := *m
	forwarded.Path = append(slices.Clone(m.Path), s.peer.Name)
	if slices.Contains(m.Path, r.config.Name) || len(forwarded.Path) > wire.MaxRouteLength {
		return // The tree has a loop while it changes.
	}
	var remaining []readiness.Question
	for _, question := range m.Questions {
		switch next := r.sessionsByName[question.Name]; {
		case question.Name == r.config.Name:
			s.answerQuestion(m, question)
		case next != nil && next.hasAnnounced():
			forwarded.Questions = []readiness.Question{question}
			next.queueForwarded(&forwarded)
		default:
			remaining = append(remaining, question)
		}
	}
	if forwarded.Questions = remaining; len(remaining) > 0 {
		for _, next := range s.listNextHops(m, remaining) {
			next.queueForwarded(&forwarded)
		}
	}
}

// listNextHops returns the sessions that carry a request from this one further. Where its tree ends,
// that is one peer of another tree: two trees need not join while their connections are short.
func (s *Session) listNextHops(request *wire.HeadsRequest, questions []readiness.Question) (hops []*Session) {
	r, carriesRequest := s.replica, s.replica.makeRouteFilter(questions)
	for _, next := range r.sessions {
		if next != s && carriesRequest(next) {
			hops = append(hops, next)
		}
	}
	if len(hops) > 0 {
		return hops
	}
	if r.config.IsRelay {
		// Without a connection to another relay, any of its tablets may lead to one. Each request tries the next.
		others := slices.DeleteFunc(slices.Clone(r.sessions), func(next *Session) bool { return next == s })
		if slices.ContainsFunc(r.sessions, func(next *Session) bool { return next.peer.IsRelay }) {
			// Otherwise only a tablet of another tree does. Every leaf relay may try one, so a request that a tablet has forwarded ends here.
			forwarders := request.Path[min(1, len(request.Path)):]
			hasCrossedTablet := slices.ContainsFunc(forwarders, func(name string) bool { return !r.devices.table.IsRelay(name) })
			others = slices.DeleteFunc(others, func(next *Session) bool {
				return !s.peer.IsRelay || hasCrossedTablet || next.peer.IsRelay || !next.isInOtherTree()
			})
		}
		if len(others) == 0 {
			return nil
		}
		r.readiness.routedCount++
		return others[r.readiness.routedCount%len(others):][:1]
	}
	for _, next := range r.sessions {
		if next != s && next.isInOtherTree() && !slices.Contains(request.Path, next.peer.Name) {
			return []*Session{next}
		}
	}
	return nil
}

func (s *Session) isInOtherTree() bool { return s.edge.HasRoute() && !s.edge.SharesRoot() }

// queueForwarded drops m if the peer is slow to read, so that another device's messages cannot end this session.
func (s *Session) queueForwarded(m wire.Message) {
	if s.outboxBytes < maxQueuedBytes/2 {
		s.queue(m)
	}
}

// forwardAnswer passes m one hop along its path. It returns false if this node is the origin of the request.
func (r *Replica) forwardAnswer(m *wire.Heads) bool {
	last := len(m.Path) - 1
	if last < 0 {
		return false
	}
	if next := r.sessionsByName[m.Path[last]]; next != nil {
		m.Path = m.Path[:last]
		next.queueForwarded(m)
	}
	return true
}
