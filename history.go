package dagkv

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/store"
)

// exportWriteBytes is how much of an export is buffered.
const exportWriteBytes = 256 << 10

// ExportHistory writes the merged history as a CARv1 file: the heads are its roots,
// and each block follows its parents. With Status.HistoryIncomplete it returns ErrInvalid.
func (n *Node) ExportHistory(ctx context.Context, output io.Writer) error {
	run := n.getRun()
	view := run.store.View()
	if err := n.useData(ctx, n.checkCompleteHistory); err != nil {
		return err
	}
	release, err := n.readBudget.acquirePackReader()
	if err != nil {
		return err
	}
	defer release()
	var encoder block.Encoder
	buffer := car.AppendHeader(nil, store.ListHashes(view.Heads))
	var source *store.LogPack
	for position := range view.End {
		if source == nil || !source.Range().Contains(position) {
			if source, err = n.readPackOnce(ctx, run, position); errors.Is(err, store.ErrPruned) {
				return n.useStore(n.checkCompleteHistory)
			} else if err != nil {
				return err
			}
		}
		index := int(position - source.First)
		canonical, err := encoder.Encode(&source.Blocks[index], source.Table, source.Parents(index))
		if err != nil {
			return err
		}
		if buffer = car.AppendBlock(buffer, source.Hashes()[index], canonical); len(buffer) >= exportWriteBytes || position+1 == view.End {
			if _, err := output.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	return nil
}

// readPackOnce returns the decoded pack at position. DecodeValues would fill the cache with packs that are read once.
func (n *Node) readPackOnce(ctx context.Context, run *replicaRun, position uint64) (source *store.LogPack, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	err = n.useRun(run, func() (err error) {
		if source, err = n.store.ReadPack(position, store.DecodePayload); err != nil {
			return err
		}
		return source.DecodeValues()
	})
	return source, err
}

func (n *Node) checkCompleteHistory() error {
	if view := n.store.View(); len(view.Holes) > 0 {
		return fmt.Errorf("%w: this node's history is incomplete: %d blocks were pruned or replaced by a snapshot; use a relay that keeps all history", ErrInvalid, view.CountUnstored())
	}
	return nil
}
