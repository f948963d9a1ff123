package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/tree"
)

// splitRelays starts the relays "first", "second" and "remote", and then cuts "remote" off. It returns a function
// that lets tablets reach "remote" again. The other relays' dials never do.
func (n *testNetwork) splitRelays() (healTabletRoutes func()) {
	relays := []*testNode{n.addNode("first", "first:1"), n.addNode("second", "second:1", "first:1"), n.addNode("remote", "remote:1", "first:1")}
	n.runFor(time.Minute)
	for _, relay := range relays {
		startDial := relay.config.StartDial
		relay.config.StartDial = func(dial *Dial) func() {
			cancel := startDial(dial)
			relay.running[len(relay.running)-1].duration = time.Hour
			return cancel
		}
	}
	n.droppedAddresses["remote:1"] = true
	for _, link := range relays[2].links {
		link.driver.Close()
	}
	n.runFor(time.Second)
	return func() { clear(n.droppedAddresses) }
}

// addFollower starts a tablet that follows "first", and has never heard of "remote".
func (n *testNetwork) addFollower(name string) *testNode {
	tablet := n.addNode(name, "", "first:1")
	n.requirePeers(tablet, 5*time.Second, "first", "second")
	tablet.SetReport(tablet.links[0], tree.Report{IsUpstream: true, MinRoundTrip: time.Millisecond})
	tablet.SetReport(tablet.links[1], tree.Report{MinRoundTrip: time.Millisecond})
	return tablet
}

func TestTabletDialsTheRelayThatItsUpstreamCannotReach(t *testing.T) {
	network := newTestNetwork(t)
	healTabletRoutes := network.splitRelays()
	tablet := network.addFollower("tablet")
	network.runFor(10 * time.Minute)
	healTabletRoutes()
	network.requirePeers(tablet, slowRedialDelay+dialRequestInterval, "first", "second", "remote")

	// Another tablet joins the relays, so the link is dropped. That tablet then stops.
	tablet.SetReport(tablet.links[2], tree.Report{MinRoundTrip: time.Second})
	network.requirePeers(tablet, time.Second, "first", "second")
	network.requirePeers(tablet, slowRedialDelay+dialRequestInterval, "first", "second", "remote")
	tablet.SetReport(tablet.links[2], tree.Report{IsBridge: true, MinRoundTrip: time.Second})
	network.runFor(time.Minute)
	network.requirePeers(tablet, 0, "first", "second", "remote")
}

func TestDialRequestsRotateAmongTheFollowers(t *testing.T) {
	for followerCount, expectedCounts := range map[int][]int{6: {4, 6, 6}, 20: {7, 14, 20}, 67: {23, 46, 67}} {
		t.Run(fmt.Sprint(followerCount), func(t *testing.T) {
			network := newTestNetwork(t)
			network.splitRelays()
			network.runFor(time.Minute)
			var followers []*Link
			for index := range followerCount {
				followers = append(followers, &Link{peer: Peer{Name: fmt.Sprint(index)}, status: status{isFollowing: true}, driver: Driver{Wake: func() {}}})
			}
			for round, expected := range expectedCounts {
				for range 2 {
					network.byAddress["first:1"].requestDials(slices.Clone(followers), network.now.Add(time.Duration(round+1)*dialRequestInterval))
				}
				if count := countMatching(followers, func(link *Link) bool { return link.outbox.pendingKinds != 0 }); count != expected {
					t.Fatalf("%d followers have a request after round %d, expected %d", count, round+1, expected)
				}
			}
			// All are due in a late round, which must start with those of the first.
			lateTime, reversed := network.now.Add(time.Hour), slices.Clone(followers)
			slices.Reverse(reversed)
			network.byAddress["first:1"].requestDials(reversed, lateTime)
			for index, link := range followers {
				if isAsked := link.dialRequestTime.Equal(lateTime); isAsked != (index < expectedCounts[0]) {
					t.Fatalf("follower %d has isAsked = %t in the late round, expected only the first %d", index, isAsked, expectedCounts[0])
				}
			}
		})
	}
}

func TestRelayLearnsTheAddressOfATabletsLaterLink(t *testing.T) {
	network := newTestNetwork(t)
	first := network.addNode("first", "first:1")
	network.addNode("remote", "remote:1").config.IsStatic = true // It cannot introduce itself to first.
	network.droppedAddresses["remote:1"] = true
	tablet := network.addNode("tablet", "", "first:1", "remote:1")
	network.requirePeers(tablet, time.Second, "first")
	first.refresh.nextTime = network.now.Add(slowRedialDelay) // Only a relay without other relays asks a tablet for members.
	clear(network.droppedAddresses)
	network.requirePeers(tablet, 2*ConnectTimeout, "first", "remote")
	network.runFor(time.Second)
	if first.book.entriesByAddress["remote:1"] == nil {
		t.Fatal("first does not know the address remote:1")
	}
}

func TestFirstDialRequestReplacesAnUntriedAddress(t *testing.T) {
	network := newTestNetwork(t)
	healTabletRoutes := network.splitRelays()
	network.runFor(time.Minute)
	tablet := network.addFollower("tablet")
	tablet.learnMember(Member{Name: "remote", Role: identity.RoleRelay, Address: "obsolete:1"})
	healTabletRoutes()
	network.requirePeers(tablet, dialRequestInterval+time.Second, "first", "second", "remote")
}

func TestDialRequestReplacesAFailingAddress(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isLost=", isLost), func(t *testing.T) {
			network := newTestNetwork(t)
			healTabletRoutes := network.splitRelays()
			tablet := network.addFollower("tablet")
			if entry := tablet.learnMember(Member{Name: "remote", Role: identity.RoleRelay, Address: "obsolete:1"}); isLost {
				tablet.markLost(entry, network.now)
			}
			healTabletRoutes()
			network.requirePeers(tablet, time.Minute, "first", "second", "remote")
		})
	}
}

func TestDialRequestNamesALiveRelayAmongStoppedOnes(t *testing.T) {
	network := newTestNetwork(t)
	healTabletRoutes := network.splitRelays()
	for index := range 57 {
		name := fmt.Sprint("stopped-", index)
		network.byAddress["first:1"].learnMember(Member{Name: name, Role: identity.RoleRelay, Address: name + ":1"})
	}
	network.runFor(time.Minute)
	tablet := network.addFollower("tablet")
	healTabletRoutes()
	deadline := network.now.Add(slowRedialDelay) // It precedes the second request.
	network.requirePeers(tablet, slowRedialDelay, "first", "second", "remote")
	network.runFor(deadline.Sub(network.now))
	for _, unreachable := range network.byAddress["first:1"].listUnreachableRelays(network.now) {
		if entry := tablet.book.entriesByAddress[unreachable.address]; entry == nil || entry.lastDialTime.IsZero() {
			t.Fatalf("the tablet has not dialled %s after the first request", unreachable.name)
		}
	}
}

func TestRelayForwardsATabletsAddressHintOnce(t *testing.T) {
	network := newTestNetwork(t)
	first, second := network.addNode("first", "first:1"), network.addNode("second", "second:1", "first:1")
	network.addFollower("tablet")
	frame := encodeMessage(message{kind: kindMembers, members: []Member{{Name: "remote", Role: identity.RoleRelay, Address: "remote:1"}}})
	sendHint := func() {
		if err := first.HandleFrame(network.now, first.linksByName["tablet"], frame); err != nil {
			t.Fatal(err)
		}
		network.runFor(time.Second)
	}
	if sendHint(); second.book.entriesByAddress["remote:1"] == nil {
		t.Fatal("second does not know the address remote:1")
	}
	network.runFor(slowRedialDelay)
	sendHint()
	third := network.addNode("third", "third:1", "first:1")
	if network.runFor(time.Minute); third.book.entriesByAddress["remote:1"] != nil {
		t.Fatal("the unreachable address remote:1 stays in the member lists")
	}
}

// addSplitRelays starts count relays that tablets reach, and that "first" knows and cannot reach. It follows splitRelays.
func (n *testNetwork) addSplitRelays(prefix string, count int) (addresses []string) {
	for index := range count {
		name := fmt.Sprint(prefix, index)
		n.addNode(name, name+":1").config.IsStatic = true
		n.byAddress["first:1"].learnMember(Member{Name: name, Role: identity.RoleRelay, Address: name + ":1"})
		addresses = append(addresses, name+":1")
	}
	return addresses
}

func TestDialRequestLimitsItsHandshakesOnASlowLink(t *testing.T) {
	network := newTestNetwork(t)
	network.splitRelays()
	addresses := network.addSplitRelays("split-", 30)
	tablet := network.addFollower("tablet")
	network.connectDuration, network.handshakeDuration = time.Second, 2*time.Second
	for range 2 * time.Minute / stepInterval {
		network.step()
		if count := countMatching(tablet.running, func(dial *testDial) bool { return dial.hasConnected && !dial.isCancelled }); count > 2 {
			t.Fatalf("the tablet runs %d handshakes, expected at most 2", count)
		}
	}
	for _, address := range addresses {
		if !tablet.book.entriesByAddress[address].isVerified {
			t.Errorf("the tablet has never connected to %s", address)
		}
	}
}

func TestFirstDialRequestBypassesAnObsoleteSeed(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		t.Run(fmt.Sprint("isDropped=", isDropped), func(t *testing.T) {
			network := newTestNetwork(t)
			healTabletRoutes := network.splitRelays()
			network.runFor(time.Minute)
			tablet := network.addFollower("tablet")
			seed := tablet.learnMember(Member{Name: "remote", Role: identity.RoleRelay, Address: "obsolete:1"})
			seed.isSeed, tablet.book.seeds = true, append(tablet.book.seeds, seed)
			healTabletRoutes()
			network.droppedAddresses[seed.address] = isDropped
			network.requirePeers(tablet, dialRequestInterval+ConnectTimeout+time.Second, "first", "second", "remote")
		})
	}
}

func TestOldDialRequestsShareABudget(t *testing.T) {
	network := newTestNetwork(t)
	network.splitRelays()
	tablet := network.addFollower("tablet")
	stopped := network.addSplitRelays("stopped-", 9)
	for _, address := range stopped {
		network.droppedAddresses[address] = true
	}
	addresses := append(network.addSplitRelays("split-", 10), stopped...)
	network.runFor(longOutage + 2*time.Minute)
	requireDialsWithin := func(duration time.Duration, addresses []string) {
		t.Helper()
		since := network.now
		network.runFor(duration)
		for _, address := range addresses {
			if entry := tablet.book.entriesByAddress[address]; entry == nil || entry.lastDialTime.Before(since) {
				t.Errorf("the tablet has not dialled %s within %v", address, duration)
			}
		}
	}
	tablet.synCount, network.handshakeCount = 0, 0
	if requireDialsWithin(10*slowRedialDelay, addresses); tablet.synCount > 194 || network.handshakeCount > 20 {
		t.Errorf("10 rounds have cost %d SYNs and %d handshakes, expected at most 194 and 20", tablet.synCount, network.handshakeCount)
	}
	requireDialsWithin(time.Minute, network.addSplitRelays("recent-", 10))
}

func TestOldDialRequestsFindARestoredRoute(t *testing.T) {
	network := newTestNetwork(t)
	healTabletRoutes := network.splitRelays()
	tablet := network.addFollower("tablet")
	for _, address := range network.addSplitRelays("stopped-", 15) {
		network.droppedAddresses[address] = true
	}
	network.runFor(2 * longOutage)
	for deadline := network.now.Add(longOutage); !tablet.book.entriesByAddress["remote:1"].lastDialTime.Equal(network.now); network.step() {
		if network.now.After(deadline) {
			t.Fatalf("the tablet has not dialled remote:1 within %v", longOutage)
		}
	}
	healTabletRoutes()
	network.runFor(time.Minute)
	if !tablet.book.entriesByAddress["remote:1"].isVerified {
		t.Error("the tablet has not reached the relay within a minute")
	}
}
