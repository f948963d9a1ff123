package snapshot

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// logIdentity tells a durable log, and each that extends it, from one that was lost or replaced. Release 2bb644c has saved the zero value.
type logIdentity struct {
	End uint64
	// LastID is the block at position End-1, or zero if a hole ends there.
	LastID block.ID
}

func identifyLog(view *store.View) logIdentity {
	identity := logIdentity{End: view.End}
	for _, head := range view.Heads {
		if head.Position+1 == view.End && !isInHole(view, head.Position) {
			identity.LastID = head.Hash.ID()
		}
	}
	return identity
}

func isInHole(view *store.View, position uint64) bool {
	hole, _ := view.FindNextHole(position)
	return hole.Contains(position)
}

// hasSavedLog reports whether the destination's log extends the one of the saved progress.
func (d *Download) hasSavedLog() bool {
	view, saved := d.destination.View(), d.progress.Log
	if max(saved.End, d.progress.VerifiedEnd) > view.End || slices.ContainsFunc(d.progress.Passes, func(p *pass) bool { return p.BaseEnd > view.End }) {
		return false
	}
	if saved.LastID == (block.ID{}) || isInHole(view, saved.End-1) {
		return true
	}
	// A failed lookup keeps the chunks, since damage to the index leads to a rebuild, which removes them.
	position, found, err := d.destination.FindPosition(saved.LastID)
	return err != nil || found && position+1 == saved.End
}
