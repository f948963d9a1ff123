package syncer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// State says whether a replica may serve data.
type State = wire.State

// An empty disk is joining and a restored one is recovering. Either becomes
// ready when it has merged the heads that the peers in reach had at first contact.
const (
	StateJoining    = wire.StateJoining
	StateRecovering = wire.StateRecovering
	StateReady      = wire.StateReady
)

const (
	stateSetting = "state"
	// inboundWait is how long peers get to dial a node that was down. It exceeds their longest backoff.
	inboundWait = 2500 * time.Millisecond
	// maxContactWait ends the wait for a seed that neither connects nor fails, and then freezes the set of targets.
	maxContactWait = 5 * time.Second
	// lostTargetTimeout drops the target of a peer that has gone, if another target has been reached.
	lostTargetTimeout = 15 * time.Second
	// rememberedEndWait is how long a node that has reached its targets waits for as many blocks as it
	// once had. Its peers may lag, but the difference may also be lost writes that never return.
	rememberedEndWait = 10 * time.Second
)

// readiness is guarded by Replica.mutex, except for the atomics.
type readiness struct {
	state    atomic.Uint32
	timeline atomic.Uint64
	ready    chan struct{}
	// savedState is the durable state.
	savedState State
	endAtOpen  uint64
	// hasCaughtUp says that this run has been joining or recovering.
	hasCaughtUp, hasRolledBack bool
	force, seedsTried          bool

	waitingSince, firstTargetAt time.Time
	targets                     []*syncTarget
	isReopened                  bool
	// hasSeenReady makes the targets of recovering peers insufficient.
	hasSeenReady bool
	// isKnown says that a peer knows this device from a fleet of several relays.
	isKnown bool
	// rememberedEnd is the most blocks that a peer has seen this device announce in an earlier run.
	rememberedEnd uint64
	reachedAt     time.Time
}

func makeStateSetting(state State, timeline uint64) store.Setting {
	return store.Setting{Name: stateSetting, Value: codec.AppendUints(nil, uint64(state), timeline)}
}

// CreateDataset writes the genesis block into an empty store, which is then ready.
func CreateDataset(replicaStore *store.Store, author string, now time.Time) error {
	if err := replicaStore.PutSettings(makeStateSetting(StateReady, uint64(now.UnixNano()))); err != nil {
		return err
	}
	return replicaStore.Write(&store.Write{Author: author, Now: now})
}

// RecoveringSetting makes the next replica on a store recovering.
func RecoveringSetting() store.Setting { return makeStateSetting(StateRecovering, 0) }

func (r *Replica) loadReadiness(now time.Time) error {
	value, err := r.store.GetSetting(stateSetting)
	reader, d := codec.NewReader(value), &r.readiness
	d.savedState = State(reader.Count(int(StateReady)))
	d.timeline.Store(reader.Uint())
	if d.endAtOpen = r.store.View().End; d.endAtOpen == 0 {
		d.savedState = StateJoining
	}
	d.state.Store(uint32(d.savedState))
	d.ready, d.waitingSince, d.reachedAt = make(chan struct{}), now, now
	// A flag that was left in the configuration must not hide a later rollback.
	d.force = r.config.ForceReady && d.savedState != StateReady
	if d.hasCaughtUp = d.savedState != StateReady; !d.hasCaughtUp {
		close(d.ready)
	}
	return err
}

// State returns the current state.
func (r *Replica) State() State { return State(r.readiness.state.Load()) }

// Timeline changes whenever log positions may have changed their meaning.
func (r *Replica) Timeline() uint64 { return r.readiness.timeline.Load() }

// Ready returns a channel that is closed when the replica is ready.
func (r *Replica) Ready() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.readiness.ready
}

// SetSeedsTried reports that each address known at start has been connected or has failed.
func (r *Replica) SetSeedsTried() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readiness.seedsTried = true
}

// HasCheckedPeers reports whether every peer in reach has had its chance to report a rollback.
func (r *Replica) HasCheckedPeers() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.readiness.seedsTried && !slices.ContainsFunc(r.sessions, func(s *Session) bool { return !s.hasHello })
}

// checkRollback starts a recovery if a peer saw an earlier run further on than this disk is.
func (r *Replica) checkRollback(now time.Time, remembered wire.DeviceCounter) {
	d := &r.readiness
	if remembered.RunID != r.config.RunID {
		d.rememberedEnd = max(d.rememberedEnd, remembered.End)
	}
	if r.State() != StateReady || d.force || d.hasRolledBack || remembered.RunID == r.config.RunID || remembered.End <= d.endAtOpen ||
		d.hasCaughtUp && remembered.End <= r.store.View().End {
		return
	}
	r.logger.Warn("this data directory is older than a peer remembers; recovering before serving",
		"merged_blocks", d.endAtOpen, "remembered_blocks", remembered.End)
	d.state.Store(uint32(StateRecovering))
	d.timeline.Store(0)
	d.ready, d.waitingSince, d.firstTargetAt, d.hasRolledBack = make(chan struct{}), now, time.Time{}, true
	for _, s := range r.sessions {
		s.requestTarget(now)
	}
}

// requestTarget asks for the peer's heads. A joining peer proves nothing. Recovering
// ones count each other, so that a fleet restored as a whole opens, unless a ready one has been seen.
func (s *Session) requestTarget(now time.Time) {
	d, isReady := &s.replica.readiness, s.offer.latest.State == StateReady
	if s.replica.State() == StateReady || s.offer.latest.State == StateJoining {
		return
	}
	d.hasSeenReady = d.hasSeenReady || isReady
	isNew := s.target == nil
	if isNew {
		if s.target = d.findTarget(now, s.peer); s.target == nil {
			return
		}
	}
	target := s.target
	if target.lastSeen = now; target.runID != s.hello.RunID || isReady && !target.isFromReady && target.isComplete || isNew && !target.isComplete {
		target.runID, target.isFromReady, target.isComplete, target.heads = s.hello.RunID, isReady, false, nil
		s.queue(&wire.HeadsRequest{})
	}
}

// findTarget returns the target of a peer, or nil if it came too late to get one. New peers
// would otherwise postpone the end for ever. They count again while no ready peer gives a target, and relays while no ready relay does.
func (d *readiness) findTarget(now time.Time, peer Peer) *syncTarget {
	if index := slices.IndexFunc(d.targets, func(target *syncTarget) bool { return target.peer == peer }); index >= 0 {
		return d.targets[index]
	}
	if len(d.targets) == 0 {
		d.firstTargetAt = now
	}
	if now.Sub(d.firstTargetAt) > maxContactWait && slices.ContainsFunc(d.targets, func(target *syncTarget) bool {
		return target.isFromReady && !target.isLost(now) && (target.peer.IsRelay || !peer.IsRelay)
	}) {
		return nil
	}
	target := &syncTarget{peer: peer}
	d.targets = append(d.targets, target)
	return target
}

// reopenTargets discards the heads of each target, which may be behind a new horizon. The targets stay, so that
// the first peer to reconnect does not end the wait for the others. renewContactWait gives them the time for that.
func (d *readiness) reopenTargets() {
	for _, target := range d.targets {
		target.heads, target.isComplete = nil, false
	}
	d.isReopened = true
}

// renewContactWait takes the time after an installation, which Maintain knows only from before it.
func (d *readiness) renewContactWait(now time.Time) {
	if d.isReopened {
		d.isReopened, d.firstTargetAt = false, now
		for _, target := range d.targets {
			target.lastSeen = now
		}
	}
}

// hasReachedTargets reports whether a joining or recovering replica may serve.
func (r *Replica) hasReachedTargets(now time.Time) bool {
	d := &r.readiness
	if r.store.View().End == 0 || d.force {
		return r.store.View().End > 0
	}
	d.renewContactWait(now)
	waited := now.Sub(d.waitingSince)
	// Without a relay, the neighbours that hold this device's last writes need not be its seeds.
	expectsMorePeers := r.config.ExpectsInbound || !slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.peer.IsRelay })
	isAwaitingPeers := waited < maxContactWait && !d.seedsTried || waited < inboundWait && expectsMorePeers
	for _, s := range r.sessions {
		s.requestTarget(now)
		isAwaitingPeers = isAwaitingPeers || !s.offer.hasAnnouncement && waited < maxContactWait
	}
	reachedAny, reachedRelay, reachedAll := false, false, true
	for _, target := range d.targets {
		isReached := target.isReached(r.store)
		reachedRelay = reachedRelay || isReached && target.peer.IsRelay
		reachedAny = reachedAny || isReached && (target.isFromReady || !d.hasSeenReady)
		reachedAll = reachedAll && (isReached || target.isLost(now))
	}
	// Only a relay's heads follow a barrier.
	awaitsRelay := r.needsRelay() && !reachedRelay && now.Sub(d.firstTargetAt) < barrierTimeout
	if !reachedAny || !reachedAll && !defect.IsEnabled(defect.ServeAfterOnePeer) || isAwaitingPeers || awaitsRelay {
		d.reachedAt = now
		return false
	}
	isBehindItself := r.store.View().End < d.rememberedEnd && now.Sub(d.reachedAt) < rememberedEndWait
	return !isBehindItself && !r.isWaitingForOrphans(now)
}

// needsRelay reports whether this device has served data in a fleet of several relays.
func (r *Replica) needsRelay() bool {
	return r.readiness.isKnown || len(r.roster.relays) > 0 && r.State() == StateRecovering
}

// isWaitingForRelays reports whether a replaced disk reaches no relay, or one that is in a barrier.
func (r *Replica) isWaitingForRelays() bool {
	hasRelay := slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.peer.IsRelay && s.target != nil })
	isDelayed := slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.peer.IsRelay && s.target != nil && !s.target.isComplete })
	return r.State() != StateReady && r.needsRelay() && (!hasRelay || isDelayed)
}

// updateReadiness makes a change of state durable before a ready replica serves. It takes the mutex itself.
func (r *Replica) updateReadiness(now time.Time) {
	d := &r.readiness
	r.mutex.Lock()
	state := r.State()
	if state != StateReady && r.hasReachedTargets(now) {
		state = StateReady
	}
	isSaved := state == d.savedState && state == r.State()
	r.mutex.Unlock()
	if isSaved {
		return
	}
	timeline := r.config.RunID ^ uint64(now.UnixNano())
	if r.store.PutSettings(makeStateSetting(state, timeline)) != nil || r.store.Sync() != nil {
		return // The store has logged the failure, and the next tick tries again.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if d.savedState = state; state != StateReady {
		return
	}
	r.logger.Info("caught up; serving data", "merged_blocks", r.store.View().End)
	d.timeline.Store(timeline)
	d.state.Store(uint32(StateReady))
	d.targets, d.hasCaughtUp, d.hasSeenReady = nil, true, false
	close(d.ready)
	for _, s := range r.sessions {
		s.target = nil
		s.sendAnnouncement(now)
	}
}
