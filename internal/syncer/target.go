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
	// maxPendingHeads limits the unmerged heads of all targets. Past it a routed answer is dropped.
	maxPendingHeads = 4 * wire.MaxTargetHeads
)

type targetSet struct {
	// complete has the answers that the machine has accepted, and partial those that lack parts.
	complete map[string]*targetHeads
	partial  map[readiness.Answer]*targetHeads
	// routedCount counts the routed requests for which this node has chosen a peer in turn.
	routedCount int
	// movedUploads has the history that is awaited from each tablet whose upload was interrupted.
	movedUploads map[string]movedUpload
}

type targetHeads struct {
	digest block.ID
	// unmerged loses its first element when that is merged.
	unmerged []block.Ref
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
		} else if s := r.sessionsByName[name]; s != nil && s.isBlockedByGap(now, target.unmerged, r.readiness.machine.HasServed()) {
			progress = readiness.ProgressUnreachable
		} else if status, _ := r.store.FindMergeStatus(target.unmerged[0]); status == store.StatusUnknown {
			progress = readiness.ProgressAmbiguous
		}
		r.readiness.machine.RecordProgress(name, progress)
	}
}

func (r *Replica) requestTargets(requests readiness.Requests) {
	d := &r.readiness
	request := wire.HeadsRequest{RequestID: d.machine.GetRequestID(), RelayDigest: r.devices.table.GetRelayDigest()}
	for _, name := range requests.Direct {
		s := r.sessionsByName[name]
		if s.exchangesDevices() {
			// A relay without the marks of its peer would take a wiped tablet for a new one. The answer follows the differing records.
			s.sendSummary(false)
		}
		request.Devices = []wire.RequestedDevice{{Name: name}}
		s.queue(&request)
	}
	for _, name := range requests.Uploading {
		request.Devices = []wire.RequestedDevice{r.describeTarget(name)}
		r.sessionsByName[name].queue(&request)
	}
	if page := requests.Page; page != nil {
		// AnsweredRunID keeps an earlier release from answering with its heads.
		device := r.describeTarget(page.Name)
		device.ListsTablets, device.TabletsAfter = true, page.After
		if request.Devices = []wire.RequestedDevice{device}; r.sessionsByName[page.Name] != nil {
			r.sessionsByName[page.Name].queue(&request)
		} else {
			request.CrossesTablets = !r.devices.table.IsRelay(page.Name)
			r.routeRequest(&request)
		}
	}
	if len(requests.Routed) == 0 {
		return
	}
	request.Devices, request.CrossesTablets = nil, requests.CrossesTablets
	for _, name := range requests.Routed[:min(len(requests.Routed), wire.MaxRequestedNames)] {
		request.Devices = append(request.Devices, r.describeTarget(name))
	}
	r.routeRequest(&request)
}

func (r *Replica) routeRequest(request *wire.HeadsRequest) {
	d := &r.readiness
	// A peer outside the tree may be the only path to another tree, so each repetition also tries one such peer in turn.
	var others []*Session
	for _, s := range r.sessions {
		if s.carriesHeadsRequest(request) {
			s.queue(request)
		} else {
			others = append(others, s)
		}
	}
	if len(others) > 0 && d.targets.routedCount > 0 {
		others[d.targets.routedCount%len(others)].queue(request)
	}
	d.targets.routedCount++
}

// describeTarget returns a request that the device name answers only with a better target than this replica has.
func (r *Replica) describeTarget(name string) wire.RequestedDevice {
	answer, progress := r.readiness.machine.GetTarget(name)
	device := wire.RequestedDevice{Name: name, AnsweredRunID: answer.RunID, IsProvisional: answer.IsProvisional}
	if progress == readiness.ProgressAmbiguous {
		device.AmbiguousDigest = r.readiness.targets.complete[name].digest
	}
	device.SetUploadCutoff(answer.UploadCutoff)
	return device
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
		case device.Name == r.config.Name && device.ListsTablets:
			names := r.devices.table.ListTabletsAfter(device.TabletsAfter, readiness.MaxTabletsPerPage)
			s.queueForwarded(&wire.Tablets{RequestID: m.RequestID, Path: m.Path, Name: device.Name, After: device.TabletsAfter, Names: names})
		case device.Name == r.config.Name:
			if device.RestoreUploadCutoff(); len(m.Path) == 0 && len(s.device.pendingSlots) > 0 {
				s.device.deferredRequest = m
			} else if r.hasBetterTarget(device) || device.UploadCutoff != 0 && s.checkRequestUploads(m).mayEndCutoff() {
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

// hasBetterTarget reports whether this node's answer would replace the one that held describes.
// Requests are repeated for as long as the origin waits, and an answer may have thousands of heads.
func (r *Replica) hasBetterTarget(held wire.RequestedDevice) bool {
	return held.AnsweredRunID == 0 || held.AnsweredRunID != r.config.RunID || held.IsProvisional && !r.readiness.machine.IsProvisional() ||
		held.AmbiguousDigest != block.ID{} && held.AmbiguousDigest != r.store.View().Digest()
}

// checkRequestUploads returns what this node's answer to request says about uploads.
func (s *Session) checkRequestUploads(request *wire.HeadsRequest) uploadReport {
	r, origin, heldCutoff := s.replica, s.peer.Name, uint64(0)
	if len(request.Path) > 0 {
		origin = request.Path[0]
	}
	for _, device := range request.Devices {
		if device.Name == r.config.Name && device.AnsweredRunID == r.config.RunID {
			device.RestoreUploadCutoff()
			heldCutoff = device.UploadCutoff
		}
	}
	return r.checkUploads(origin, heldCutoff)
}

// listNextHops returns the sessions that carry a request from this one further. Where its tree ends,
// that is one peer of another tree: two trees need not join while their connections are short.
func (s *Session) listNextHops(request *wire.HeadsRequest) (hops []*Session) {
	r := s.replica
	for _, next := range r.sessions {
		if next != s && next.carriesHeadsRequest(request) {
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
		r.readiness.targets.routedCount++
		return others[r.readiness.targets.routedCount%len(others):][:1]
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

func (s *Session) sendHeads(request *wire.HeadsRequest) {
	// In this order, the heads include the uploads that have ended.
	r, uploads, view := s.replica, s.checkRequestUploads(request), s.replica.store.View()
	if len(request.Path) == 0 && isUploadProbe(request) {
		s.sendAnnouncement(r.lastTick)
	}
	table, refs := r.devices.table, store.ListRefs(view.Heads)
	uploads = s.limitNamedHeads(uploads, request, len(refs))
	part := wire.Heads{
		RequestID: request.RequestID, Path: request.Path, Name: r.config.Name, IsRelay: r.config.IsRelay,
		RunID: r.config.RunID, State: r.State(), IsProvisional: r.readiness.machine.IsProvisional(),
		HeadCount: len(refs), Digest: view.Digest(), HasMergedUploads: uploads.isMerged, Uploader: uploads.uploader,
		HasStorageError: uploads.hasStorageError, HasGatewayRestart: uploads.hasGatewayRestart,
	}
	part.SetUploadCutoff(uploads.cutoff)
	part.SetNamedHeads(uploads.namedHeads)
	for ; len(refs)-part.Offset > wire.MaxHeadsPerFrame; part.Offset += wire.MaxHeadsPerFrame {
		part.Refs = refs[part.Offset:][:wire.MaxHeadsPerFrame]
		s.queue(&part)
	}
	if request.RelayDigest != table.GetRelayDigest() {
		part.Relays, part.FormerRelays = table.ListRelays(), table.ListFormerRelays()
	}
	tablets, isComplete := table.ListTablets(readiness.MaxPolledTablets)
	part.Refs, part.Tablets, part.HasUnnamedTablets = refs[part.Offset:], tablets, !isComplete
	part.InterruptedUploads = uploads.interrupted
	if uptime := r.getLastEventTime().Sub(r.startedAt); r.config.IsRelay && uptime < readiness.InterruptedUploadTimeout {
		part.UptimeMilliseconds = uint64(max(1, uptime.Milliseconds()))
	}
	if len(request.Path) == 0 && !isUploadProbe(request) {
		part.SharedHeads, part.OnlineMilliseconds = s.listSharedHeads(view)
	}
	s.queue(&part)
}

// forwardAnswer passes m one hop along path, which is its field. It returns false if this node is the origin of the request.
func (r *Replica) forwardAnswer(m wire.Message, path *[]string) bool {
	last := len(*path) - 1
	if last < 0 {
		return false
	}
	if next := r.sessionsByName[(*path)[last]]; next != nil {
		*path = (*path)[:last]
		next.queueForwarded(m)
	}
	return true
}

func (s *Session) handleTablets(m *wire.Tablets) {
	if r := s.replica; !r.forwardAnswer(m, &m.Path) && m.RequestID == r.readiness.machine.GetRequestID() {
		r.readiness.machine.RecordTabletPage(readiness.PageRequest{Name: m.Name, After: m.After}, m.Names)
		sendSignal(r.tickRequests)
	}
}

func (s *Session) handleHeads(m *wire.Heads) {
	r, d := s.replica, &s.replica.readiness
	if r.forwardAnswer(m, &m.Path) {
		return
	}
	if m.RequestID == uploaderHeadsRequestID {
		s.handleUploaderHeads(m)
		return
	}
	if m.RequestID != d.machine.GetRequestID() {
		s.handleUploadProbeAnswer(m)
		return
	}
	answer := readiness.Answer{
		Name: m.Name, IsRelay: m.IsRelay, RunID: m.RunID, State: m.State, IsProvisional: m.IsProvisional, IsDirect: m.Name == s.peer.Name,
		Uploader: m.Uploader, Uptime: time.Duration(m.UptimeMilliseconds) * time.Millisecond, HasGatewayRestart: m.HasGatewayRestart,
	}
	answer.UploadCutoff, answer.HasMergedUploads = r.applyNamedHeads(m)
	d.machine.RecordStorageError(m.Name, m.IsRelay && m.HasStorageError)
	if !d.machine.AcceptsAnswer(answer) || !answer.IsDirect && d.targets.countHeads() > maxPendingHeads {
		return
	}
	if d.targets.addPart(answer, m) {
		if len(m.SharedHeads) > 0 && d.machine.AcceptsSharedHeads(answer, m.OnlineMilliseconds) {
			// This digest equals none of the device's, so it answers again if the target is ambiguous.
			d.targets.complete[m.Name] = &targetHeads{digest: m.SharedHeads[0].ID, unmerged: slices.Clone(m.SharedHeads)}
		}
		uploaders := r.listUnmergedUploaders(m.InterruptedUploads)
		answer.HasMergedUploads = answer.HasMergedUploads || len(m.InterruptedUploads) > 0 && len(uploaders) == 0
		answer.LacksMovedUploads = len(uploaders) > 0 && slices.ContainsFunc(d.machine.ListMovedUploaders(), r.lacksMovedUpload)
		d.machine.RecordAnswer(answer, uploaders...)
		if d.machine.RecordMembers(m.Relays, m.Tablets, m.HasUnnamedTablets); m.HasUnnamedTablets {
			d.machine.RecordTabletSource(m.Name)
		}
		if m.IsRelay {
			d.machine.RecordFormerRelays(m.FormerRelays)
		}
		sendSignal(r.tickRequests)
	}
}

type movedUpload struct {
	// heads are those of the first complete report, or of any report in a later round than that of requestID.
	heads     []block.Ref
	requestID uint64
}

// listUnmergedUploaders returns the tablets of uploads whose first reported heads this replica lacks.
// What a tablet has gained since then does not count, so one that always has a backlog cannot cause rounds for ever.
func (r *Replica) listUnmergedUploaders(uploads []wire.InterruptedUpload) (names []string) {
	t, requestID := &r.readiness.targets, r.readiness.machine.GetRequestID()
	if t.movedUploads == nil {
		t.movedUploads = make(map[string]movedUpload)
	}
	for _, upload := range uploads {
		moved, found := t.movedUploads[upload.Name]
		if !found {
			moved.requestID = requestID
		}
		if len(moved.heads) == 0 && (!upload.IsIncomplete || moved.requestID != requestID) {
			moved.heads = upload.Heads
		}
		if found || len(t.movedUploads) < readiness.RelayCapacity {
			t.movedUploads[upload.Name] = moved
		}
		if !r.isPartMerged(uploadPart{heads: moved.heads}) {
			names = append(names, upload.Name)
		}
	}
	return names
}

// lacksMovedUpload is also true if no heads cover the upload of the tablet name, as for one that was forwarding uploads.
func (r *Replica) lacksMovedUpload(name string) bool {
	return !r.isPartMerged(uploadPart{heads: r.readiness.targets.movedUploads[name].heads})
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
		t.partial[key] = &targetHeads{digest: m.Digest}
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
