package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

func TestTabletReplacesRelaysWhoseDisksAreFull(t *testing.T) {
	network := newTestNetwork(t)
	for index := range 4 {
		network.addNode(fmt.Sprint("relay-", index), fmt.Sprintf("relay-%d:1", index), "relay-0:1")
	}
	tablet := network.addNode("tablet", "", "relay-0:1")
	network.runFor(5 * time.Second)
	fullNames := []string{tablet.links[0].peer.Name, tablet.links[1].peer.Name}
	isFull := func(link *Link) bool { return slices.Contains(fullNames, link.peer.Name) }
	for range 120 {
		for _, link := range slices.Clone(tablet.links) {
			tablet.SetReport(link, tree.Report{IsFull: isFull(link)})
		}
		network.runFor(500 * time.Millisecond)
	}
	if len(tablet.links) != relayLinkTarget || slices.ContainsFunc(tablet.links, isFull) {
		t.Fatalf("the tablet has %d links, expected %d and none to %v", len(tablet.links), relayLinkTarget, fullNames)
	}
}
