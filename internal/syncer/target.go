package syncer

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A replica that is not ready asks devices for their heads, and tells the readiness machine when it has merged
// them. A request for a device that is not connected travels along the spanning tree, and the answer returns by
// the same path. The devices on that path keep no state: the origin repeats a request that gets no answer.
const (
	// gapSettleTime is how long a peer must fail to read a block before its target is unreachable. It covers several retries.
	gapSettleTime = 3 * time.Second
	// maxPendingHeads limits the unmerged heads of all targets. Past it a routed answer is dropped.
	maxPendingHeads = 4 * wire.MaxTargetHeads
)

type targetSet struct {
	// complete has the answers that the machine has accepted, and partial those that lack parts.
	complete map[string]*targetHeads
	partial  map[readiness.Answer]*targetHeads
	// routedCount counts the routed requests.
	routedCount int
}

type targetHeads struct {
	runID  uint64
	digest block.ID
	// unmerged loses its first element when that is merged.
	unmerged []block.Ref
}

// resetTargets asks for every target again, when format 1 heads of the earlier ones can no longer be looked up.
func (r *Replica) resetTargets() {
	r.readiness.targets = targetSet{}
	r.readiness.machine.ResetTargets()
}

// listTargetHeads returns at most limit unmerged heads of each target.
func (r *Replica) listTargetHeads(limit int) (refs []block.Ref) {
	targets := r.readiness.targets.complete
	for _, name := range slices.Sorted(maps.Keys(targets)) {
		refs = append(refs, targets[name].unmerged[:min(len(targets[name].unmerged), limit)]...)
	}
	return refs
}

func (r *Replica) reportTargetProgress(now time.Time) {
	targets := r.readiness.targets.complete
	for _, name := range slices.Sorted(maps.Keys(targets)) {
		target := targets[name]
		for len(target.unmerged) > 0 && r.isMerged(target.unmerged[0]) {
			target.unmerged = target.unmerged[1:]
		}
		progress := readiness.ProgressFetching
		if len(target.unmerged) == 0 {
			progress, target.unmerged = readiness.ProgressReached, nil
		} else if s := r.sessionsByName[name]; s != nil && s.isBlockedByGap(now, target.unmerged) {
			progress = readiness.ProgressUnreachable
		}
		r.readiness.machine.RecordProgress(name, progress)
	}
}

// isBlockedByGap reports whether only blocks that peers cannot read keep heads from being merged: each
// is stored or is such a block itself, no peer has offered a missing block, none is new enough to be retried,
// and the peer's state cannot replace them.
func (s *Session) isBlockedByGap(now time.Time, heads []block.Ref) bool {
	r := s.replica
	if len(r.gaps.records) == 0 || r.store.View().IsSweeping || slices.ContainsFunc(r.sessions, func(other *Session) bool { return len(other.gaps.readable) > 0 }) {
		return false
	}
	hasSettledGap := false
	for _, record := range r.gaps.records {
		hasSettledGap = hasSettledGap || now.Sub(record.since) >= gapSettleTime
	}
	return hasSettledGap && !s.mayCrossGaps(now) && !slices.ContainsFunc(heads, func(ref block.Ref) bool {
		_, isGap := r.gaps.records[ref]
		return !isGap && !r.isStored(ref)
	})
}

func (r *Replica) requestTargets(requests readiness.Requests) {
	d := &r.readiness
	request := wire.HeadsRequest{RequestID: d.machine.GetRequestID(), RelayDigest: r.devices.table.GetRelayDigest()}
	for _, name := range requests.Direct {
		request.Devices = []wire.RequestedDevice{{Name: name}}
		r.sessionsByName[name].queue(&request)
	}
	if len(requests.Routed) == 0 {
		return
	}
	request.Devices, request.CrossesTablets = nil, requests.CrossesTablets
	for _, name := range requests.Routed[:min(len(requests.Routed), wire.MaxRequestedNames)] {
		device := wire.RequestedDevice{Name: name}
		if target := d.targets.complete[name]; target != nil {
			device.AnsweredRunID = target.runID
		}
		request.Devices = append(request.Devices, device)
	}
	// A peer outside the tree may be the only path to another tree, so each repetition also tries one peer in turn.
	extra := r.sessions[d.targets.routedCount%len(r.sessions)]
	for _, s := range r.sessions {
		if s.carriesHeadsRequest(&request) || s == extra && d.targets.routedCount > 0 {
			s.queue(&request)
		}
	}
	d.targets.routedCount++
}

// carriesHeadsRequest reports whether the session is a tree edge behind which the requested devices may be.
func (s *Session) carriesHeadsRequest(request *wire.HeadsRequest) bool {
	return s == s.replica.upstream || s.fetch.Relation == RelationSubscriber && (s.peer.IsRelay || s.offer.latest.LeadsToRelay || request.CrossesTablets || !s.replica.config.IsRelay)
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
	var remaining []wire.RequestedDevice
	for _, device := range m.Devices {
		switch next := r.sessionsByName[device.Name]; {
		case device.Name == r.config.Name:
			if device.AnsweredRunID == 0 || device.AnsweredRunID != r.config.RunID {
				s.sendHeads(m)
			}
		case next != nil && next.offer.hasAnnouncement:
			forwarded.Devices = []wire.RequestedDevice{device}
			next.queueForwarded(&forwarded)
		default:
			remaining = append(remaining, device)
		}
	}
	forwarded.Devices = remaining
	if len(remaining) > 0 {
		for _, next := range s.listNextHops(m) {
			next.queueForwarded(&forwarded)
		}
	}
}

// listNextHops returns the sessions that carry a request from this one further. Where its tree ends at a
// tablet, that is one peer of another tree: two trees need not join while their connections are short.
func (s *Session) listNextHops(request *wire.HeadsRequest) (hops []*Session) {
	r := s.replica
	for _, next := range r.sessions {
		if next != s && next.carriesHeadsRequest(request) {
			hops = append(hops, next)
		}
	}
	if len(hops) > 0 || r.config.IsRelay {
		return hops
	}
	for _, next := range r.sessions {
		if next != s && next.edge.HasRoute() && !next.edge.SharesRoot() && !slices.Contains(request.Path, next.peer.Name) {
			return []*Session{next}
		}
	}
	return nil
}

// queueForwarded drops m if the peer is slow to read, so that another device's messages cannot end this session.
func (s *Session) queueForwarded(m wire.Message) {
	if s.outboxBytes < maxQueuedBytes/2 {
		s.queue(m)
	}
}

func (s *Session) sendHeads(request *wire.HeadsRequest) {
	r, view := s.replica, s.replica.store.View()
	table, refs := r.devices.table, store.ListRefs(view.Heads)
	part := wire.Heads{
		RequestID: request.RequestID, Path: request.Path, Name: r.config.Name, IsRelay: r.config.IsRelay,
		RunID: r.config.RunID, State: r.State(), HeadCount: len(refs),
	}
	for ; len(refs)-part.Offset > wire.MaxHeadsPerFrame; part.Offset += wire.MaxHeadsPerFrame {
		part.Digest, part.Refs = view.Digest(), refs[part.Offset:][:wire.MaxHeadsPerFrame]
		s.queue(&part)
	}
	if request.RelayDigest != table.GetRelayDigest() {
		part.Relays = table.ListRelays()
	}
	tablets, isComplete := table.ListTablets(readiness.MaxPolledTablets)
	part.Refs, part.Tablets, part.HasUnnamedTablets = refs[part.Offset:], tablets, !isComplete
	s.queue(&part)
}

func (s *Session) handleHeads(m *wire.Heads) {
	r, d := s.replica, &s.replica.readiness
	if last := len(m.Path) - 1; last >= 0 {
		if next := r.sessionsByName[m.Path[last]]; next != nil {
			m.Path = m.Path[:last]
			next.queueForwarded(m)
		}
		return
	}
	answer := readiness.Answer{Name: m.Name, IsRelay: m.IsRelay, RunID: m.RunID, State: m.State, IsDirect: m.Name == s.peer.Name}
	if m.RequestID != d.machine.GetRequestID() || !d.machine.AcceptsAnswer(answer) || !answer.IsDirect && d.targets.countHeads() > maxPendingHeads {
		return
	}
	if d.targets.addPart(answer, m) {
		d.machine.RecordAnswer(answer)
		d.machine.RecordMembers(m.Relays, m.Tablets, m.HasUnnamedTablets)
		sendSignal(r.tickRequests)
	}
}

func (t *targetSet) countHeads() (count int) {
	for _, target := range t.complete {
		count += len(target.unmerged)
	}
	return count
}

// addPart reports whether m has completed the answer. It ignores a part that does not follow the previous one.
func (t *targetSet) addPart(answer readiness.Answer, m *wire.Heads) bool {
	if t.complete == nil {
		t.complete, t.partial = make(map[string]*targetHeads), make(map[readiness.Answer]*targetHeads)
	}
	key := readiness.Answer{Name: answer.Name, IsDirect: answer.IsDirect}
	if m.Offset == 0 {
		t.partial[key] = &targetHeads{runID: m.RunID, digest: m.Digest}
	}
	target := t.partial[key]
	if target == nil || target.digest != m.Digest || len(target.unmerged) != m.Offset {
		return false
	}
	target.unmerged = append(target.unmerged, m.Refs...)
	if len(target.unmerged) < m.HeadCount {
		return false
	}
	delete(t.partial, key)
	t.complete[answer.Name] = target
	return true
}
