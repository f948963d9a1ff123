package snapshot

import (
	"time"

	"github.com/norvane/dagkv/internal/codec"
)

const (
	// maxCompactLinkRate is the link rate, in bytes per second, above which a tablet decodes compact chunks more slowly than plain ones arrive.
	maxCompactLinkRate = 50e6 / 8
	// A rate is measured in the second half of a period, when the send window has adapted.
	minRatePeriod, ratePeriodRoundTrips = time.Second, 10
	// minCompactRateRatio is how much slower than plain chunks compact ones may be.
	minCompactRateRatio = 0.95
	// maxPlainPeriods limits the wait before compact chunks are tried again.
	maxPlainPeriods = 64
)

// EncodingChoice decides whether one connection gets compact chunks, which save bytes and cost CPU time at both ends.
// It starts with plain ones, and uses compact ones while they deliver no fewer versions per second. The zero value is ready to use.
type EncodingChoice struct {
	isCompact bool
	// The current period began at start. From measuredFrom on, the peer has consumed the bytes after firstConsumed.
	start, measuredFrom time.Time
	firstConsumed       uint64
	// chunkBytes and versionCount describe the chunks of the period.
	chunkBytes, versionCount int
	// plainRate is the versions per second of the last plain period.
	plainRate float64
	// remainingPeriods stay plain. That count starts at penalty, which grows with each slower compact period in a row.
	remainingPeriods, penalty int
}

// IsCompact decides for the next chunk. consumedBytes is the total that the peer has reported on this connection.
func (c *EncodingChoice) IsCompact(now time.Time, roundTrip time.Duration, consumedBytes uint64) bool {
	halfPeriod := max(minRatePeriod, ratePeriodRoundTrips*roundTrip) / 2
	if c.isCompact {
		halfPeriod *= 4 // Few of these larger chunks would give a noisy rate.
	}
	switch {
	case c.start.IsZero():
		c.start, c.measuredFrom, c.chunkBytes, c.versionCount = now, time.Time{}, 0, 0
	case c.measuredFrom.IsZero() && now.Sub(c.start) >= halfPeriod:
		c.measuredFrom, c.firstConsumed = now, consumedBytes
	case !c.measuredFrom.IsZero() && now.Sub(c.measuredFrom) >= halfPeriod && c.chunkBytes > 0:
		c.finishPeriod(float64(consumedBytes-c.firstConsumed) / now.Sub(c.measuredFrom).Seconds())
		c.start, c.measuredFrom, c.chunkBytes, c.versionCount = now, time.Time{}, 0, 0
	}
	return c.isCompact
}

func (c *EncodingChoice) finishPeriod(linkRate float64) {
	switch rate := linkRate * float64(c.versionCount) / float64(c.chunkBytes); {
	case !c.isCompact:
		c.plainRate, c.remainingPeriods = rate, max(c.remainingPeriods-1, 0)
	case rate < minCompactRateRatio*c.plainRate:
		c.penalty = min(max(4*c.penalty, 1), maxPlainPeriods)
		c.remainingPeriods = c.penalty
	default:
		c.penalty = 0
	}
	c.isCompact = c.remainingPeriods == 0 && linkRate <= maxCompactLinkRate
}

// RestartPeriod discards a measurement during which something else than the link or the encoding has limited the rate.
func (c *EncodingChoice) RestartPeriod() { c.start = time.Time{} }

// RecordChunk takes each result of Producer.Next.
func (c *EncodingChoice) RecordChunk(encoded []byte) {
	reader := codec.NewReader(encoded)
	if _, kind := reader.Uint(), reader.Uint(); kind == kindContext || kind == kindNeedsFilter {
		c.RestartPeriod()
	} else {
		c.chunkBytes, c.versionCount = c.chunkBytes+len(encoded), c.versionCount+int(reader.Uint())
	}
}
