package httpapi

import (
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/remotecall"
)

var ticketParameters = []string{protocol.TicketParameter, protocol.TicketAgeParameter, protocol.GracePeriodParameter}

func (s *Server) handleGetTicket(x *exchange) error {
	return x.writeJSON(protocol.TicketResponse{Ticket: x.node.IssueTicket().String()})
}

// parseStart returns the ticket of the request, or else arrivalTicket with defaultGracePeriod.
func (x *exchange) parseStart(defaultGracePeriod time.Duration) (remotecall.Start, error) {
	hasGracePeriod := x.query.Has(protocol.GracePeriodParameter)
	if !x.query.Has(protocol.TicketParameter) {
		if hasGracePeriod || x.query.Has(protocol.TicketAgeParameter) {
			return remotecall.Start{}, protocol.Errorf(dagkv.ErrInvalid, "ticket_age and grace_period require the parameter ticket")
		}
		return remotecall.Start{Ticket: x.arrivalTicket, HasGracePeriod: true, GracePeriod: defaultGracePeriod, AwaitedWrites: x.query["after"]}, nil
	}
	text := x.query.Get(protocol.TicketParameter)
	ticket, isValid := remotecall.ParseTicket(text)
	if !isValid {
		return remotecall.Start{}, protocol.Errorf(dagkv.ErrInvalid, "ticket=%.64q is not a result of GET /v1/ticket", text)
	}
	age, err := x.parseDuration(protocol.TicketAgeParameter, 0)
	if err != nil {
		return remotecall.Start{}, err
	}
	ticket.Time = ticket.Time.Add(age)
	gracePeriod, err := x.parseDuration(protocol.GracePeriodParameter, 0)
	start := remotecall.Start{Ticket: ticket, IsFromClient: true, HasGracePeriod: hasGracePeriod, GracePeriod: gracePeriod, AwaitedWrites: x.query["after"]}
	start.IsExpired = !hasGracePeriod && x.arrivalTicket.Time.Sub(ticket.Time) > remotecall.MaxTicketDelay
	return start, err
}
