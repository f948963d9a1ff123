package protocol

import (
	"bytes"
	"fmt"
	"time"
)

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

// ticketAgeLinePrefix starts a line of an import that is no operation, and has no line number.
const ticketAgeLinePrefix = `{"` + TicketAgeParameter + `":"`

// AppendTicketAgeLine appends the line by which an import says that it is still in progress, at least age after the issue of its ticket.
func AppendTicketAgeLine(buffer []byte, age time.Duration) []byte {
	return fmt.Appendf(buffer, "%s%dms\"}\n", ticketAgeLinePrefix, age.Milliseconds())
}

// ParseTicketAgeLine takes a line without its line break.
func ParseTicketAgeLine(line []byte) (age time.Duration, isValid bool) {
	text, hasPrefix := bytes.CutPrefix(line, []byte(ticketAgeLinePrefix))
	text, hasSuffix := bytes.CutSuffix(text, []byte(`"}`))
	if !hasPrefix || !hasSuffix {
		return 0, false
	}
	age, err := time.ParseDuration(string(text))
	return age, err == nil && age >= 0
}
