package topology

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/transport"
	"github.com/norvane/dagkv/internal/tree"
)

const stepInterval = 50 * time.Millisecond

var (
	startTime  = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	errRefused = errors.New("connection refused")
)

// testNetwork steps planners in simulated time. A frame arrives in the step in which it is sent.
type testNetwork struct {
	t     *testing.T
	now   time.Time
	nodes []*testNode
	ends  []*testEnd
	// byAddress routes dials. Any other address refuses them.
	byAddress map[string]*testNode
	// connectDuration is how long a dial that starts now takes.
	connectDuration time.Duration
	// handshakeDuration is how long it then takes to authenticate, and handshakeCount counts the dials that get so far.
	handshakeDuration time.Duration
	handshakeCount    int
	// silentAddresses accept a connection and never answer. droppedAddresses do not answer the connect.
	silentAddresses, droppedAddresses map[string]bool
	// dialError, if set, fails every dial.
	dialError error
}

type testNode struct {
	*Planner
	running   []*testDial
	dialTimes []time.Time
	// synCount counts the SYNs of the dials that have ended. TCP repeats one after 1 s, and doubles that time.
	synCount int
}

type testDial struct {
	*Dial
	duration     time.Duration
	hasConnected bool
}

type testEnd struct {
	node     *testNode
	link     *Link
	peer     *testEnd
	load     tree.Load
	isClosed bool
}

func newTestNetwork(t *testing.T) *testNetwork {
	t.Parallel()
	return &testNetwork{t: t, now: startTime, byAddress: map[string]*testNode{}, silentAddresses: map[string]bool{}, droppedAddresses: map[string]bool{}}
}

// addNode starts a node. An address makes it a relay.
func (n *testNetwork) addNode(name, address string, seeds ...string) *testNode {
	node := &testNode{}
	config := Config{
		Name: name, Role: identity.RoleTablet, Seeds: seeds, AdvertiseAddress: address, Random: rand.New(rand.NewPCG(1, uint64(len(n.nodes)))), Wake: func() {},
		StartDial: func(dial *Dial) func() {
			running := &testDial{Dial: dial, duration: n.connectDuration}
			if n.droppedAddresses[dial.Address] {
				running.duration = time.Hour
			}
			node.running, node.dialTimes = append(node.running, running), append(node.dialTimes, n.now)
			return func() { running.duration = 0 }
		},
	}
	if address != "" {
		config.Role, n.byAddress[address] = identity.RoleRelay, node
	}
	node.Planner = New(n.now, config)
	node.Start(n.now)
	n.nodes = append(n.nodes, node)
	return node
}

func (e *testEnd) makeDriver() Driver {
	return Driver{Wake: func() {}, Close: func() { e.isClosed = true }, SetLoad: func(load tree.Load) { e.load = load }}
}

func (n *testNode) describe() Peer { return Peer{n.config.Name, n.config.Role, "192.0.2.1:1"} }

func (n *testNode) listPeers() (names []string) {
	for _, link := range n.links {
		names = append(names, link.peer.Name)
	}
	return names
}

// finishDial reports whether dial has ended.
func (n *testNetwork) finishDial(node *testNode, dial *testDial) bool {
	target, age := n.byAddress[dial.Address], n.now.Sub(dial.startTime)
	switch {
	case age < min(dial.duration, dial.ConnectTimeout):
		return false
	case dial.duration > dial.ConnectTimeout:
		node.FailDial(n.now, dial.Dial, os.ErrDeadlineExceeded)
	case n.dialError != nil:
		node.FailDial(n.now, dial.Dial, n.dialError)
	case target == nil:
		node.FailDial(n.now, dial.Dial, errRefused)
	case !dial.hasConnected && !dial.isCancelled:
		dial.hasConnected = true
		if node.StartHandshake(n.now, dial.Dial); !dial.isCancelled {
			n.handshakeCount++
		}
		return n.finishDial(node, dial)
	case n.silentAddresses[dial.Address] && age >= dial.duration+2*dial.ConnectTimeout:
		node.FailDial(n.now, dial.Dial, os.ErrDeadlineExceeded)
	case !dial.isCancelled && (n.silentAddresses[dial.Address] || age < dial.duration+n.handshakeDuration):
		return false
	default:
		client, server := &testEnd{node: node}, &testEnd{node: target}
		client.peer, server.peer = server, client
		var err error
		if client.link, err = node.AddOutbound(n.now, dial.Dial, target.describe(), client.makeDriver()); err != nil {
			break
		}
		if server.link, err = target.AddInbound(n.now, node.describe(), node.TakeFrame(n.now, client.link), server.makeDriver()); err != nil {
			node.RemoveLink(n.now, client.link, 0, err)
			break
		}
		n.ends = append(n.ends, client, server)
	}
	return true
}

func (n *testNetwork) finishDials() {
	for _, node := range n.nodes {
		node.running = slices.DeleteFunc(node.running, func(dial *testDial) bool {
			hasEnded := n.finishDial(node, dial)
			if hasEnded {
				node.synCount += bits.Len(uint(1 + n.now.Sub(dial.startTime)/time.Second))
			}
			return hasEnded
		})
	}
}

func (n *testNetwork) step() {
	n.now = n.now.Add(stepInterval)
	n.finishDials()
	n.ends = slices.DeleteFunc(n.ends, func(e *testEnd) bool {
		if e.isClosed || e.peer.isClosed {
			e.isClosed = true
			e.node.RemoveLink(n.now, e.link, 0, errors.New("closed"))
		}
		return e.isClosed
	})
	for _, e := range n.ends {
		for frame := e.node.TakeFrame(n.now, e.link); frame != nil; frame = e.node.TakeFrame(n.now, e.link) {
			if err := e.peer.node.HandleFrame(n.now, e.peer.link, frame); err != nil {
				n.t.Fatal(err)
			}
		}
	}
	for _, node := range n.nodes {
		node.Plan(n.now)
	}
}

func (n *testNetwork) runFor(duration time.Duration) {
	for range duration / stepInterval {
		n.step()
	}
}

// requirePeers fails the test unless node has exactly the expected peers, oldest first, within timeout.
func (n *testNetwork) requirePeers(node *testNode, timeout time.Duration, expected ...string) {
	n.t.Helper()
	for deadline := n.now.Add(timeout); !slices.Equal(node.listPeers(), expected); n.step() {
		if !n.now.Before(deadline) {
			n.t.Fatalf("%s has peers %q after %v, expected %q", node.config.Name, node.listPeers(), timeout, expected)
		}
	}
}

func TestExtendedDialConnectsOverALongRoundTrip(t *testing.T) {
	network := newTestNetwork(t)
	network.connectDuration = 3 * ConnectTimeout
	network.addNode("relay", "relay:1")
	network.requirePeers(network.addNode("tablet", "", "relay:1"), 8*ConnectTimeout, "relay")
}

func TestExtendedDialDoesNotDelayTheReconnectAfterAnOutage(t *testing.T) {
	network := newTestNetwork(t)
	network.connectDuration = time.Hour
	network.addNode("relay", "relay:1")
	tablet := network.addNode("tablet", "", "relay:1")
	network.runFor(90 * time.Second)
	if !slices.ContainsFunc(tablet.dials, func(dial *Dial) bool { return dial.ConnectTimeout == ConnectTimeout<<maxConnectTimeoutDoublings }) {
		t.Fatal("no dial has the longest timeout")
	}
	network.connectDuration = 0
	network.requirePeers(tablet, ConnectTimeout+time.Second, "relay")
}

func TestOfflineTabletDialsInRounds(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", "", "relay:1")
	network.runFor(10 * time.Minute)
	tablet.dialTimes = nil
	network.runFor(10 * time.Minute)
	if count := len(tablet.dialTimes); count > 45 {
		t.Errorf("the tablet dialled %d times in 10 minutes, expected at most 45", count)
	}
	network.addNode("relay", "relay:1")
	network.requirePeers(tablet, MaxOfflineInterval+time.Second, "relay")
}

// Replicas must converge within 60 s, also if the link loses the first dial after its return.
func TestOfflineTabletLeavesTimeToConvergeAfterAFailedRound(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", "", "relay:1")
	network.runFor(time.Hour)
	dialTimes := tablet.dialTimes
	for index := range dialTimes[2:] {
		if delay := dialTimes[index+2].Sub(dialTimes[index]); delay > 41*time.Second {
			t.Fatalf("the second dial after an outage may take %v, expected at most 41 s", delay)
		}
	}
}

func TestTabletWithoutARouteReconnectsPromptly(t *testing.T) {
	network := newTestNetwork(t)
	network.addNode("relay", "relay:1")
	network.dialError = syscall.ENETUNREACH
	tablet := network.addNode("tablet", "", "relay:1")
	network.runFor(10 * time.Minute)
	tablet.dialTimes = nil
	if network.runFor(time.Minute); len(tablet.dialTimes) < 25 {
		t.Fatalf("the tablet dialled %d times in a minute, expected a dial at least every %v", len(tablet.dialTimes), maxRedialDelay)
	}
	network.dialError = nil
	network.requirePeers(tablet, maxRedialDelay+2*stepInterval, "relay")
}

func TestReconnectEndsTheOfflineBackoffAndReplacesLinks(t *testing.T) {
	network := newTestNetwork(t)
	network.connectDuration = time.Hour
	network.addNode("relay", "relay:1")
	tablet := network.addNode("tablet", "", "relay:1")
	network.runFor(10 * time.Minute)
	network.connectDuration = 0
	tablet.Reconnect(network.now)
	network.requirePeers(tablet, 2*stepInterval, "relay")
	network.runFor(time.Second / 10)
	old := tablet.links[0]
	tablet.Reconnect(network.now)
	if network.step(); len(tablet.ListFailures()) != 1 {
		t.Error("the relay is not listed while the tablet reconnects")
	}
	network.step()
	if len(tablet.links) != 1 || tablet.links[0] == old || len(tablet.ListFailures()) > 0 {
		t.Errorf("the links are %v and the failures %v, expected one new link", tablet.links, tablet.ListFailures())
	}
}

func TestPausedNodeNeitherDialsNorAccepts(t *testing.T) {
	network := newTestNetwork(t)
	network.addNode("first", "first:1", "second:1")
	second := network.addNode("second", "second:1", "first:1")
	network.requirePeers(second, time.Second, "first")
	second.SetPaused(network.now, true)
	second.dialTimes = nil
	if network.runFor(time.Minute); len(second.dialTimes)+len(second.links) > 0 {
		t.Fatalf("the paused node has dialled at %v and has peers %q", second.dialTimes, second.listPeers())
	}
	second.SetPaused(network.now, false)
	network.requirePeers(second, 2*stepInterval, "first")
}

// The tablet's network routes no IP literal, and only another node has ever been given the second relay's name.
func TestTabletLearnsTheHostNameOfARelay(t *testing.T) {
	network := newTestNetwork(t)
	first, second := network.addNode("first", "192.0.2.1:1"), network.addNode("second", "192.0.2.2:1", "192.0.2.1:1")
	network.byAddress["first.test:1"], network.byAddress["second.test:1"] = first, second
	network.requirePeers(network.addNode("other", "", "second.test:1"), 5*time.Second, "second", "first")
	delete(network.byAddress, "192.0.2.1:1")
	delete(network.byAddress, "192.0.2.2:1")
	network.requirePeers(network.addNode("tablet", "", "first.test:1"), 5*time.Second, "first", "second")
}

func TestRelayBelowTheMeanLoadIsOfferedToTheTree(t *testing.T) {
	network := newTestNetwork(t)
	network.addNode("first", "first:1")
	network.addNode("second", "second:1", "first:1")
	tablet := network.addNode("tablet", "", "first:1")
	network.requirePeers(tablet, 5*time.Second, "first", "second")
	tablet.SetReport(tablet.links[0], tree.Report{IsUpstream: true})
	network.runFor(10 * time.Second)
	if !slices.ContainsFunc(network.ends, func(e *testEnd) bool { return e.link == tablet.links[1] && e.load == tree.LoadLow }) {
		t.Error("the idle standby does not have tree.LoadLow")
	}
}

func TestTabletDialsOneSpareRelayWhenBothAreOverdue(t *testing.T) {
	network := newTestNetwork(t)
	for index := range 5 {
		network.addNode(fmt.Sprint("relay-", index), fmt.Sprintf("relay-%d:1", index), "relay-0:1")
	}
	tablet := network.addNode("tablet", "", "relay-0:1")
	network.runFor(5 * time.Second)
	network.connectDuration = 4 * time.Second
	for expectedCount, link := range tablet.links {
		tablet.SetReport(link, tree.Report{IsOverdue: true})
		if network.runFor(3 * time.Second); len(tablet.dials) != expectedCount {
			t.Fatalf("with %d overdue relays the tablet has %d dials, expected %d", expectedCount+1, len(tablet.dials), expectedCount)
		}
	}
}

func TestSpareDialDoesNotWaitForAPausedRelay(t *testing.T) {
	network := newTestNetwork(t)
	network.silentAddresses = map[string]bool{}
	for index := range 5 {
		network.addNode(fmt.Sprint("relay-", index), fmt.Sprintf("relay-%d:1", index), "relay-0:1")
	}
	tablet := network.addNode("tablet", "", "relay-0:1")
	network.runFor(5 * time.Second)
	for address := range network.byAddress {
		network.silentAddresses[address] = true
	}
	for _, link := range tablet.links {
		tablet.SetReport(link, tree.Report{IsOverdue: true})
	}
	if network.runFor(maxRedialDelay / 4); len(tablet.dials) != 1 {
		t.Fatalf("the tablet has %d dials, expected 1", len(tablet.dials))
	}
	network.silentAddresses = map[string]bool{tablet.dials[0].Address: true}
	isNew := func(link *Link) bool { return !link.report.IsOverdue }
	if network.runFor(maxRedialDelay / 2); !slices.ContainsFunc(tablet.links, isNew) {
		t.Errorf("the tablet has links to %v, expected a new one", tablet.listPeers())
	}
}

func TestTieBreakAgreesAtBothEnds(t *testing.T) {
	network := newTestNetwork(t)
	first, second := network.addNode("a", "a:1"), network.addNode("b", "b:1")
	fromSecond, fromFirst := &Link{peer: second.describe()}, &Link{peer: first.describe()}
	if first.shouldReplace(&Link{}, fromSecond) || !second.shouldReplace(&Link{}, fromFirst) {
		t.Error("simultaneous dials must keep the dial of the lower name")
	}
	existing := &Link{hasHello: true, hello: hello{incarnation: 1, sequence: 5}}
	for candidate, expected := range map[hello]bool{{incarnation: 1, sequence: 4}: false, {incarnation: 1, sequence: 6}: true, {incarnation: 2, sequence: 1}: true} {
		if fromSecond.hello = candidate; first.shouldReplace(existing, fromSecond) != expected {
			t.Errorf("shouldReplace for %+v is %v", candidate, !expected)
		}
	}
}

func TestRedialDelay(t *testing.T) {
	now := startTime
	p, entry := newTestNetwork(t).addNode("tablet", ""), &addressEntry{isSeed: true, lastDialTime: now}
	for range 100 {
		p.scheduleRedial(&Link{entry: entry, hasHello: true, startTime: now}, 0, nil, now)
		if delay := entry.nextDialTime.Sub(now); delay <= 0 || delay > maxRedialDelay {
			t.Fatalf("delay after %d refused links is %v", entry.failureCount, delay)
		}
	}
	if delay := entry.nextDialTime.Sub(now); delay < maxRedialDelay/2 {
		t.Errorf("delay after 100 refused links is only %v", delay)
	}
	now = now.Add(maxRedialDelay)
	if p.delayDial(entry, now); entry.nextDialTime.After(now) {
		t.Errorf("a dial that timed out is repeated after %v", entry.nextDialTime.Sub(now))
	}
	for byteCount, age := range map[uint64]time.Duration{workingBytes: 0, 0: time.Second} {
		p.delayDial(entry, now)
		p.scheduleRedial(&Link{entry: entry, hasHello: true, startTime: now.Add(-age)}, byteCount, nil, now)
		if entry.nextDialTime.After(now) || entry.failureCount != 0 {
			t.Errorf("a link that worked is redialled after %v", entry.nextDialTime.Sub(now))
		}
	}
}

func TestRelayShedsOnlyALastingExcess(t *testing.T) {
	const tabletCount, lowMean = 100, 60
	tablets := make([]*Link, tabletCount)
	for i := range tablets {
		tablets[i] = &Link{peer: Peer{Name: fmt.Sprint(i)}, driver: new(testEnd).makeDriver()}
	}
	relay := newTestNetwork(t).addNode("relay", "relay:1")
	for _, step := range []struct {
		elapsed       time.Duration
		mean          float64
		expectedCount int
	}{
		{0, lowMean, 0},
		{time.Second, tabletCount, 0},
		{time.Minute, lowMean, 0},
		{time.Minute + minExcessDuration, lowMean, tabletCount - lowMean - 1},
	} {
		relay.shedExcess(tablets, step.mean, &relay.relays.followerExcessTime, startTime.Add(step.elapsed))
		if count := countMatching(tablets, func(link *Link) bool { return !link.rebalanceTime.IsZero() }); count != step.expectedCount {
			t.Fatalf("%d tablets were asked to move, expected %+v", count, step)
		}
	}
}

func TestDialWaitsForTheRetryDelayOfABusyProxy(t *testing.T) {
	network := newTestNetwork(t)
	network.dialError = fmt.Errorf("CONNECT: %w", &transport.BusyError{RetryDelay: 30 * time.Second})
	tablet := network.addNode("tablet", "", "relay.test:7420")
	network.runFor(50 * time.Second)
	if times := tablet.dialTimes; len(times) != 2 || times[1].Sub(times[0]) < 30*time.Second {
		t.Errorf("dial times = %v, expected two that are at least 30 s apart", times)
	}
}

func TestInvalidAddressIsQuotedWithoutItsPassword(t *testing.T) {
	for _, address := range []string{"wss://u:hidden@relay.test/sync", "wss://u:hidden#1@relay.test/", "https://u:hidden@relay.test"} {
		if err := ValidateAddress(address); err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%s gave %v, expected an error without the password", address, err)
		}
	}
}
