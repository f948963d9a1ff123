package sim

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/syncer"
)

// rollback is the state of a node whose disk went back to an earlier image, until the node starts to recover.
type rollback struct {
	// historyByReceiver has what the replaced disk had announced to each peer process.
	historyByReceiver map[*process]*bitset.BitSet
	// wasDetected says that a process has begun to recover. If it crashed while it saved that, the next one may start in either state.
	wasDetected bool
}

// recordReceivedHistory records that p has received an announcement of history from sender.
func (p *process) recordReceivedHistory(sender *process, history *bitset.BitSet) {
	if n := sender.node; sender.diskNumber == n.diskNumber && n.observed.rollback == nil {
		if n.observed.historyByReceiver == nil {
			n.observed.historyByReceiver = make(map[*process]*bitset.BitSet)
		}
		n.observed.historyByReceiver[p] = history
	}
}

// recordDetection runs after each received frame, also after one whose handler has crashed.
func (p *process) recordDetection() {
	if rollback := p.node.observed.rollback; rollback != nil && p.replica.State() == syncer.StateRecovering {
		rollback.wasDetected = true
	}
}

// checkRollback runs after each received frame. A node that started with fewer blocks than it had
// announced to the peer must stop serving before it accepts that peer's first announcement.
func (e *endpoint) checkRollback() {
	n, peer := e.process.node, e.peer.process
	if n.observeRecovery(); n.observed.rollback == nil || !e.announcements.hasReceived {
		return
	}
	announced := n.observed.rollback.historyByReceiver[peer]
	if announced == nil || uint64(announced.Count()) <= e.process.initialBlockCount || peer.node.observed.isDamaged {
		return
	}
	if lacking := n.world.model.describeDifference(announced, n.observed.visible); lacking != "" {
		n.world.failf("rollback: %s is ready in contact with %s, and lacks what it had announced to that peer: %s", n.name, peer.node.name, lacking)
	}
}

// observeRecovery holds a rolled-back node that has stopped serving to the checks of a restored one.
func (n *node) observeRecovery() {
	if observed := &n.observed; observed.rollback != nil && !n.isReady() {
		observed.rollback, observed.isCatchingUp, observed.wasReady = nil, true, false
		n.world.counts[countDetectedRollback]++
	}
}
