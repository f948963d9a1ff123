package keywatch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

func TestTurnKeepsASlotOnlyForAConsumerThatReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const decodeDuration = 20 * time.Millisecond
		slots, source := make(chan *store.LogPack, 1), new(store.LogPack)
		slots <- nil
		// countKeptEvents returns the number of events, each of which takes eventDuration, after which the slot is still kept.
		countKeptEvents := func(eventDuration time.Duration) (eventCount int) {
			var turn slotTurn
			turn.acquireSlot(slots)
			for turn.start(time.Now().Add(-decodeDuration)); ; eventCount++ {
				turn.releaseSlot(slots, source, true)
				time.Sleep(eventDuration)
				if synctest.Wait(); len(slots) == 1 {
					return eventCount
				}
				if turn.acquireSlot(slots) != source {
					t.Fatal("the kept slot has another pack")
				}
			}
		}
		for eventDuration, expected := range map[time.Duration]int{3 * time.Millisecond: 27, 11 * time.Millisecond: 0} {
			if eventCount := countKeptEvents(eventDuration); eventCount != expected {
				t.Errorf("the turn has lasted %d events of %s, expected %d", eventCount, eventDuration, expected)
			}
		}
	})
}
