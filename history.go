package dagkv

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/dag"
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
	var traversal *dag.Traversal
	if err := n.useRun(run, func() (err error) {
		traversal, err = dag.NewTraversal(n.store, nil)
		return err
	}); err != nil {
		return err
	}
	var encoder block.Encoder
	buffered := bufio.NewWriterSize(output, exportWriteBytes)
	for section := car.AppendHeader(nil, store.ListHashes(view.Heads)); ; section = section[:0] {
		visit, err := n.readNextVisit(ctx, run, traversal, view.End)
		switch {
		case errors.Is(err, store.ErrPruned):
			return makeIncompleteHistoryError(run.store.View())
		case err != nil:
			return err
		case visit.Hole != nil:
			if _, hasGap := traversal.EnterHole(*visit.Hole); hasGap {
				return makeIncompleteHistoryError(run.store.View())
			}
		case visit.Source == nil:
			return buffered.Flush()
		}
		for _, index := range visit.Indexes {
			canonical, err := encoder.Encode(&visit.Source.Blocks[index], visit.Source.Table, visit.Source.Parents(index))
			if err != nil {
				return err
			}
			section = car.AppendBlock(section, visit.Source.Hashes()[index], canonical)
		}
		if _, err := buffered.Write(section); err != nil {
			return err
		}
	}
}

// readNextVisit is traversal.Next with the values decoded. It leaves no pack in the cache, since each is read once.
func (n *Node) readNextVisit(ctx context.Context, run *replicaRun, traversal *dag.Traversal, end uint64) (visit dag.Visit, err error) {
	if err := ctx.Err(); err != nil {
		return visit, err
	}
	err = n.useRun(run, func() (err error) {
		if visit, err = traversal.Next(end); visit.Source == nil || err != nil {
			return err
		}
		return visit.Source.DecodeValues()
	})
	return visit, err
}

func (n *Node) checkCompleteHistory() error {
	if view := n.store.View(); view.CountUnstored() > 0 {
		return makeIncompleteHistoryError(view)
	}
	return nil
}

func makeIncompleteHistoryError(view *store.View) error {
	return fmt.Errorf("%w: this node's history is incomplete: %d blocks were pruned or replaced by a snapshot; "+
		"use a relay that keeps all history", ErrInvalid, view.CountUnstored())
}
