package sim

import (
	"container/heap"
	"time"
)

// epoch is the wall time at which every simulation starts.
var epoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

type event struct {
	at time.Duration
	// sequence keeps events of one instant in the order of their creation.
	sequence uint64
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	(*q)[len(*q)-1] = event{}
	*q = (*q)[:len(*q)-1]
	return last
}

// clock is the simulated time and the events that wait for it.
type clock struct {
	now      time.Duration
	events   eventQueue
	sequence uint64
}

func (c *clock) schedule(delay time.Duration, run func()) {
	c.sequence++
	heap.Push(&c.events, event{c.now + max(delay, 0), c.sequence, run})
}

// runNext runs the next event if it is due by deadline. Otherwise it moves to deadline and returns false.
func (c *clock) runNext(deadline time.Duration) bool {
	if len(c.events) == 0 || c.events[0].at > deadline {
		c.now = deadline
		return false
	}
	next := heap.Pop(&c.events).(event)
	c.now = next.at
	next.run()
	return true
}

func (c *clock) getTime() time.Time { return epoch.Add(c.now) }
