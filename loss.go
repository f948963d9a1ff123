package dagkv

import (
	"context"
	"time"
)

// AcknowledgeLoss ends the health code HealthLostWrites, and resets Status.LostBlocks and Status.ReissuedBlocks. It works in every state.
func (n *Node) AcknowledgeLoss() error {
	return n.gate.UseStore(func() error { return n.gate.Store.AcknowledgeLoss() })
}

// DropStaged removes all blocks whose writes StagedWrites yields, and returns their number. A block that
// a peer has merged is fetched again. This device's own writes among them are not lost: it first repeats them in carrier blocks,
// which makes them visible. So it does with the writes of a retired store that wait for an ancestor. That needs free space of three times their size.
func (n *Node) DropStaged(ctx context.Context) (droppedCount uint64, err error) {
	err = n.gate.UseData(ctx, func() error {
		droppedCount = n.gate.Store.View().StagedCount
		if err := n.gate.Store.CarryRetired(ctx, time.Now()); err != nil {
			return err
		}
		_, err = n.gate.Store.DropStaged()
		return err
	})
	return droppedCount, err
}
