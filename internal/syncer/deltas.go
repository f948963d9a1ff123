package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// A relay sends a tablet its values as edits of the versions that they supersede. The tablet withdraws
// that permission while it would lack bases. If it lacks one nonetheless, it fetches the blocks again with whole values.
const (
	// A missing base within missBackoffBlocks of the last whole values quadruples their number, up to maxWholeValueBlocks.
	missBackoffBlocks   = 1 << 15
	maxWholeValueBlocks = 1 << 16
)

// deltaBackoff has whole values sent until the log reaches end, which was blockCount ahead. Replica.mutex guards it.
type deltaBackoff struct{ end, blockCount, missCount uint64 }

// deltaSession is guarded by Replica.mutex.
type deltaSession struct {
	// isAccepted is what the peer has been told.
	isAccepted bool
	// isSkipping drops the packs of the fetch since a missing base, whose parents cannot be hashed. It lasts until the next fetch.
	isSkipping bool
}

// updateDeltas tells the peer of a change. Staged blocks are no bases, and later blocks descend from them.
func (s *Session) updateDeltas() {
	r := s.replica
	if r.config.IsRelay || !s.peer.IsRelay {
		return
	}
	view := r.store.View()
	isAccepted := view.StagedCount == 0 && view.End >= r.deltaBackoff.end
	if isAccepted != s.deltas.isAccepted {
		s.deltas.isAccepted = isAccepted
		s.queue(&wire.Deltas{IsAccepted: isAccepted, Dictionaries: r.dictionaries.ListIDs()})
	}
}

// CountDeltas returns how many packs this node has encoded with edits, and how many it has had to fetch again with whole values.
func (r *Replica) CountDeltas() (compactPackCount, missingBaseCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.server.CountCompactPacks(), r.deltaBackoff.missCount
}

// recordMissingBase restarts the fetch after a pack of blockCount blocks could not be resolved. It takes the mutex itself.
func (s *Session) recordMissingBase(now time.Time, blockCount int, cause error) {
	r, end := s.replica, s.replica.store.LatestEnd()
	r.logger.Debug("fetching blocks again with whole values", "peer", s.peer.Name, "error", cause)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	backoff := &r.deltaBackoff
	backoff.missCount++
	if end >= backoff.end+missBackoffBlocks {
		backoff.blockCount = 0
	}
	backoff.blockCount = min(max(4*backoff.blockCount, uint64(blockCount)), maxWholeValueBlocks)
	backoff.end, s.deltas.isSkipping = end+backoff.blockCount, true
	s.updateDeltas()
	s.offer.fetchedDigest = block.ID{}
	s.fetch.MarkOutdated()
	s.fetch.RestartCatchUp()
	r.updateSchedule(now)
}
