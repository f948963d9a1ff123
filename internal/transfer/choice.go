package transfer

import (
	"math"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/pack"
)

// Edits save bytes and cost CPU time at both ends. Live traffic uses them if they save enough for that time. A backlog uses
// them while that is not slower, which depends on the link, the data and the receiver. See journal/delta-encoding.md.
const (
	// Up to liveBlocksPerSecond, and maxLiveBurstBlocks at once, are live traffic.
	liveBlocksPerSecond = 600
	maxLiveBurstBlocks  = 1024
	// burstHoldTime keeps the small packs between those of a burst from counting as live.
	burstHoldTime = 3 * time.Second

	// Until it is measured, a link with a round trip below minCellularRoundTrip is taken to be fast, and another to have assumedLinkRate.
	minCellularRoundTrip = 10 * time.Millisecond
	assumedLinkRate      = 20e6 / 8
	// maxEditedLinkRate is the link rate, in bytes per second, above which edits are not tried.
	maxEditedLinkRate = 80e6 / 8
	// modelledByteCost and blockCost estimate the time of the slowest stage: decoding, or reading the bases.
	modelledByteCost, blockCost = 500 * time.Nanosecond, 50 * time.Microsecond
	// maxLiveCostPerSavedByte admits edited work orders, at 0.3 µs, and not values that are written anew, at 4 µs.
	maxLiveCostPerSavedByte = 1500 * time.Nanosecond
	// minJudgedCost, over a hundred writes, keeps the small first packs of a connection from deciding.
	minJudgedCost = 20 * time.Millisecond
	// A gainMeter averages over about gainMeterCost, and forgets after gainLifetime without a new pack.
	gainMeterCost, gainLifetime = 200 * time.Millisecond, time.Minute

	// A rate is measured in the second half of a period, when the window has adapted.
	minRatePeriod, ratePeriodRoundTrips = 2 * time.Second, 12
	// A period with edits is editedPeriodFactor times as long, since bases are read in large batches.
	editedPeriodFactor = 2
	// Edits that were slower are tried again after retryPeriods.
	retryPeriods = 20
	// A period without edits is tried if minProbedPeriods remain, so that it costs little time and few bytes.
	// minSlowProbedPeriods applies if edits are slower than the assumed link would be without them.
	minProbedPeriods, minSlowProbedPeriods = 10, 4
	// minRateRatio is how much slower edits may be.
	minRateRatio = 0.9
	// untriedHeadroom is by how much edits must be estimated to outrun a measured link before they are first tried on it.
	untriedHeadroom = 2
)

// editGain is what edits have achieved on some packs of plainBytes. It is zero, and passes every test, if that is unknown.
type editGain struct {
	plainBytes, savedBytes float64
	cost                   time.Duration
}

func (g editGain) paysForLive() bool {
	return g.cost < minJudgedCost || g.cost.Seconds() <= g.savedBytes*maxLiveCostPerSavedByte.Seconds()
}

func (g editGain) keepsUpWith(linkRate float64) bool {
	return g.cost < minJudgedCost || g.plainBytes >= minRateRatio*linkRate*g.cost.Seconds()
}

// gainMeter spares the senders of a node a trial of their own. It is safe for concurrent use.
type gainMeter struct {
	mutex      sync.Mutex
	gain       editGain
	measuredAt time.Time
}

func (m *gainMeter) getGain(now time.Time) editGain {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.measuredAt).Abs() > gainLifetime {
		m.gain = editGain{}
	}
	return m.gain
}

// recordPack takes a pack whose edits were computed. compact is nil if it has no smaller form.
func (m *gainMeter) recordPack(now time.Time, p *pack.Pack, compact *pack.Compact) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	gain, cost := &m.gain, time.Duration(p.Len())*blockCost
	if gain.cost > gainMeterCost {
		*gain = editGain{gain.plainBytes / 2, gain.savedBytes / 2, gain.cost / 2}
	}
	if compact != nil {
		gain.plainBytes += float64(countPlainBytes(p))
		gain.savedBytes += float64(countPlainBytes(p) - len(compact.Payload))
		cost = max(cost, time.Duration(compact.ModelledBytes)*modelledByteCost)
	}
	gain.cost, m.measuredAt = gain.cost+cost, now
}

func countPlainBytes(p *pack.Pack) int { return len(p.Payload) + len(p.Links) }

// encodingChoice decides whether the packs of one connection use edits. Rates and sizes are those of the packs without edits.
type encodingChoice struct {
	liveBlocks leakyBucket
	// lastBurst is when the pending blocks last exceeded the budget of live traffic.
	lastBurst time.Time

	// plainRate and editedRate are in bytes per second, or 0 until they are measured.
	plainRate, editedRate float64
	editedMeasuredAt      time.Time
	period                ratePeriod
}

// ratePeriod is a time in which a backlog is sent with one encoding.
type ratePeriod struct {
	usesEdits           bool
	start, measuredFrom time.Time
	// measuredBytes and measuredBlocks are sent since measuredFrom.
	measuredBytes, measuredBlocks int
}

// isLive reports whether pendingCount blocks fit the budget of live traffic.
func (c *encodingChoice) isLive(now time.Time, pendingCount uint64) bool {
	if c.liveBlocks.getLevel(now, liveBlocksPerSecond)+float64(pendingCount) > maxLiveBurstBlocks {
		c.lastBurst = now
	}
	return now.Sub(c.lastBurst).Abs() >= burstHoldTime
}

func (c *encodingChoice) recordLivePack(blockCount int) {
	c.liveBlocks.level += float64(blockCount)
	c.period = ratePeriod{}
}

// startPlainPeriod overrides usesEdits.
func (c *encodingChoice) startPlainPeriod(now time.Time) {
	if c.period.usesEdits {
		c.period = ratePeriod{start: now}
	}
}

// restartPeriod leaves the start of a catch-up out of the rate.
func (c *encodingChoice) restartPeriod(now time.Time) {
	c.period = ratePeriod{start: now, usesEdits: c.period.usesEdits}
}

// usesEdits decides for the next pack of a backlog of remainingCount blocks.
func (c *encodingChoice) usesEdits(now time.Time, roundTrip time.Duration, remainingCount uint64, gain editGain) bool {
	p, duration := &c.period, max(minRatePeriod, ratePeriodRoundTrips*roundTrip)
	halfPeriod := duration / 2
	if p.usesEdits {
		halfPeriod *= editedPeriodFactor
	}
	if p.measuredFrom.IsZero() && !p.start.IsZero() && now.Sub(p.start) >= halfPeriod {
		p.measuredFrom = now
	}
	isProbing := false
	if elapsed := now.Sub(p.measuredFrom); p.measuredBytes > 0 && elapsed >= halfPeriod {
		if rate := float64(p.measuredBytes) / elapsed.Seconds(); p.usesEdits {
			remainingPeriods := float64(remainingCount) / float64(p.measuredBlocks) * elapsed.Seconds() / duration.Seconds()
			isWorthProbing := remainingPeriods > minProbedPeriods || remainingPeriods > minSlowProbedPeriods && rate < minRateRatio*assumedLinkRate
			c.editedRate, c.editedMeasuredAt, isProbing = rate, now, c.plainRate == 0 && isWorthProbing
		} else {
			c.plainRate = rate
		}
		*p = ratePeriod{}
	}
	linkRate := c.getRequiredRate(roundTrip)
	switch {
	case p.start.IsZero():
		isSlower := c.editedRate < minRateRatio*c.plainRate && now.Sub(c.editedMeasuredAt) < retryPeriods*duration
		*p = ratePeriod{start: now, usesEdits: !isProbing && !isSlower && linkRate <= maxEditedLinkRate && gain.keepsUpWith(linkRate)}
	case p.usesEdits && !gain.keepsUpWith(linkRate):
		*p = ratePeriod{start: now}
	}
	return p.usesEdits
}

// getRequiredRate returns the rate that edits must be estimated to keep up with.
func (c *encodingChoice) getRequiredRate(roundTrip time.Duration) float64 {
	switch {
	case c.plainRate > 0 && c.editedRate == 0:
		return untriedHeadroom * c.plainRate
	case c.plainRate > 0:
		return c.plainRate
	case roundTrip < minCellularRoundTrip:
		return math.Inf(1)
	default:
		return assumedLinkRate
	}
}

func (c *encodingChoice) recordBacklogPack(blockCount, plainBytes int) {
	if p := &c.period; !p.measuredFrom.IsZero() {
		p.measuredBytes, p.measuredBlocks = p.measuredBytes+plainBytes, p.measuredBlocks+blockCount
	}
}
