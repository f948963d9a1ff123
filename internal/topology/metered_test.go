package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

func TestMeteredTabletHasAStandbyOnlyWhileItsRelayFails(t *testing.T) {
	for _, isStatic := range []bool{false, true} {
		for _, fault := range []tree.Report{{IsSuspect: true}, {IsLate: true}} {
			t.Run(fmt.Sprint(isStatic, fault.IsLate), func(t *testing.T) { testMeteredStandby(t, isStatic, fault) })
		}
	}
}

func testMeteredStandby(t *testing.T, isStatic bool, fault tree.Report) {
	t.Helper()
	network := newTestNetwork(t)
	for index := range 2 {
		network.addNode(fmt.Sprint("relay-", index), fmt.Sprintf("relay-%d:1", index), "relay-0:1")
	}
	tablet := network.addNode("tablet", "", "relay-0:1", "relay-1:1")
	tablet.config.IsStatic = isStatic
	expectLinks := func(upstreamName string, upstream tree.Report, expected ...string) {
		t.Helper()
		upstream.IsMetered, upstream.IsUpstream = true, true
		for range 6 { // A source that is suspect for longer is probed and closed.
			for _, link := range slices.Clone(tablet.links) {
				report := tree.Report{IsMetered: true}
				if link.peer.Name == upstreamName {
					report = upstream
				}
				tablet.SetReport(link, report)
			}
			network.runFor(250 * time.Millisecond)
		}
		if peers := slices.Sorted(slices.Values(tablet.listPeers())); !slices.Equal(peers, expected) {
			t.Fatalf("with IsStatic %t and the report %+v the peers are %v, expected %v", isStatic, upstream, peers, expected)
		}
	}
	expectLinks("relay-0", tree.Report{}, "relay-0")
	linkCount := tablet.linkSequence
	for range 60 {
		expectLinks("relay-0", tree.Report{}, "relay-0")
	}
	if tablet.linkSequence != linkCount {
		t.Errorf("with IsStatic %t the tablet has opened %d further links, expected none", isStatic, tablet.linkSequence-linkCount)
	}
	expectLinks("relay-0", fault, "relay-0", "relay-1")
	expectLinks("relay-1", tree.Report{}, "relay-1")
}
