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
	o.group.Go(func() {
		o.endpoint.Accept(o.ctx, listener, transport.Handler{Serve: o.serveInbound, Fail: o.recordRefusal, Refuse: sendRevocation})
	})
	if !o.config.DisableDiscovery && !o.config.DisableMDNS && !bound.IP.IsLoopback() {
		o.group.Go(func() { o.runMDNS(bound) })
	}
	return nil
}
