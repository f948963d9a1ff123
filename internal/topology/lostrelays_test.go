package topology

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

// replaceRemoteRelay returns a tablet that has lost the relay "remote" in a partition, and has two other relays.
// If isSilent is set, the tablet gives the link up before that times out.
func (n *testNetwork) replaceRemoteRelay(isSilent bool) *testNode {
	n.addNode("first", "first:1")
	n.addNode("remote", "remote:1", "first:1")
	tablet := n.addNode("tablet", "", "first:1")
	n.requirePeers(tablet, 5*time.Second, "first", "remote")
	n.runFor(time.Minute)
	n.addNode("second", "second:1", "first:1")
	n.runFor(time.Second)
	tablet.learnMember(describeLink(n.byAddress["first:1"].linksByName["second"]))
	n.droppedAddresses["remote:1"] = true
	if isSilent {
		tablet.SetReport(tablet.links[0], tree.Report{IsUpstream: true, IsOverdue: true})
		tablet.SetReport(tablet.links[1], tree.Report{IsSuspect: true})
	} else {
		tablet.links[1].driver.Close()
	}
	n.requirePeers(tablet, 10*time.Second, "first", "second")
	tablet.SetReport(tablet.links[0], tree.Report{IsUpstream: true, MinRoundTrip: time.Millisecond})
	tablet.SetReport(tablet.links[1], tree.Report{MinRoundTrip: time.Millisecond})
	return tablet
}

func TestTabletRedialsAReplacedRelay(t *testing.T) {
	for name, isSilent := range map[string]bool{"closed": false, "silent": true} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			tablet := network.replaceRemoteRelay(isSilent)
			network.runFor(10 * time.Minute)
			clear(network.droppedAddresses)
			network.requirePeers(tablet, slowRedialDelay+time.Second, "first", "second", "remote")
			// The tree's first report follows the hello.
			network.runFor(time.Second)
			network.requirePeers(tablet, 0, "first", "second", "remote")
			tablet.SetReport(tablet.links[2], tree.Report{IsBridge: true, MinRoundTrip: time.Second})
			network.runFor(time.Minute)
			network.requirePeers(tablet, 0, "first", "second", "remote")

			tablet.SetReport(tablet.links[2], tree.Report{MinRoundTrip: time.Second})
			tablet.dialTimes = nil
			if network.runFor(5 * time.Minute); len(tablet.dialTimes) > 0 || slices.Contains(tablet.listPeers(), "remote") {
				t.Errorf("in one tree the tablet has dialled %d times and has peers %q, expected no dial and two relays", len(tablet.dialTimes), tablet.listPeers())
			}
		})
	}
}

func TestUploadOnlyTabletDoesNotRedialAReplacedRelay(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.replaceRemoteRelay(false)
	for _, link := range tablet.links {
		tablet.SetReport(link, tree.Report{IsLocalUploadOnly: true})
	}
	tablet.dialTimes = nil
	if network.runFor(5 * time.Minute); len(tablet.dialTimes) > 0 {
		t.Errorf("the tablet has dialled %d times, expected 0", len(tablet.dialTimes))
	}
}
