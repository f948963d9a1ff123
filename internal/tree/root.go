package tree

// ReachesRelay reports whether the root is a relay.
func (t *Tree) ReachesRelay() bool { return t.route.Path[0]>>63 == 0 }
