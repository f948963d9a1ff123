// Package backoff spaces the retries of an operation that keeps failing. It takes the time as an
// argument, adds no jitter, and is not safe for concurrent use.
package backoff

import "time"

const (
	// ConvergenceTime is the time within which replicas converge once all blocks are reachable and writes have stopped.
	ConvergenceTime = time.Minute
	// MaxConvergenceDelay is the highest Policy.Max of a retry that convergence depends on.
	MaxConvergenceDelay = ConvergenceTime / 4
)

// Policy is the range of a delay that doubles with each consecutive failure.
type Policy struct {
	Min, Max time.Duration
}

// GetNextDelay returns the delay that follows previous, which is 0 before the first failure.
func (p Policy) GetNextDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, p.Min), p.Max)
}

// Backoff is the retry state of one operation. The zero value has no failure, and is due.
type Backoff struct {
	delay    time.Duration
	deadline time.Time
}

// RecordFailure doubles the delay within policy, and makes the next attempt due that long after now.
func (b *Backoff) RecordFailure(now time.Time, policy Policy) {
	b.delay = policy.GetNextDelay(b.delay)
	b.deadline = now.Add(b.delay)
}

// Reset forgets the failures. Call it after a success, and when the cause of the failures has ended.
func (b *Backoff) Reset() { *b = Backoff{} }

// IsDue reports whether the next attempt may start at now.
func (b *Backoff) IsDue(now time.Time) bool { return !now.Before(b.deadline) }

// HasFailed reports whether a failure was recorded since the last Reset.
func (b *Backoff) HasFailed() bool { return b.delay > 0 }

// GetDeadline returns the time from which the next attempt is due. It is zero without a failure.
func (b *Backoff) GetDeadline() time.Time { return b.deadline }
