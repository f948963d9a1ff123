package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// maxDigestedHave is how many of the newest heads a request names, if it has digests of the others.
const maxDigestedHave = 32

// fetchHints are the heads that preceded the oldest unreplicated write, or a later one that had to join them. A peer that lacks this
// node's writes probably has those, which shortens its discovery. Outdated ones are harmless, since they stay merged. Replica.mutex guards ids.
type fetchHints struct {
	// end follows the position of that write, and checkedEnd the first of the newest run of writes. Both are 0 without such writes.
	end, checkedEnd uint64
	// ids are ordered oldest first.
	ids []block.ID
}

// updateHints reads the log, and takes the mutex itself.
func (r *Replica) updateHints() {
	var hints fetchHints
	if unreplicated := r.store.View().Replication.Unreplicated; len(unreplicated) > 0 {
		hints = r.hints
		oldest, newest := unreplicated[0].First, unreplicated[len(unreplicated)-1].First
		if hints.end <= oldest {
			hints.end, hints.ids = oldest+1, r.listHeadsBefore(oldest)
		}
		if hints.end <= newest && hints.checkedEnd != newest+1 {
			if ids := r.listHeadsBefore(newest); len(ids) > block.MaxParents {
				hints.end, hints.ids = newest+1, ids
			}
		}
		hints.checkedEnd = newest + 1
	}
	if hints.end != r.hints.end || hints.checkedEnd != r.hints.checkedEnd {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.hints = hints
	}
}

// listHeadsBefore returns the heads that the local block at position has found, or some of them if the log cannot be read.
func (r *Replica) listHeadsBefore(position uint64) (ids []block.ID) {
	stored, err := r.store.ReadPack(position, store.DecodeLinks)
	if err != nil {
		return nil
	}
	for _, parent := range stored.Parents(int(position - stored.First)) {
		ids = append(ids, stored.Table[parent].ID())
	}
	// A block links all heads, unless they need join blocks. The first of those is full if there are several.
	if len(ids) >= block.MaxParents-1 {
		if heads := dag.ListPrefixHeads(r.store, position); len(heads) > 0 {
			return dag.ListIDs(heads)
		}
	}
	return ids
}

// listHave describes the stored blocks in request. It names up to maxCount, and has digests of the heads that do not fit.
func (r *Replica) listHave(request *wire.Fetch, tips store.Tips, maxCount int) {
	for _, link := range tips.Staged {
		request.Have = append(request.Have, link.Hash.ID())
	}
	heads, hints := dag.ListIDs(tips.Heads), r.hints.ids
	request.IsComplete = len(tips.Staged)+len(heads) <= maxCount
	selectNewest := func(ids []block.ID) []block.ID { return ids[len(ids)-min(len(ids), maxDigestedHave, maxCount/2):] }
	if !request.IsComplete {
		request.HeadDigests, heads, hints = dag.DigestHeads(heads, maxCount/2), selectNewest(heads), selectNewest(hints)
	} else if len(tips.Staged)+len(heads)+len(hints) > maxCount {
		request.HeadDigests, hints = dag.DigestHeads(hints, maxCount/2), selectNewest(hints)
	}
	for _, id := range slices.Backward(slices.Concat(hints, heads)) {
		request.Have = append(request.Have, id)
	}
	request.Have = request.Have[:min(len(request.Have), maxCount)]
}
