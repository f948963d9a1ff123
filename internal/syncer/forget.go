package syncer

import "github.com/norvane/dagkv/internal/store"

// keysPerPrunedBlock bounds the work of forgetting: a scan of all keys follows the pruning of one block per so many keys.
const keysPerPrunedBlock = 4

// forgetter removes the void markers of purges and the older names of each key. It belongs to the caller of Maintain.
type forgetter struct {
	// The last scan began when the log was pruned up to prunedEnd and its markers were collected up to collectedEnd.
	prunedEnd, collectedEnd uint64
	// stepCount counts its steps. It has passed the keys up to lastKey, which is nil once it has ended.
	stepCount uint64
	lastKey   []byte
}

// forgetSuperseded does one step of a scan, if one is due, and reports whether there is more.
func (r *Replica) forgetSuperseded() (more bool) {
	f, view := &r.forgetter, r.store.View()
	if r.State() != StateReady || r.store.HasDamagedIndex() {
		return false
	}
	next := *f
	if f.lastKey == nil {
		// A low disk prunes often, and has no room for the removals.
		hasPruned := view.GetPrunedEnd() > f.prunedEnd+(max(1, f.stepCount)-1)*store.ForgetStepKeys/keysPerPrunedBlock &&
			r.store.GetSpace().GetLevel() < store.SpaceLow
		if !hasPruned && view.Purges.CollectedEnd == f.collectedEnd {
			return false
		}
		next = forgetter{prunedEnd: view.GetPrunedEnd(), collectedEnd: view.Purges.CollectedEnd}
	}
	var err error
	if next.lastKey, err = r.store.ForgetSuperseded(f.lastKey); err != nil {
		r.logger.Debug("cannot forget the names of superseded versions yet", "error", err)
		return false
	}
	next.stepCount++
	*f = next
	return f.lastKey != nil
}
