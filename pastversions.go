package dagkv

import (
	"context"
	"io"
	"iter"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/historyfile"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/revert"
)

// History yields the versions of key that this replica retains, superseded ones included, newest first. It reads one block
// per version, and cannot look behind a block that it does not store: see KeyVersion.Truncated.
// A key without any retained version gives ErrNotFound. If versions may be missing and no version is left that could be Truncated,
// as after a prune during the iteration or between two pages, it ends with ErrCursorExpired.
func (n *Node) History(ctx context.Context, key string, options VersionOptions) iter.Seq2[KeyVersion, error] {
	return keyhistory.Stream(ctx, n.table, key, options)
}

// Revert undoes the selected writes with new batches of this node, and yields each key that they wrote. It reads the whole
// stored history first. A large revert is several batches, and may be repeated after an interruption.
// If the keys exceed MaxResultBytes, it writes nothing and gives ErrTooLarge.
// If this replica may lack the block of a selected delete whose key it cannot name, it yields a RevertPruned or ends with ErrInvalid.
func (n *Node) Revert(ctx context.Context, options RevertOptions) iter.Seq2[RevertResult, error] {
	return revert.Run(ctx, n.table, options)
}

// ExportHistory writes the merged history as a CARv1 file: the heads are its roots,
// and each block follows its parents. With Status.HistoryIncomplete it returns ErrInvalid.
func (n *Node) ExportHistory(ctx context.Context, output io.Writer) error {
	return historyfile.Export(ctx, n.table, output)
}

// ImportHistory merges the blocks of a CARv1 file in which each block follows those of its parents that this
// replica does not store. It also works on a joining or a pruned node. It returns the number of new blocks on stable
// storage, also after an error. A malformed file, another dataset, or a block that cannot be placed gives ErrInvalid.
// It stops with ErrTooLarge once the replica has over 16,384 heads.
func (n *Node) ImportHistory(ctx context.Context, input io.Reader) (int, error) {
	var genesis block.ID
	if descriptor := n.statements.Set.GetDescriptor(n.name); descriptor != nil {
		genesis = descriptor.GetGenesisID()
	}
	return historyfile.Import(ctx, n.table, genesis, input)
}

// RevertOptions selects the writes that Revert undoes. Author and Since are required.
type RevertOptions = revert.Options

// RevertOutcome says what Revert does with one key.
type RevertOutcome = revert.Outcome

// The outcomes.
const (
	// RevertRestored means that the key gets the value that it would have without the selected writes.
	RevertRestored = revert.Restored
	// RevertDeleted means that the key had no value before them, and is deleted.
	RevertDeleted = revert.Deleted
	// RevertUnchanged means that the key already is as before them.
	RevertUnchanged = revert.Unchanged
	// RevertEdited means that the key is skipped, since later writes have superseded the selected ones.
	RevertEdited = revert.Edited
	// RevertPruned means that the key is skipped, since this replica lacks a block on which the result depends.
	RevertPruned = revert.Pruned
	// RevertAmbiguous means that the key is skipped, since an earlier release may have made a selected write before Since, and raised its time.
	RevertAmbiguous = revert.Ambiguous
)

// RevertResult is the outcome for one key. Its JSON form is a line of POST /v1/revert.
type RevertResult = revert.Result
