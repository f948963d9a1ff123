package main

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/testkit/packetlink"
	"github.com/norvane/dagkv/internal/transport"
)

const (
	// Another app's small requests are probeBytes each way, one per probeInterval.
	probeBytes    = 100
	probeInterval = 100 * time.Millisecond
)

// connectEnds returns both ends of a new connection over the path. They close when ctx ends.
func (p *packetPath) connectEnds(ctx context.Context) (client, server net.Conn, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	address, err := p.mapAddress(listener.Addr().String())
	if err != nil {
		return nil, nil, err
	}
	if client, err = new(net.Dialer).DialContext(ctx, "tcp", address); err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = client.Close() })
	if server, err = listener.Accept(); err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return client, server, nil
}

// transferBytes sends byteCount bytes over a new connection, and counts those that arrive in receivedBytes.
func (p *packetPath) transferBytes(ctx context.Context, direction packetlink.Direction, congestionControl string, byteCount int64, receivedBytes *atomic.Int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender, receiver, err := p.connectEnds(ctx)
	if err != nil {
		return err
	}
	if direction == packetlink.Down {
		sender, receiver = receiver, sender
	}
	if congestionControl != "cubic" {
		if err := transport.SetCongestionControl(sender, congestionControl); err != nil {
			return err
		}
	}
	go func() {
		for chunk := make([]byte, 1<<16); ctx.Err() == nil; {
			_, _ = sender.Write(chunk) // The receiver reports a failure.
		}
	}()
	for buffer := make([]byte, 1<<16); receivedBytes.Load() < byteCount; {
		size, err := receiver.Read(buffer)
		if err != nil {
			return errors.Join(ctx.Err(), err)
		}
		receivedBytes.Add(int64(size))
	}
	return nil
}

// otherTraffic is what the tablet's other apps send over the same link, with CUBIC.
type otherTraffic struct {
	probeLatencies  latencies
	competitorBytes atomic.Int64
}

// startProbes sends requests on an open connection, each after the previous reply, until ctx ends.
func (t *otherTraffic) startProbes(ctx context.Context, client, server net.Conn) {
	go func() { _, _ = io.Copy(server, server) }()
	go func() {
		for ticks, buffer := time.Tick(probeInterval), make([]byte, probeBytes); ctx.Err() == nil; <-ticks {
			start := time.Now()
			_, _ = client.Write(buffer) // The read fails too.
			if _, err := io.ReadFull(client, buffer); err == nil {
				t.probeLatencies.addSample(time.Since(start))
			}
		}
	}()
}

// startSplittingProxy forwards connections to target until ctx ends. Like nginx, it leaves its sockets' buffers to the kernel.
func startSplittingProxy(ctx context.Context, target string) (address string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_, _ = destination.Close(), source.Close()
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				_ = client.Close()
				continue
			}
			go forward(client, server)
			go forward(server, client)
		}
	}()
	return listener.Addr().String(), nil
}
