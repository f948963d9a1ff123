//go:build !linux

package transport

import "errors"

func setCongestionControl(uintptr, string) error { return errors.ErrUnsupported }

func getCongestionControl(uintptr) string { return "" }
