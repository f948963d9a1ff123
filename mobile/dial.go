package mobile

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"
)

// Dialer opens TCP connections with the system's API, for example on a chosen network.
type Dialer interface {
	// Dial resolves and connects to address, which is host:port, within the timeout. It returns the socket's
	// file descriptor, which the node then owns. Calls come from several threads at once.
	Dial(address string, timeoutMilliseconds int64) (int32, error)
}

func newDialFunction(dialer Dialer) func(context.Context, string, string) (net.Conn, error) {
	if dialer == nil {
		return nil
	}
	// An app's call cannot be canceled, so the node stops waiting for it instead.
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		type result struct {
			socket net.Conn
			err    error
		}
		results := make(chan result)
		deadline, _ := ctx.Deadline() // Every dial has one.
		go func() {
			socket, err := openSocket(dialer, address, time.Until(deadline))
			select {
			case results <- result{socket, err}:
			case <-ctx.Done():
				if err == nil {
					_ = socket.Close()
				}
			}
		}()
		select {
		case dialed := <-results:
			return dialed.socket, dialed.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func openSocket(dialer Dialer, address string, timeout time.Duration) (net.Conn, error) {
	descriptor, err := dialer.Dial(address, timeout.Milliseconds())
	if err != nil {
		return nil, err
	}
	if descriptor <= 2 {
		return nil, fmt.Errorf("Dialer.Dial returned file descriptor %d, expected a socket", descriptor)
	}
	file := os.NewFile(uintptr(descriptor), address)
	defer file.Close()
	return net.FileConn(file)
}
