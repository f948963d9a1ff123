package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

func TestProbeOfATabletNeedsTheDenialOfARelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, gateway, tablet := network.addNode("relay", true), network.addNode("gateway", false), network.addNode("tablet", false)
	writer := network.addNode("writer", false)
	writer.write("destroyed", 1)
	requireNoError(t, writer.store.Sync())
	ref := writer.store.View().Heads[0].Ref()
	requireAbsence := func(node *testNode, isExpected bool, description string) {
		t.Helper()
		network.runFor(10 * time.Second)
		result, isAbsent := node.ProbeRelays(ref), false
		network.runFor(2 * time.Second)
		select {
		case <-result:
			isAbsent = true
		default:
		}
		if isAbsent != isExpected {
			t.Errorf("%s takes the block for absent: %t, expected %t, since %s", node.name, isAbsent, isExpected, description)
		}
	}
	requireAbsence(tablet, false, "it has no peer")
	network.connect(tablet, gateway)
	requireAbsence(tablet, false, "no relay is in reach")
	requireAbsence(gateway, false, "no relay is in reach")
	network.connect(gateway, relay)
	requireAbsence(gateway, true, "its relay lacks the block")
	requireAbsence(tablet, true, "the relay behind its gateway lacks the block")
	link := network.connect(relay, network.addNode("other", true))
	requireAbsence(tablet, true, "both relays lack the block")
	link.close(errors.New("cut"))
	requireAbsence(tablet, false, "its relay is cut off")
	network.connect(relay, network.nodes[len(network.nodes)-1])
	gateway.SetUploadOnly(true)
	network.runFor(time.Second)
	relay.copyLog(writer)
	requireAbsence(gateway, false, "its relay has the block")
	requireAbsence(tablet, false, "the relay behind its gateway has the block")

	writer.write("unsent", 1)
	gateway.SetFaults(store.ListHashes(writer.store.GetLatestView().Heads), false)
	gateway.copyLog(writer)
	ref = writer.store.View().Heads[0].Ref()
	requireAbsence(tablet, false, "only its gateway has the block")
}
