package syncer

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

func TestFullDiskPostponesForksAndKeepsItsConnections(t *testing.T) {
	relay := newTestNetwork(t).addNode("relay", true)
	relay.close()
	var isFull atomic.Bool
	relay.fs = errorfs.Wrap(relay.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpFileWrite) {
			return syscall.ENOSPC
		}
		return nil
	}))
	relay.open()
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
