// Package historyfile exports and imports the history as a CAR file.
package historyfile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// exportWriteBytes is how much of an export is buffered.
const exportWriteBytes = 256 << 10

// Export implements dagkv.Node.ExportHistory.
func Export(ctx context.Context, table *keyvalue.Table, output io.Writer) error {
	run := table.GetRun()
	view := run.Store.View()
	if err := table.UseData(ctx, func() error { return checkCompleteHistory(table) }); err != nil {
		return err
	}
	release, err := table.ReadBudget.AcquirePackReader()
	if err != nil {
		return err
	}
	defer release()
	var traversal *dag.Traversal
	if err := table.UseRun(run, func() (err error) {
		traversal, err = dag.NewTraversal(table.Store, nil)
		return err
	}); err != nil {
		return err
	}
	var encoder block.Encoder
	buffered := bufio.NewWriterSize(output, exportWriteBytes)
	for section := car.AppendHeader(nil, store.ListHashes(view.Heads)); ; section = section[:0] {
		visit, err := table.ReadNextVisit(ctx, run, traversal, view.End)
		switch {
		case errors.Is(err, store.ErrPruned):
			return makeIncompleteHistoryError(run.Store.View())
		case err != nil:
			return err
		case visit.Hole != nil:
			if _, hasGap := traversal.EnterHole(*visit.Hole); hasGap {
				return makeIncompleteHistoryError(run.Store.View())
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

func checkCompleteHistory(table *keyvalue.Table) error {
	if view := table.Store.View(); view.CountUnstored() > 0 {
		return makeIncompleteHistoryError(view)
	}
	return nil
}

func makeIncompleteHistoryError(view *store.View) error {
	return fmt.Errorf("%w: this node's history is incomplete: %d blocks were pruned or replaced by a snapshot; "+
		"use a relay that keeps all history", api.ErrInvalid, view.CountUnstored())
}
