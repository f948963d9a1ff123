package dagkv

import (
	"time"

	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/syncer"
)

// Open gives the peers time to report that this disk was rolled back. How long depends on how far
// the connections without an announcement have got, so that a start without a network stays quick.
const (
	// unconnectedCheckTimeout is used in full only by a network that neither connects nor fails.
	unconnectedCheckTimeout = 700 * time.Millisecond
	connectedCheckTimeout   = 2 * time.Second
	answeredCheckTimeout    = 5 * time.Second
)

type byteCounts struct{ received, sent uint64 }

// getRollbackCheckTimeout takes the traffic of all connections, and of those whose peer has announced itself.
func getRollbackCheckTimeout(total, announced byteCounts) time.Duration {
	switch {
	case total.received > announced.received:
		return answeredCheckTimeout
	case total.sent > announced.sent:
		return connectedCheckTimeout
	}
	return unconnectedCheckTimeout
}

func (n *Node) waitForRollbackCheck(mesh *overlay.Mesh) {
	replica := n.gate.GetRun().Replica
	for start := time.Now(); replica.State() == syncer.StateReady && !replica.HasCheckedPeers(); {
		// In this order, bytes that arrive meanwhile can only lengthen the timeout.
		var announced, total byteCounts
		for _, peer := range replica.Status(0).Peers {
			value, _ := n.links.Load(peer.Name)
			if link, found := value.(*overlay.Link); found && peer.HasAnnounced {
				received, sent := link.ByteCounts()
				announced = byteCounts{announced.received + received, announced.sent + sent}
			}
		}
		total.received, total.sent = n.overlay.ByteCounts()
		if n.name != DefaultDataset { // Its handshakes count for the default dataset.
			received, sent := mesh.ByteCounts()
			total = byteCounts{total.received + received, total.sent + sent}
		}
		if elapsed := time.Since(start); elapsed >= getRollbackCheckTimeout(total, announced) || !n.sleep(time.Millisecond+elapsed/32) {
			return
		}
	}
}
