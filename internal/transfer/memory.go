package transfer

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/norvane/dagkv/internal/pack"
)

// The queues of a connection limit its ordinary packs. A large pack, which is a single block, needs a reservation in the node's budgets.
const (
	// maxUnreservedBytes is the size above which a pack is large. A connection without a reservation holds at most this much of one.
	maxUnreservedBytes = 2 * pack.TargetBytes
	// The capacity of each of the four budgets.
	tabletBudgetBytes = 8 << 20
	relayBudgetBytes  = 128 << 20
)

// memoryBudgets limit the memory of the large packs of all connections.
type memoryBudgets struct {
	// sending and assembling cover the payloads that wait for a link. No call waits for them, so a slow peer delays no other:
	// a sender without a reservation reads its pack once per part, and a receiver writes the parts to the PartialSet.
	sending, assembling *byteBudget
	// reading and decoding are held only while the node itself works on a pack, so calls can wait for them.
	reading, decoding *byteBudget
}

func newMemoryBudgets(config *Config) memoryBudgets {
	capacity := tabletBudgetBytes
	if config.IsRelay {
		capacity = relayBudgetBytes
	}
	newBudget := func() *byteBudget {
		return &byteBudget{semaphore.NewWeighted(int64(capacity)), capacity, config.Synchronous}
	}
	return memoryBudgets{newBudget(), newBudget(), newBudget(), newBudget()}
}

type byteBudget struct {
	available *semaphore.Weighted
	capacity  int
	// isSynchronous makes reserve return without a reservation, since no other goroutine would release one.
	isSynchronous bool
}

// reservation is a share of a byteBudget, or nil.
type reservation func()

// release is idempotent, and does nothing on nil.
func (r reservation) release() {
	if r != nil {
		r()
	}
}

// tryReserve returns nil if size is not available.
func (b *byteBudget) tryReserve(size int) reservation {
	if !b.available.TryAcquire(int64(size)) {
		return nil
	}
	return b.makeReservation(size)
}

// reserve waits for size, or for the whole capacity if that is less.
func (b *byteBudget) reserve(size int) reservation {
	if b.isSynchronous {
		return nil
	}
	size = min(size, b.capacity)
	_ = b.available.Acquire(context.Background(), int64(size)) // The context never ends.
	return b.makeReservation(size)
}

func (b *byteBudget) makeReservation(size int) reservation {
	return sync.OnceFunc(func() { b.available.Release(int64(size)) })
}
