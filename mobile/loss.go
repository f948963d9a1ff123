package mobile

// AcknowledgeLoss ends the health code "lost_writes", once the user has been told.
func (n *Node) AcknowledgeLoss() error { return prefixErrorCode(n.node.AcknowledgeLoss()) }
