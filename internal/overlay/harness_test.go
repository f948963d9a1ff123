package overlay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/statement/storage"
	"github.com/norvane/dagkv/internal/tree"
)

const (
	testTimeout = 90 * time.Second
	// These are the degrees that docs/membership.md states.
	relayLinkTarget, outboundPeerTarget, maxDegree = 2, 3, 10
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout: %s", description)
		}
	}
}

// testNode runs an overlay with a sync layer that records what it is given.
type testNode struct {
	// hasWriteErrors fails every write of the revocations.
	hasWriteErrors atomic.Bool
	*Overlay
	mesh *Mesh
	// serve is MeshConfig.Serve of the default dataset.
	serve    func(context.Context, *Link) error
	name     string
	settings Config
	// proxy is the node's advertised address. It outlives restarts.
	proxy *testProxy
	// suspects holds the names of the peers that the sync layer reports as silent.
	suspects sync.Map

	stateMutex sync.Mutex
	served     map[string]*Link
	serveCount int
	source     string
	frames     []string
	blocked    map[string]bool
}

type testFleet struct {
	*identitytest.Fleet
	t       testing.TB
	proxies *[]*testProxy
}

// newTestFleet closes the proxies only after all nodes. Otherwise a node would
// redial a freed port, which by then may belong to another test.
func newTestFleet(t testing.TB) testFleet {
	fleet := testFleet{Fleet: identitytest.NewFleet(t), t: t, proxies: new([]*testProxy)}
	t.Cleanup(func() {
		for _, proxy := range *fleet.proxies {
			_ = proxy.listener.Close()
		}
	})
	return fleet
}

// prepareNode returns a stopped node whose settings the test may change.
func (f testFleet) prepareNode(name string, role identity.Role, seeds ...*testNode) *testNode {
	node := &testNode{name: name, proxy: startProxy(f.t), served: map[string]*Link{}}
	*f.proxies = append(*f.proxies, node.proxy)
	node.settings = Config{
		CredentialsFile:  f.Enroll(f.t, name, role),
		StateDirectory:   f.t.TempDir(),
		ListenAddress:    "127.0.0.1:0",
		AdvertiseAddress: node.proxy.address,
		DisableMDNS:      true,
	}
	node.serve = func(_ context.Context, link *Link) error { return node.serveLink(f.t, link) }
	for _, seed := range seeds {
		node.settings.Seeds = append(node.settings.Seeds, seed.proxy.address)
	}
	return node
}

func (f testFleet) startNode(name string, role identity.Role, seeds ...*testNode) *testNode {
	return f.prepareNode(name, role, seeds...).start(f.t)
}

func (f testFleet) startNodes(count int, role identity.Role, seeds ...*testNode) []*testNode {
	nodes := make([]*testNode, count)
	for index := range nodes {
		nodes[index] = f.startNode(fmt.Sprintf("%s-%04d", role, index), role, seeds...)
	}
	return nodes
}

func (n *testNode) start(t testing.TB) *testNode {
	t.Helper()
	n.settings.Credentials = identitytest.LoadCredentials(t, n.settings.CredentialsFile)
	n.settings.Revocations = n.openRevocations(t)
	var err error
	n.settings.Statements, err = storage.Open(storage.Config{
		Credentials: n.settings.Credentials, FS: fileutil.Disk, Logger: slog.New(slog.DiscardHandler),
		ControlDirectory: filepath.Join(n.settings.StateDirectory, "control"), InboxDirectory: n.settings.StateDirectory,
	})
	requireNoError(t, err)
	started, err := Open(n.settings)
	requireNoError(t, err)
	n.Overlay, n.mesh = started, started.AddMesh(MeshConfig{Dataset: statement.DefaultDataset, StateDirectory: n.settings.StateDirectory, Serve: n.serve})
	started.StartAccepting()
	t.Cleanup(func() { n.stop(t) })
	n.proxy.setTarget(started.Address())
	return n
}

func (n *testNode) openRevocations(t testing.TB) *revocation.Store {
	t.Helper()
	fileSystem := errorfs.Wrap(fileutil.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if n.hasWriteErrors.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	revocations, err := revocation.Open(revocation.Config{
		Credentials: n.settings.Credentials, FS: fileSystem, Logger: slog.New(slog.DiscardHandler),
		ControlDirectory: filepath.Join(n.settings.StateDirectory, "control"), InboxDirectories: []string{n.settings.StateDirectory},
	})
	requireNoError(t, err)
	return revocations
}

// countSavedRevocations reads a copy of the control file of a running node.
func (n *testNode) countSavedRevocations(t testing.TB) int {
	t.Helper()
	n.secretFiles.mutex.Lock()
	defer n.secretFiles.mutex.Unlock()
	clone := &testNode{settings: Config{Credentials: n.settings.Credentials, StateDirectory: t.TempDir()}}
	requireNoError(t, os.CopyFS(filepath.Join(clone.settings.StateDirectory, "control"), os.DirFS(n.getStatePath("control"))))
	return len(clone.openRevocations(t).Set.List())
}

func (n *testNode) stop(t testing.TB) {
	t.Helper()
	n.proxy.setTarget("")
	requireNoError(t, n.Close())
}

// blockPeers cuts the links to peers and refuses new ones, or ends that.
func (n *testNode) blockPeers(active bool, peers []*testNode) {
	blocked := map[string]bool{}
	for _, peer := range peers {
		blocked[peer.name] = active
	}
	n.stateMutex.Lock()
	n.blocked = blocked
	n.stateMutex.Unlock()
	for _, peer := range peers {
		if link := n.getLink(peer.name); link != nil && active {
			_ = link.Close()
			<-link.done
		}
	}
}

func (n *testNode) serveLink(t testing.TB, link *Link) error {
	n.stateMutex.Lock()
	if n.blocked[link.PeerName()] {
		n.stateMutex.Unlock()
		return errors.New("partitioned")
	}
	if n.served[link.PeerName()] != nil {
		t.Errorf("%s: two Serve calls for %s overlap", n.name, link.PeerName())
	}
	n.served[link.PeerName()] = link
	n.serveCount++
	n.stateMutex.Unlock()
	if !link.overlay.isRelay() && link.PeerRole() == identity.RoleRelay {
		go n.sendReports(link)
	}
	for {
		frame, err := link.Receive()
		n.stateMutex.Lock()
		if err != nil {
			delete(n.served, link.PeerName())
			if n.source == link.PeerName() {
				n.source = ""
			}
			n.stateMutex.Unlock()
			return err
		}
		n.frames = append(n.frames, string(frame))
		n.stateMutex.Unlock()
	}
}

// sendReports stands in for the tree: a tablet follows its first relay until that is lost or has tree.LoadExcess.
func (n *testNode) sendReports(link *Link) {
	var sent tree.Report
	for isOpen := true; isOpen; isOpen = sleep(link.ctx, 50*time.Millisecond) {
		n.stateMutex.Lock()
		source := n.served[n.source]
		if n.served[link.PeerName()] == link && (source == nil || source.GetLoad() == tree.LoadExcess && link.GetLoad() != tree.LoadExcess) {
			n.source = link.PeerName()
		}
		report := tree.Report{IsUpstream: n.source == link.PeerName()}
		n.stateMutex.Unlock()
		if _, report.IsSuspect = n.suspects.Load(link.PeerName()); report != sent {
			sent = report
			link.SetReport(report)
		}
	}
}

func (n *testNode) getLink(name string) *Link {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.served[name]
}

func (n *testNode) listPeers() []string {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return slices.Sorted(maps.Keys(n.served))
}

func (n *testNode) getSource() string {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.source
}

func (n *testNode) getServeCount() int {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.serveCount
}

func (n *testNode) countAddresses() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.mesh.planner.ListAddresses())
}

func waitForPeers(t testing.TB, node *testNode, expected ...string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s has peers %q", node.name, expected), func() bool { return slices.Equal(node.listPeers(), expected) })
}

// waitForDelivery sends a frame from sender until receiver has it.
func waitForDelivery(t testing.TB, sender, receiver *testNode, frame string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s receives %q", receiver.name, frame), func() bool {
		if link := sender.getLink(receiver.name); link != nil {
			_ = link.Send([]byte(frame))
		}
		receiver.stateMutex.Lock()
		defer receiver.stateMutex.Unlock()
		return slices.Contains(receiver.frames, frame)
	})
}

// measureGraph returns the number of nodes that the first one reaches through
// the given ones, the greatest hop count, and the greatest degree.
func measureGraph(nodes []*testNode) (reachedCount, depth, greatestDegree int) {
	peers := map[string][]string{}
	for _, node := range nodes {
		peers[node.name] = node.listPeers()
		greatestDegree = max(greatestDegree, len(peers[node.name]))
	}
	hops := map[string]int{nodes[0].name: 0}
	for queue := []string{nodes[0].name}; len(queue) > 0; queue = queue[1:] {
		depth = hops[queue[0]]
		for _, name := range peers[queue[0]] {
			if _, visited := hops[name]; !visited && slices.Contains(peers[name], queue[0]) {
				hops[name] = depth + 1
				queue = append(queue, name)
			}
		}
	}
	return len(hops), depth, greatestDegree
}

// testProxy forwards TCP connections to a target that may change.
type testProxy struct {
	listener    net.Listener
	address     string
	target      atomic.Pointer[string]
	acceptCount atomic.Int64
	// halfOpen keeps the target's socket open when the client's closes.
	halfOpen atomic.Bool
}

func startProxy(t testing.TB) *testProxy {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	proxy := &testProxy{listener: listener, address: listener.Addr().String()}
	proxy.setTarget("")
	ctx := t.Context()
	go func() {
		for {
			client, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil { // A large fleet can exhaust the descriptors for a moment.
				time.Sleep(10 * time.Millisecond)
				continue
			}
			proxy.acceptCount.Add(1)
			go proxy.forwardConnection(ctx, client)
		}
	}()
	return proxy
}

// setTarget affects new connections. An empty address refuses them.
func (p *testProxy) setTarget(address string) { p.target.Store(&address) }

func (p *testProxy) forwardConnection(ctx context.Context, client net.Conn) {
	defer func() { _ = client.Close() }()
	target := *p.target.Load()
	if target == "" {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer func() { _ = server.Close() }()
	// The wrappers prevent splice, which takes two more descriptors per direction.
	go func() {
		_, _ = io.CopyBuffer(struct{ io.Writer }{server}, struct{ io.Reader }{client}, make([]byte, 4096))
		if !p.halfOpen.Load() {
			_ = server.Close()
		}
	}()
	_, _ = io.CopyBuffer(struct{ io.Writer }{client}, struct{ io.Reader }{server}, make([]byte, 4096))
}
