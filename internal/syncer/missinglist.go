package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A sender takes a missing block that the request omits for a stored one. So a node with more of them than
// one request holds lists them in turn, and repeats its request until a whole turn has filled no gap.

// missingRotation is the state of those requests on one connection. Replica.mutex guards it.
type missingRotation struct {
	// missingCount is the number of missing blocks at the last request, or 0 if that has listed all.
	missingCount int
	// unlistedCount is how many have not been listed since a request last filled a gap.
	unlistedCount int
}

// listMissing sets request.Missing.
func (s *Session) listMissing(request *wire.Fetch, all []store.MissingBlock) {
	r, rotation := s.replica, &s.gaps.rotation
	all = slices.DeleteFunc(all, func(missing store.MissingBlock) bool { return r.needsStateFor(missing.Ref()) })
	// The blocks that this peer can read go first, in case the list is cut short.
	maxCount := min(wire.MaxMissingCount, s.sender.Size.GetRefLimit())
	for _, ref := range slices.Concat(s.gaps.readable, s.listSkippedHeads()) {
		if !r.isStored(ref) && len(request.Missing) < maxCount/2 {
			request.Missing = append(request.Missing, ref)
		}
	}
	readableCount := len(request.Missing)
	room := maxCount - readableCount
	if len(all) <= room {
		*rotation = missingRotation{}
	} else {
		first := max(0, slices.IndexFunc(all, func(missing store.MissingBlock) bool { return missing.Hash == r.gaps.nextMissing }))
		all = slices.Concat(all[first:], all[:first])
		r.gaps.nextMissing, rotation.missingCount, rotation.unlistedCount = all[room].Hash, len(all), max(0, rotation.unlistedCount-room)
		all = all[:room]
	}
	for _, missing := range all {
		if !slices.Contains(request.Missing[:readableCount], missing.Ref()) {
			request.Missing = append(request.Missing, missing.Ref())
		}
	}
}

// listSkippedHeads returns the peer's heads that a complete catch-up has not delivered. After a clone, a head can be an ancestor
// of a block that this node has merged by a count, and the peer's walk then takes it for stored.
func (s *Session) listSkippedHeads() []block.Ref {
	if s.offer.latest.Digest != s.gaps.caughtUpDigest {
		return nil
	}
	return slices.DeleteFunc(s.listNewHeads(&s.offer.latest), func(ref block.Ref) bool { return slices.Contains(s.gaps.readable, ref) })
}

// continueMissingRotation runs when a catch-up is complete. A standby gets its next request once a probe finds a readable block.
func (s *Session) continueMissingRotation() {
	rotation := &s.gaps.rotation
	if rotation.missingCount == 0 {
		return
	}
	if count := len(s.replica.store.Tips().Missing); count < rotation.missingCount {
		rotation.unlistedCount = count
	}
	if rotation.missingCount = 0; rotation.unlistedCount > 0 {
		s.fetch.MarkOutdated()
	}
}
