package transfer

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// claimPending reserves the pending blocks at the peer, which is fetching from others too.
// A node uploads to one upstream, so its own unreplicated writes need no claim there, from conditions.RepeatedEnd on.
func (d *Sender) claimPending(conditions Conditions) {
	f, log := &d.fetch, d.server.config.Store
	unclaimed := f.packer.pending
	if conditions.IsUpstream {
		unclaimed = subtractRanges(unclaimed, subtractRanges(log.View().Replication.Unreplicated, []store.Range{{End: conditions.RepeatedEnd}}))
	}
	if len(unclaimed) == 0 {
		return
	}
	// The writes that precede every other block go first, since the claim may be refused.
	if pending := f.packer.pending; pending[0].First < unclaimed[0].First {
		f.unclaimed = subtractRanges(pending, []store.Range{{End: unclaimed[0].First}})
		f.packer.pending = subtractRanges(pending, f.unclaimed)
		return
	}
	for _, positions := range unclaimed {
		if uint64(len(f.claimed))+positions.Len() > uint64(min(wire.MaxQueryCount, d.Size.GetRefLimit())) {
			// The tips of a new request settle a long push without the lease.
			reason := wire.EndDeferred
			if f.hasCaughtUp {
				reason = wire.EndDone
			}
			d.endFetch(reason)
			return
		}
		for position := positions.First; position < positions.End; position++ {
			f.claimed = append(f.claimed, position)
		}
	}
	refs := make([]block.Ref, len(f.claimed))
	for i, position := range f.claimed {
		// An unreadable block keeps the zero ID, and becomes a gap.
		if link, err := log.ReadLink(position); err == nil {
			refs[i] = link.Ref()
		}
	}
	d.phase = PhaseAwaitingClaim
	d.host.SendQuery(wire.PredicateClaim, refs)
}

// applyClaimAnswer drops the claimed blocks that the peer has stored.
func (d *Sender) applyClaimAnswer(answer *wire.Answer) {
	f := &d.fetch
	if answer.IsRefused {
		d.endFetch(wire.EndDeferred)
		return
	}
	var stored []store.Range
	for i, position := range f.claimed {
		if answer.Bits[i] {
			stored = append(stored, store.Range{First: position, End: position + 1})
		}
	}
	f.packer.pending, f.claimed = subtractRanges(f.packer.pending, stored), nil
}
