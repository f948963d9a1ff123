package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/wire"
)

// The tablet has nothing to send, and needs many queries to learn that. They must not take a share of each connection.
func TestFinishedDiscoveryIsNotRepeatedDuringTheOppositeCatchUp(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.addHeads(1000)
	tablet.copyLog(relay)
	relay.writeRandom(500, 1<<10)
	requireNoError(t, errors.Join(relay.store.Sync(), tablet.store.Sync()))
	var queryCounts []int
	for range 2 {
		end := network.connect(tablet, relay)
		end.bytesPerStep = 1000
		network.runUntil(10*time.Second, "the tablet ends its plan", func() bool { return end.peer.countSent(&wire.CaughtUp{}) > 0 })
		end.close(errors.New("cut"))
		queryCounts = append(queryCounts, end.peer.sentPredicates[wire.PredicateStored])
	}
	if tablet.hasKey("random/499") || queryCounts[0] < 3 || queryCounts[1] != 0 {
		t.Errorf("the query counts are %v, expected several and then 0 during an unfinished catch-up", queryCounts)
	}
}

// A fork in the receiver's hole makes the sender plan blocks that the receiver counts as merged. The test shortens Have for that effect.
func TestShortConnectionsDoNotRepeatDuplicatePacksDuringADownload(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeRandom(200, 1<<10)
	tablet.copyLog(relay)
	relay.write("later", 1)
	requireNoError(t, errors.Join(relay.store.Sync(), tablet.store.Sync()))
	network.onMessage = func(receiver *testEnd, m *Message) {
		switch m := m.control.(type) {
		case *wire.Fetch:
			if receiver.node == relay {
				m.Have = []block.ID{relay.readLink(0).Hash.ID()}
			}
		case *wire.SnapshotOpen:
			receiver.snapshot.request = nil // The download stays open.
		case *wire.Announce:
			if receiver.node == tablet && tablet.snapshotClient.GetSenderName() == "" {
				receiver.requestState(network.now, download.PurposeVerification)
			}
		}
	}
	var duplicateCounts []uint64
	for range 4 {
		end := network.connect(tablet, relay)
		end.remainingBytes = 50_000
		network.runFor(300 * time.Millisecond)
		end.close(errors.New("cut"))
		duplicateCounts = append(duplicateCounts, tablet.totals.blocksDuplicate.Load())
	}
	if duplicateCounts[0] == 0 || duplicateCounts[3] != duplicateCounts[0] {
		t.Errorf("the totals of duplicate blocks are %v, expected duplicates on the first connection only", duplicateCounts)
	}
}
