//go:build !unix

package httpapi

// isPeerClosed leaves the detection to net/http, which starts it at the end of the body.
func isPeerClosed(uintptr) bool { return false }

// isProbePending is false, since only Linux reports the unacknowledged bytes here.
func isProbePending(uintptr) bool { return false }
