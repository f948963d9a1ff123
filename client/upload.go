package client

import (
	"context"
	"io"
)

// startUpload returns a request body with the content of input. net/http would read input after an early response, and
// would wait for a blocked Read after the end of ctx. stopReading returns once input is no longer read, or ctx has ended.
func startUpload(ctx context.Context, input io.Reader) (body io.Reader, stopReading func()) {
	reader, writer := io.Pipe()
	unregister := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	done := make(chan struct{})
	go func() {
		defer close(done)
		buffer := make([]byte, transferBufferBytes)
		for ctx.Err() == nil {
			count, readError := input.Read(buffer)
			if _, err := writer.Write(buffer[:count]); err != nil || readError != nil {
				writer.CloseWithError(readError)
				return
			}
		}
	}()
	return reader, func() {
		unregister()
		reader.CloseWithError(context.Canceled)
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}
