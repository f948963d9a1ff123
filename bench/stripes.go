package main

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// stripeBytes is the most that one connection carries at a time.
const stripeBytes = 4 << 10

// startStripingProxy returns a loopback address whose connections reach target over stripeCount parallel connections of path.
func startStripingProxy(ctx context.Context, path *packetPath, target string, stripeCount int) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardStriped(ctx, path, client, target, stripeCount)
		}
	}()
	return listener.Addr().String(), nil
}

func forwardStriped(ctx context.Context, path *packetPath, client net.Conn, target string, stripeCount int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	clientEnds, serverEnds := make([]net.Conn, stripeCount), make([]net.Conn, stripeCount)
	var group sync.WaitGroup
	for index := range stripeCount {
		group.Go(func() {
			var err error
			if clientEnds[index], serverEnds[index], err = path.connectEnds(ctx); err != nil {
				cancel()
			}
		})
	}
	if group.Wait(); ctx.Err() == nil {
		stripeStream(client, clientEnds, cancel)
		stripeStream(server, serverEnds, cancel)
		<-ctx.Done()
	}
}

// stripeStream gives each chunk of stream to the first stripe that has room, and reassembles the other end's chunks.
func stripeStream(stream net.Conn, stripes []net.Conn, fail func()) {
	var sendMutex, receiveMutex sync.Mutex
	var sentCount, deliveredCount uint32
	received := map[uint32][]byte{}
	for _, stripe := range stripes {
		if raw, err := stripe.(*net.TCPConn).SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, stripeBytes)
			})
		}
		go func() {
			defer fail()
			for chunk := make([]byte, 8+stripeBytes); ; {
				sendMutex.Lock()
				size, err := stream.Read(chunk[8:])
				binary.BigEndian.PutUint64(chunk, uint64(sentCount)<<32|uint64(size))
				sentCount++
				sendMutex.Unlock()
				if _, writeError := stripe.Write(chunk[:8+size]); err != nil || writeError != nil {
					return
				}
			}
		}()
		go func() {
			defer fail()
			for header := make([]byte, 8); ; {
				if _, err := io.ReadFull(stripe, header); err != nil {
					return
				}
				chunk := make([]byte, binary.BigEndian.Uint32(header[4:]))
				if _, err := io.ReadFull(stripe, chunk); err != nil {
					return
				}
				receiveMutex.Lock()
				for received[binary.BigEndian.Uint32(header)] = chunk; received[deliveredCount] != nil; deliveredCount++ {
					_, _ = stream.Write(received[deliveredCount]) // The read of stream fails too.
					delete(received, deliveredCount)
				}
				receiveMutex.Unlock()
			}
		}()
	}
}
