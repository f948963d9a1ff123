package protocol

const (
	// TicketHeader carries a new ticket in the response to a put, a delete, a patch or a batch.
	TicketHeader = "Dagkv-Ticket"
	// TicketParameter carries the ticket of a write.
	TicketParameter = "ticket"
	// TicketAgeParameter is added to the time of a ticket that was issued before the caller started the write.
	TicketAgeParameter = "ticket_age"
	// GracePeriodParameter lets a write supersede the versions that are dated less than this after its own time.
	GracePeriodParameter = "grace_period"
)

// TicketResponse is the body of GET /v1/ticket.
type TicketResponse struct {
	Ticket string `json:"ticket"`
}
