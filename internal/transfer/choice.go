package transfer

import (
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

	// From minCellularRoundTrip on, up to maxShortBacklogBlocks take about as long with edits as TCP's slow start does without.
	minCellularRoundTrip, maxShortBacklogBlocks = 10 * time.Millisecond, 4096
	// A longer backlog starts without edits, until its rate grows by less than minStartupGrowth from one sample to the next.
	// A sample takes a round trip, minStartupSampleTime and minStartupSampleBytes.
	minStartupGrowth, minStartupSampleTime, minStartupSampleBytes = 1.25, 50 * time.Millisecond, 2 * creditBytes
	// maxEditedLinkRate is the link rate, in bytes per second, above which edits are not tried.
	maxEditedLinkRate = 40e6 / 8
	// modelledByteCost and blockCost estimate the time of the slowest stage: decoding, or reading the bases.
	modelledByteCost, blockCost = 900 * time.Nanosecond, 100 * time.Microsecond
	// maxLiveCostPerSavedByte admits edited work orders, at 0.6 µs, and not values that are written anew, at 8 µs.
	maxLiveCostPerSavedByte = 2700 * time.Nanosecond
	// minJudgedCost, over a hundred writes, keeps the small first packs of a connection from deciding.
	minJudgedCost = 36 * time.Millisecond
	// A gainMeter averages over about gainMeterCost, and forgets after gainLifetime without a new pack.
	gainMeterCost, gainLifetime = 400 * time.Millisecond, time.Minute

	// A rate is measured in the second half of a period, when the window has adapted.
	minRatePeriod, ratePeriodRoundTrips = 2 * time.Second, 12
	// A period with edits is editedPeriodFactor times as long, since bases are read in large batches.
	editedPeriodFactor = 2
	// Edits that were slower are tried again after retryPeriods.
	retryPeriods = 20
	// minRateRatio is how much slower edits may be.
	minRateRatio = 0.9
	// smallGainHeadroom is by how much edits must be estimated to outrun a link if they save under half of its bytes.
	smallGainHeadroom = 2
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
	if 2*g.savedBytes < g.plainBytes {
		linkRate *= smallGainHeadroom
	}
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
	startup               startupSample
}

// ratePeriod is a time in which a backlog is sent with one encoding.
type ratePeriod struct {
	usesEdits           bool
	start, measuredFrom time.Time
	// measuredBytes are sent since measuredFrom.
	measuredBytes int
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
	c.period, c.startup = ratePeriod{}, startupSample{}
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

// backlogState is the input to the choice for the next pack of a backlog.
type backlogState struct {
	now       time.Time
	roundTrip time.Duration
	// ackedBytes is what the peer has consumed on this connection.
	ackedBytes, remainingCount uint64
	gain                       editGain
}

// startupSample follows the rate of a backlog's first packs. at is zero until the peer has consumed one.
type startupSample struct {
	isStarted  bool
	at         time.Time
	ackedBytes uint64
	lastRate   float64
}

// measureRate returns 0 while the rate is still growing.
func (s *startupSample) measureRate(state *backlogState) float64 {
	elapsed, size := state.now.Sub(s.at), state.ackedBytes-s.ackedBytes
	switch {
	case !s.isStarted:
		s.isStarted, s.ackedBytes = true, state.ackedBytes
	case s.at.IsZero() && size > 0:
		s.at, s.ackedBytes = state.now, state.ackedBytes
	case size >= minStartupSampleBytes && elapsed >= max(state.roundTrip, minStartupSampleTime):
		rate := float64(size) / elapsed.Seconds()
		if rate < minStartupGrowth*s.lastRate || rate > maxEditedLinkRate {
			return max(rate, s.lastRate)
		}
		s.at, s.ackedBytes, s.lastRate = state.now, state.ackedBytes, rate
	}
	return 0
}

// usesEdits decides for the next pack of a backlog.
func (c *encodingChoice) usesEdits(state *backlogState) bool {
	if c.plainRate == 0 {
		if !c.startup.isStarted && state.remainingCount <= maxShortBacklogBlocks && state.roundTrip >= minCellularRoundTrip {
			return state.gain.paysForLive()
		}
		if c.plainRate, c.period = c.startup.measureRate(state), (ratePeriod{}); c.plainRate == 0 {
			return false
		}
	}
	p, now, duration := &c.period, state.now, max(minRatePeriod, ratePeriodRoundTrips*state.roundTrip)
	halfPeriod := duration / 2
	if p.usesEdits {
		halfPeriod *= editedPeriodFactor
	}
	if p.measuredFrom.IsZero() && !p.start.IsZero() && now.Sub(p.start) >= halfPeriod {
		p.measuredFrom = now
	}
	if elapsed := now.Sub(p.measuredFrom); p.measuredBytes > 0 && elapsed >= halfPeriod {
		if rate := float64(p.measuredBytes) / elapsed.Seconds(); p.usesEdits {
			c.editedRate, c.editedMeasuredAt = rate, now
		} else {
			c.plainRate = rate
		}
		*p = ratePeriod{}
	}
	keepsUp := c.plainRate <= maxEditedLinkRate && state.gain.keepsUpWith(c.plainRate)
	if p.start.IsZero() || p.usesEdits && !keepsUp {
		isSlower := c.editedRate < minRateRatio*c.plainRate && now.Sub(c.editedMeasuredAt) < retryPeriods*duration
		*p = ratePeriod{start: now, usesEdits: keepsUp && !isSlower}
	}
	return p.usesEdits
}

func (c *encodingChoice) recordBacklogPack(plainBytes int) {
	if p := &c.period; !p.measuredFrom.IsZero() {
		p.measuredBytes += plainBytes
	}
}
