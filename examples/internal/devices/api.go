package devices

import (
	"context"
	"crypto/rand"
	"net"

	"github.com/norvane/dagkv/internal/httpapi"
)

// ServeDispatcherAPI stands in for the HTTP API of "dagkv serve", on a free port of the loopback interface.
func (d *Pair) ServeDispatcherAPI(ctx context.Context) (address string, stop func() error, err error) {
	server, err := httpapi.NewServer(d.Dispatcher, httpapi.Options{Token: rand.Text()})
	if err != nil {
		return "", nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() { result <- server.Serve(ctx, listener) }()
	return listener.Addr().String(), func() error { cancel(); return <-result }, nil
}
