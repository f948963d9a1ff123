package syncer

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// fetchHints are the parents of the oldest unreplicated write. A peer that lacks this node's writes probably has those,
// which shortens its discovery. Outdated ones are harmless, since they stay merged. Replica.mutex guards ids.
type fetchHints struct {
	// end follows the position of that write, or is 0.
	end uint64
	ids []block.ID
}

// updateHints reads the log, and takes the mutex itself.
func (r *Replica) updateHints() {
	var hints fetchHints
	if unreplicated := r.store.View().Replication.Unreplicated; len(unreplicated) > 0 {
		hints.end = unreplicated[0].First + 1
	}
	if hints.end == r.hints.end {
		return
	}
	if hints.end > 0 {
		if stored, err := r.store.ReadPack(hints.end-1, store.DecodeLinks); err == nil {
			for _, parent := range stored.Parents(int(hints.end - 1 - stored.First)) {
				hints.ids = append(hints.ids, stored.Table[parent].ID())
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hints = hints
}
