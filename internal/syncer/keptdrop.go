package syncer

import (
	"errors"
	"maps"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// keptDrop is stagedDrop for the packs that the operator's drop has kept. It decides for each pack, since no peer may have some of them.
type keptDrop struct {
	// tips is the result of Store.ListKeptTips at listedVersion.
	tips          []block.Ref
	listedVersion keptVersion
	// confirmed has the tips that peers have merged, until maintenance takes them.
	confirmed map[block.ID]bool
}

// keptVersion changes when a drop adds kept packs, and when a snapshot may have covered some.
type keptVersion struct{ unplacedEnd, snapshotCount uint64 }

// askAboutKeptBlocks asks each peer which tips of the kept packs it has merged.
func (r *Replica) askAboutKeptBlocks(now time.Time) {
	if len(r.space.keptDrop.tips) == 0 {
		return
	}
	for _, s := range r.sessions {
		if s.offer.latest.End > 0 && s.keptQueries.IsDue(now) && len(s.queries.open) < maxOpenQueries {
			s.keptQueries.RecordFailure(now, stagedDropPolicy)
			s.askAboutKeptTips(r.space.keptDrop.tips, make(map[block.ID]bool))
		}
	}
}

// askAboutKeptTips asks about unasked. merged has the tips that the peer's earlier answers have confirmed.
func (s *Session) askAboutKeptTips(unasked []block.Ref, merged map[block.ID]bool) {
	r, count := s.replica, min(len(unasked), wire.MaxQueryCount)
	s.sendQuery(&wire.Query{Predicate: wire.PredicateMerged, Refs: unasked[:count]}, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		if answer.IsRefused || !r.space.isFull {
			return
		}
		for index, tip := range unasked[:count] {
			if answer.Bits[index] {
				merged[tip.ID] = true
			}
		}
		if count < len(unasked) {
			s.askAboutKeptTips(unasked[count:], merged)
		} else if len(merged) > 0 {
			maps.Copy(merged, r.space.keptDrop.confirmed)
			r.space.keptDrop.confirmed = merged
			r.requestMaintenance()
		}
	}))
}

// dropKeptBlocks drops the confirmed packs, or lists the tips to ask about, and reports whether it has dropped any. It takes the mutex itself.
func (r *Replica) dropKeptBlocks() (hasDropped bool, err error) {
	r.mutex.Lock()
	drop, isFull := r.space.keptDrop, r.space.isFull
	r.space.keptDrop.confirmed = nil
	r.mutex.Unlock()
	version := keptVersion{r.store.GetUnplacedEnd(), r.store.View().SnapshotCount}
	if !isFull || version == drop.listedVersion && drop.confirmed == nil {
		return false, nil
	}
	if hasDropped, err = r.store.DropKeptForSpace(drop.confirmed); hasDropped {
		r.logger.Warn("dropped kept blocks that filled the disk; this node or a peer has them")
	} else if err != nil || version == drop.listedVersion {
		return false, err
	}
	tips, listError := r.store.ListKeptTips()
	if err = errors.Join(err, listError); err != nil {
		return hasDropped, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.space.keptDrop.tips, r.space.keptDrop.listedVersion = tips, version
	for _, s := range r.sessions {
		s.keptQueries.Reset()
	}
	return hasDropped, nil
}
