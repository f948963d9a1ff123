package main

import (
	"bufio"
	"errors"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

var errBatchNotSaved = errors.New("no operation of that object was saved")

// batchWriter retains the lines of an {"operations": [...]} object until its end or the next Flush, since a later member may mean "do not write".
type batchWriter struct {
	output  *bufio.Writer
	pending []byte
	// isRetaining is set within such an object, and isPartlyWritten once Flush has passed on some of its lines.
	isRetaining, isPartlyWritten bool
}

func (w *batchWriter) Write(data []byte) (int, error) {
	if !w.isRetaining {
		return w.output.Write(data)
	}
	w.pending = append(w.pending, data...)
	return len(data), nil
}

func (w *batchWriter) Flush() error {
	return errors.Join(w.writePending(), w.output.Flush())
}

func (w *batchWriter) writePending() error {
	_, err := w.output.Write(w.pending)
	w.isPartlyWritten, w.pending = w.isPartlyWritten || len(w.pending) > 0, w.pending[:0]
	return err
}

func (w *batchWriter) startObject() { w.isRetaining, w.isPartlyWritten = true, false }

func (w *batchWriter) endObject() error {
	w.isRetaining = false
	return w.writePending()
}

// checkMember refuses a member that a batch refuses, and then discards the object's lines unless some are written.
func (w *batchWriter) checkMember(name string) error {
	err := protocol.CheckBatchMember(name)
	if err == nil || w.isPartlyWritten {
		return err
	}
	w.pending = nil
	return protocol.Errorf(errBatchNotSaved, "%s; %s", err, errBatchNotSaved)
}
