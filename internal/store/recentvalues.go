package store

import (
	"time"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

const (
	// valueRunsPerCache sizes the value cache. The default of 384 MiB holds about a million work orders, or an hour at the peak rate.
	valueRunsPerCache = 32
	// A catch-up of whole values is decoded for the cache up to this many value runs, or five minutes at the peak rate.
	// That costs less than the copy which a gap in the cache makes due. A longer catch-up keeps its speed.
	// So does a catch-up into a cache of less than one value run, whose copy is cheap.
	decodedValueRuns  = 8
	typicalValueBytes = 1 << 10
)

// ValueName selects a version of a key by the low 16 bits of its hash prefix.
type ValueName = valuecache.Name

// RecentValue is a version with its content.
type RecentValue = valuecache.Record

// VisitRecentValues calls visit with the index and the record of each of names that the value cache has, live or superseded, until
// visit returns false. The record is valid during the call, and need not be durable. It costs one read per name, and no index lookup.
func (s *Store) VisitRecentValues(names []ValueName, visit func(index int, record RecentValue) bool) {
	s.valueCache.Visit(names, visit)
}

// loadValueCache does not delay Open or a read, unless the store is manual. Commits wait for it.
func (s *Store) loadValueCache() {
	cache, values, runBytes := s.valueCache, s.state, s.options.ValueRunBytes
	prunedEnd, copiedEnd, end := s.frontier.GetPrunedEnd(), s.state.GetCopiedEnd(), s.frontier.End
	var holeLength uint64
	for _, hole := range s.frontier.Holes {
		holeLength += hole.End - min(hole.End, max(hole.First, copiedEnd))
	}
	load := func() {
		cache.Load(prunedEnd, end)
		// Fewer records than blocks show that the last run ended before it had copied a catch-up.
		if cachedEnd := copiedEnd + holeLength + cache.CountRecordsFrom(copiedEnd); cachedEnd < end {
			values.RecordUncached(cachedEnd, int(min((end-cachedEnd)*typicalValueBytes, uint64(runBytes))))
		}
	}
	if s.decodingCredit = decodedValueRuns * runBytes; s.options.Manual {
		load()
		return
	}
	s.background.valueRequests = make(chan struct{}, 1)
	go func(requests chan struct{}) {
		load()
		signal(requests)
	}(s.background.valueRequests)
}

// countCacheExcess returns how much of the value cache must go, so that it never makes the node prune or refuse byteCount more bytes.
// That leaves room for the claims of the value copier, and half a reserve for what is written between two measurements.
func (s *Store) countCacheExcess(space Space, byteCount int64) int64 {
	claimedBytes := s.space.runBytes.Load() + s.space.refusedBytes.Load() + claimedValueRuns*int64(s.options.ValueRunBytes)
	return byteCount + claimedBytes + space.ReserveBytes/2 - space.CountBytesAbove(SpaceLow)
}

// shrinkValueCache removes the excess of countCacheExcess, and reports whether there was any.
func (s *Store) shrinkValueCache(space Space, byteCount int64) bool {
	excessBytes := s.countCacheExcess(space, byteCount)
	if excessBytes <= 0 || s.valueCache == nil || s.valueCache.GetSize() == 0 {
		return false
	}
	s.valueCache.RemoveOldest(excessBytes)
	return true
}

// cacheValues adds the values of a commit to the value cache, if the disk has room. The caller holds commitMutex.
func (s *Store) cacheValues(merged *mergelog.Pack) {
	decoded, skippedBytes := merged.Pack, merged.RawSize()
	if s.countCacheExcess(s.GetSpace(), 0) <= 0 {
		if decoded.HasValues() {
			s.decodingCredit = min(s.decodingCredit+skippedBytes, decodedValueRuns*s.options.ValueRunBytes)
		} else if s.decodingCredit > 0 && s.valueCache.GetSize() >= int64(s.options.ValueRunBytes) {
			s.decodingCredit -= skippedBytes
			decoded = &pack.Pack{Table: merged.Table, Dots: merged.Dots, ExternalCount: merged.ExternalCount, Links: merged.Links, Payload: merged.Payload}
			_ = decoded.Decode() // Append then leaves out its values.
		}
		skippedBytes = s.valueCache.Append(decoded, merged.First)
	}
	s.state.RecordUncached(merged.First, skippedBytes)
}

// checkDelayedDeletions ends the delay of the value copier once the deletions that wait for it free much of the index.
// Only FreeDeadBytes calls it.
func (s *Store) checkDelayedDeletions(now time.Time, indexBytes int64) {
	state, deletionEnd := &s.space, s.space.deletionEnd.Load()
	if deletionEnd <= max(state.estimatedDeletionEnd, s.state.GetCopiedEnd()) || now.Sub(state.estimatedAt).Abs() < deletionCopyDelay {
		return
	}
	state.estimatedDeletionEnd, state.estimatedAt = deletionEnd, now
	if s.state.EstimatePendingDeletedBytes() >= max(indexBytes/16, s.GetSpace().ReserveBytes/32) {
		s.endCopyDelay()
	}
}

func (s *Store) endCopyDelay() {
	s.state.EndCopyDelay()
	s.background.requestValueCopy()
}
