package syncer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

// captureLargePacks returns a session of a tablet whose budgets can wait, and its undelivered frames of two packs that each need over half of them.
func captureLargePacks(t *testing.T) (tabletEnd *testEnd, frames [][]byte) {
	network := newTestNetwork(t)
	sender, tablet := network.addNode("sender", false), network.addNode("tablet", false)
	tablet.server.Close()
	tablet.server = transfer.NewServer(transfer.Config{Store: tablet.store, FS: tablet.fs, SegmentDirectory: segmentDirectory, Logger: tablet.logger})
	random := rand.NewChaCha8([32]byte{})
	for range 2 {
		write := &store.Write{Author: "writer", Now: network.now}
		for index := range 4 {
			value := make([]byte, 1_047_000)
			_, _ = random.Read(value[:2000])
			write.Operations = append(write.Operations, store.Operation{Key: fmt.Append(nil, index), Value: value})
		}
		requireNoError(t, sender.store.Write(write))
	}
	senderEnd := network.connect(tablet, sender)
	senderEnd.holdsFrame = wire.IsPackFrame
	network.runUntil(time.Minute, "both packs are sent", func() bool { return senderEnd.countSent(&wire.CaughtUp{}) > 0 })
	return senderEnd.peer, slices.DeleteFunc(slices.Clone(senderEnd.sent), func(frame []byte) bool { return !wire.IsPackFrame(frame) })
}

// A compact payload has a reservation only if it happens to parse as a large stored one, so the test gives it that of another pack.
func TestPackThatAwaitsValuesHoldsNoMemoryOfLaterPacks(t *testing.T) {
	t.Parallel()
	f := newFleetWithoutBases(t, 1, 2)
	lacking := f.connect(f.tablets[0], f.relay).peer
	f.runUntil(time.Second, "a value request", func() bool { return lacking.deltas.unresolved != nil })
	end, frames := captureLargePacks(t)
	var first *Message
	for _, frame := range frames {
		m, err := end.Decode(f.now, frame)
		if requireNoError(t, err); first != nil {
			end.deltas.postponed = append(end.deltas.postponed, m)
		} else if m.fragment.Pack != nil {
			first, m.fragment.Pack = m, lacking.deltas.unresolved.fragment.Pack
			end.deltas.isAwaitingValues.Store(true)
		}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		end.suspendPack(f.now, first, pack.ErrMissingBase)
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Error("suspendPack waits for the reservation of its own message")
		first.releaseMemory()
		<-done
	}
	if postponed := end.deltas.postponed; len(postponed) == 0 || postponed[len(postponed)-1].fragment.Pack == nil || end.err != nil {
		t.Errorf("%d messages are postponed with the error %v, expected a decoded pack", len(postponed), end.err)
	}
}
