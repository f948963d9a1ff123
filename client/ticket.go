package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/remotecall"
)

// A request that its caller has abandoned can still reach the node, from a proxy or a kernel's queue. Each write therefore carries a ticket,
// which was issued before the request was sent. The node refuses to supersede a later version, and only a call in progress sends a new ticket.

const (
	// maxTicketAge limits the reuse of a response's ticket, since a step of the node's clock in between would misdate the write.
	maxTicketAge = 2 * time.Second
	// maxTicketRoundTrip limits the uncertainty of a reused ticket's time.
	maxTicketRoundTrip = 250 * time.Millisecond
	// ticketAgeInterval spaces the lines that ticketAgeInserter adds.
	ticketAgeInterval = 100 * time.Millisecond
)

// issuedTicket is a ticket that the node issued between requestTime and requestTime plus roundTrip.
type issuedTicket struct {
	text        string
	requestTime time.Time
	roundTrip   time.Duration
}

// isReusable also reads the wall clock, because the monotonic one stops while the machine is suspended.
func (t *issuedTicket) isReusable() bool {
	return t != nil && t.roundTrip <= maxTicketRoundTrip && max(time.Since(t.requestTime), time.Since(t.requestTime.Round(0))) <= maxTicketAge
}

func (c *Client) fetchTicket(ctx context.Context) (string, error) {
	var response protocol.TicketResponse
	err := c.exchangeJSON(ctx, call{path: "/v1/ticket"}, &response)
	return response.Ticket, err
}

// addStreamTicket adds a new ticket to the query of an import or a revert. Neither is repeated,
// so a grace period of 0 exempts the older edits that replicate during the call.
func (c *Client) addStreamTicket(ctx context.Context, query url.Values) error {
	ticket, err := c.fetchTicket(ctx)
	query.Set(protocol.TicketParameter, ticket)
	query.Set(protocol.GracePeriodParameter, "0")
	return err
}

// ticketAgeInserter adds the age of an import's ticket to its lines, so that the node dates them when they were sent. It adds nothing to UTF-16.
type ticketAgeInserter struct {
	lines io.Reader
	// ticketTime is after the issue of the ticket, so that no line is dated after the end of the call.
	ticketTime          time.Time
	lastAge             time.Duration
	hasStarted, isUTF16 bool
	pending             []byte
}

func (r *ticketAgeInserter) Read(buffer []byte) (int, error) {
	if len(r.pending) == 0 {
		count, err := r.lines.Read(buffer)
		if count > 0 && !r.hasStarted {
			r.hasStarted, r.isUTF16 = true, buffer[0] >= 0xfe
		}
		age, lineEnd := time.Since(r.ticketTime), bytes.IndexByte(buffer[:count], '\n')+1
		if err != nil || r.isUTF16 || lineEnd == 0 || age < r.lastAge+ticketAgeInterval {
			return count, err
		}
		r.lastAge, r.pending = age, slices.Concat(buffer[:lineEnd], protocol.AppendTicketAgeLine(nil, age), buffer[lineEnd:count])
	}
	count := copy(buffer, r.pending)
	r.pending = r.pending[count:]
	return count, nil
}

// writeAttempt is one request of a write.
type writeAttempt struct {
	// ticket was issued during the call. If it is empty, the attempt reuses the last response's ticket, or fetches one.
	ticket string
	// gracePeriod is 0 until a ticket of this call has been refused. Without it, a key that is written in every round trip would starve the call.
	gracePeriod time.Duration
}

// writeWithTicket repeats the write of operations only after dagkv.ErrStaleTicket, which means that nothing was saved.
func (c *Client) writeWithTicket(ctx context.Context, operations []dagkv.Operation, options []Option) (protocol.WriteResponse, error) {
	var attempt writeAttempt
	for startTime := time.Now(); ; {
		request, err := buildWriteCall(operations)
		if err != nil {
			return protocol.WriteResponse{}, err
		}
		request.options = options
		response, nextTicket, err := c.sendAttempt(ctx, request, &attempt)
		if !errors.Is(err, dagkv.ErrStaleTicket) || attempt.gracePeriod == remotecall.DefaultGracePeriod {
			return response, err
		}
		if attempt.ticket != "" {
			attempt.gracePeriod = min(2*time.Since(startTime), remotecall.DefaultGracePeriod)
		}
		// A proxy may have removed the header.
		if attempt.ticket = nextTicket; nextTicket == "" {
			c.lastTicket.Store(nil)
		}
	}
}

// sendAttempt sets attempt.ticket if it fetches one. After an unknown outcome, it returns only once each later write is dated after the
// request's time and grace period. That is at once, unless the request was sent less than a round trip plus attempt.gracePeriod ago.
func (c *Client) sendAttempt(ctx context.Context, request call, attempt *writeAttempt) (response protocol.WriteResponse, nextTicket string, err error) {
	request.query = url.Values{}
	ticket, unprotectedPeriod := attempt.ticket, attempt.gracePeriod
	if last := c.lastTicket.Load(); ticket == "" && last.isReusable() {
		// This age is an upper bound, so the write is not dated before its call.
		request.query.Set(protocol.TicketAgeParameter, time.Since(last.requestTime).String())
		ticket, unprotectedPeriod = last.text, unprotectedPeriod+last.roundTrip
	} else if ticket == "" {
		if ticket, err = c.fetchTicket(ctx); err != nil {
			return response, "", err
		}
		attempt.ticket = ticket
	}
	request.query.Set(protocol.TicketParameter, ticket)
	if attempt.gracePeriod > 0 {
		request.query.Set(protocol.GracePeriodParameter, attempt.gracePeriod.String())
	}
	requestTime := time.Now()
	request.onAnyHeader = func(header http.Header) {
		if nextTicket = header.Get(protocol.TicketHeader); nextTicket != "" {
			c.lastTicket.Store(&issuedTicket{nextTicket, requestTime, time.Since(requestTime)})
		}
	}
	err = c.exchangeJSON(ctx, request, &response)
	if failure, ok := errors.AsType[*Error](err); ok {
		response = failure.GetWrite()
	} else if err != nil {
		time.Sleep(time.Until(requestTime.Add(unprotectedPeriod)))
	}
	return response, nextTicket, err
}
