package syncer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

const stepInterval = 10 * time.Millisecond

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testNetwork steps real replicas in simulated time. Unlike package sim, it can script single messages.
type testNetwork struct {
	t      testing.TB
	now    time.Time
	random *rand.Rand
	nodes  []*testNode
	ends   []*testEnd
	// revoked names the devices that every node regards as revoked.
	revoked []string
	// onMessage, if set, is called after each message that a session has handled.
	onMessage func(receiver *testEnd, m *Message)
}

type testNode struct {
	// skipsGenesis makes open leave a new store empty.
	skipsGenesis bool

	// expectsFullDisk allows a step of maintenance to be refused for space.
	expectsFullDisk bool

	// author is store.Options.Author.
	author string
	*Replica
	network *testNetwork
	name    string
	isRelay bool
	fs      vfs.FS
	// preferredRelay, if set, gives all other peers tree.LoadExcess.
	preferredRelay string
	// isSyncStalled keeps the commits from becoming durable.
	isSyncStalled bool
	// valueRunBytes is store.Options.ValueRunBytes.
	valueRunBytes int
	// dictionaryEditBytes is Config.DictionaryEditBytes.
	dictionaryEditBytes int
	// disablesSnapshots makes open set Config.SnapshotMinBytes to 0.
	disablesSnapshots bool
}

type testLink struct {
	FrameLink
	end      *testEnd
	peerName string
}

// GetLastRead reports bytes for as long as the sender's last frame occupies the link.
func (l testLink) GetLastRead() (time.Time, bool) {
	if sender := l.end.peer; sender != nil && sender.reportsPartialFrames {
		return sender.lastByteAt, sender.credit < 0
	}
	return time.Time{}, false
}

func (l testLink) GetLoad() tree.Load {
	if l.end.node.preferredRelay != "" && l.end.node.preferredRelay != l.peerName {
		return tree.LoadExcess
	}
	return tree.LoadUnknown
}

// testEnd is one session. It sends to peer, or to a script that reads sent if peer is nil.
type testEnd struct {
	*Session
	node *testNode
	peer *testEnd
	// sent has the frames that are not yet delivered, and sentKinds counts all frames.
	sent      [][]byte
	sentKinds [256]int
	sentBytes int
	// sentPredicates counts the queries.
	sentPredicates [256]int
	// bytesPerStep, if not 0, limits the delivery. A negative one stalls it.
	bytesPerStep, credit int
	// reportsPartialFrames makes the peer see the bytes that bytesPerStep delays.
	reportsPartialFrames bool
	lastByteAt           time.Time
	// holdsFrame, if set, stalls the delivery at a frame for which it is true.
	holdsFrame func(frame []byte) bool
	// remainingBytes, if not 0, is how much more this end delivers before the connection is cut.
	remainingBytes int
	err            error
	isClosed       bool
}

func newTestNetwork(t testing.TB) *testNetwork {
	return &testNetwork{t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)}
}

// addNode returns a ready node that holds the genesis block, which is the same on all of them.
func (n *testNetwork) addNode(name string, isRelay bool) *testNode {
	node := &testNode{network: n, name: name, isRelay: isRelay, fs: vfs.NewMem()}
	node.open()
	n.nodes = append(n.nodes, node)
	n.t.Cleanup(node.close)
	return node
}

func (n *testNode) open(settings ...store.Setting) {
	t := n.network.t
	// Every node creates the same genesis block, and then draws writers of its own.
	options := store.Options{FS: n.fs, Directory: "data", Author: n.author, IsRelay: n.isRelay, Manual: true, Random: func() uint64 { return 1 }}
	options.ValueRunBytes = n.valueRunBytes
	replicaStore, err := store.Open(options)
	if requireNoError(t, err); replicaStore.View().End == 0 && !n.skipsGenesis {
		requireNoError(t, CreateDataset(replicaStore, "founder", time.UnixMilli(1)))
	}
	requireNoError(t, replicaStore.Close())
	options.Now, options.Random = func() time.Time { return n.network.now }, n.network.random.Uint64
	replicaStore, err = store.Open(options)
	requireNoError(t, err)
	if len(settings) > 0 {
		requireNoError(t, replicaStore.PutSettings(settings...))
	}
	snapshotMinBytes := int64(1 << 40)
	if n.disablesSnapshots {
		snapshotMinBytes = 0
	}
	n.Replica, err = New(n.network.now, Config{
		Name: n.name, IsRelay: n.isRelay, Store: replicaStore, FS: n.fs, Directory: "transfers", SegmentDirectory: segmentDirectory,
		RunID: uint64(n.network.now.UnixNano()), Synchronous: true, SnapshotMinBytes: snapshotMinBytes, DictionaryEditBytes: n.dictionaryEditBytes,
		Signer:    purgeprooftest.Signer{IsRelay: n.isRelay},
		IsRevoked: func(name string) bool { return slices.Contains(n.network.revoked, name) },
	})
	requireNoError(t, err)
}

func (n *testNode) close() {
	for _, end := range n.network.ends {
		if end.node == n {
			end.close(errors.New("node closed"))
		}
	}
	n.Close()
	requireNoError(n.network.t, n.store.Close())
}

// write commits a chain of blocks with values of 32 hexadecimal digits.
func (n *testNode) write(prefix string, count int) {
	writes := make([]*store.Write, count)
	for i := range writes {
		key := fmt.Appendf(nil, "%s/%d", prefix, i)
		value := digestPayload(key)
		writes[i] = &store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{{Key: key, Value: fmt.Appendf(nil, "%x", value)}}}
	}
	requireNoError(n.network.t, n.store.Write(writes...))
}

func (n *testNode) hasKey(key string) bool {
	versions, err := n.store.FindVersions([]byte(key))
	requireNoError(n.network.t, err)
	return len(versions) > 0
}

// addEnd opens a session whose peer is a script.
func (n *testNode) addEnd(peer Peer) *testEnd {
	end := &testEnd{node: n}
	end.Session = n.AddSession(n.network.now, peer, Driver{Link: testLink{end: end, peerName: peer.Name}, Wake: func() {}, Abort: func(err error) { end.err = err }})
	n.network.ends = append(n.network.ends, end)
	return end
}

// connect returns the end of server, which sends to client.
func (n *testNetwork) connect(client, server *testNode) *testEnd {
	clientEnd, serverEnd := client.addEnd(Peer{Name: server.name, IsRelay: server.isRelay}), server.addEnd(Peer{Name: client.name, IsRelay: client.isRelay})
	clientEnd.peer, serverEnd.peer = serverEnd, clientEnd
	return serverEnd
}

// countSent returns how many messages of the type of m this end has sent.
func (e *testEnd) countSent(m wire.Message) int { return e.sentKinds[wire.GetKind(m)] }

func (e *testEnd) close(cause error) {
	if e.isClosed {
		return
	}
	e.err, e.isClosed = cause, true
	if e.Close(e.node.network.now); e.peer != nil {
		e.peer.close(errors.New("peer closed the connection"))
	}
}

func (e *testEnd) receiveFrame(frame []byte) {
	if e.isClosed {
		return
	}
	m, err := e.Decode(e.node.network.now, frame)
	if err == nil {
		err = e.Handle(e.node.network.now, m)
	}
	if err == nil && e.node.network.onMessage != nil {
		e.node.network.onMessage(e, m)
	}
	if err = errors.Join(err, e.err); err != nil {
		e.close(err)
	}
}

// receive gives each hello the revision and the capabilities of this build, and follows that of a tablet with its first rows.
func (e *testEnd) receive(messages ...wire.Message) {
	for _, m := range messages {
		hello, isHello := m.(*wire.Hello)
		if isHello {
			hello.Revision, hello.Capabilities = wire.Revision, wire.ListCapabilities()
		}
		if e.receiveFrame(wire.Encode(m)); isHello && !e.Session.peer.IsRelay {
			e.receiveFrame(wire.Encode(&wire.Rows{}))
		}
	}
}

func (e *testEnd) step() {
	for more := true; more && e.err == nil; {
		var frames [][]byte
		frames, more, e.err = e.Next(e.node.network.now)
		for _, frame := range frames {
			e.sent = append(e.sent, frame)
			e.sentKinds[frame[0]]++
			e.sentBytes += len(frame)
			m, err := wire.Decode(frame)
			requireNoError(e.node.network.t, err)
			if query, isQuery := m.(*wire.Query); isQuery {
				e.sentPredicates[query.Predicate]++
			}
		}
	}
	if e.err != nil {
		e.close(e.err)
	}
	if e.credit < 0 {
		e.lastByteAt = e.node.network.now
	}
	for e.credit = min(e.credit, 0) + e.bytesPerStep; e.peer != nil && len(e.sent) > 0 && (e.bytesPerStep == 0 || e.credit > 0); e.sent = e.sent[1:] {
		if e.holdsFrame != nil && e.holdsFrame(e.sent[0]) {
			break
		}
		if e.remainingBytes > 0 {
			if e.remainingBytes -= len(e.sent[0]); e.remainingBytes <= 0 {
				e.close(errors.New("cut"))
			}
		}
		e.peer.receiveFrame(e.sent[0])
		e.credit -= len(e.sent[0])
	}
}

func (n *testNetwork) step() {
	n.now = n.now.Add(stepInterval)
	for _, end := range n.ends {
		end.step()
	}
	n.ends = slices.DeleteFunc(n.ends, func(end *testEnd) bool { return end.isClosed })
	for _, node := range n.nodes {
		if !node.isSyncStalled {
			requireNoError(n.t, node.store.Sync())
		}
		for more := !node.isSyncStalled; more; {
			var err error
			if more, err = node.store.Maintain(); node.expectsFullDisk && errors.Is(err, store.ErrDiskFull) {
				break
			}
			requireNoError(n.t, err)
		}
		node.Tick(n.now)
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

func digestPayload(payload []byte) block.ID { return block.Hash(sha256.Sum256(payload)).ID() }

// makeUnknownRef names a block that no node has.
func makeUnknownRef(number uint64) block.Ref {
	return block.Ref{ID: digestPayload(fmt.Append(nil, number)), Dot: block.Dot{Writer: 1 << 50, Sequence: number + 1}}
}

func (n *testNode) readLink(position uint64) block.Link {
	link, err := n.store.ReadLink(position)
	requireNoError(n.network.t, err)
	return link
}

// copyLog ingests every block of source that this node lacks, without a session.
func (n *testNode) copyLog(source *testNode) {
	requireNoError(n.network.t, source.store.Sync())
	n.copyBlocks(source, store.Range{First: source.store.View().Horizon.End, End: source.store.View().End})
}

func (n *testNode) disconnect() {
	for _, end := range n.network.ends {
		if end.node == n {
			end.close(errors.New("cut"))
		}
	}
}

// shareOnlyWith cuts the node off from its peers, and then connects it to holder until that has its blocks.
func (n *testNode) shareOnlyWith(holder *testNode) {
	n.network.t.Helper()
	n.disconnect()
	n.network.connect(n, holder)
	n.network.runUntil(time.Minute, holder.name+" has the blocks of "+n.name, func() bool {
		return n.store.View() == n.store.GetLatestView() && holder.areMerged(store.ListRefs(n.store.View().Heads))
	})
}

// answerQuestion answers the last question of a catch-up, and that of a recovery, that the node has sent on this scripted session.
func (e *testEnd) answerQuestion(state State, heads ...block.Ref) {
	e.step()
	isAnswered := make(map[bool]bool)
	for _, frame := range slices.Backward(e.sent) {
		m, err := wire.Decode(frame)
		requireNoError(e.node.network.t, err)
		request, isRequest := m.(*wire.HeadsRequest)
		if !isRequest || request.Questions[0].Name != e.Session.peer.Name || isAnswered[len(request.Selection.NameHashes) > 0] {
			continue
		}
		isAnswered[len(request.Selection.NameHashes) > 0] = true
		answer := readiness.Answer{Name: e.Session.peer.Name, IsRelay: e.Session.peer.IsRelay, Tag: request.Questions[0].Tag, RunID: e.hello.RunID, State: state}
		e.receive(&wire.Heads{OriginRunID: request.RunID, Answer: answer, PartCount: 1, Refs: heads})
	}
	if len(isAnswered) == 0 {
		e.node.network.t.Fatalf("%s has not asked %s for its heads", e.node.name, e.Session.peer.Name)
	}
}
