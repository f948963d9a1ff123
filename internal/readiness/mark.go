// Package readiness decides when a replica may serve data, and keeps what a node knows of other devices.
//
// Table is the bounded device table, and its RowSet records which tablets may hold what a device has shown. Remover removes
// those entries again, Machine is the readiness state machine, and Backlog bounds what counts as current. They take the time
// as an argument, do no I/O, and are not safe for concurrent use.
package readiness

import "cmp"

// State says whether a replica may serve data.
type State uint8

// An empty disk is joining, and a restored or rolled-back one is recovering.
const (
	StateJoining State = iota
	StateRecovering
	StateReady
)

func (s State) String() string { return [...]string{"joining", "recovering", "ready"}[s] }

// Mark is the high-water mark of a device: the furthest position that it has announced while ready.
// Marks merge by maximum. The zero Mark means that the device is not known to have served data.
type Mark struct {
	// Epoch increases each time the device becomes ready, so that a recovery supersedes a higher MergedCount.
	Epoch       uint64
	MergedCount uint64
	// ReplicatedCount is MergedCount without the blocks whose only copy was on the device.
	ReplicatedCount uint64
	// RunID identifies the process that announced the mark.
	RunID uint64
}

// IsZero reports whether m is the mark of no device. A ready device has merged at least the genesis block.
func (m Mark) IsZero() bool { return m.MergedCount == 0 }

func (m Mark) comparePosition(other Mark) int {
	return cmp.Or(cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.MergedCount, other.MergedCount))
}

func (m Mark) exceeds(other Mark) bool {
	return cmp.Or(m.comparePosition(other), cmp.Compare(m.ReplicatedCount, other.ReplicatedCount)) > 0
}

// ProvesRollback reports whether m comes from another run than start, and is ahead of it.
// start has a device's current Epoch and RunID, and its MergedCount at the start of that run.
func (m Mark) ProvesRollback(start Mark) bool {
	return m.RunID != start.RunID && m.comparePosition(start) > 0
}
