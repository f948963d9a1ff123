package download

import (
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// The last pass of a download needs replies from its sender while no block merges. A relay pauses its fetches for those only up to a
// limit, and then tries again with a longer one. So a slow or silent sender delays its own state, and not the writes of other peers.
var pausePolicy = backoff.Policy{Min: backoff.ConvergenceTime / 20, Max: backoff.ConvergenceTime}

// pauseBackoff belongs to one download.
type pauseBackoff struct {
	// exceededLimit is the limit of the last pause that has timed out, or 0. The next pause starts at retryAt or later.
	exceededLimit time.Duration
	retryAt       time.Time
	// openedAt is when the current pass has sent its first request.
	openedAt time.Time
}

// startPause makes a complete download exclusive, once the carried blocks have arrived and the fetches have run since the last pause.
func (c *Client) startPause(now time.Time) {
	if !c.host.AwaitCarriedBlocks(now) && !now.Before(c.pauses.retryAt) {
		c.needsPause, c.isExclusive = false, true
	}
}

// limitPause lets the fetches go on if the sender is late. The pass continues, and FinishWork then asks for another pause.
func (c *Client) limitPause(now time.Time) {
	p := &c.pauses
	if limit := pausePolicy.GetNextDelay(p.exceededLimit); c.isExclusive && c.host.PrefersBlocks() && now.Sub(p.openedAt) > limit {
		c.isExclusive, p.exceededLimit, p.retryAt = false, limit, now.Add(min(limit, backoff.MaxConvergenceDelay))
	}
}
