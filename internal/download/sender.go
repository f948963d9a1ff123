package download

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/selection"
)

// MeasurementPeriod is the selection.Sender.Period of a download. It covers the questions about a new target, and the sender's first scan.
const MeasurementPeriod = backoff.ConvergenceTime / 6

var (
	errSenderReplaced = errors.New("the snapshot download continues from another peer")
	errSliceEnded     = errors.New("the snapshot download is suspended for the state of another peer")
)

// ReviewSender moves the download to the peer that package selection chooses, if any, and reports whether it has.
// The chunks are kept, so a change costs one chunk in transfer and the new sender's pass over the finished keys.
func (c *Client) ReviewSender(now time.Time) bool {
	if c.measured.Name != c.senderName || c.step == StepNone && !c.AwaitsSender(now) {
		c.measured = selection.Sender{Name: c.senderName, Period: MeasurementPeriod}
	}
	if c.senderName == "" || c.purpose == PurposeVerification {
		return false
	}
	if c.selector.Measure(now, &c.measured); !c.step.awaitsReply() {
		return false
	}
	c.measured.RemainingBytes = c.host.GetProgress().estimateRemainingBytes()
	next := c.selector.ChooseSuccessor(now, &c.measured, func(yield func(selection.Candidate) bool) {
		for peer := range c.host.ListPeers() {
			if (peer.CanResume(now) || peer.IsStateNeeded(now)) &&
				!yield(selection.Candidate{Name: peer.GetName(), IsRelay: peer.IsRelay(), MissingBytes: c.estimateMissingBytes(now, peer)}) {
				return
			}
		}
	})
	if next == "" {
		return false
	}
	c.sender.Abort(errSenderReplaced) // Only that drops the chunks which are queued on its link.
	c.Leave()
	c.chosenName = next
	c.Request(now, next, c.purpose)
	return true
}

// MeasureSlice returns how long the sender has had the download, over all its connections. It is 0 unless EndSlice may follow.
func (c *Client) MeasureSlice(now time.Time) time.Duration {
	if !c.step.awaitsReply() || c.isExclusive {
		return 0
	}
	return now.Sub(c.chosenAt)
}

// EndSlice leaves the sender for the download of another state.
func (c *Client) EndSlice() {
	c.sender.Abort(errSliceEnded)
	c.Leave()
	c.pauses, c.takeovers = pauseBackoff{}, takeoverBackoff{}
}
