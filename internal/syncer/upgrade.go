package syncer

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// Two replicas that cannot tell which format 1 blocks they share exchange only blocks, until one of them has
// met a relay that stores the format 1 history. So a relay keeps that history until the fleet has upgraded.

// upgradeFinishedSetting is present once an operator has ended a relay's wait for the devices.
const upgradeFinishedSetting = "upgrade-finished"

// upgradeState outlives sessions. Replica.mutex guards it.
type upgradeState struct {
	// refusals has, by peer name, the last state that was refused as inexact.
	refusals map[string]*stateRefusal
	// forcedNames are the peers whose next state is merged even if it is inexact.
	forcedNames []string
	// needsNewView says that the last target was refused. The sender must not resume its view.
	needsNewView bool
}

type stateRefusal struct {
	// heads are those that the peer had announced.
	heads []block.Ref
	// digests are those of both nodes then. isRepeated says that the refusal before had them too, and so was not due to an old view.
	digests    [2]block.ID
	isRepeated bool
	// isCurrent says that the peer is connected, or was so recently, at seenAt, that it may only be reconnecting.
	seenAt    time.Time
	isCurrent bool
}

// getMergePolicy needs Replica.mutex.
func (s *Session) getMergePolicy() snapshot.Policy {
	r := s.replica
	return snapshot.Policy{
		AllowsInexact:    slices.Contains(r.upgrade.forcedNames, s.peer.Name),
		RequiresAdoption: r.snapshotClient.GetPurpose() == download.PurposeExactness,
	}
}

// handleRefusedTarget leaves the sender. The blocks that the two exchange meanwhile may make a later target acceptable.
func (s *Session) handleRefusedTarget(now time.Time, refusal snapshot.Refusal) {
	u := &s.replica.upgrade
	if u.needsNewView = true; refusal == snapshot.RefusalInexact {
		if u.refusals == nil {
			u.refusals = make(map[string]*stateRefusal)
		}
		previous, digests := u.refusals[s.peer.Name], s.getDigests()
		isRepeated := previous != nil && previous.digests == digests
		u.refusals[s.peer.Name] = &stateRefusal{s.offer.latest.Heads, digests, isRepeated, now, true}
	}
	s.replica.snapshotClient.RejectSender(now)
	if c := &s.replica.carryover; refusal == snapshot.RefusalNoAdoption {
		c.refusals, c.refusalsPeerName = s.snapshot.refusals, s.peer.Name
	}
}

func (s *Session) getDigests() [2]block.ID {
	return [2]block.ID{s.replica.store.View().Digest(), s.offer.latest.Digest}
}

// requestNewView makes open ask for a view with the local heads, if the last one was refused or the merge needs them.
func (r *Replica) requestNewView(open *wire.SnapshotOpen) {
	if r.upgrade.needsNewView || r.snapshotClient.GetPurpose() == download.PurposeExactness && open.Digest == (block.ID{}) {
		heads := r.store.View().Heads
		open.Digest, open.Heads = block.ID{}, store.ListRefs(heads[max(0, len(heads)-wire.MaxPreferredHeads):])
	}
}

// endRefusal follows the installation of the state of senderName.
func (u *upgradeState) endRefusal(senderName string) {
	delete(u.refusals, senderName)
	u.forcedNames = slices.DeleteFunc(u.forcedNames, func(name string) bool { return name == senderName })
}

// updateRefusals drops the refusals whose heads have arrived in another way, and retries the others. The caller holds the mutex.
func (r *Replica) updateRefusals(now time.Time) {
	for _, name := range slices.Sorted(maps.Keys(r.upgrade.refusals)) {
		s, refusal := r.sessionsByName[name], r.upgrade.refusals[name]
		if s != nil {
			refusal.seenAt = now
		}
		refusal.isCurrent = now.Sub(refusal.seenAt) < backoff.MaxConvergenceDelay
		if len(refusal.heads) > 0 && r.areMerged(refusal.heads) || s != nil && s.offer.hasAnnouncement && s.hasMergedLatest(r.store.View()) {
			r.upgrade.endRefusal(name)
		} else if s != nil && s.offer.hasAnnouncement && s.canSendSnapshot(now) && !r.snapshotClient.AwaitsSender(now) && !r.isCatchingUp() {
			s.requestState(now, download.PurposeCatchUp)
		}
	}
}

// isCatchingUp reports whether a fetch is running, whose blocks may make a refused state unnecessary.
func (r *Replica) isCatchingUp() bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.fetch.Phase() == schedule.PhaseCatchingUp })
}

// listRefusedPeers returns the peers in reach whose state this node needs and cannot merge exactly. The caller holds the mutex.
func (r *Replica) listRefusedPeers() []string {
	refusals := r.upgrade.refusals
	return slices.DeleteFunc(slices.Sorted(maps.Keys(refusals)), func(name string) bool { return !refusals[name].isCurrent })
}

// FinishUpgrade merges the next state of each peer that has been refused as inexact, and returns their names.
// On a relay it also ends the wait for devices that have not upgraded, so that the retention applies to the format 1 history.
func (r *Replica) FinishUpgrade() (peerNames []string, err error) {
	if r.config.IsRelay {
		if err := r.store.PutSettings(store.Setting{Name: upgradeFinishedSetting, Value: []byte{1}}); err != nil {
			return nil, err
		}
		if err := r.store.Sync(); err != nil {
			return nil, err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	u := &r.upgrade
	u.forcedNames = slices.Sorted(maps.Keys(u.refusals))
	return slices.Clone(u.forcedNames), nil
}

// keepsLegacyHistory reports whether a relay must not prune for its retention, since a device may yet need its format 1 history.
func (r *Replica) keepsLegacyHistory() (bool, error) {
	view := r.store.View()
	if !r.config.IsRelay || view.Legacy.BlockCount == 0 || view.GetPrunedEnd() > 0 || view.LegacyHorizon.End > 0 {
		return false, nil
	}
	if isFinished, err := r.store.GetSetting(upgradeFinishedSetting); isFinished != nil || err != nil {
		return false, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.devices.table.HasDeviceBelow(view.Legacy.BlockCount), nil
}
