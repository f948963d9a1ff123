package datastore

import (
	"iter"
	"sync"

	"github.com/norvane/dagkv"
)

type scanElement struct {
	record dagkv.Record
	err    error
}

// pullRecords is iter.Pull2 with a goroutine. go-datastore calls next from other goroutines, and
// a coroutine aborts the process unless all its callers have the OS thread locking of its creator.
func pullRecords(records iter.Seq2[dagkv.Record, error]) (next func() (scanElement, bool), stop func()) {
	requests, elements := make(chan struct{}), make(chan scanElement)
	stopped, done := make(chan struct{}), make(chan struct{})
	waitForRequest := func() bool {
		select {
		case <-requests:
			return true
		case <-stopped:
			return false
		}
	}
	go func() {
		defer close(done)
		defer close(elements)
		if waitForRequest() {
			records(func(record dagkv.Record, err error) bool {
				elements <- scanElement{record, err}
				return waitForRequest()
			})
		}
	}()
	next = func() (scanElement, bool) {
		select {
		case requests <- struct{}{}:
		case <-done:
		}
		element, ok := <-elements
		return element, ok
	}
	return next, sync.OnceFunc(func() {
		close(stopped)
		<-done
	})
}
