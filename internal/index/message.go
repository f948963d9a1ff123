package index

import "strings"

// OmitDetailCarrier returns err without the placeholder line that Pebble adds to the message of a corruption, and without its stack trace.
func OmitDetailCarrier(err error) error { return plainError{err} }

type plainError struct{ cause error }

func (e plainError) Error() string {
	return strings.ReplaceAll(e.cause.Error(), "\n<corruption detail carrier>", "")
}

func (e plainError) Unwrap() error { return e.cause }
