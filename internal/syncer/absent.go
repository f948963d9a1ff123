package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// ProbeRelays asks every connected relay about a block that this node lacks. The result is closed if this is a ready relay,
// and each of them is ready and has not merged the block. A relay that knows other relays and reaches none learns nothing.
func (r *Replica) ProbeRelays(ref block.Ref) (isAbsent <-chan struct{}) {
	result := make(chan struct{})
	if !r.config.IsRelay || r.State() != StateReady || r.isStored(ref) {
		return result
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	relays := slices.DeleteFunc(slices.Clone(r.sessions), func(s *Session) bool { return !s.peer.IsRelay })
	_, hasOtherRelay := r.devices.table.FindOtherRelay()
	if len(relays) == 0 && hasOtherRelay || slices.ContainsFunc(relays, func(s *Session) bool {
		return !s.offer.hasAnnouncement || s.offer.latest.State != StateReady || len(s.queries.open) >= maxOpenQueries/2
	}) {
		return result
	}
	remainingCount := len(relays)
	if remainingCount == 0 {
		close(result)
	}
	for _, s := range relays {
		query := &wire.Query{Predicate: wire.PredicateMerged, Refs: []block.Ref{ref}}
		s.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
			if answer.IsRefused || answer.Bits[0] {
				return
			}
			if remainingCount--; remainingCount == 0 {
				close(result)
			}
		}))
	}
	return result
}
