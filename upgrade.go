package dagkv

import "strings"

// FinishUpgrade overrides the waits of an upgrade from the first release, and returns the peers that it affects. It works in every state.
//
// The node merges the state of each peer that HealthUpgradeNeedsRelay names. No write is lost, but superseded versions may
// remain as conflicts until the node meets a peer with an exact state. A relay with a retention also stops keeping its
// format 1 history for devices that have not upgraded.
func (n *Node) FinishUpgrade() (peerNames []string, err error) {
	err = n.useStore(func() error {
		peerNames, err = n.getRun().replica.FinishUpgrade()
		return err
	})
	return append([]string{}, peerNames...), err
}

func deriveUpgradeHealth(status Status) Health {
	return Health{HealthUpgradeNeedsRelay, SeverityWarning,
		"this node cannot merge the state of " + strings.Join(status.UnmergeablePeers, ", ") +
			", since neither can tell which blocks of the first release they share",
		"Connect both to a relay that has the history of the first release. " +
			"If there is none, run dagkv finish-upgrade, which may leave superseded versions as conflicts."}
}
