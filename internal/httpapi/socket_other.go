//go:build !unix

package httpapi

// isPeerClosed leaves the detection to net/http, which starts it at the end of the body.
func isPeerClosed(uintptr) bool { return false }
