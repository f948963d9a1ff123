//go:build !cgo

package transport

func init() { defaultResolver = newNetdResolver("/dev/socket/dnsproxyd") }
