package syncer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// countingLink counts the visits of the tree to its session.
type countingLink struct {
	FrameLink
	visitCount *int
}

func (l countingLink) GetLastRead() (time.Time, bool) {
	*l.visitCount++
	return time.Time{}, false
}

// In a storm of 1,000 events a second, each costs far less than one pass over 800 sessions.
func TestWorkPerEventDoesNotGrowWithSessions(t *testing.T) {
	t.Parallel()
	const eventCount, maxVisitsPerEvent = 1000, 200
	type addSessionFunc func(name string) *Session
	for name, runEvent := range map[string]func(now time.Time, first *Session, addSession addSessionFunc) error{
		"reconnect": func(now time.Time, _ *Session, addSession addSessionFunc) error {
			addSession("reconnecting").Close(now)
			return nil
		},
		"pong": func(now time.Time, first *Session, _ addSessionFunc) error {
			return first.Handle(now, &Message{control: &wire.Pong{}})
		},
		"route": func(now time.Time, first *Session, _ addSessionFunc) error {
			return first.Handle(now, &Message{control: &wire.Route{Path: []uint64{1<<63 + uint64(now.UnixNano())}}})
		},
		"commit": func(now time.Time, first *Session, _ addSessionFunc) error {
			return first.replica.store.Write(&store.Write{Author: "writer", Now: now, Operations: []store.Operation{{Key: []byte("key")}}})
		},
	} {
		for _, sessionCount := range []int{50, 800} {
			network, visitCount := newTestNetwork(t), 0
			relay := network.addNode("relay", true)
			addSession := func(name string) *Session {
				driver := Driver{Link: countingLink{visitCount: &visitCount}, Wake: func() {}, Abort: func(error) {}}
				return relay.AddSession(network.now, Peer{Name: name}, driver)
			}
			for index := range sessionCount {
				requireNoError(t, addSession(fmt.Sprint("tablet-", index)).Handle(network.now, &Message{control: &wire.Hello{Revision: wire.Revision}}))
			}
			visitCount = 0
			for range eventCount {
				network.now = network.now.Add(time.Second / eventCount)
				requireNoError(t, runEvent(network.now, relay.sessions[0], addSession))
				if relay.extendSleep(relay.Tick(network.now)); relay.lastTick.Equal(network.now) {
					visitCount += sessionCount
				}
			}
			if visitCount > eventCount*maxVisitsPerEvent {
				t.Errorf("with %d sessions, a %s visits %d of them, expected at most %d", sessionCount, name, visitCount/eventCount, maxVisitsPerEvent)
			}
		}
	}
}

// scriptedConnection is a Connection whose peer is the test.
type scriptedConnection struct {
	FrameLink
	incoming chan wire.Message
	closed   <-chan struct{}
	// sentKinds receives the kind of each frame.
	sentKinds chan byte
}

func (c *scriptedConnection) Receive() ([]byte, error) {
	select {
	case m := <-c.incoming:
		return wire.Encode(m), nil
	case <-time.After(checkInterval):
		return wire.Encode(&wire.Keepalive{}), nil
	case <-c.closed:
		return nil, io.EOF
	}
}

func (c *scriptedConnection) Send(frames ...[]byte) error {
	for _, frame := range frames {
		select {
		case c.sentKinds <- frame[0]:
		case <-c.closed:
		}
	}
	return nil
}

func (c *scriptedConnection) Close() error   { return nil }
func (c *scriptedConnection) SampleSocket()  {}
func (c *scriptedConnection) DiscardUnsent() {}

func (c *scriptedConnection) waitForMessage(t *testing.T, expected wire.Message) {
	t.Helper()
	for timeout := time.After(20 * time.Second); ; {
		select {
		case kind := <-c.sentKinds:
			if kind == wire.GetKind(expected) {
				return
			}
		case <-timeout:
			t.Fatalf("the relay did not send a %T", expected)
		}
	}
}

// Every operation of the disk hangs, while a checkpoint holds the commit lock and the device table is unsaved.
func TestKeepalivesContinueWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	t.Run("a fetch reads the log", func(t *testing.T) {
		// The pong shows that more than bare keepalives go on.
		runWithHungDisk(t, &wire.Fetch{IsExclusive: true, IsComplete: true}, &wire.Pong{})
	})
	t.Run("an announcement reads the index", func(t *testing.T) {
		runWithHungDisk(t, &wire.Announce{State: StateReady, End: 1, HeadCount: 1, Heads: []block.Ref{makeUnknownRef(1)}}, &wire.Keepalive{})
	})
}

// Each message names a block that only the index can rule out, and a checkpoint empties the cache of absent keys.
func TestOffersAndClaimsReadTheIndexOutsideTheMutex(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := &testNode{network: network, name: "relay", isRelay: true}
	readCount := 0
	relay.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Pebble's own goroutines read the index too.
		if stack := debug.Stack(); operation.Kind == errorfs.OpFileReadAt && bytes.Contains(stack, []byte("(*Replica).isStored")) {
			if readCount++; relay.IsLocked() {
				t.Errorf("%s is read under the mutex:\n%s", operation.Path, stack)
			}
		}
		return nil
	}))
	relay.open()
	defer relay.close()
	network.nodes = append(network.nodes, relay)
	end, refs := relay.addEnd(Peer{Name: "other", IsRelay: true}), []block.Ref{makeUnknownRef(1)}
	end.receive(&wire.Hello{RunID: 1}, &wire.Route{Path: []uint64{1 << 63}, IsSubscribed: true})
	for index, message := range []wire.Message{
		&wire.Announce{State: StateReady, End: 1, HeadCount: 1, Heads: refs},
		&wire.Keepalive{}, // Only the periodic check follows.
		&wire.Query{RequestID: 1, Predicate: wire.PredicateClaim, Refs: refs},
		&wire.CaughtUp{},
	} {
		relay.write(fmt.Sprint("history-", index), 5000)
		requireNoError(t, errors.Join(relay.store.Sync(), relay.store.Checkpoint()))
		readCount = 0
		end.receive(message)
		if network.runFor(checkInterval); readCount == 0 || end.isClosed {
			t.Errorf("a %T caused %d reads and the error %v, expected at least one read and no error", message, readCount, end.err)
		}
	}
}

// blockingWriter keeps what it is given, once release is closed.
type blockingWriter struct {
	bytes.Buffer
	release chan struct{}
}

func (w *blockingWriter) Write(line []byte) (int, error) {
	<-w.release
	return w.Buffer.Write(line)
}

func TestBlockedLogHandlerDoesNotHoldTheMutex(t *testing.T) {
	t.Parallel()
	network, output := newTestNetwork(t), &blockingWriter{release: make(chan struct{})}
	config := network.addNode("relay", true).config
	config.Synchronous, config.Logger = false, slog.New(slog.NewTextHandler(output, nil))
	replica, err := New(network.now, config)
	requireNoError(t, err)
	// The writer takes at most one full queue before it blocks.
	replica.mutex.Lock()
	for index := range 2*maxQueuedLogRecords + 1 {
		replica.logger.With("index", index).Info("record")
	}
	replica.mutex.Unlock()
	close(output.release)
	replica.Close()
	text := output.String()
	if first, second := strings.Index(text, "index=0\n"), strings.Index(text, "index=1\n"); first < 0 || second < first {
		t.Errorf("the first two records are at offsets %d and %d, expected both in order", first, second)
	}
	if !strings.Contains(text, "dropped_records=") {
		t.Error("the log does not report the dropped records")
	}
}

// runWithHungDisk sends request, waits for keepalives, and then sends a ping and waits for expectedReply.
func runWithHungDisk(t *testing.T, request, expectedReply wire.Message) {
	var stall sync.RWMutex
	network := newTestNetwork(t)
	network.now = time.Now()
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		stall.RLock()
		defer stall.RUnlock()
		return nil
	}))
	relay := &testNode{network: network, name: "relay", isRelay: true, fs: disk}
	relay.open()
	relay.write("history", 5000)
	requireNoError(t, relay.store.Checkpoint())
	relay.close()
	relay.open()
	defer relay.close()
	relay.write("recent", 1)

	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	connection := &scriptedConnection{incoming: make(chan wire.Message, 4), closed: ctx.Done(), sentKinds: make(chan byte)}
	connection.incoming <- &wire.Hello{Revision: wire.Revision}
	connection.incoming <- &wire.Route{Path: []uint64{1 << 63}, IsSubscribed: true}
	connection.incoming <- &wire.Ping{Number: 1}
	group.Go(func() { _, _ = relay.Serve(ctx, Peer{Name: "other", IsRelay: true}, connection) })
	connection.waitForMessage(t, &wire.Pong{})

	stall.Lock()
	defer stall.Unlock()
	group.Go(func() { _ = relay.store.Checkpoint() })
	group.Go(func() { relay.Run(ctx) })
	connection.incoming <- request
	for range 2 {
		connection.waitForMessage(t, &wire.Keepalive{})
	}
	connection.incoming <- &wire.Ping{Number: 2}
	connection.waitForMessage(t, expectedReply)
}
