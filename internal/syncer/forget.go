package syncer

import (
	"cmp"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// keysPerPrunedBlock bounds the work of forgetting: a scan of all keys follows the pruning of one block per so many keys.
	keysPerPrunedBlock = 4
	// maxForgetInterval applies after any pruning, since one block may supersede thousands of versions, and a low disk prunes too often to count blocks.
	maxForgetInterval = time.Hour

	// forgetterSetting keeps a start from repeating the scan, which takes as long as several catch-ups.
	forgetterSetting = "forgetter"
)

// forgetter removes the void markers of purges and the older names of each key. It belongs to the caller of Maintain.
type forgetter struct {
	// The last scan began at startedAt, when the log was pruned up to prunedEnd and its markers were collected up to collectedEnd.
	startedAt               time.Time
	prunedEnd, collectedEnd uint64
	// stepCount counts its steps. It has passed the keys up to lastKey, which is nil once it has ended.
	stepCount uint64
	lastKey   []byte
	isLoaded  bool
}

// loadForgetter ignores a setting that it cannot use, which costs one scan.
func (r *Replica) loadForgetter() forgetter {
	saved, _ := r.store.GetSetting(forgetterSetting)
	reader := codec.NewReader(saved)
	timeline, f := reader.Uint(), forgetter{prunedEnd: reader.Uint(), collectedEnd: reader.Uint(), stepCount: reader.Uint(), isLoaded: true}
	if f.lastKey = append([]byte(nil), reader.Rest()...); reader.Err() != nil || f.prunedEnd > r.store.View().GetPrunedEnd() {
		return forgetter{isLoaded: true}
	}
	// A rebuild restores the markers from the log.
	if timeline != r.Timeline() {
		f.collectedEnd = 0
	}
	return f
}

func (r *Replica) saveForgetter() error {
	f := &r.forgetter
	encoded := append(codec.AppendUints(nil, r.Timeline(), f.prunedEnd, f.collectedEnd, f.stepCount), f.lastKey...)
	return r.store.PutSettings(store.Setting{Name: forgetterSetting, Value: encoded})
}

// forgetSuperseded does one step of a scan, if one is due, and reports whether there is more.
func (r *Replica) forgetSuperseded(now time.Time) (more bool) {
	f, view := &r.forgetter, r.store.View()
	if r.State() != StateReady || r.store.HasDamagedIndex() {
		return false
	}
	// A full step takes seconds, for which the merge of layers would wait. A start usually precedes a catch-up.
	if r.layerClient.GetStatus().IsActive || r.store.IsMaintenancePostponed() || view.BlockCount > store.ForgetStepKeys && now.Sub(r.startedAt).Abs() < download.SenderReturnTimeout {
		return false
	}
	if !f.isLoaded {
		*f = r.loadForgetter()
	}
	next := *f
	if f.lastKey == nil {
		level := r.store.GetSpace().GetLevel()
		isOverdue := view.GetPrunedEnd() > f.prunedEnd && now.Sub(cmp.Or(f.startedAt, r.startedAt)).Abs() >= maxForgetInterval && level < store.SpaceExhausted
		hasPruned := view.GetPrunedEnd() > f.prunedEnd+(max(1, f.stepCount)-1)*store.ForgetStepKeys/keysPerPrunedBlock && level < store.SpaceLow
		if !isOverdue && (!hasPruned && view.Purges.CollectedEnd == f.collectedEnd || r.isRepairRecent(now)) {
			return false
		}
		next = forgetter{startedAt: now, prunedEnd: view.GetPrunedEnd(), collectedEnd: view.Purges.CollectedEnd, isLoaded: true}
	}
	// The removals of the last step need a compaction first.
	if f.lastKey != nil && r.store.GetSpace().GetLevel() >= store.SpaceExhausted {
		return false
	}
	var err error
	if next.lastKey, err = r.store.ForgetSuperseded(f.lastKey); err != nil {
		r.logger.Debug("cannot forget the names of superseded versions yet", "error", err)
		return false
	}
	next.stepCount++
	// A scan of one step costs less to repeat than to record.
	if *f = next; f.stepCount > 1 {
		if err := r.saveForgetter(); err != nil {
			r.logger.Debug("cannot save the progress of forgetting names", "error", err)
		}
	}
	return f.lastKey != nil
}

// isRepairRecent reports whether a neighbour may still need an old name that a repair has brought. It would otherwise send that version back.
func (r *Replica) isRepairRecent(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now.Sub(r.verifier.repairedAt).Abs() < backoff.ConvergenceTime
}
