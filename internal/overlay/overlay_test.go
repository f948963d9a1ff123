package overlay

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func waitForFailure(t *testing.T, node *testNode, text string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s reports %q", node.name, text), func() bool {
		return slices.ContainsFunc(node.Failures(), func(failure Failure) bool { return strings.Contains(failure.Error.Error(), text) })
	})
}

func TestLinkCarriesFramesBothWays(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	if !isClosed(relay.SeedsTried()) {
		t.Error("SeedsTried is open on a node without seeds")
	}
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	tablet.settings.ListenAddress = ""
	tablet.start(t)
	<-tablet.SeedsTried()
	link := tablet.getLink("relay")
	if link == nil || !link.Outbound() || link.PeerRole() != identity.RoleRelay || link.Address() != relay.proxy.address {
		t.Fatalf("link after SeedsTried is %+v", link)
	}
	waitForDelivery(t, tablet, relay, "up")
	waitForDelivery(t, relay, tablet, "down")
	waitUntil(t, "the relay is the source", func() bool { return tablet.getSource() == "relay" })
	waitUntil(t, "the byte counts agree", func() bool {
		received, _ := relay.ByteCounts()
		_, sent := link.ByteCounts()
		return sent > 0 && sent == received
	})
	relay.stop(t)
	waitUntil(t, "there is no source", func() bool { return tablet.getSource() == "" })
}

func TestSeedIsRetriedUntilItStarts(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.prepareNode("relay", identity.RoleRelay)
	tablet := fleet.startNode("tablet", identity.RoleTablet, relay)
	<-tablet.SeedsTried()
	if failures := tablet.Failures(); len(failures) != 1 || failures[0].Address != relay.proxy.address {
		t.Fatalf("failures are %v", failures)
	}
	relay.start(t)
	waitUntil(t, "the failure is cleared", func() bool { return len(tablet.Failures()) == 0 })
	waitForDelivery(t, tablet, relay, "frame")
}

func TestSimultaneousDialsLeaveOneLink(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	nodes := make([]*testNode, 8)
	for index := range nodes {
		nodes[index] = fleet.prepareNode(fmt.Sprint("relay-", index), identity.RoleRelay)
	}
	for _, node := range nodes {
		node.settings.DisableDiscovery = true
		for _, seed := range nodes { // The list includes the node itself.
			node.settings.Seeds = append(node.settings.Seeds, seed.proxy.address)
		}
		node.start(t)
	}
	for round := range 3 {
		for _, node := range nodes {
			waitUntil(t, "the mesh is complete", func() bool { return len(node.listPeers()) == len(nodes)-1 })
			for _, other := range nodes {
				if other != node {
					waitForDelivery(t, node, other, fmt.Sprint(node.name, round))
				}
			}
		}
		for _, node := range nodes {
			for _, name := range node.listPeers() {
				if link := node.getLink(name); link != nil {
					requireNoError(t, link.Close())
				}
			}
		}
	}
}

func TestTieBreakAgreesAtBothEnds(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	first := fleet.startNode("a", identity.RoleRelay)
	second := fleet.startNode("b", identity.RoleRelay, first)
	waitForPeers(t, first, "b")
	waitForPeers(t, second, "a")
	fromSecond, fromFirst := &Link{conn: first.getLink("b").conn}, &Link{conn: second.getLink("a").conn}
	if first.shouldReplace(&Link{}, fromSecond) || !second.shouldReplace(&Link{}, fromFirst) {
		t.Error("simultaneous dials must keep the dial of the lower name")
	}
	existing := &Link{confirmed: true, hello: hello{incarnation: 1, sequence: 5}}
	for candidate, expected := range map[hello]bool{{incarnation: 1, sequence: 4}: false, {incarnation: 1, sequence: 6}: true, {incarnation: 2, sequence: 1}: true} {
		if fromSecond.hello = candidate; first.shouldReplace(existing, fromSecond) != expected {
			t.Errorf("shouldReplace for %+v is %v", candidate, !expected)
		}
	}
}

func TestReconnectReplacesHalfOpenLink(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	relay.proxy.halfOpen.Store(true)
	tablet := fleet.startNode("tablet", identity.RoleTablet, relay)
	waitForDelivery(t, relay, tablet, "first")
	requireNoError(t, tablet.getLink("relay").Close())
	waitUntil(t, "the relay serves a second link", func() bool { return relay.getServeCount() == 2 })
	waitForDelivery(t, relay, tablet, "after a cut")
	tablet.stop(t)
	tablet.start(t)
	waitUntil(t, "the relay serves a third link", func() bool { return relay.getServeCount() == 3 })
	waitForDelivery(t, relay, tablet, "after a restart")
}

func TestRedialDelay(t *testing.T) {
	t.Parallel()
	now := time.Now()
	o, entry := &Overlay{}, &addressEntry{seed: true, dialTime: now}
	for range 100 {
		o.scheduleRedial(&Link{entry: entry, confirmed: true, startTime: now}, nil, now)
		if delay := entry.nextDialTime.Sub(now); delay <= 0 || delay > maxRedialDelay {
			t.Fatalf("delay after %d refused links is %v", entry.failureCount, delay)
		}
	}
	if delay := entry.nextDialTime.Sub(now); delay < maxRedialDelay/2 {
		t.Errorf("delay after 100 refused links is only %v", delay)
	}
	now = now.Add(maxRedialDelay)
	if o.delayDial(entry, now); entry.nextDialTime.After(now) {
		t.Errorf("a dial that timed out is repeated after %v", entry.nextDialTime.Sub(now))
	}
	busy := &Link{entry: entry, confirmed: true, startTime: now}
	busy.syncByteCount.Store(workingBytes)
	for _, link := range []*Link{busy, {entry: entry, confirmed: true, startTime: now.Add(-workingDuration)}} {
		if o.scheduleRedial(link, nil, now); entry.nextDialTime.After(now) || entry.failureCount != 0 {
			t.Errorf("a link that worked is redialled after %v", entry.nextDialTime.Sub(now))
		}
	}
}

func TestServeErrorBecomesFailure(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	tablet.settings.Serve = func(context.Context, *Link) error { return errors.New("different dataset") }
	waitForFailure(t, tablet.start(t), "different dataset")
}

func TestStartRejectsInvalidAddresses(t *testing.T) {
	t.Parallel()
	config := newTestFleet(t).prepareNode("tablet", identity.RoleTablet).settings
	config.Credentials = identitytest.LoadCredentials(t, config.CredentialsFile)
	for _, address := range []string{"", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:65536", "http://127.0.0.1:1", " 127.0.0.1:1"} {
		config.Seeds = []string{address}
		if _, err := Start(config); err == nil || !strings.Contains(err.Error(), "host:port") {
			t.Errorf("Start with seed %q returned %v", address, err)
		}
	}
}

func TestResolveAddress(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ address, remote, expected string }{
		{"[::]:7", "192.0.2.1:9", "192.0.2.1:7"},
		{":7", "[2001:db8::1]:9", "[2001:db8::1]:7"},
		{"127.0.0.1:7", "192.0.2.1:9", "192.0.2.1:7"},
		{"127.0.0.2:7", "127.0.0.1:9", "127.0.0.2:7"},
		{"relay.example:7", "192.0.2.1:9", "relay.example:7"},
		{"\x1b[0m:7", "192.0.2.1:9", ""},
		{"", "192.0.2.1:9", ""},
	} {
		if actual := resolveAddress(test.address, test.remote); actual != test.expected {
			t.Errorf("resolveAddress(%q, %q) is %q; expected %q", test.address, test.remote, actual, test.expected)
		}
	}
}

func TestAddressBookIsBounded(t *testing.T) {
	t.Parallel()
	book := newAddressBook([]string{"seed:1"})
	book.insertAddress("neighbour:1", identity.RoleTablet).keep = true
	book.insertAddress("relay:1", identity.RoleRelay)
	for index := range 4 * maxAddressesPerRole {
		book.insertAddress(fmt.Sprint("tablet:", index), identity.RoleTablet)
	}
	if len(book.entries) != maxAddressesPerRole+2 || book.entries["seed:1"] == nil || book.entries["neighbour:1"] == nil || book.entries["relay:1"] == nil {
		t.Errorf("book has %d entries, or lost the seed, the neighbour or the relay", len(book.entries))
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for kind := range kindGoodbye + 2 {
		f.Add(encodeMessage(message{
			kind:        kind,
			hello:       hello{incarnation: 1, sequence: 2, static: true, address: "a:1"},
			status:      status{tabletCount: 3, followerCount: 2, following: true},
			members:     []member{{name: "relay", role: identity.RoleRelay, address: "b:2"}},
			revocations: [][]byte{{1, 2}},
			renewal:     []byte("renewal"),
		}))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		first, err := decodeMessage(frame)
		if err != nil {
			return
		}
		if second, err := decodeMessage(encodeMessage(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v, %v", first, second, err)
		}
	})
}
