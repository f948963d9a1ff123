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
	// PhaseContacting waits for the peers in reach to connect, announce themselves and send their rows.
	PhaseContacting Phase = iota
	// PhaseCatchingUp waits for the heads of those peers.
	PhaseCatchingUp
	// PhaseWaiting waits, on a device that has served data, for the heads of the relays and of the holders.
	PhaseWaiting
	// PhaseRestoringWrites waits for the device's own unmerged writes to be merged again.
	PhaseRestoringWrites
	// PhaseAwaitingWrites waits for the relays and holders that restore writes too. It follows PhaseRestoringWrites, so that no two devices wait for each other.
	PhaseAwaitingWrites
	// PhaseSaving waits for the ready state and the new epoch to be durable.
	PhaseSaving
	PhaseReady
)

func (p Phase) String() string {
	return [...]string{"contacting", "catching up", "waiting", "restoring writes", "awaiting writes", "saving", "ready"}[p]
}

func (m *Machine) computePhase(input Input) Phase {
	switch {
	case m.config.ForceReady && input.MergedCount > 0:
		return PhaseSaving
	case m.isContacting(input):
		return PhaseContacting
	case input.MergedCount == 0 || !m.catchUp.isComplete(input.Now, !m.isNew() || defect.IsEnabled(defect.JoinRecoveringPeer), m.acceptsGap):
		return PhaseCatchingUp
	case m.needsWait() && !m.wait.hasAllHeads() || input.OwnBlocksOnPeers > 0:
		return PhaseWaiting
	case input.IsRestoringWrites:
		return PhaseRestoringWrites
	case m.needsWait() && !m.wait.isComplete():
		return PhaseAwaitingWrites
	}
	return PhaseSaving
}

func (m *Machine) isContacting(input Input) bool {
	elapsed := input.Now.Sub(m.startedAt)
	// Without a relay, the neighbours that hold this device's last writes need not be its seeds.
	expectsInbound := m.config.ExpectsInbound || !slices.ContainsFunc(input.Connections, func(peer Connection) bool { return peer.IsRelay })
	isConnecting := !input.HasTriedSeeds || slices.ContainsFunc(input.Connections, func(peer Connection) bool { return !peer.HasAnnounced || peer.AwaitsRows })
	return elapsed < contactTimeout && isConnecting || elapsed < inboundTimeout && expectsInbound
}

// isNew reports whether the device started with an empty disk, and no peer remembers it.
func (m *Machine) isNew() bool { return m.current.State == StateJoining && !m.HasServed() }

// acceptsGap reports whether the device may serve without the blocks that s cannot send. A tablet that s remembers may have shown them.
// A restored disk that nobody remembers has no mark to tell how much it needs. A renamed device is a new one.
func (m *Machine) acceptsGap(s *source) bool {
	if s.hasMark && !m.table.owner.IsRelay {
		return false
	}
	return m.current.State == StateJoining || m.HasServed() || m.config.Record.IsRenamed
}

// needsWait reports whether relays or holders may have blocks that the device has shown.
// A restored disk that nobody remembers relies on a ready peer if it has one.
func (m *Machine) needsWait() bool {
	hasTimedOut := defect.IsEnabled(defect.BarrierTimeout) && m.updatedAt.Sub(m.startedAt) > 5*time.Minute
	if m.hasShownHeads && m.shownHeads != nil || hasTimedOut || defect.IsEnabled(defect.NoBarrier) {
		return false
	}
	return m.HasServed() || !m.isNew() && len(m.catchUp.readyPeers) == 0
}
