package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/layersync"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// minBlockedRequestCount requests for state show that a relay has no other source, since it tries those after each refusal.
const minBlockedRequestCount = 3

// layerSession is the part of a session that a catch-up by layers uses. Replica.mutex guards it.
type layerSession struct {
	// mayOffer says that the running fetch allows an offer, and hasOffered that the client has accepted one.
	mayOffer, hasOffered bool
	// contentFetch, unless it is nil, has a request open at the peer. contentReply answers that of the peer.
	contentFetch *layersync.ContentFetch
	contentReply *layersync.ContentReply
}

func (r *Replica) openLayerClient(now time.Time) (err error) {
	r.layerClient, err = layersync.Open(now, layersync.Config{
		Store: r.store, Exchange: r.files, FS: r.config.FS, Directory: r.config.Directory, Logger: r.logger,
		AbandonTimeout: max(r.getAbandonTimeout(), erasureGracePeriod), Wake: r.requestMaintenance,
	})
	return err
}

// OfferLayers has the conditions of PrefersSnapshot.
func (h senderHost) OfferLayers(request *wire.Fetch, backlog store.Range) (end uint64, isOffered bool) {
	r := h.replica
	if !r.offersOptionalState() || r.layers == nil {
		return 0, false
	}
	lacking := layersync.Backlog{
		Source: r.store, Positions: backlog, EstimatePack: h.getPackEstimator(), EstimateState: snapshot.EstimateBytes, SnapshotMinBytes: r.config.SnapshotMinBytes,
		IgnoresCost: r.config.OffersAllLayers,
	}
	plan, end := lacking.ChoosePlan(r.layers.GetCatalog(), request)
	if plan == nil || h.sendLostVersions() != nil {
		return 0, false
	}
	h.queueUnlocked(plan.MakeOffer(lacking.ListAbsentTips(request)))
	return end, true
}

// allowOptionalState lets request accept a snapshot or layers. The one that has begun excludes the other.
func (s *Session) allowOptionalState(now time.Time, request *wire.Fetch) {
	r := s.replica
	request.AcceptsSnapshot = s.acceptsSnapshot(now) && !r.layerClient.GetStatus().HasPlan
	if request.AcceptsSnapshot && !r.config.IsRelay && !r.hasSavedSnapshot() {
		// The installation adds about as much to the index as the files take.
		r.layerClient.PrepareFetch(now, request, r.getSpace().CountBytesAbove(store.SpaceFull)/2)
	}
	request.AcceptsSnapshot = request.AcceptsSnapshot && len(r.store.View().Holes) < maxOptionalHoles
	s.layers.mayOffer = request.MaxLayerBytes > 0
}

// handleLayerOffer takes the mutex itself.
func (s *Session) handleLayerOffer(now time.Time, offer *wire.LayerOffer) error {
	r := s.replica
	r.mutex.Lock()
	mayOffer := s.layers.mayOffer
	s.layers.mayOffer = false
	r.mutex.Unlock()
	if !mayOffer {
		return errors.New("peer offered layers that were not requested")
	}
	if r.layerClient.HandleOffer(now, s.peer.Name, offer) {
		r.logger.Info("downloading layers", "peer", s.peer.Name, "merged_blocks", r.store.View().BlockCount, "layers", len(offer.Layers))
		r.mutex.Lock()
		defer r.mutex.Unlock()
		s.layers.hasOffered = true
	}
	return nil
}

// endLayerFetch follows the end of a fetch, or of the session.
func (s *Session) endLayerFetch(reason wire.EndReason) {
	if s.layers.hasOffered {
		s.replica.layerClient.EndFetch(reason == wire.EndLayers)
	}
	s.layers.mayOffer, s.layers.hasOffered = false, false
}

// findLayerRelay returns the upstream if that is a relay with wire.CapabilityLayers, and otherwise any such relay, or nil.
// Except for the one that has offered the plan, it must have announced minBlockCount blocks.
func (r *Replica) findLayerRelay(minBlockCount uint64) (relay *Session) {
	senderName := r.layerClient.GetStatus().SenderName
	for _, s := range r.sessions {
		hasBlocks := s.offer.latest.End >= minBlockCount || s.peer.Name == senderName
		if s.peer.IsRelay && !s.hasFailed && s.hasCapability(wire.CapabilityLayers) && hasBlocks && (relay == nil || s == r.upstream) {
			relay = s
		}
	}
	return relay
}

func (s *Session) isLayerSender() bool {
	return s.replica.layerClient.GetStatus().IsActive && (s.layers.contentFetch != nil || s.files.IsReceiving())
}

// updateLayers tells the client of the sessions, and reports whether the fetches must pause.
func (r *Replica) updateLayers(now time.Time) (pausesFetches bool) {
	if fetch := r.layerClient.GetContentFetch(); fetch != nil {
		r.requestContents(now, fetch)
	}
	status := r.layerClient.GetStatus()
	if !status.HasFiles {
		return false
	}
	relay, sender := r.findLayerRelay(0), r.sessionsByName[status.SenderName]
	isFree, hasUndecided := r.snapshotClient.GetStep() == download.StepNone, len(r.store.ListUndecided()) > 0
	pausesFetches = r.layerClient.Update(now, layersync.Conditions{
		MayStart: isFree && !r.isDownloadPaused.Load(), MayContinue: !r.isUploadOnly,
		HasRelay: relay != nil, HasSender: sender != nil && !sender.hasFailed,
		IsDrained: isFree && downloadHost{r}.IsDrained(now) && !hasUndecided, HasUndecided: hasUndecided,
		IsCurrent: r.hasUpstreamBlocks(), HasOtherState: r.snapshotFiles.savedBytes.Load() > 0, TabletLead: r.measureTabletLead(relay),
	})
	// The scheduler would prefer the upstream, which has just been measured as slow.
	if r.layerClient.GetStatus().IsTryingTablets {
		for _, s := range r.sessions {
			if s.peer.IsRelay {
				s.fetch.DelayUntil(now.Add(time.Second))
			}
		}
	}
	return pausesFetches
}

// measureTabletLead returns layersync.Conditions.TabletLead. relay may be nil.
func (r *Replica) measureTabletLead(relay *Session) (lead uint64) {
	if relay == nil {
		return 0
	}
	view := r.store.View()
	measureLead := func(s *Session) uint64 { return s.offer.latest.End - min(s.offer.latest.End, view.BlockCount) }
	for _, s := range r.sessions {
		if !s.peer.IsRelay && !s.hasFailed && s.isPeerReady() && measureLead(s) > measureLead(relay)/2 {
			lead = max(lead, measureLead(s))
		}
	}
	return lead
}

// hasUpstreamBlocks compares the root, which has no upstream, with any peer.
func (r *Replica) hasUpstreamBlocks() bool {
	view := r.store.View()
	return slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return (s == r.upstream || r.upstream == nil) && s.offer.hasAnnouncement && s.hasMergedLatest(view)
	})
}

// advanceLayers does one step of a catch-up by layers, and takes the mutex itself.
func (r *Replica) advanceLayers(now time.Time) (more bool) {
	if r.layerClient.GetStatus().HasPlan {
		r.discardUnneededDownload(now) // It ends the installation that a saved download has prepared.
	}
	if r.layerClient.GetStatus().IsActive {
		catchUpStepCount.Add(1)
	}
	result := r.layerClient.Advance(now)
	if !result.NeedsUpdate {
		return result.More
	}
	r.mutex.Lock()
	if installed := result.Installed; installed != nil {
		r.totals.blocksSkipped.Add(installed.SkippedCount)
		r.totals.layerInstallations.Add(1)
		r.reportDifferences(now, result.SenderName, *installed, false)
		r.resumeAfterStateMerge(now)
	}
	r.updateSchedule(now)
	r.mutex.Unlock()
	if result.Installed != nil {
		sendSignal(r.tickRequests)
		r.saveRecord(now) // The installation has added a hole.
	}
	return result.More
}

// CountLayerInstallations returns the part of Counters.SnapshotsInstalled that layers have brought.
func (r *Replica) CountLayerInstallations() uint64 { return r.totals.layerInstallations.Load() }

// requestContents sends the next request of fetch, unless one is open. It asks a relay first, and after a failure each peer in turn.
func (r *Replica) requestContents(now time.Time, fetch *layersync.ContentFetch) {
	s := r.findLayerRelay(fetch.MinBlockCount)
	peers := slices.DeleteFunc(slices.Clone(r.sessions), func(peer *Session) bool { return !peer.hasCapability(wire.CapabilityLayers) })
	if fetch.FailureCount > 0 && len(peers) > 0 {
		s = peers[fetch.FailureCount%len(peers)]
	}
	if s == nil || s.hasFailed || !s.hasHello || s.peer.IsReadOnly || s.layers.contentFetch != nil {
		return
	}
	if request := fetch.TakeRequest(s.sender.Size.GetMessageLimit()); request != nil {
		receiver := layersync.RepairPeer{Name: s.peer.Name, IsBlocked: s.isBlockedByDamage(now)}
		for _, peer := range peers {
			if peer != s && !peer.peer.IsReadOnly {
				receiver.OtherNames = append(receiver.OtherNames, peer.peer.Name)
			}
		}
		fetch.RecordPeer(receiver)
		s.layers.contentFetch = fetch
		s.queue(request)
	}
}

// recordSnapshotDamage takes the mutex itself.
func (s *Session) recordSnapshotDamage(now time.Time) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.snapshot.damageCount, s.snapshot.damageAt = s.snapshot.damageCount+1, now
}

// isBlockedByDamage reports whether the peer is a relay that keeps requesting this node's state, and has no block that may supersede a damaged value.
func (s *Session) isBlockedByDamage(now time.Time) bool {
	isRequesting := s.snapshot.damageCount >= minBlockedRequestCount && now.Sub(s.snapshot.damageAt).Abs() < 2*download.MaxRetryDelay
	return s.peer.IsRelay && isRequesting && s.offer.hasAnnouncement && s.hasMergedLatest(s.replica.store.View())
}

// handleContents takes the mutex itself.
func (s *Session) handleContents(m *wire.Contents) error {
	r := s.replica
	r.mutex.Lock()
	fetch := s.layers.contentFetch
	if m.IsLast {
		s.layers.contentFetch = nil
	}
	r.mutex.Unlock()
	if fetch == nil {
		return errors.New("peer sent contents that were not requested")
	}
	return fetch.Handle(m)
}

func (s *Session) handleContentRequest(m *wire.ContentRequest) error {
	if s.layers.contentReply != nil {
		return errors.New("peer requested contents before the previous ones were sent")
	}
	s.layers.contentReply = layersync.NewContentReply(s.replica.store, m)
	s.driver.Wake()
	return nil
}

// readContentReply returns the next frame of the requested contents, or nil. It runs in Next, and takes the mutex itself.
func (s *Session) readContentReply() []byte {
	r := s.replica
	r.mutex.Lock()
	reply := s.layers.contentReply
	r.mutex.Unlock()
	if reply == nil {
		return nil
	}
	m := reply.ReadNext(s.sender.Size.GetMessageLimit())
	if m.IsLast {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		s.layers.contentReply = nil
	}
	return wire.Encode(m)
}

func (s *Session) closeLayers() {
	if s.endLayerFetch(wire.EndFailed); s.layers.contentFetch != nil {
		s.layers.contentFetch.Interrupt()
	}
}
