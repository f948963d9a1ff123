package syncer

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

// openFillableRelay returns a relay whose writes fail while isFull is set.
func openFillableRelay(t *testing.T) (relay *testNode, isFull *atomic.Bool) {
	relay = newTestNetwork(t).addNode("relay", true)
	relay.close()
	isFull = new(atomic.Bool)
	relay.fs = errorfs.Wrap(relay.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpFileWrite) {
			return syscall.ENOSPC
		}
		return nil
	}))
	relay.open()
	return relay, isFull
}

func TestFullDiskPostponesForksAndKeepsItsConnections(t *testing.T) {
	t.Parallel()
	relay, isFull := openFillableRelay(t)
	relay.write("key", 3)
	requireNoError(t, relay.store.Sync())
	written, end := relay.readLink(3), relay.addEnd(Peer{Name: "tablet"})

	isFull.Store(true)
	end.receive(&wire.Hello{}, &wire.Forks{Dots: []block.Dot{{Writer: written.Dot.Writer, Sequence: 1}}})
	end.receive(&wire.Query{RequestID: 1, Predicate: wire.PredicateMerged, Refs: []block.Ref{written.Ref()}})
	end.step()
	isFull.Store(false)
	requireNoError(t, end.err)
	last, err := wire.Decode(end.sent[len(end.sent)-1])
	if answer, isAnswer := last.(*wire.Answer); err != nil || !isAnswer || !answer.IsRefused {
		t.Errorf("the last message is %+v with error %v, expected a refusal", last, err)
	}

	end.receive(&wire.Keepalive{})
	if !relay.store.View().Forks.IsAmbiguous(written.Dot) {
		t.Error("the fork is not saved after the disk has room")
	}
}

// A full disk may be able to prune only after a repair, and to save the forks only after it has pruned.
func TestUnsavedForksDoNotRefuseARepair(t *testing.T) {
	t.Parallel()
	relay, isFull := openFillableRelay(t)
	end := relay.addEnd(Peer{Name: "tablet"})
	end.receive(&wire.Hello{})
	isFull.Store(true)
	defer isFull.Store(false)
	end.receive(&wire.Forks{Dots: []block.Dot{{Writer: forkedWriter}}})
	for purpose, isAccepted := range map[transfer.Purpose]bool{transfer.PurposeRepair: true, transfer.PurposeFetch: false} {
		message := &Message{fragment: &transfer.Fragment{Purpose: purpose}}
		if isRefused, err := end.checkForks(message); isRefused || (err == nil) != isAccepted {
			t.Errorf("checkForks = %t, %v for purpose %v, expected acceptance: %t", isRefused, err, purpose, isAccepted)
		}
	}
}
