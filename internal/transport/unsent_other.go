//go:build !linux && !darwin

package transport

import "errors"

func limitUnsentBytes(uintptr) error { return errors.ErrUnsupported }
