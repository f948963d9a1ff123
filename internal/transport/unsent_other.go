//go:build !linux && !darwin

package transport

import "errors"

func limitUnsentBytes(uintptr, int) error { return errors.ErrUnsupported }
