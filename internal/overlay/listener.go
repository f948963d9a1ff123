package overlay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/transport"
)

// listenRetryDelay follows a failure to bind a listener's address again.
const listenRetryDelay = time.Second

// startListener binds the listener. A paused node does so too, and closes it at once, which fixes its port.
func (o *Overlay) startListener() error {
	if o.config.ListenAddress == "" {
		return nil
	}
	listener, err := transport.Listen(o.ctx, o.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	o.listenAddress = bound.String()
	o.listeners = append(o.listeners, func() { o.runListener(listener, transport.Listen) })
	if !o.config.DisableDiscovery && !o.config.DisableMDNS && !bound.IP.IsLoopback() {
		o.group.Go(func() {
			for ctx := o.waitForNetwork(); ctx != nil; ctx = o.waitForNetwork() {
				o.runMDNS(ctx, bound)
			}
		})
	}
	return nil
}

func (o *Overlay) startWebSocketListener() error {
	if o.config.WebSocketListenAddress == "" {
		return nil
	}
	listener, err := transport.ListenWebSocket(o.ctx, o.config.WebSocketListenAddress)
	if err != nil {
		return fmt.Errorf("listen for WebSockets: %w", err)
	}
	o.webSocketAddress = listener.Addr().String()
	o.listeners = append(o.listeners, func() { o.runListener(listener, transport.ListenWebSocket) })
	return nil
}

// runListener serves listener, and binds its address again in each network period, or when the system has reclaimed the socket.
func (o *Overlay) runListener(listener net.Listener, listen func(context.Context, string) (net.Listener, error)) {
	address := listener.Addr().String()
	o.mutex.Lock()
	ctx := o.network.ctx
	o.mutex.Unlock()
	o.acceptConnections(ctx, listener)
	isFailing := false
	for ctx := o.waitForNetwork(); ctx != nil; ctx = o.waitForNetwork() {
		listener, err := listen(ctx, address)
		if err != nil && !isFailing && ctx.Err() == nil {
			o.logger.Warn("cannot listen for peers again; retrying", "address", address, "error", err)
		}
		if isFailing = err != nil; isFailing {
			sleep(ctx, listenRetryDelay)
		} else {
			o.acceptConnections(ctx, listener)
		}
	}
}

// acceptConnections returns, with listener closed, when ctx ends or the socket no longer listens.
func (o *Overlay) acceptConnections(ctx context.Context, listener net.Listener) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o.endpoint.Accept(ctx, listener, transport.Handler{Serve: o.serveUngreeted, Greet: o.serveGreeted, Notify: o.receiveRefusal, Fail: func(address string, err error) {
		if address == "" && (errors.Is(err, syscall.EBADF) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENOTCONN)) {
			cancel()
		}
		if outdated, ok := errors.AsType[*transport.OutdatedClientError](err); ok && o.config.RecordOutdated != nil {
			o.config.RecordOutdated(outdated.Peer)
		}
		o.recordHandshakeFailure(address, err)
	}})
}
