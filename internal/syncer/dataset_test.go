package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// restartEmpty restarts the node without any block.
func (n *testNode) restartEmpty() {
	n.skipsGenesis = true
	n.replaceDisk(StateJoining)
}

// restartWithNewDataset restarts the node with another genesis block than that of addNode.
func (n *testNode) restartWithNewDataset() {
	n.close()
	n.fs, n.skipsGenesis = vfs.NewMem(), true
	n.open()
	requireNoError(n.network.t, CreateDataset(n.store, "second founder", time.UnixMilli(1)))
	n.restartInState(StateReady)
}

// dialSeededNode connects client to a server that has seeds, and returns the end of server.
func (n *testNetwork) dialSeededNode(client, server *testNode) *testEnd {
	end := n.connect(client, server)
	end.Session.peer.IsUnsolicited = true
	return end
}

func TestEmptyRelayTakesNoDatasetFromATabletThatHasMetNoRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, other := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("other", false)
	tablet.write("order", 1)
	network.connect(tablet, relay)
	network.runFor(time.Second)
	other.restartWithNewDataset()
	relay.restartEmpty()
	for range 2 {
		network.dialSeededNode(other, relay)
		if network.runFor(time.Minute); relay.store.View().End > 0 {
			t.Fatal("the relay has taken the dataset of a tablet that has met no relay")
		}
	}
	network.dialSeededNode(tablet, relay)
	relay.expectReadyWithKey("order/0")
}

func TestEmptyRelaysTakeTheDatasetOfTheFirstTablet(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, seed, founder := network.addNode("relay", true), network.addNode("seed", true), network.addNode("founder", false)
	founder.write("order", 1)
	relay.restartEmpty()
	seed.restartEmpty()
	network.connect(relay, seed)
	network.runFor(time.Second)
	network.dialSeededNode(founder, relay)
	relay.expectReadyWithKey("order/0")
}

// Relays that are seeds of each other share one connection, which either may have dialled.
func TestDialledEmptyRelayTakesTheDatasetOfTheFirstTablet(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, seed, founder := network.addNode("relay", true), network.addNode("seed", true), network.addNode("founder", false)
	founder.write("order", 1)
	relay.restartEmpty()
	seed.restartEmpty()
	network.dialSeededNode(seed, relay)
	network.runFor(time.Second)
	network.dialSeededNode(founder, relay)
	relay.expectReadyWithKey("order/0")
}

func TestMarkOfAnotherDatasetProvesNoRollback(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("trial", 100)
	tablet.restartEmpty()
	link := network.connect(tablet, relay)
	link.bytesPerStep = 1
	network.runUntil(time.Minute, "the tablet has a mark", func() bool { return !tablet.devices.table.GetMark(relay.name).IsZero() })
	link.close(errors.New("cut"))
	if network.runFor(time.Second); tablet.store.View().End > 0 {
		t.Fatal("the tablet has merged a block, expected only the mark")
	}
	tablet.restartInState(StateJoining)
	relay.restartWithNewDataset()
	link = network.connect(tablet, relay)
	if network.runFor(time.Second); relay.State() != StateReady || !link.isClosed {
		t.Fatalf("the relay is %v with the session error %v, expected ready and a refusal", relay.State(), link.err)
	}
}
