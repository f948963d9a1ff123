package keywatch

import (
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// A turn lasts turnDecodeFactor times as long as the decoding that has started it. It ends early if one event takes the consumer over 1/idleDecodeDivisor of that decoding.
const turnDecodeFactor, idleDecodeDivisor = 4, 2

// slotTurn lets a watcher that had to decode its pack again keep its slot, and so that pack, for the next events.
// With more such watchers than slots, each event would otherwise cost a decoding.
type slotTurn struct {
	end         time.Time
	idleTimeout time.Duration
	// release moves the element of keptSlot back to the slots when it fires, so that a stalled consumer retains no pack.
	release  *time.Timer
	keptSlot chan *store.LogPack
}

// start begins a turn after a decoding that began at decodeStart.
func (t *slotTurn) start(decodeStart time.Time) {
	decodeDuration := time.Since(decodeStart)
	t.end, t.idleTimeout = time.Now().Add(turnDecodeFactor*decodeDuration), decodeDuration/idleDecodeDivisor
}

// acquireSlot returns the element of slots that releaseSlot has kept, or else waits for one.
func (t *slotTurn) acquireSlot(slots chan *store.LogPack) *store.LogPack {
	if t.release != nil && t.release.Stop() {
		return <-t.keptSlot
	}
	t.end = time.Time{}
	return <-slots
}

// releaseSlot returns source to slots, at once unless needsSource and the turn continues.
func (t *slotTurn) releaseSlot(slots chan *store.LogPack, source *store.LogPack, needsSource bool) {
	if !needsSource || t.end.IsZero() || time.Now().After(t.end) {
		slots <- source
		return
	}
	kept := make(chan *store.LogPack, 1)
	kept <- source
	t.keptSlot, t.release = kept, time.AfterFunc(t.idleTimeout, func() { slots <- <-kept })
}
