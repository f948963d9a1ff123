package files

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/wire"
)

const stepInterval = 5 * time.Millisecond

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testNetwork steps exchanges in simulated time.
type testNetwork struct {
	t      testing.TB
	now    time.Time
	random *rand.Rand
	nodes  []*testNode
	ends   []*testEnd
}

type testNode struct {
	*Exchange
	network *testNetwork
	name    string
	disk    *vfs.MemFS
	store   *Store
	// failsOperation and admissionError inject the faults of the disk.
	failsOperation func(errorfs.Op) bool
	admissionError error
	// receivedBytes counts the data of files, of which abandonedBytes were in flight when the node left their sender.
	receivedBytes, abandonedBytes int64
}

// testLink has an unlimited queue in each direction.
type testLink struct {
	bytesPerSecond float64
	roundTrip      time.Duration
	// cutAfterBytes, unless it is 0, cuts the connection in the frame that exceeds it.
	cutAfterBytes int
}

var fastLink = testLink{bytesPerSecond: 12.5e6, roundTrip: 20 * time.Millisecond}

type queuedFrame struct {
	frame   []byte
	arrival time.Time
}

// testEnd is the end of a connection at node.
type testEnd struct {
	*Peer
	testLink
	node  *testNode
	other *testEnd
	// isAwake makes the tests fail if a Wake is missing.
	isAwake, isClosed, isStalled bool
	queue                        []queuedFrame
	idleAt                       time.Time
	sentBytes                    int
	maxQueueDelay                time.Duration
	// changeFrame, if set, gets each FileData that this end sends.
	changeFrame func([]byte) []byte
	err         error
}

func newTestNetwork(t testing.TB, seed uint64) *testNetwork {
	return &testNetwork{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)}
}

func (n *testNetwork) makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(n.random.Uint32()), byte(n.random.Uint32())}).Read(content)
	return content
}

func (n *testNetwork) addNode(name string, contents ...[]byte) *testNode {
	node := &testNode{network: n, name: name, disk: vfs.NewCrashableMem()}
	node.open()
	for _, content := range contents {
		_, err := node.store.Put(content)
		requireNoError(n.t, err)
	}
	n.nodes = append(n.nodes, node)
	return node
}

func (n *testNode) open() {
	disk := errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if n.failsOperation != nil && n.failsOperation(operation) {
			return syscall.ENOSPC
		}
		return nil
	}))
	var err error
	n.store, err = OpenStore(disk, "/data/files", func(int64) error { return n.admissionError })
	requireNoError(n.network.t, err)
	n.Exchange = NewExchange()
	n.Serve(n.store)
}

// crash restarts the node with that share of its unsynced writes. A kill keeps all.
func (n *testNode) crash(unsyncedPercent int) {
	image := n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(n.network.random.Uint64(), 1))})
	n.disconnect()
	n.disk, n.failsOperation = image, nil
	n.open()
}

func (n *testNode) disconnect() {
	for _, end := range n.network.ends {
		if end.node == n {
			end.cut()
		}
	}
}

func (n *testNode) fetch(content []byte, holders ...string) *Download {
	download, err := n.Fetch(n.network.now, n.store, ComputeRef(content), Options{Holders: holders, Scope: ScopeAll})
	requireNoError(n.network.t, err)
	return download
}

// flipBit damages the stored file at offset.
func (n *testNode) flipBit(ref Ref, offset int64) {
	file, err := n.disk.OpenReadWrite(n.store.GetPath(ref), vfs.WriteCategoryUnspecified)
	requireNoError(n.network.t, err)
	data := make([]byte, 1)
	_, readError := file.ReadAt(data, offset)
	data[0] ^= 1
	_, writeError := file.WriteAt(data, offset)
	requireNoError(n.network.t, errors.Join(readError, writeError, file.Sync(), file.Close()))
}

func (n *testNode) expectContent(expected []byte) {
	t := n.network.t
	t.Helper()
	file, err := n.store.Open(ComputeRef(expected))
	requireNoError(t, err)
	defer file.Close()
	if content, err := io.ReadAll(file.NewReader()); err != nil || !bytes.Equal(content, expected) || !n.store.Has(file.ref) {
		t.Fatalf("%s has %d other bytes (%v) in place of the file of %d bytes", n.name, len(content), err, len(expected))
	}
}

// connect returns the end of server.
func (n *testNetwork) connect(client, server *testNode, link testLink) *testEnd {
	ends := []*testEnd{{node: server, testLink: link}, {node: client, testLink: link}}
	for i, end := range ends {
		end.other = ends[1-i]
		end.Peer = end.node.AddPeer(n.now, PeerConfig{Name: end.other.node.name, IsRelay: true, RoundTrip: link.roundTrip, Wake: func() { end.isAwake = true }})
	}
	n.ends = append(n.ends, ends...)
	return ends[0]
}

func countData(frame []byte) int64 {
	if frame[0] != wire.GetKind(&wire.FileData{}) {
		return 0
	}
	return int64(len(frame) - 1)
}

func (e *testEnd) cut() {
	if !e.isClosed {
		e.isClosed = true
		e.Close(e.node.network.now)
		e.other.cut()
	}
}

func (e *testEnd) send(now time.Time, frame []byte) {
	if e.changeFrame != nil && countData(frame) > 0 {
		frame = e.changeFrame(frame)
	}
	if e.idleAt.Before(now) {
		e.idleAt = now
	}
	e.idleAt = e.idleAt.Add(time.Duration(float64(len(frame)) / e.bytesPerSecond * float64(time.Second)))
	e.maxQueueDelay = max(e.maxQueueDelay, e.idleAt.Sub(now))
	e.queue = append(e.queue, queuedFrame{frame, e.idleAt.Add(e.roundTrip / 2)})
}

func (e *testEnd) step(now time.Time) {
	for e.isAwake && !e.isClosed {
		for _, frame := range e.TakeRequests(now) {
			e.send(now, frame)
		}
		var frame []byte
		if frame, e.isAwake = e.ReadReply(1 << 20); frame != nil {
			e.send(now, frame)
		}
	}
	for !e.isClosed && !e.isStalled && len(e.queue) > 0 && !e.queue[0].arrival.After(now) {
		frame := e.queue[0].frame
		if e.sentBytes += len(frame); e.cutAfterBytes > 0 && e.sentBytes > e.cutAfterBytes {
			e.cut()
			return
		}
		e.queue = e.queue[1:]
		e.other.node.receivedBytes += countData(frame)
		if requested := e.other.requested; len(requested) > 0 && requested[0].download.peer != e.other.Peer {
			e.other.node.abandonedBytes += countData(frame)
		}
		m, err := wire.Decode(frame)
		requireNoError(e.node.network.t, err)
		if e.other.err = e.other.Handle(now, m); e.other.err != nil {
			e.cut()
		}
	}
}

func (n *testNetwork) step() {
	n.now = n.now.Add(stepInterval)
	for _, end := range n.ends {
		end.step(n.now)
	}
	n.ends = slices.DeleteFunc(n.ends, func(end *testEnd) bool { return end.isClosed })
	for _, node := range n.nodes {
		if n.now.UnixMilli()%200 == 0 {
			node.Tick(n.now)
		}
		select {
		case <-node.flushRequests:
			node.Flush(n.now)
		default:
		}
	}
}

func (n *testNetwork) runFor(duration time.Duration) {
	for range duration / stepInterval {
		n.step()
	}
}

// runUntil fails the test unless holds becomes true within timeout of simulated time.
func (n *testNetwork) runUntil(timeout time.Duration, description string, holds func() bool) {
	n.t.Helper()
	for deadline := n.now.Add(timeout); !holds(); n.step() {
		if n.now.After(deadline) {
			n.t.Fatalf("expected within %v: %s", timeout, description)
		}
	}
}

func (n *testNetwork) runUntilComplete(timeout time.Duration, downloads ...*Download) {
	n.t.Helper()
	n.runUntil(timeout, "the downloads are complete", func() bool {
		return !slices.ContainsFunc(downloads, func(d *Download) bool { return !d.GetStatus().IsComplete })
	})
}
