package transfer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// maxEchoRanges limits control.echo.
const maxEchoRanges = 1024

// Status is the published state of a Sender.
type Status struct {
	// IsActive holds from the peer's Fetch until this side has queued its End.
	IsActive, IsFollowing bool
	// The peer has or was sent every block below Cursor.
	Cursor uint64
}

// control is the part of a Sender that other goroutines use. The methods in this file are safe
// for concurrent use. They never call the Host, so the caller may hold the Host's lock.
type control struct {
	// Size limits the messages of a connection that is expected to be cut early.
	Size ConnectionSize

	mutex  sync.Mutex
	status Status
	// request, isStopRequested and answer wait for the next Step.
	request         *wire.Fetch
	isStopRequested bool
	answer          *wire.Answer
	flow            flowControl
	// deltas is nil unless the peer accepts compact packs.
	deltas       *wire.Deltas
	valueRequest *wire.ValueRequest
	// echo lists blocks that the peer sent or wrote, which must not go back to it.
	echo []store.Range
	// The peer may have any block below claimRequiredEnd, so a follow claims those before it pushes them.
	claimRequiredEnd uint64
	// received is the last block that the peer has sent, so it has its ancestors too.
	received block.ID
}

// Status returns the state as of the last Step.
func (c *control) Status() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.status
}

// HandleFetch takes the peer's request.
func (c *control) HandleFetch(request *wire.Fetch) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.status.IsActive {
		return errors.New("peer started a fetch before the previous one ended")
	}
	c.status.IsActive, c.request = true, request
	return nil
}

// HandleStop ends the active fetch after the current pack. A Stop that has crossed the End is ignored.
func (c *control) HandleStop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopRequested = c.status.IsActive
}

// HandleDeltas takes the peer's permission for compact packs, or its withdrawal.
func (c *control) HandleDeltas(deltas *wire.Deltas) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.deltas = nil; deltas.IsAccepted {
		c.deltas = deltas
	}
}

// AcceptsDeltas reports whether the peer currently permits compact packs.
func (c *control) AcceptsDeltas() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.deltas != nil
}

// HandleAnswer takes the answer to Host.SendQuery.
func (c *control) HandleAnswer(answer *wire.Answer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.answer = answer
}

// HandleCredit opens the window by what the peer has consumed.
func (c *control) HandleCredit(now time.Time, credit *wire.Credit) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.flow.recordCredit(now, credit.ByteCount)
}

// RecordRoundTrip takes a sample of the connection's round trip.
func (c *control) RecordRoundTrip(sample time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flow.recordRoundTrip(sample)
}

// MinRoundTrip returns the least sample, or 0.
func (c *control) MinRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.flow.minRoundTrip
}

// Window returns the size of the send window in bytes.
func (c *control) Window() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.flow.window
}

// CountConsumedBytes returns the total that the peer has reported.
func (c *control) CountConsumedBytes() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.flow.acked
}

// SetWindow starts a connection with the Window of an earlier one.
func (c *control) SetWindow(size uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flow.window = size
}

// GetSizeLimit returns the size limit of the next pack or chunk. It grows with the bytes
// sent, so that a cut loses at most half of a connection's work.
func (c *control) GetSizeLimit() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(min(FirstPackBytes, c.Size.GetMessageLimit()), int(min(c.flow.sent, 2*wire.MaxPayloadBytes)))
}

// AddEcho records that the peer has the blocks at positions, which follow those of earlier calls.
func (c *control) AddEcho(positions store.Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if last := len(c.echo) - 1; last >= 0 && c.echo[last].End == positions.First {
		c.echo[last].End = positions.End
		return
	}
	c.echo = append(c.echo, positions)
	if len(c.echo) > maxEchoRanges {
		c.claimRequiredEnd, c.echo = max(c.claimRequiredEnd, c.echo[0].End), c.echo[1:]
	}
}

// RecordReceived records that the peer has sent a block.
func (c *control) RecordReceived(id block.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received = id
}

func (c *control) getReceived() block.ID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.received
}

// RequireClaim records that the peer may have blocks below end. It must precede the publication of those blocks.
func (c *control) RequireClaim(end uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimRequiredEnd = end
}

// HasLiveBlocks reports whether there may be blocks below end to push, besides those that came from the peer.
func (c *control) HasLiveBlocks(end uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isEchoOnly := c.status.IsFollowing && len(c.echo) == 1 && c.echo[0].First <= c.status.Cursor && c.echo[0].End >= end
	return c.status.IsActive && !isEchoOnly
}

// subtractEcho returns the parts of ranges that the peer did not send, and drops the echo below end.
func (c *control) subtractEcho(ranges []store.Range, end uint64) []store.Range {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lacking := subtractRanges(ranges, c.echo)
	c.echo = slices.DeleteFunc(c.echo, func(positions store.Range) bool { return positions.End <= end })
	return lacking
}

// inputs is what one Step takes from control.
type inputs struct {
	deltas           *wire.Deltas
	request          *wire.Fetch
	isStopRequested  bool
	answer           *wire.Answer
	claimRequiredEnd uint64
}

func (c *control) takeInputs(takesRequest bool) inputs {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := inputs{isStopRequested: c.isStopRequested, answer: c.answer, deltas: c.deltas, claimRequiredEnd: c.claimRequiredEnd}
	c.answer = nil
	if takesRequest {
		taken.request, c.request = c.request, nil
	}
	return taken
}

func (c *control) publishCursor(cursor uint64, isFollowing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.status.Cursor, c.status.IsFollowing = cursor, isFollowing
}

func (c *control) publishEnd() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.status.IsActive, c.status.IsFollowing, c.isStopRequested = false, false, false
}
