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

// A format 1 block has no dot, so a peer cannot recognise one behind its legacy horizon. The sender tells it which those are.

var errBehindLegacyHorizon = errors.New("this node cannot tell which of its format 1 blocks are behind the peer's legacy horizon")

// resolveLegacyHorizon finds the blocks behind the peer's legacy horizon. If this log cannot tell
// them, the fetch goes on unverified, and the peer takes state if it then cannot place a block.
func (d *Sender) resolveLegacyHorizon() error {
	log, request := d.server.config.Store, d.fetch.request
	d.legacyPruned = nil
	if view := log.View(); len(request.LegacyHorizon) == 0 && request.LegacyHorizonEnd > 0 && request.Digest == view.Digest() {
		request.LegacyHorizon = store.ListRefs(view.Heads)
	}
	if len(request.LegacyHorizon) == 0 {
		return nil
	}
	// What the peer has replaced with state since it learned of a block is introduced to it again.
	d.encoder.Forget()
	isMerged, err := log.AreMerged(request.LegacyHorizon)
	if err != nil || !isMerged {
		// The peer can tell whether it has a head with a dot, so such a head need not wait until this node has caught up.
		view := log.View()
		hasDot := slices.ContainsFunc(view.Heads, func(head store.Head) bool { return !head.Dot.IsLegacy() })
		if err == nil && (request.RequiresLegacyHorizon || view.End < request.LegacyHorizonEnd && !hasDot) {
			return errBehindLegacyHorizon
		}
		return err
	}
	pruned, err := dag.FindAncestors(log, request.LegacyHorizon)
	if err == nil && pruned.IsExact {
		d.legacyPruned = pruned
		d.host.Queue(&wire.Pruned{IsHorizonVerified: true})
	} else if err == nil && request.RequiresLegacyHorizon {
		return errBehindLegacyHorizon
	}
	return err
}

// Identify takes a block that the peer knows without a dot. It returns the entry for a wire.Pruned, if there is one.
func (d *Sender) Identify(id block.ID) (ref block.Ref, found bool) {
	log := d.server.config.Store
	position, found, _ := log.FindPosition(id)
	if !found {
		position, found, _ = log.FindStoredPosition(id)
	}
	if !found {
		return ref, false
	}
	if link, err := log.ReadLink(position); err == nil && !link.Dot.IsLegacy() {
		return link.Ref(), true
	}
	// A filled block is behind the horizon if its whole hole is.
	if store.IsFilledPosition(position) {
		position = store.GetFilledHoleEnd(position) - 1
	}
	return block.Ref{ID: id}, d.legacyPruned != nil && d.legacyPruned.Contains(position)
}

// reportPrunedParents precedes a pack whose format 1 parents the peer would otherwise take for missing.
func (d *Sender) reportPrunedParents(p *pack.Pack) {
	if d.legacyPruned == nil {
		return
	}
	var refs []block.Ref
	for i, hash := range p.Externals() {
		if p.Dots[i].IsLegacy() && !d.encoder.Knows(hash) {
			if ref, found := d.Identify(hash.ID()); found {
				refs = append(refs, ref)
			}
		}
	}
	for batch := range slices.Chunk(refs, wire.MaxGapCount) {
		d.host.Queue(&wire.Pruned{Refs: batch})
	}
}
