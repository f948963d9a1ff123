package transfer

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// resolveHorizon finds the blocks that the peer has pruned. A log that lacks
// that horizon can serve the peer only if it has pruned further itself.
func (d *Sender) resolveHorizon(announcedEnd uint64) error {
	log, request := d.server.config.Store, d.fetch.request
	ownEnd := log.View().Horizon.End
	// What is left of this log descends from history that such a peer lacks, and could only be staged or dropped.
	if announcedEnd < ownEnd {
		return store.ErrPruned
	}
	d.pruned = nil
	if request.HorizonEnd == 0 {
		return nil
	}
	// What the peer has pruned since it learned of a block is introduced to it again.
	d.encoder.Forget()
	pruned, err := dag.FindAncestors(log, request.Horizon)
	switch {
	case err == nil:
		d.pruned = pruned
		d.host.Queue(&wire.Pruned{IsHorizonVerified: true})
	case errors.Is(err, dag.ErrUnknownBlock) && request.HorizonEnd <= ownEnd:
		return nil
	}
	return err
}

// IsPruned reports whether a block is behind the peer's horizon.
func (d *Sender) IsPruned(id block.ID) bool {
	if d.pruned == nil {
		return false
	}
	log := d.server.config.Store
	position, found, _ := log.FindPosition(id)
	return found && position >= log.View().Horizon.End && d.pruned.Contains(position)
}

// reportPrunedParents precedes a pack whose parents the peer would otherwise take for missing.
func (d *Sender) reportPrunedParents(p *pack.Pack) {
	if d.pruned == nil {
		return
	}
	var ids []block.ID
	for _, hash := range p.Externals() {
		if !d.encoder.Knows(hash) && d.IsPruned(hash.ID()) {
			ids = append(ids, hash.ID())
		}
	}
	for batch := range slices.Chunk(ids, wire.MaxGapCount) {
		d.host.Queue(&wire.Pruned{IDs: batch})
	}
}
