package main

import (
	"errors"
	"io"
)

// maxDeferredBytes bounds the lines that precede the first value of an etcd dump.
const maxDeferredBytes = 64 << 20

var errKeysOnly = errors.New(`no record read so far has a "value", so nothing was saved; repeat the dump without --keys-only, or add "value": "" to its first record if the values are empty`)

// deferringWriter retains its input while isDeferring is set. etcd omits an empty "value", so only a later
// record with a value distinguishes a dump from the output of --keys-only, which would erase every value.
type deferringWriter struct {
	output      io.Writer
	isDeferring bool
	deferred    []byte
}

func (w *deferringWriter) Write(data []byte) (int, error) {
	if w.isDeferring {
		if w.deferred = append(w.deferred, data...); len(w.deferred) > maxDeferredBytes {
			return 0, errKeysOnly
		}
		return len(data), nil
	}
	if _, err := w.output.Write(w.deferred); err != nil {
		return 0, err
	}
	w.deferred = nil
	return w.output.Write(data)
}
