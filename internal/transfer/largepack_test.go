package transfer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// writeLargeBlock commits four incompressible values of 1 MB, and returns their position.
func (s *testServer) writeLargeBlock() uint64 {
	position := s.store.View().End
	write, random := &store.Write{Author: "writer", Now: time.UnixMilli(2)}, rand.NewChaCha8([32]byte{byte(position)})
	for index := range 4 {
		value := make([]byte, 1_000_000)
		_, _ = random.Read(value)
		write.Operations = append(write.Operations, store.Operation{Key: fmt.Append(nil, index), Value: value})
	}
	requireNoError(s.t, s.store.Write(write))
	requireNoError(s.t, s.store.Sync())
	return position
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// testTransfer sends one pack from a Sender to a Receiver.
type testTransfer struct {
	sender        *Sender
	receiver      *Receiver
	receivedBytes int
	received      *pack.Pack
}

func (x *testTransfer) sendUntil(t *testing.T, byteCount int) {
	for x.receivedBytes < byteCount && x.sender.IsSending() {
		requireNoError(t, x.sender.ReadNextPart())
		for _, frame := range x.sender.TakeFragments(time.Time{}) {
			_, fragment, err := x.receiver.Decode(time.Time{}, frame)
			requireNoError(t, err)
			if fragment.Pack != nil {
				x.received, err = x.receiver.Resolve(fragment.Pack)
				requireNoError(t, err)
			}
			fragment.Release()
			x.receivedBytes += len(frame)
			requireNoError(t, x.sender.HandleCredit(time.Time{}, &wire.Credit{ByteCount: uint64(len(frame))}))
		}
	}
}

func TestLargeBlocksOfAllConnectionsShareOneBudget(t *testing.T) {
	const connectionCount, maxHeldBytes = 10, 32 << 20
	source := newTestServer(t)
	tablet := NewServer(Config{Store: source.store, FS: vfs.NewMem(), SegmentDirectory: "segments", Logger: source.config.Logger})
	defer tablet.Close()
	partials, err := OpenPartialSet(vfs.Default, t.TempDir())
	requireNoError(t, err)
	for range connectionCount {
		source.writeLargeBlock()
	}
	requireNoError(t, source.store.Checkpoint())
	initialHeap := measureLiveHeap()
	transfers := make([]*testTransfer, connectionCount)
	for index := range transfers {
		name, position := fmt.Sprint("tablet-", index), uint64(index+1)
		x := &testTransfer{sender: tablet.NewSender(nil, name, false)}
		x.receiver = x.sender.NewReceiver(partials, new(pack.DictionarySet), name)
		x.sender.fetch = servedFetch{request: &wire.Fetch{}, packer: packer{server: tablet, pending: []store.Range{{First: position, End: position + 1}}}}
		requireNoError(t, x.sender.startPack(time.Time{}, nil))
		x.sendUntil(t, 3_500_000)
		transfers[index] = x
	}
	if heldBytes := measureLiveHeap() - initialHeap; heldBytes > maxHeldBytes {
		t.Errorf("%d stalled transfers hold %d bytes, expected at most %d", connectionCount, heldBytes, maxHeldBytes)
	}
	// The transfers without a reservation finish while the first ones are still stalled.
	for index := connectionCount - 1; index >= 0; index-- {
		x := transfers[index]
		x.sendUntil(t, 2*block.MaxBytes)
		stored, err := source.store.ReadPack(uint64(index+1), store.DecodePayload)
		if requireNoError(t, err); x.received == nil || !bytes.Equal(x.received.Payload, stored.Payload) {
			t.Fatalf("transfer %d did not deliver its stored payload", index)
		}
	}
	for index, budget := range []*byteBudget{tablet.budgets.sending, tablet.budgets.assembling, tablet.budgets.reading, tablet.budgets.decoding} {
		if budget.tryReserve(budget.capacity) == nil {
			t.Errorf("budget %d has a reservation after all transfers have ended", index)
		}
	}
}
