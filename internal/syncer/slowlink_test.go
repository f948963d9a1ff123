package syncer

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// slowConnection carries frames over a pipe whose reader takes 100 bytes at a time.
type slowConnection struct {
	FrameLink
	net.Conn
	bytesPerSecond int
	lastRead       atomic.Int64
	isMidFrame     atomic.Bool
	// unsent is the socket's buffer.
	unsent chan []byte
}

func (c *slowConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 100)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(c.bytesPerSecond))
	c.lastRead.Store(time.Now().UnixNano())
	c.isMidFrame.Store(true)
	return count, err
}

func (c *slowConnection) GetLastRead() (time.Time, bool) {
	return time.Unix(0, c.lastRead.Load()), c.isMidFrame.Load()
}

func (c *slowConnection) Receive() ([]byte, error) {
	defer c.isMidFrame.Store(false)
	var length uint32
	if err := binary.Read(c, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(c, frame)
	return frame, err
}

func (c *slowConnection) Send(frames ...[]byte) error {
	for _, frame := range frames {
		c.unsent <- append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)
	}
	return nil
}

func serveSlowly(ctx context.Context, node, peer *testNode, pipe net.Conn, bytesPerSecond int) error {
	connection := &slowConnection{Conn: pipe, bytesPerSecond: bytesPerSecond, unsent: make(chan []byte, 1<<12)}
	defer close(connection.unsent)
	go func() {
		for data := range connection.unsent {
			_, _ = pipe.Write(data) // The reader reports a closed pipe.
		}
	}()
	_, err := node.Serve(ctx, Peer{Name: peer.name, IsRelay: peer.isRelay}, connection)
	return err
}

// At 150 B/s one fragment takes longer than the silence timeout and both stop timeouts together.
func TestOneSlowConnectionCarriesALargeValue(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const bytesPerSecond, valueBytes = 150, 30_000
			network := newTestNetwork(t)
			network.now = time.Now()
			relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
			writer, reader := relay, tablet
			if isUpload {
				writer, reader = tablet, relay
			}
			value := make([]byte, valueBytes)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			requireNoError(t, writer.store.Write(&store.Write{Author: "writer", Now: time.Now(), Operations: []store.Operation{{Key: []byte("photo"), Value: value}}}))
			var group sync.WaitGroup
			defer group.Wait()
			ctx, cancel := context.WithCancelCause(t.Context())
			defer cancel(nil)
			relayPipe, tabletPipe := net.Pipe()
			group.Go(func() { cancel(serveSlowly(ctx, relay, tablet, relayPipe, bytesPerSecond)) })
			group.Go(func() { cancel(serveSlowly(ctx, tablet, relay, tabletPipe, bytesPerSecond)) })
			for start := time.Now(); !reader.hasKey("photo"); time.Sleep(checkInterval) {
				if ctx.Err() != nil || time.Since(start) > 2*valueBytes/bytesPerSecond*time.Second {
					t.Fatalf("with isUpload=%v the value is missing after %v: %v", isUpload, time.Since(start), context.Cause(ctx))
				}
				for _, node := range network.nodes {
					requireNoError(t, node.store.Sync())
					node.Tick(time.Now())
				}
			}
		})
	}
}
