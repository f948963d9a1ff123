package transfer

import (
	"math"
	"time"
)

// Edits save bytes and cost CPU time at both ends. Live traffic always uses them. A backlog uses them
// while that is not slower, which depends on the link, the data and the receiver. See journal/delta-encoding.md.
const (
	// Up to liveBlocksPerSecond, and maxLiveBurstBlocks at once, are live traffic.
	liveBlocksPerSecond = 1000
	maxLiveBurstBlocks  = 1024

	// Until it is measured, a link with a round trip below minCellularRoundTrip is taken to be fast, and another to have assumedLinkRate.
	minCellularRoundTrip = 10 * time.Millisecond
	assumedLinkRate      = 20e6 / 8
	// maxEditedLinkRate is the link rate, in bytes per second, above which edits are not tried.
	maxEditedLinkRate = 80e6 / 8
	// itemCost and blockCost estimate the time of the slowest stage: decoding, or reading the bases.
	itemCost, blockCost = 350 * time.Nanosecond, 30 * time.Microsecond

	// A rate is measured in the second half of a period, when the window has adapted.
	minRatePeriod, ratePeriodRoundTrips = 2 * time.Second, 12
	// A period without edits is tried if minProbedPeriods remain, so that it costs little time and few bytes.
	minProbedPeriods = 10
	// minRateRatio is how much slower edits may be.
	minRateRatio = 0.9
)

// encodingChoice decides whether the packs of one connection use edits. Rates and sizes are those of the packs without edits.
type encodingChoice struct {
	// liveBlockDebt drains at liveBlocksPerSecond from debtUpdatedAt on.
	liveBlockDebt float64
	debtUpdatedAt time.Time

	// plainRate and editedRate are in bytes per second, or 0 until they are measured.
	plainRate, editedRate float64
	period                ratePeriod
}

// ratePeriod is a time in which a backlog is sent with one encoding.
type ratePeriod struct {
	usesEdits           bool
	start, measuredFrom time.Time
	// measuredBytes and measuredBlocks are sent since measuredFrom.
	measuredBytes, measuredBlocks int
	// triedBytes would take triedCost with edits.
	triedBytes int
	triedCost  time.Duration
}

// isLive reports whether pendingCount blocks fit the budget of live traffic.
func (c *encodingChoice) isLive(now time.Time, pendingCount uint64) bool {
	c.liveBlockDebt = max(0, c.liveBlockDebt-liveBlocksPerSecond*max(0, now.Sub(c.debtUpdatedAt).Seconds()))
	c.debtUpdatedAt = now
	return c.liveBlockDebt+float64(pendingCount) <= maxLiveBurstBlocks
}

func (c *encodingChoice) recordLivePack(blockCount int) {
	c.liveBlockDebt += float64(blockCount)
	c.period = ratePeriod{}
}

// usesEdits decides for the next pack of a backlog of remainingCount blocks.
func (c *encodingChoice) usesEdits(now time.Time, roundTrip time.Duration, remainingCount uint64) bool {
	p, duration := &c.period, max(minRatePeriod, ratePeriodRoundTrips*roundTrip)
	if p.measuredFrom.IsZero() && !p.start.IsZero() && now.Sub(p.start) >= duration/2 {
		p.measuredFrom = now
	}
	isProbing := false
	if elapsed := now.Sub(p.measuredFrom); p.measuredBytes > 0 && elapsed >= duration/2 {
		if rate := float64(p.measuredBytes) / elapsed.Seconds(); p.usesEdits {
			c.editedRate, isProbing = rate, c.plainRate == 0 && float64(remainingCount)/float64(p.measuredBlocks)*elapsed.Seconds() > minProbedPeriods*duration.Seconds()
		} else {
			c.plainRate = rate
		}
		*p = ratePeriod{}
	}
	linkRate := c.estimateLinkRate(roundTrip)
	switch {
	case p.start.IsZero():
		isSlower := c.editedRate > 0 && c.editedRate < minRateRatio*c.plainRate
		*p = ratePeriod{start: now, usesEdits: !isProbing && !isSlower && linkRate <= maxEditedLinkRate}
	case p.usesEdits && float64(p.triedBytes) < minRateRatio*linkRate*p.triedCost.Seconds():
		*p = ratePeriod{start: now}
	}
	return p.usesEdits
}

func (c *encodingChoice) estimateLinkRate(roundTrip time.Duration) float64 {
	switch {
	case c.plainRate > 0:
		return c.plainRate
	case roundTrip < minCellularRoundTrip:
		return math.Inf(1)
	default:
		return assumedLinkRate
	}
}

// recordBacklogPack counts a pack of plainSize bytes. itemBytes is that of its compact form, or 0 if it was sent without edits.
func (c *encodingChoice) recordBacklogPack(blockCount, plainSize, itemBytes int) {
	p := &c.period
	if !p.measuredFrom.IsZero() {
		p.measuredBytes, p.measuredBlocks = p.measuredBytes+plainSize, p.measuredBlocks+blockCount
	}
	// A pack that has no compact form has cost the search for its edits.
	p.triedCost += max(time.Duration(itemBytes)*itemCost, time.Duration(blockCount)*blockCost)
	if itemBytes > 0 {
		p.triedBytes += plainSize
	}
}
