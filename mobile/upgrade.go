package mobile

// FinishUpgrade ends the health code "upgrade_needs_relay" without a relay. Superseded versions may remain as conflicts.
func (n *Node) FinishUpgrade() error {
	_, err := n.node.FinishUpgrade()
	return prefixErrorCode(err)
}
