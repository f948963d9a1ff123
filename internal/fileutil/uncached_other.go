//go:build !linux

package fileutil

// bypassPageCache does nothing: other systems serve the cached pages of an open file whatever its flags.
func bypassPageCache(uintptr) {}
