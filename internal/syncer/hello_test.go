package syncer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

func TestPeerWithAnotherRevisionIsRefused(t *testing.T) {
	t.Parallel()
	for revision, advice := range map[uint64]string{wire.Revision - 1: "upgrade the peer", wire.Revision + 1: "upgrade this node"} {
		network := newTestNetwork(t)
		session := network.addNode("relay", true).AddSession(network.now, Peer{Name: "tablet"}, Driver{Wake: func() {}, Abort: func(error) {}})
		err := session.Handle(network.now, &Message{control: &wire.Hello{Revision: revision}})
		if !errors.Is(err, wire.ErrRevisionMismatch) || !strings.Contains(err.Error(), advice) {
			t.Errorf("a hello of revision %d gives %v, expected ErrRevisionMismatch with %q", revision, err, advice)
		}
	}
}

func TestEditsAreUsedOnlyIfBothEndsHaveThatCapability(t *testing.T) {
	t.Parallel()
	for _, lackingName := range []string{"none", "relay", "tablet"} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		for _, node := range []*testNode{relay, tablet} {
			if node.name == lackingName {
				node.config.OmittedCapabilities = []wire.Capability{wire.CapabilityEdits}
			}
		}
		end := network.connect(tablet, relay)
		for revision := range 3 {
			relay.writeDocuments(documentCount, revision)
			network.converge(time.Minute)
		}
		if end.isClosed || !tablet.hasKey(fmt.Sprint("document/", documentCount-1)) {
			t.Errorf("%s lacks edits: expected an open connection and all documents", lackingName)
		}
		if packCount, _ := relay.CountDeltas(); (packCount > 0) != (lackingName == "none") {
			t.Errorf("%s lacks edits: the relay has encoded %d compact packs", lackingName, packCount)
		}
	}
}

func TestUnknownCapabilityIsIgnored(t *testing.T) {
	t.Parallel()
	hello := &wire.Hello{Revision: wire.Revision, Capabilities: []wire.Capability{1000, wire.CapabilityEdits}}
	if common, err := hello.Negotiate(wire.ListCapabilities()); err != nil || len(common) != 1 || common[0] != wire.CapabilityEdits {
		t.Errorf("Negotiate = %v, %v, expected only CapabilityEdits", common, err)
	}
}
