package syncer

import (
	"errors"
	"testing"
	"time"
)

func (n *testNetwork) requireIncompleteCheck(check *CopyCheck, description string) {
	n.t.Helper()
	for deadline := n.now.Add(2 * time.Second); n.now.Before(deadline); n.step() {
		if check.Poll(n.now) {
			n.t.Fatalf("the copy check is complete although %s", description)
		}
	}
}

func TestCopyCheckNeedsAnswerOfConnectedRelay(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet, neighbour := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("neighbour", false)
	neighbour.write("report", 10)
	network.connect(tablet, neighbour)
	network.runUntil(5*time.Second, "the tablet has the neighbour's writes", func() bool { return tablet.hasKey("report/9") })
	check := tablet.NewCopyCheck()
	network.runUntil(5*time.Second, "the neighbour's copy completes the check", func() bool { return check.Poll(network.now) })

	relay.isSyncStalled = true
	relayEnd := network.connect(tablet, relay)
	network.requireIncompleteCheck(check, "the connected relay has no durable copy")
	relay.isSyncStalled = false
	network.runUntil(5*time.Second, "the relay's copy completes the check", func() bool { return check.Poll(network.now) })

	relayEnd.bytesPerStep = -1
	network.requireIncompleteCheck(tablet.NewCopyCheck(), "the relay's connection is half open")
	network.revoked = []string{"relay", "neighbour"}
	network.requireIncompleteCheck(check, "both peers are revoked")
	network.revoked = []string{"neighbour"}
	relayEnd.close(errors.New("cut"))
	network.requireIncompleteCheck(check, "the relay has disconnected")
}

func TestCopyCheckCoversEveryHead(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for index := range maxQueriedHeads + 2 {
		writer := network.addNode("writer", false)
		writer.write("report", 1)
		if tablet.copyLog(writer); index > 0 {
			relay.copyLog(writer)
		}
	}
	network.step()
	network.nodes = network.nodes[:2]
	relay.SetUploadOnly(true)
	network.connect(tablet, relay)
	check := tablet.NewCopyCheck()
	network.requireIncompleteCheck(check, "the relay lacks the oldest head")
	relay.copyLog(tablet)
	relay.write("later", 1)
	network.runUntil(5*time.Second, "the relay has every head", func() bool { return check.Poll(network.now) })
}
