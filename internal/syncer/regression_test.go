package syncer

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func TestRecoveryForgetsTheHeadsThatAPeerHasLost(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	node, peer := network.addNode("node", false), network.addNode("peer", true)
	requireNoError(t, node.store.PutSettings(RecoveringSetting()))
	node.close()
	node.open()
	node.SetSeedsTried()
	earlierRun := node.addEnd(Peer{Name: "peer", IsRelay: true})
	earlierRun.receive(makeGreeting("peer", 1, false, makeUnknownRef(0xff))...)
	earlierRun.answerQuestion(StateReady, makeUnknownRef(0xff))
	if network.runFor(time.Second); node.State() != StateRecovering {
		t.Fatalf("state = %v while a head is awaited, expected recovering", node.State())
	}
	earlierRun.close(errors.New("the peer loses its disk"))
	network.connect(node, peer)
	network.runUntil(time.Second, "the node is ready", func() bool { return node.State() == StateReady })
}

// ingest commits a block of another writer.
func (n *testNode) ingest(parents []block.Link, content *block.Block) block.Hash {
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

func (n *testNode) addHeads(count int) {
	for i := range count {
		n.ingest([]block.Link{n.readLink(0)}, makeWriteBlock(fmt.Sprint(i)))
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
	t.Parallel()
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
	t.Parallel()
	for headCount := 1200; headCount <= 2000; headCount += 100 {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.addHeads(headCount)
		tablet.addHeads(headCount)
		tablet.write("own", 1)
		network.syncThroughCuts(tablet, relay)
	}
}

// runWithCutsUntil is runUntil with a link that is cut each time sender has sent 50 kB.
func (n *testNetwork) runWithCutsUntil(receiver, sender *testNode, timeout time.Duration, description string, holds func() bool) {
	n.t.Helper()
	var end *testEnd
	n.runUntil(timeout, description, func() bool {
		if end == nil || end.isClosed {
			n.runFor(100 * time.Millisecond)
			end = n.connect(receiver, sender)
			end.remainingBytes = 50_000
		}
		return holds()
	})
}

// The tablet follows the other relay after each cut, and the tree takes rootSettleTime to bring it back.
func TestCutCatchUpResumesWithoutWaitingForTheTree(t *testing.T) {
	t.Parallel()
	const blockCount = 20_000
	for _, isUpload := range []bool{false, true} {
		network := newTestNetwork(t)
		sender, isolated, receiver := network.addNode("current", true), network.addNode("isolated", true), network.addNode("tablet", false)
		if network.connect(receiver, isolated); isUpload {
			network.connect(network.addNode("subscriber", false), sender)
			sender, receiver = receiver, sender
		}
		sender.write("history", blockCount)
		network.runWithCutsUntil(receiver, sender, 15*time.Second, "the receiver catches up", func() bool { return receiver.store.View().End > blockCount })
		requireNoDuplicates(t, receiver, blockCount)
	}
}

func TestIdleSourceDoesNotPostponeAStandby(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	root := network.addNode("root", true)
	network.runFor(time.Second)
	receiver, standby := network.addNode("receiver", true), network.addNode("standby", true)
	// Each has a block that the other cannot get, so every fetch from the root starts with a question.
	receiver.write("withheld", 1)
	receiver.SetFaults(store.ListHashes(receiver.store.View().Heads), false)
	root.write("unreadable", 1)
	root.SetFaults(store.ListHashes(root.store.View().Heads), false)
	network.connect(standby, root)
	network.runFor(time.Second)
	network.connect(receiver, root)
	// The root fetches nothing more, so only the standby can deliver its blocks.
	root.scheduler.PauseUntil(network.now.Add(time.Hour))
	for _, s := range root.sessions {
		s.queue(&wire.Stop{})
	}
	network.runFor(time.Second)
	standby.write("history", 20_000)
	network.runWithCutsUntil(receiver, standby, 15*time.Second, "the receiver catches up", func() bool { return receiver.hasKey("history/19999") })
}

// damageLog flips a byte of the pack at position, and of its second copy in the same file.
func (n *testNode) damageLog(position uint64) {
	t := n.network.t
	source, err := n.store.ReadPack(position, store.DecodePayload)
	requireNoError(t, err)
	names, err := n.fs.List(n.getStoreDirectory().Join("log"))
	requireNoError(t, err)
	name := n.getStoreDirectory().GetChild("log").Join(slices.Max(names))
	content, err := fileutil.ReadFile(n.fs, name)
	requireNoError(t, err)
	if !bytes.Contains(content, source.Payload) {
		t.Fatalf("%s does not contain the pack at log position %d", name, position)
	}
	paths := []string{name}
	names, _ = n.fs.List("data/journal") // A node without a write has none.
	for _, name := range names {
		paths = append(paths, "data/journal/"+name)
	}
	for _, path := range paths {
		content, err := fileutil.ReadFile(n.fs, path)
		if requireNoError(t, err); !bytes.Contains(content, source.Payload) {
			continue
		}
		file, err := n.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		for _, offset := range []int{bytes.Index(content, source.Payload), bytes.LastIndex(content, source.Payload)} {
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			requireNoError(t, err)
		}
		requireNoError(t, file.Close())
	}
}

func TestRepairResumesWithEachConnection(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	content := makeWriteBlock("large")
	content.Operations[0].Value = make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content.Operations[0].Value) // It cannot fail.
	relay.ingest([]block.Link{relay.readLink(0)}, content)
	tablet.ingest([]block.Link{relay.readLink(0)}, content)
	tablet.damageLog(1)
	if _, err := tablet.store.ReadPack(1, store.DecodeValues); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("ReadPack = %v, expected ErrDamaged", err)
	}
	network.runWithCutsUntil(tablet, relay, 15*time.Second, "the block is repaired", func() bool {
		isDue := network.now.UnixMilli()%1000 == 0
		select {
		case <-tablet.MaintenanceRequests():
			isDue = true
		default:
		}
		for isDue {
			isDue = tablet.Maintain(t.Context(), network.now)
		}
		return tablet.store.CountDamaged() == 0
	})
}

func TestDamagedLogDoesNotBlockASnapshot(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 0)
	f.tablet.write("own", 2000)
	f.tablet.damageLog(f.tablet.store.View().End - 2000)
	f.runTabletUntil(10*time.Second, "the keys arrive without a repair", func(Status) bool { return f.tablet.hasKey("key/23999") })
}

func TestStagedUploadDoesNotReturnToItsTablet(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	network.connect(tablet, relay)
	network.runFor(time.Second)
	tablet.write("gap", 1)
	tablet.SetFaults(store.ListHashes(tablet.store.View().Heads), false)
	tablet.write("above", 100)
	network.runUntil(time.Second, "the relay stages the blocks", func() bool { return relay.store.View().StagedCount == 100 })
	tablet.SetFaults(nil, false)
	network.runUntil(5*time.Second, "the relay merges them", func() bool { return relay.hasKey("above/99") })
	network.runFor(time.Second)
	requireNoDuplicates(t, tablet, 0)
}

func TestFilledGapIsNotPushedToAPeerThatReportedIt(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, first, second := network.addNode("relay", true), network.addNode("first", false), network.addNode("second", false)
	for _, tablet := range []*testNode{first, second} {
		network.connect(tablet, relay)
	}
	network.runFor(time.Second)
	first.write("gap", 1)
	second.copyLog(first)
	for _, tablet := range []*testNode{first, second} {
		tablet.SetFaults([]block.Hash{tablet.store.View().Heads[0].Hash}, false)
	}
	network.runFor(5 * time.Second)
	first.SetFaults(nil, false)
	network.runUntil(5*time.Second, "the relay has the block", func() bool { return relay.hasKey("gap/0") })
	network.runFor(time.Second)
	requireNoDuplicates(t, second, 0)
}

func TestFailingConnectionsKeepOneOfferPerPeer(t *testing.T) {
	t.Parallel()
	tablet := newTestNetwork(t).addNode("tablet", false)
	for range 10 {
		tablet.addEnd(Peer{Name: "relay", IsRelay: true}).close(nil)
	}
	if count := len(tablet.carryover.unservedOffers); count != 1 {
		t.Fatalf("the tablet keeps %d offers of one peer, expected 1", count)
	}
}

// rebuildAboveDamagedBlocks returns a tablet that has recovered from a relay. Of its 600 blocks, damage had destroyed the first 100.
func rebuildAboveDamagedBlocks(t *testing.T) *testNode {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("damaged", 100)
	tablet.write("intact", 500)
	relay.copyLog(tablet)
	tablet.damageLog(1)
	for range 2 {
		tablet.close()
		tablet.retireStore()
		tablet.open()
	}
	network.connect(tablet, relay)
	network.runFor(time.Second)
	network.runUntil(10*time.Second, "the tablet has every block", func() bool {
		tablet.Maintain(t.Context(), network.now)
		return tablet.hasKey("intact/499")
	})
	return tablet
}

func TestBlocksAboveADamagedOneAreFetchedAtMostOnce(t *testing.T) {
	t.Parallel()
	if counters := rebuildAboveDamagedBlocks(t).Counters(); counters.BlocksReceived > 600 || counters.BlocksDuplicate > 0 {
		t.Errorf("the counters are %+v, expected at most 600 blocks and no duplicate", counters)
	}
}

func TestKnownFaultRetiredBlocksAboveADamagedOneAreFetchedAgain(t *testing.T) {
	t.Parallel()
	expectFailure(t, rebuildAboveDamagedBlocks(t).Counters().BlocksReceived == 100, "the tablet fetches more than the 100 destroyed blocks")
}

// A standby may join the tree just before each cut, so that its claimed catch-up never delivers a byte.
func TestOfferKeepsItsAgeWhenACatchUpIsCutBeforeItsFirstByte(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("own", 3)
	end := network.connect(relay, tablet)
	if end.node != relay {
		end = end.peer
	}
	network.onMessage = func(*testEnd, *Message) {
		if end.offer.hasAnnouncement && end.fetch.Phase() == schedule.PhaseCatchingUp {
			end.bytesPerStep, end.peer.bytesPerStep = -1, -1
		}
	}
	if network.runFor(schedule.AntiEntropyDelay + time.Second/4); end.fetch.Phase() != schedule.PhaseCatchingUp || end.fetch.IsExclusive() {
		t.Fatal("expected a shared catch-up that has not delivered")
	}
	if end.close(errors.New("cut")); end.findUnservedOffer() < 0 {
		t.Error("the relay has forgotten the offer, expected that its age counts on the next connection")
	}
}
