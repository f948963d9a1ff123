package readiness

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/defect"
)

// Phase is the first condition of readiness that does not hold. Update may return to an earlier one.
type Phase uint8

// The phases, in order.
const (
	// PhaseContacting waits for the peers in reach to connect and announce themselves.
	PhaseContacting Phase = iota
	// PhaseCatchingUp waits for the targets of those contacts.
	PhaseCatchingUp
	// PhaseBarrier waits, on a device that has served data, for the targets of the relays and of the contacts that remember it.
	PhaseBarrier
	// PhaseBelowMark waits until the replica has as many blocks as its mark says were replicated and the heads of a discarded state, or has every device's target.
	PhaseBelowMark
	// PhaseRestoringWrites waits for the device's own salvaged writes to be merged again.
	PhaseRestoringWrites
	// PhaseSaving waits for the ready state and the new epoch to be durable.
	PhaseSaving
	PhaseReady
)

func (p Phase) String() string {
	return [...]string{"contacting", "catching up", "barrier", "below mark", "restoring writes", "saving", "ready"}[p]
}

func (m *Machine) computePhase(input Input, required []*target) Phase {
	switch {
	case m.config.ForceReady && input.MergedCount > 0:
		return PhaseSaving
	case m.isContacting(input):
		return PhaseContacting
	case input.MergedCount == 0 || !m.hasCaughtUp(input.Now):
		return PhaseCatchingUp
	case slices.ContainsFunc(required, func(t *target) bool { return !t.isPassed() }) || m.awaitsUploads(required):
		return PhaseBarrier
	case m.CountBelowMark(input.MergedCount) > 0 && !m.hasReachedAllTablets():
		return PhaseBelowMark
	case input.IsRestoringWrites:
		return PhaseRestoringWrites
	}
	return PhaseSaving
}

func (m *Machine) isContacting(input Input) bool {
	elapsed := input.Now.Sub(m.startedAt)
	// Without a relay, the neighbours that hold this device's last writes need not be its seeds.
	expectsInbound := m.config.ExpectsInbound || !slices.ContainsFunc(input.Peers, func(peer Peer) bool { return peer.IsRelay })
	isConnecting := !input.HasTriedSeeds || slices.ContainsFunc(input.Peers, func(peer Peer) bool { return !peer.HasAnnounced })
	return elapsed < contactTimeout && isConnecting || elapsed < inboundTimeout && expectsInbound
}

// hasCaughtUp reports whether the replica has the target of one contact, and of every other one that is present.
// Without readyPeers, the final answers of recovering contacts suffice, so that a fleet that was restored as a whole opens.
func (m *Machine) hasCaughtUp(now time.Time) bool {
	// A restored disk that nobody remembers has no mark to tell how much it needs. A renamed device is a new one.
	acceptsGap := m.current.State == StateJoining || !m.remembered.IsZero() || m.config.Record.IsRenamed
	// Beside a peer that became ready without this device's history, the provisional answers of the other contacts suffice.
	hasIndependentPeer := false
	for name := range m.readyPeers {
		hasIndependentPeer = hasIndependentPeer || !m.unreadyPeers[name]
	}
	// A joining device is no contact, so no peer has become ready with its history. A full contact cannot make its answer final.
	isNewBesideReadyPeer := m.current.State == StateJoining && !m.HasServed() && len(m.readyPeers) > 0
	hasOne, hasAll := false, true
	for _, t := range m.targets {
		if t.isContact {
			isDone := t.progress == ProgressReached || t.progress == ProgressUnreachable && acceptsGap
			isDone = isDone && (hasIndependentPeer || !t.IsProvisional || isNewBesideReadyPeer && t.asked.IsFull)
			hasOne = hasOne || isDone && (t.State == StateReady || t.State == StateRecovering && len(m.readyPeers) == 0)
			hasAll = hasAll && (isDone && t.isCurrent() || t.isAbsent(now))
		}
	}
	return hasOne && (hasAll || defect.IsEnabled(defect.ServeAfterOnePeer))
}

// hasSettledReadyContacts reports whether the target of each ready contact that is present is reached or unreachable.
// It depends on no peer that is not ready itself, so devices that recover together cannot wait for each other.
func (m *Machine) hasSettledReadyContacts(now time.Time) bool {
	return !slices.ContainsFunc(m.targets, func(t *target) bool {
		isSettled := t.progress >= ProgressUnreachable && t.State == StateReady && t.isCurrent()
		return t.isReadyContact && !isSettled && !t.isAbsent(now)
	})
}
