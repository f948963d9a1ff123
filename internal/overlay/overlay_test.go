package overlay

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/statement/storage"
	"github.com/norvane/dagkv/internal/topology"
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
		return slices.ContainsFunc(node.mesh.ListFailures(), func(failure topology.Failure) bool { return strings.Contains(failure.Error.Error(), text) })
	})
}

func TestLinkCarriesFramesBothWays(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	if !isClosed(relay.mesh.SeedsTried()) {
		t.Error("SeedsTried is open on a node without seeds")
	}
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	tablet.settings.ListenAddress = ""
	tablet.start(t)
	<-tablet.mesh.SeedsTried()
	link := tablet.getLink("relay")
	if link == nil || !link.IsOutbound() || link.PeerRole() != identity.RoleRelay || link.Address() != relay.proxy.address {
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
	<-tablet.mesh.SeedsTried()
	if failures := tablet.mesh.ListFailures(); len(failures) != 1 || failures[0].Address != relay.proxy.address {
		t.Fatalf("failures are %v", failures)
	}
	relay.start(t)
	waitUntil(t, "the failure is cleared", func() bool { return len(tablet.mesh.ListFailures()) == 0 })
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

func TestServeErrorBecomesFailure(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	tablet.serve = func(context.Context, *Link) error { return errors.New("different dataset") }
	waitForFailure(t, tablet.start(t), "different dataset")
}

func TestStartRejectsInvalidAddresses(t *testing.T) {
	t.Parallel()
	config := newTestFleet(t).prepareNode("tablet", identity.RoleTablet).settings
	config.Credentials, config.Revocations, config.Statements = identitytest.LoadCredentials(t, config.CredentialsFile), &revocation.Store{}, &storage.Store{}
	for _, address := range []string{"", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:65536", "http://127.0.0.1:1", " 127.0.0.1:1"} {
		config.Seeds = []string{address}
		if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "host:port") {
			t.Errorf("Start with seed %q returned %v", address, err)
		}
	}
}

// These encodings change only together with wire.Revision.
func TestCredentialEncodingsAreUnchanged(t *testing.T) {
	t.Parallel()
	for expected, sample := range map[string]credentialMessage{
		"0007" + strings.Repeat("00", len(identity.RevocationDigest{})-1): {kind: kindRevocationDigest, digest: identity.RevocationDigest{7}},
		"0107" + strings.Repeat("00", 64*8-1):                             {kind: kindRevocationSummary, summary: identity.RevocationSummary{{7}}},
		"02010161026263":                                                  {kind: kindRevocations, revocations: [][]byte{[]byte("a"), []byte("bc")}, isUnsaved: true},
		"0361":                                                            {kind: kindRenewal, renewal: []byte("a")},
	} {
		frame := encodeCredentials(sample)
		if decoded, err := decodeCredentials(frame); fmt.Sprintf("%x", frame) != expected || err != nil || !reflect.DeepEqual(decoded, sample) {
			t.Errorf("kind %d encodes as %x and decodes as %+v, %v; expected %s", sample.kind, frame, decoded, err, expected)
		}
	}
}

func FuzzDecodeCredentials(f *testing.F) {
	for kind := range kindRenewal + 2 {
		f.Add(encodeCredentials(credentialMessage{kind: kind, revocations: [][]byte{{1, 2}}, renewal: []byte("renewal")}))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		first, err := decodeCredentials(frame)
		if err != nil {
			return
		}
		if second, err := decodeCredentials(encodeCredentials(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v, %v", first, second, err)
		}
	})
}
