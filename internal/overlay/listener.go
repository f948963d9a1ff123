package overlay

import (
	"fmt"
	"net"

	"github.com/norvane/dagkv/internal/transport"
)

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
	o.startAccepting(listener)
	if !o.config.DisableDiscovery && !o.config.DisableMDNS && !bound.IP.IsLoopback() {
		o.group.Go(func() { o.runMDNS(bound) })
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
	o.startAccepting(listener)
	return nil
}

func (o *Overlay) startAccepting(listener net.Listener) {
	o.group.Go(func() {
		o.endpoint.Accept(o.ctx, listener, transport.Handler{Serve: o.serveInbound, Fail: o.recordRefusal, Refuse: sendRevocation})
	})
}
