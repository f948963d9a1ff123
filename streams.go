package dagkv

import (
	"context"
	"iter"

	"github.com/norvane/dagkv/internal/changefeed"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/keywatch"
)

// Watch yields the current winner of each key whose winner changes after Watch returns,
// or after options.Cursor. For a patched key it yields the merged document, also when a version loses to the winner. It never yields an older version of a key after a
// newer one: if a purge makes the older one the value, it ends with ErrCursorExpired. Quick changes to one key may coalesce.
// A slow consumer delays nothing else. The sequence ends with an error when ctx ends or the node closes.
func (n *Node) Watch(ctx context.Context, options WatchOptions) (iter.Seq2[Event, error], error) {
	return keywatch.Start(ctx, n.table, &n.expiredCursors, options)
}

// Changes yields each block that options.Since does not cover once, after its parents. The last element before the end or
// an error is a cursor. It first waits until this replica has merged what Since covers, and returns ErrCursorExpired if
// the replica does not store all other blocks, or no relay in reach has a block of Since.
// With Follow, cursors recur, and the sequence ends at Limit or with an error.
func (n *Node) Changes(ctx context.Context, options ChangeOptions) (iter.Seq2[Change, error], error) {
	return changefeed.Stream(ctx, n.describeHost(), options)
}

func (n *Node) describeHost() *changefeed.Host {
	return &changefeed.Host{Table: n.table, IsRelay: n.isRelay(), WatchDatasets: n.WatchDatasets, OpenDataset: func(name string) (*keyvalue.Table, error) {
		node, err := n.Dataset(name)
		if err != nil {
			return nil, err
		}
		return node.table, nil
	}}
}

// AllDatasets stands for all datasets of a node in ChangeOptions.Datasets.
const AllDatasets = changefeed.AllDatasets

// DatasetCursors is the position of a feed of several datasets: the last Change.Cursor of each Change.Dataset.
type DatasetCursors = changefeed.DatasetCursors

// ParseDatasetCursors is the inverse of DatasetCursors.String.
func ParseDatasetCursors(text string) (DatasetCursors, error) {
	return changefeed.ParseDatasetCursors(text)
}

// ChangePurge says that the tombstones of a key have been removed. A mirror that keeps the greatest version
// of each key forgets a version that is not greater than Version, and then applies Winner.
type ChangePurge = changefeed.ChangePurge

// CursorNow is the ChangeOptions.Since that starts at the present.
const CursorNow = changefeed.CursorNow

// ChangeOptions selects the blocks that Changes reports.
type ChangeOptions = changefeed.ChangeOptions

// Change is a block, a part of a gap, or a merged document, or else has only a Cursor.
type Change = changefeed.Change

// ChangeOperation is one write of a key, whether or not it became the winner. The value of a patch is the whole document, without its stamps.
type ChangeOperation = changefeed.ChangeOperation
