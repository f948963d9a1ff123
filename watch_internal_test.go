package dagkv

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// equalContext is the context of a peer that has merged the same blocks as a store.
type equalContext struct{ store *store.Store }

func (c equalContext) Find(writer block.Writer) (store.ContextEntry, error) {
	return c.store.FindContextEntry(writer)
}

func (equalContext) Visit(func(store.ContextEntry) error) error { return nil }

// MergeEmptyState merges the state of a peer that has another lineage, the same heads and no version. That adds no block.
func MergeEmptyState(n *Node) (skippedCount uint64, err error) {
	view := n.store.View()
	installation, err := n.store.StartInstallation(store.Snapshot{
		Genesis: view.Genesis, Heads: store.ListLinks(view.Heads), BlockCount: view.End, Lineage: view.Lineage.MakeSuccessor(1),
		IsListing: true, Context: equalContext{n.store}, HasWholeContext: true,
	})
	if err != nil {
		return 0, err
	}
	return installation.Commit()
}
