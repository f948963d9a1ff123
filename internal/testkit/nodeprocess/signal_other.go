//go:build !unix

package nodeprocess

import "errors"

// Pause needs Unix.
func (p *Process) Pause() error { return errors.ErrUnsupported }

// Resume needs Unix.
func (p *Process) Resume() error { return errors.ErrUnsupported }

func (p *Process) terminate() error { return errors.ErrUnsupported }
