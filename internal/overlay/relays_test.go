package overlay

import (
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
)

func TestTabletDialsAnotherRelayWhenBothAreSilent(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	seed := fleet.startNode("seed", identity.RoleRelay)
	relays := append(fleet.startNodes(2, identity.RoleRelay, seed), seed)
	waitForMesh(t, relays)
	tablet := fleet.startNode("tablet", identity.RoleTablet, seed)
	waitUntil(t, "the tablet has a standby", func() bool { return len(tablet.listPeers()) == relayLinkTarget })
	var spare *testNode
	for _, relay := range relays {
		if tablet.getLink(relay.name) == nil {
			spare = relay
		}
	}
	for _, name := range tablet.listPeers() {
		tablet.suspects.Store(name, true)
	}
	waitUntil(t, "the spare relay replaces a silent one", func() bool {
		peers := tablet.listPeers()
		return len(peers) == relayLinkTarget && slices.Contains(peers, spare.name)
	})
}
