package dagkv

import (
	"context"
	"time"
)

// AcknowledgeLoss ends the health code HealthLostWrites, and resets Status.LostBlocks and Status.ReissuedBlocks. It works in every state.
func (n *Node) AcknowledgeLoss() error {
	return n.gate.UseStore(func() error { return n.gate.Store.AcknowledgeLoss() })
}

// AcknowledgeMissingAttachments lets a relay's backups omit the attachments from before its set-up, restore or upgrade that it lacks now, and returns their number.
// An earlier backup may have their last copies, so keep it. No key changes, and the relay still fetches each file from a peer that connects with it.
// It does not cover a file that was damaged or lost on this relay's disk.
func (n *Node) AcknowledgeMissingAttachments(ctx context.Context) (count int, err error) {
	err = n.gate.UseData(ctx, func() error {
		ctx, cancel := n.gate.DeriveContext(ctx)
		defer cancel()
		count, err = n.gate.Attachments.AcknowledgeUnknown(ctx)
		return err
	})
	return count, err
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
