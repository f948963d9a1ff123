package syncer

import "sync/atomic"

// tickSignal wakes the goroutines that wait for the next Tick. It costs nothing while none waits.
type tickSignal struct{ next atomic.Pointer[chan struct{}] }

// NextTick returns a channel that is closed after the next Tick, which follows each change of the replica's status.
func (r *Replica) NextTick() <-chan struct{} {
	for {
		if next := r.ticked.next.Load(); next != nil {
			return *next
		}
		r.ticked.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (t *tickSignal) notify() {
	if next := t.next.Swap(nil); next != nil {
		close(*next)
	}
}
