package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
)

// copyBlocks ingests the blocks at positions of the log of source, without a session.
func (n *testNode) copyBlocks(source *testNode, positions store.Range) {
	t := n.network.t
	for position := positions.First; position < positions.End; {
		p, err := source.store.ReadPack(position, store.DecodeValues)
		requireNoError(t, err)
		selected, err := p.Select(func(index int) bool { return positions.Contains(p.First + uint64(index)) })
		requireNoError(t, err)
		_, err = n.store.Ingest(selected, nil, time.Time{})
		requireNoError(t, errors.Join(err, n.store.Sync()))
		position = p.Range().End
	}
}

func TestSnapshotDoesNotRefetchStagedBlocks(t *testing.T) {
	t.Parallel()
	const containedCount, aboveCount = 3000, 2000
	f := newSnapshotFleet(t, 0)
	snapshotEnd, writer := f.relays[0].store.View().End, f.addNode("writer", false)
	writer.copyBlocks(f.relays[0], store.Range{End: snapshotEnd})
	writer.write("above", aboveCount)
	gap := snapshotEnd + aboveCount/2
	f.tablet.copyBlocks(writer, store.Range{First: snapshotEnd - containedCount, End: gap})
	f.tablet.copyBlocks(writer, store.Range{First: gap + 1, End: snapshotEnd + aboveCount})

	f.runTabletUntil(time.Minute, "the snapshot is installed", isInstalled)
	f.connect(writer, f.relays[0])
	f.runTabletUntil(time.Minute, "the tablet is current", func(Status) bool { return f.tablet.store.View().Digest() == writer.store.View().Digest() })
	f.runTabletFor(10 * time.Second)
	requireNoDuplicates(t, f.tablet, 1)
	if count, end := f.tablet.Counters().StagedBlocksSkipped, f.tablet.store.View().End; count != containedCount || end != snapshotEnd+aboveCount {
		t.Fatalf("%d staged blocks were skipped and %d are merged, expected %d and %d", count, end, containedCount, snapshotEnd+aboveCount)
	}
}

// The source's stream predates the staged blocks, and would push them once they reach the source.
func TestSourceDoesNotResendBlocksStagedFromAnotherPeer(t *testing.T) {
	t.Parallel()
	const aboveCount = 500
	for name, test := range map[string]struct{ isStandby, isCut bool }{
		"a standby's fetch ends":  {isStandby: true},
		"a subscriber catches up": {},
		"the connection is cut":   {isCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			source, tablet := network.addNode("source", true), network.addNode("tablet", false)
			sourceFetch := network.connect(tablet, source).peer.fetch
			network.runFor(time.Second) // The older relay is the root.
			peer := network.addNode("peer", true)
			if test.isStandby {
				network.connect(peer, source)
				source.sessionsByName["peer"].fetch.DelayUntil(network.now.Add(time.Hour))
			}
			network.runFor(time.Second)
			peer.write("gap", 1)
			peer.SetFaults(store.ListHashes(peer.store.View().Heads), false)
			peer.write("above", aboveCount)
			link := network.connect(tablet, peer)
			link.bytesPerStep = 10
			network.runUntil(time.Minute, "the tablet fetches from the peer", func() bool { return link.peer.fetch.Phase() == schedule.PhaseCatchingUp })
			link.bytesPerStep = -1
			network.runUntil(time.Minute, "the tablet follows the source", func() bool { return sourceFetch.Phase() == schedule.PhaseFollowing })
			link.bytesPerStep = 1000
			network.runUntil(time.Minute, "the stalled blocks are staged", func() bool { return tablet.store.View().StagedCount > 0 })
			if relation := link.peer.fetch.Relation; sourceFetch.Relation != RelationSource || (relation == RelationStandby) != test.isStandby {
				t.Fatalf("the relations are %v and %v, expected a source and isStandby = %v", sourceFetch.Relation, relation, test.isStandby)
			}
			if test.isCut {
				link.close(errors.New("cut"))
			}
			network.runFor(time.Second)
			if !test.isStandby && !test.isCut {
				network.runUntil(time.Minute, "all blocks are staged", func() bool { return tablet.store.View().StagedCount == aboveCount })
				network.runFor(time.Second)
				restartTime := network.now
				link.peer.fetch.MarkOutdated()
				if network.runFor(time.Second); link.peer.fetch.StartedAt().Before(restartTime) || sourceFetch.StartedAt().After(restartTime) {
					t.Fatal("expected another fetch from the subscriber, which stages nothing and so does not restart the source")
				}
			}

			writer := network.addNode("writer", false)
			network.connect(writer, source)
			network.runFor(time.Second / 2)
			writer.copyLog(peer)
			network.runUntil(time.Minute, "the tablet merges all blocks", func() bool { return tablet.store.View().End == 2+aboveCount })
			network.runFor(time.Second)
			requireNoDuplicates(t, tablet, 1+aboveCount)
		})
	}
}

// The tree cannot deliver these blocks, and each connection to the standby is shorter than schedule.BusyTreeAntiEntropyDelay.
func TestBusyTreeDoesNotStarveAStandbyWithShortConnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	source, tablet := network.addNode("source", true), network.addNode("tablet", false)
	network.connect(tablet, source)
	network.runFor(time.Second)
	standby := network.addNode("standby", true)
	standby.write("gap", 1)
	standby.SetFaults(store.ListHashes(standby.store.View().Heads), false)
	standby.write("above", 3000)
	network.connect(standby, source)
	for connectionCount := 0; tablet.store.View().StagedCount < 3000; connectionCount++ {
		if connectionCount == 5 {
			t.Fatalf("5 connections of 10 s or 50 kB delivered %d blocks, expected 3000", tablet.store.View().StagedCount)
		}
		link := network.connect(tablet, standby)
		link.remainingBytes = 50_000
		for range 10 {
			source.write("live", 1)
			network.runFor(time.Second)
		}
		link.close(errors.New("cut"))
	}
}

func TestSnapshotWaitsForStagedBlocksThatCanMerge(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 0)
	f.nodes = f.relays // The tablet's store does no maintenance for now.
	stepTablet := func() {
		requireNoError(t, f.tablet.store.Sync())
		f.tablet.Tick(f.now)
	}
	f.tablet.snapshotClient.Request(f.now, f.relays[0].name, download.PurposeCatchUp)
	end := f.relays[0].store.View().End
	f.tablet.copyBlocks(f.relays[0], store.Range{First: 2, End: end})
	f.tablet.copyBlocks(f.relays[0], store.Range{First: 1, End: 2})
	resumeAt := f.now.Add(10 * time.Second)
	f.runTabletUntil(time.Minute, "the time passes", func(status Status) bool {
		if stepTablet(); hasChunks(status) || isInstalled(status) {
			t.Fatal("the tablet downloads a snapshot of blocks that it can merge")
		}
		return f.now.After(resumeAt)
	})
	f.nodes = append(f.nodes, f.tablet)
	f.runTabletUntil(time.Minute, "the tablet is current", func(Status) bool { return f.tablet.store.View().End == end })
	f.relays[0].write("live", 1)
	f.runTabletUntil(10*time.Second, "a live write arrives", func(Status) bool { return f.tablet.hasKey("live/0") })
}

// The relay has followed its upstream since before a tablet left the branch staged. The branch then enters the tree at a third relay.
func TestUpstreamDoesNotResendABranchThatARelayHasStaged(t *testing.T) {
	t.Parallel()
	const aboveCount = 4 * minRelayBacklogBlocks
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 3), network.addNode("tablet", false)
	staging, entry := relays[1], relays[2]
	network.runFor(2 * maxBacklogConnectionAge)
	tablet.write("gap", 1)
	requireNoError(t, tablet.store.Sync())
	tablet.SetFaults(store.ListHashes(tablet.store.View().Heads), false)
	tablet.write("above", aboveCount)
	link := network.connect(tablet, staging)
	network.runUntil(10*time.Second, "the branch is staged", func() bool { return staging.store.View().StagedCount == aboveCount })
	link.close(errors.New("cut"))
	network.runFor(time.Second)
	entry.copyLog(tablet)
	network.runUntil(10*time.Second, "the branch merges", func() bool { return staging.store.View().End == 2+aboveCount })
	network.runFor(time.Second)
	requireNoDuplicates(t, staging, 1+aboveCount)
}
