package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

func TestRecoveryForgetsTheHeadsThatAPeerHasLost(t *testing.T) {
	network := newTestNetwork(t)
	node, peer := network.addNode("node", false), network.addNode("peer", true)
	requireNoError(t, node.store.PutSettings(RecoveringSetting()))
	node.close()
	node.open()
	node.SetSeedsTried()
	earlierRun := node.addEnd(Peer{"peer", true})
	earlierRun.receive(makeGreeting("peer", 2, false, block.ID{0xff})...)
	earlierRun.receive(&Message{kind: kindHeads, ids: []block.ID{{0xff}}, flag: true})
	if network.runFor(time.Second); node.State() != StateRecovering {
		t.Fatalf("state = %v while a head is awaited, expected recovering", node.State())
	}
	earlierRun.close(errors.New("the peer loses its disk"))
	network.connect(node, peer)
	network.runUntil(time.Second, "the node is ready", func() bool { return node.State() == StateReady })
}

// ingest commits a block of another writer.
func (n *testNode) ingest(parents []block.Hash, content *block.Block) block.Hash {
	t := n.network.t
	hash, err := new(block.Encoder).HashWithParents(content, parents)
	requireNoError(t, err)
	var builder pack.Builder
	builder.Add(hash, parents, content)
	built, err := builder.Build()
	requireNoError(t, err)
	_, err = n.store.Ingest(built, nil, time.Time{})
	requireNoError(t, errors.Join(err, n.store.Sync()))
	return hash
}

func TestPackSizeLimitCoversOutsideParents(t *testing.T) {
	node := newTestNetwork(t).addNode("node", true)
	var siblings []block.Hash
	for i := range 2000 {
		siblings = append(siblings, node.ingest([]block.Hash{node.store.View().Genesis}, makeWriteBlock(fmt.Sprint(i))))
	}
	first := node.store.View().End
	for i := 0; i < len(siblings); i += 100 {
		node.ingest(siblings[i:i+100], makeWriteBlock("child"))
	}
	children := packer{source: &node.source, pending: []store.Range{{First: first, End: node.store.View().End}}}
	built, err := children.takePack(firstPackBytes)
	requireNoError(t, err)
	if size := len(new(pack.StreamEncoder).AppendHeader(nil, built)) + len(built.Payload); size > 2*firstPackBytes {
		t.Errorf("the pack takes %d bytes under a limit of %d", size, firstPackBytes)
	}
}

func (n *testNode) addHeads(count int) {
	for i := range count {
		n.ingest([]block.Hash{n.store.View().Genesis}, makeWriteBlock(fmt.Sprint(i)))
	}
}

// syncThroughCuts connects the nodes until they are equal. Each connection carries 25 kB in each direction.
func (n *testNetwork) syncThroughCuts(tablet, relay *testNode) {
	n.t.Helper()
	for connectionCount := 0; tablet.store.View().Digest() != relay.store.View().Digest(); connectionCount++ {
		if connectionCount == 40 {
			n.t.Fatalf("the tablet has %d blocks and the relay %d after 40 connections", tablet.store.View().End, relay.store.View().End)
		}
		end := n.connect(tablet, relay)
		end.remainingBytes, end.peer.remainingBytes = 25_000, 25_000
		n.runFor(time.Second)
		end.close(errors.New("cut"))
	}
}

func TestThousandsOfHeadsCrossShortConnections(t *testing.T) {
	const headCount = 4000
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.addHeads(headCount)
	tablet.write("own", 1)
	network.syncThroughCuts(tablet, relay)
	requireNoDuplicates(t, tablet, headCount)
}

// At some of these counts the discovery fits a connection, and leaves no room for the first join block.
func TestFinishedDiscoverySurvivesACut(t *testing.T) {
	for headCount := 1200; headCount <= 2000; headCount += 100 {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.addHeads(headCount)
		tablet.addHeads(headCount)
		tablet.write("own", 1)
		network.syncThroughCuts(tablet, relay)
	}
}

// The tablet follows the other relay after each cut, and the tree takes rootSettleTime to bring it back.
func TestCutCatchUpResumesWithoutWaitingForTheTree(t *testing.T) {
	const blockCount = 20_000
	network := newTestNetwork(t)
	current, isolated, tablet := network.addNode("current", true), network.addNode("isolated", true), network.addNode("tablet", false)
	current.write("history", blockCount)
	end := network.connect(tablet, current)
	end.remainingBytes = 50_000
	network.connect(tablet, isolated)
	network.runUntil(10*time.Second, "the tablet catches up", func() bool {
		if end.isClosed {
			network.runFor(100 * time.Millisecond)
			end = network.connect(tablet, current)
			end.remainingBytes = 50_000
		}
		return tablet.store.View().End > blockCount
	})
	requireNoDuplicates(t, tablet, blockCount)
}
