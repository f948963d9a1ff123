package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

func TestRelayShedsOnlyALastingExcess(t *testing.T) {
	const tabletCount, lowMean = 100, 60
	tablets := make([]*Link, tabletCount)
	for i := range tablets {
		tablets[i] = new(Link)
	}
	relay, start := new(Overlay), time.Unix(1000, 0)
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
		relay.shedExcess(slices.Clone(tablets), step.mean, &relay.planner.followerExcessTime, start.Add(step.elapsed))
		if count := countMatching(tablets, func(link *Link) bool { return !link.rebalanceTime.IsZero() }); count != step.expectedCount {
			t.Fatalf("%d tablets were asked to move, expected %+v", count, step)
		}
	}
}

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
		if relay.isSilent.Store(tablet.getLink(relay.name) != nil); !relay.isSilent.Load() {
			spare = relay
		}
	}
	waitUntil(t, "the spare relay replaces a silent one", func() bool {
		peers := tablet.listPeers()
		return len(peers) == relayLinkTarget && slices.Contains(peers, spare.name)
	})
}

func TestOldestLinkIsTheSourceThoughConfirmedLater(t *testing.T) {
	tablet, now := new(Overlay), time.Unix(1000, 0)
	older, newer := &Link{sequence: 1}, &Link{sequence: 2}
	tablet.chooseSource([]*Link{newer}, now)
	if tablet.chooseSource([]*Link{newer, older}, now); tablet.planner.source != older {
		t.Fatal("the older link did not become the source")
	}
	tablet.planner.source = newer
	if tablet.chooseSource([]*Link{newer, older}, now); tablet.planner.source != newer {
		t.Error("a later change of source was undone")
	}
}
