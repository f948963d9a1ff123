package dagkv

import (
	"context"
	"iter"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// StagedWrites yields the writes that are stored here but hidden behind a missing block, in
// their order of arrival. They are not part of the state: it serves to rescue them when that
// block is lost for good. It also yields those that were staged before a snapshot, if the node
// cannot tell whether the snapshot included them. It works in every state of the node.
func (n *Node) StagedWrites(ctx context.Context) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		release, err := n.readBudget.acquirePackReader()
		if err != nil {
			yield(Record{}, err)
			return
		}
		defer release()
		for cursor := uint64(0); ; {
			var staged *pack.Pack
			if err := n.useStore(func() (err error) {
				if err = ctx.Err(); err == nil {
					staged, err = n.store.ReadStagedOrUnplaced(&cursor)
				}
				return err
			}); err != nil {
				yield(Record{}, err)
				return
			}
			if staged == nil || !yieldWrites(staged, yield) {
				return
			}
		}
	}
}

func yieldWrites(source *pack.Pack, yield func(Record, error) bool) bool {
	for i, hash := range source.Hashes() {
		for index, operation := range source.Blocks[i].Operations {
			if operation.Purged {
				continue
			}
			version := Version(source.Blocks[i].GetVersion(index, &hash).String())
			value := copyValue(store.Entry{Deleted: operation.Deleted}, store.Content{Value: operation.Value})
			if !yield(Record{Key: string(operation.Key), Value: value, Version: version, Deleted: operation.Deleted}, nil) {
				return false
			}
		}
	}
	return true
}
