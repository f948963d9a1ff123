package linkproxy

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

var errCut = errors.New("link cut")

// connection is one client socket, its target socket and the two pipes between them.
type connection struct {
	proxy      *Proxy
	target     string
	acceptedAt time.Time
	ctx        context.Context
	cancel     context.CancelCauseFunc
	cutOnce    sync.Once
	// cutTimer is guarded by the proxy's mutex.
	cutTimer       *time.Timer
	blackholed     atomic.Bool
	deliveredBytes atomic.Int64
}

func newConnection(proxy *Proxy) *connection {
	c := &connection{proxy: proxy, acceptedAt: time.Now()}
	c.ctx, c.cancel = context.WithCancelCause(proxy.ctx)
	return c
}

func (c *connection) applySettings(settings Settings) {
	if settings.Blackhole {
		c.blackholed.Store(true)
	}
	if c.cutTimer != nil {
		c.cutTimer.Stop()
	}
	if settings.CutAfter > 0 && !c.blackholed.Load() {
		c.cutTimer = time.AfterFunc(time.Until(c.acceptedAt.Add(settings.CutAfter)), c.cut)
	}
}

func (c *connection) cut() {
	c.cutOnce.Do(func() {
		if c.ctx.Err() == nil {
			c.proxy.cutCount.Add(1)
			c.cancel(errCut)
		}
	})
}

// forward returns once both directions have ended.
func (c *connection) forward(client *net.TCPConn, targetAddress string, delay time.Duration) {
	var waitGroup sync.WaitGroup
	defer c.cancel(nil)
	defer waitGroup.Wait()
	c.closeWhenDone(client)

	toTarget := newPipe(c, &c.proxy.toTarget)
	if !sleepUntil(c.ctx, c.acceptedAt.Add(2*delay)) {
		return
	}
	waitGroup.Go(func() { toTarget.readFrom(client) })
	sleepUntil(c.ctx, c.acceptedAt.Add(3*delay))
	c.proxy.waitWhileStalled(c.ctx)
	if c.blackholed.Load() {
		toTarget.writeTo(nil)
		return
	}
	dialer := net.Dialer{Control: configureSocket}
	socket, err := dialer.DialContext(c.ctx, "tcp", targetAddress)
	if err != nil {
		c.cancel(err)
		return
	}
	target := socket.(*net.TCPConn)
	c.closeWhenDone(target)

	toClient := newPipe(c, &c.proxy.toClient)
	waitGroup.Go(func() { toClient.readFrom(target) })
	waitGroup.Go(func() { toClient.writeTo(client) })
	toTarget.writeTo(target)
}

// closeWhenDone closes socket when the connection ends: with a reset after a cut or an error.
func (c *connection) closeWhenDone(socket *net.TCPConn) {
	context.AfterFunc(c.ctx, func() {
		if errors.Is(context.Cause(c.ctx), context.Canceled) {
			_ = socket.Close()
		} else {
			resetSocket(socket)
		}
	})
}

func resetSocket(socket *net.TCPConn) {
	_ = socket.SetLinger(0)
	_ = socket.Close()
}
