package syncer

import (
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

// raiseEpochAfterRecount starts a new epoch if a migration has changed View.BlockCount. The marks of the
// earlier release would otherwise prove a rollback. After a failed write, the next start raises the epoch again.
func (r *Replica) raiseEpochAfterRecount(durable *readiness.Durable) {
	if value, err := r.store.GetSetting(store.RecountedSetting); value == nil || err != nil {
		return
	}
	durable.Epoch++
	if r.store.PutSettings(makeStateSetting(*durable, r.Timeline()), store.Setting{Name: store.RecountedSetting}) == nil {
		_ = r.store.Sync()
	}
}
