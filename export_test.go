package dagkv

// AcquireWatchSlots takes every slot in which watchers read packs.
func (n *Node) AcquireWatchSlots() (release func()) {
	for range n.readBudget.watcherCount {
		<-n.readBudget.watchSlots
	}
	return func() {
		for range n.readBudget.watcherCount {
			n.readBudget.watchSlots <- nil
		}
	}
}
