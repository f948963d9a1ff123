// Package selection has the one rule by which a receiver leaves a sender for another peer with the same data:
// it moves to the peer with which the rest of the transfer is expected to take under half the time.
// It takes the time as an argument, does no I/O, and is not safe for concurrent use.
//
// A peer's rate can only be measured by receiving from it. One without a recent measurement is assumed to have
// assumedRate, so a slow transfer tries it, and returns if it was wrong.
package selection

import (
	"iter"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// UnknownBytes is the Sender.RemainingBytes of a transfer without an estimate.
const UnknownBytes = 1e15

const (
	// minSpeedup keeps a transfer from alternating between senders that the receiver's own link limits.
	minSpeedup = 2
	// assumedRate, in bytes per second, lets a transfer that fills a cellular link of 4 Mbit/s try no other peer.
	assumedRate = 1_000_000
	// minSampleBytes exceeds a frame. Bytes count only in whole frames, so fewer than these give only an upper bound of the rate.
	minSampleBytes = 16 << 10
	// maxMeasurements limits Selector.measurements.
	maxMeasurements = 256
)

// Sender is the peer that is delivering a transfer. The caller keeps the exported fields up to date, and replaces the value when the peer changes.
type Sender struct {
	Name string
	// Period is the least time over which the rate is measured, and the assumed cost of a change of sender. It must exceed the wait for the first bytes.
	Period time.Duration
	// ByteCount has arrived in all, and RemainingBytes is the estimate of the rest.
	ByteCount      uint64
	RemainingBytes float64

	// The current period began at periodStart, when ByteCount was periodStartBytes.
	periodStart      time.Time
	periodStartBytes uint64
	// rate is in bytes per second, or 0 in the first period.
	rate float64
}

// ExceedsDuration reports whether the sender is expected to need over duration for byteCount. It is false until the rate has been measured.
func (s *Sender) ExceedsDuration(byteCount float64, duration time.Duration) bool {
	return s.rate > 0 && byteCount > s.rate*duration.Seconds()
}

// Candidate is a peer that could continue a transfer.
type Candidate struct {
	Name    string
	IsRelay bool
	// MissingBytes is what it lacks, and the current sender would still have to deliver.
	MissingBytes float64
}

// measurement is the last rate of a peer, on any of its connections. It counts until expiresAt.
type measurement struct {
	rate float64
	// isPending says that a trial has begun, and has not lasted a period. It stays if the peer refuses or is interrupted.
	isPending bool
	expiresAt time.Time
}

// Selector has the rates that the peers have had in one kind of transfer. The zero value has none.
type Selector struct {
	measurements map[string]measurement
	// Measurements have followed each other from startedAt to measuredAt, at most backoff.ConvergenceTime apart.
	startedAt, measuredAt time.Time
}

// Measure updates the rate of sender. Call it several times per Period.
func (s *Selector) Measure(now time.Time, sender *Sender) {
	if sender.periodStart.IsZero() {
		sender.periodStart, sender.periodStartBytes = now, sender.ByteCount
	}
	elapsed, byteCount := now.Sub(sender.periodStart), sender.ByteCount-sender.periodStartBytes
	if elapsed < sender.Period {
		return
	}
	sender.rate = float64(max(byteCount, minSampleBytes)) / elapsed.Seconds()
	s.record(now, sender.Name, measurement{rate: float64(byteCount) / elapsed.Seconds()}, backoff.ConvergenceTime)
	if byteCount >= minSampleBytes {
		sender.periodStart, sender.periodStartBytes = now, sender.ByteCount
	}
}

// record keeps m for minLifetime, or for as long as the transfer has run. So the intervals between the trials of one peer double.
func (s *Selector) record(now time.Time, name string, m measurement, minLifetime time.Duration) {
	if now.Sub(s.measuredAt) > backoff.ConvergenceTime || len(s.measurements) >= maxMeasurements {
		s.measurements, s.startedAt = make(map[string]measurement), now
	}
	m.expiresAt = now.Add(max(minLifetime, now.Sub(s.startedAt)))
	s.measurements[name], s.measuredAt = m, now
}

// IsSlower reports whether the peer name has been measured as so slow that the peer otherName is expected to be twice as fast.
func (s *Selector) IsSlower(now time.Time, name, otherName string) bool {
	getRate := func(name string) float64 {
		if m := s.measurements[name]; now.Before(m.expiresAt) && !m.isPending {
			return min(m.rate, assumedRate)
		}
		return assumedRate
	}
	return minSpeedup*getRate(name) < getRate(otherName)
}

// isFaster reports whether the rule holds for candidate, if that has rate.
func (s *Sender) isFaster(candidate Candidate, rate float64) bool {
	return minSpeedup*(s.Period.Seconds()+s.RemainingBytes/rate+candidate.MissingBytes/s.rate) < s.RemainingBytes/s.rate
}

// IsSlow reports whether a peer with all the data and without a measurement would replace the sender.
func (s *Sender) IsSlow() bool { return s.rate > 0 && s.isFaster(Candidate{}, assumedRate) }

// ChooseSuccessor returns the name of the candidate to which the caller must move the transfer, or "". It prefers the
// fastest measured one, so that a failed trial ends at once. It then tries the one that has waited longest, a relay before a tablet.
func (s *Selector) ChooseSuccessor(now time.Time, sender *Sender, candidates iter.Seq[Candidate]) string {
	if sender.rate == 0 {
		return ""
	}
	var fastest, untried Candidate
	for candidate := range candidates {
		switch known := s.measurements[candidate.Name]; {
		case candidate.Name == sender.Name:
		case now.Before(known.expiresAt):
			if known.rate > s.measurements[fastest.Name].rate && sender.isFaster(candidate, known.rate) {
				fastest = candidate
			}
		case !sender.isFaster(candidate, assumedRate):
		case untried.Name == "", candidate.IsRelay && !untried.IsRelay,
			candidate.IsRelay == untried.IsRelay && known.expiresAt.Before(s.measurements[untried.Name].expiresAt):
			untried = candidate
		}
	}
	if fastest.Name != "" {
		return fastest.Name
	}
	if untried.Name != "" {
		s.record(now, untried.Name, measurement{isPending: true}, 2*sender.Period)
	}
	return untried.Name
}
