package syncer

import "time"

// uploadStallTimeout is how long a rebuild waits for an upload without a confirmation, which the damage may prevent.
const uploadStallTimeout = 2 * deliveryTimeout

// uploadStall measures the time since the last confirmation of a local write.
type uploadStall struct {
	confirmedEnd uint64
	observedAt   time.Time
	duration     time.Duration
}

// observe reports whether confirmedEnd has been unchanged for uploadStallTimeout. It is called only while a peer
// is connected, so an interval between two calls counts as at most a second.
func (u *uploadStall) observe(now time.Time, confirmedEnd uint64) (isStalled bool) {
	if u.duration += min(now.Sub(u.observedAt), time.Second); confirmedEnd != u.confirmedEnd {
		u.duration = 0
	}
	u.confirmedEnd, u.observedAt = confirmedEnd, now
	return u.duration >= uploadStallTimeout
}
