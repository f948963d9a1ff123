package syncer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/layersync"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// addCuts waits until both relays have count more cuts.
func (f *layerFleet) addCuts(count int) {
	for cut := range count {
		f.relays[0].writeRecords(cut*layerCutBlocks, layerCutBlocks, 100+cut)
		f.maintainFor(2 * time.Second)
	}
}

// skipTime lets duration pass in steps of a minute, and connects the relays again.
func (f *layerFleet) skipTime(duration time.Duration) {
	f.relays[0].disconnect()
	for range duration / time.Minute {
		f.now = f.now.Add(time.Minute)
		f.stepWithMaintenance()
	}
	f.connect(f.relays[0], f.relays[1])
	f.maintainFor(5 * time.Second)
}

func TestDownloadKeepsItsLayersAfterTheNewestHasExpired(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	f.addCuts(1)
	f.startDownload().close(errors.New("cut"))
	f.addCuts(17)
	f.skipTime(20 * time.Minute)
	f.connect(f.tablet, f.relays[0])
	f.finish(2)
}

func TestCutBeforeTheStartingCutKeepsTheReceivedLayers(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	link := f.connect(f.tablet, f.relays[0])
	link.holdsFrame = func(frame []byte) bool { return frame[0] == wire.GetKind(&wire.End{}) }
	f.maintainUntil(time.Minute, "the tablet has a plan", func() bool { return f.tablet.layerClient.GetStatus().HasPlan })
	f.maintainFor(100 * time.Millisecond)
	// The files overtake the end of the fetch, as they do while the blocks wait for credit.
	for f.tablet.layerClient.GetStatus().ReceivedBytes*2 <= f.tablet.layerClient.GetStatus().TotalBytes {
		link.sent = slices.DeleteFunc(link.sent, link.holdsFrame)
		link.bytesPerStep = 200
		f.stepWithMaintenance()
	}
	totalBytes := f.tablet.layerClient.GetStatus().TotalBytes
	link.close(errors.New("cut"))
	f.maintainFor(2 * time.Second)
	f.connect(f.tablet, f.relays[0])
	f.finish(1)
	f.requireFileBytes(totalBytes * 101 / 100)
}

func TestOfferOfMergedLayersIsNotRepeated(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	root, relay := f.relays[0], f.relays[1]
	if role, _ := root.findLibraryRole(); !role.IsRoot {
		root, relay = relay, root
	}
	// The relay merges a block of its own just before the last blocks of the newest cut, and then takes a tablet's state.
	f.maintainFor(time.Second)
	relay.write("late", 1)
	root.writeRecords(0, 10, 31)
	requireNoError(t, errors.Join(root.store.Sync(), root.layers.BuildAll(t.Context(), f.now)))
	f.tablet.copyLog(root)
	f.maintainFor(5 * time.Second)
	other := f.addNode("other", false)
	other.copyLog(root)
	other.write("pruned", layerCutBlocks/2)
	relay.takeStateOf(other)
	link := f.connect(f.tablet, relay)
	f.maintainFor(30 * time.Second)
	if count := link.countSent(&wire.LayerOffer{}); count > 5 || !f.tablet.hasKey("late/0") {
		t.Errorf("the relay has sent %d offers, and the tablet has its block: %t", count, f.tablet.hasKey("late/0"))
	}
}

func TestLayersKeepAHeadThatTheRelayLacks(t *testing.T) {
	t.Parallel()
	for _, isLegacy := range []bool{true, false} {
		f := newLayerFleet(t)
		dot := block.Dot{}
		if !isLegacy {
			dot = f.tablet.store.View().Heads[0].Dot
			dot.Sequence++
		}
		f.tablet.writeBlock(dot, uint64(f.now.UnixMilli()), "unsent")
		head := f.tablet.store.View().Heads[0]
		f.relays[0].SetDownloadsPaused(true)
		f.connect(f.tablet, f.relays[0])
		f.maintainFor(20 * time.Second)
		if !slices.ContainsFunc(f.tablet.store.View().Heads, func(other store.Head) bool { return other.Hash == head.Hash }) {
			t.Errorf("isLegacy %t: the tablet has dropped its head, layers %d, has key %t", isLegacy, f.tablet.CountLayerInstallations(), f.tablet.hasKey("unsent"))
		}
		f.tablet.disconnect()
		f.relays[0].SetDownloadsPaused(false)
		f.connect(f.tablet, f.relays[0])
		f.converge(2 * time.Minute)
		f.maintainFor(2 * time.Minute)
		_, found, _ := f.relays[0].store.FindPosition(head.Hash.ID())
		if !found || !f.relays[0].hasKey("unsent") || !f.tablet.hasKey("unsent") {
			t.Errorf("isLegacy %t: relay has block %t, key %t; tablet %t", isLegacy, found, f.relays[0].hasKey("unsent"), f.tablet.hasKey("unsent"))
		}
	}
}

func TestRelayThatLacksTheCutIsNotAskedForItsValues(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	lagging := f.addNode("lagging", true)
	lagging.copyLog(f.tablet)
	f.tablet.writeRecords(0, 50, 100)
	link := f.connect(f.tablet, f.relays[0])
	link.holdsFrame = func(frame []byte) bool { return frame[0] == wire.GetKind(&wire.Contents{}) }
	f.maintainUntil(time.Minute, "the tablet requests values", func() bool { return link.peer.countSent(&wire.ContentRequest{}) > 0 })
	link.close(errors.New("cut"))
	f.connect(f.tablet, lagging)
	if f.maintainFor(3 * time.Second); !f.tablet.layerClient.GetStatus().HasPlan {
		t.Fatal("the tablet has dropped its plan")
	}
	f.connect(f.tablet, f.relays[1])
	f.maintainUntil(5*time.Second, "the layers are installed", func() bool { return f.tablet.CountLayerInstallations() == 1 })
}

// The relay has merged the starting cut after the fetch began.
func TestOfferedLayersStartWithinTheFetch(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	view := f.tablet.store.View()
	backlog := layersync.Backlog{Source: f.relays[0].store, Positions: store.Range{First: view.End, End: view.End + 1}, IgnoresCost: true}
	backlog.EstimatePack = func(_ store.Range, storedBytes int) int64 { return int64(storedBytes) }
	request := &wire.Fetch{Have: []block.ID{view.Heads[0].Hash.ID()}, MaxLayerBytes: 1 << 30}
	if _, start := backlog.ChoosePlan(f.relays[0].layers.GetCatalog(), request); start > backlog.Positions.End {
		t.Errorf("the layers start at position %d, and the fetch ends at %d", start, backlog.Positions.End)
	}
}

func TestValuesAreTakenWhileTheMergeWaits(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	client := f.tablet.layerClient
	f.tablet.writeRecords(0, 50, 100)
	link := f.connect(f.tablet, f.relays[0])
	f.maintainUntil(time.Minute, "the tablet lacks values", func() bool { return client.GetContentFetch() != nil })
	f.runUntil(time.Minute, "the relay sends them", func() bool { return link.countSent(&wire.Contents{}) > 0 })
	f.runFor(time.Second)
	client.Update(f.now, layersync.Conditions{MayStart: true, MayContinue: true, HasRelay: true, IsDrained: false})
	if client.Advance(f.now); client.GetContentFetch() != nil {
		t.Error("the plan still waits for the relay, which has sent all values")
	}
	f.finish(1)
}

// removeLayerFiles deletes the files of a relay's library behind its back.
func (n *testNode) removeLayerFiles() {
	entries, err := n.layers.GetFiles().List()
	for _, entry := range entries {
		err = errors.Join(err, n.fs.Remove(n.layers.GetFiles().GetPath(entry.Ref)))
	}
	requireNoError(n.network.t, err)
}

func TestRelayReplacesLayersWhoseFilesAreDeleted(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		f := newLayerFleet(t)
		relay := f.relays[index]
		relay.removeLayerFiles()
		f.connect(f.tablet, relay)
		f.maintainUntil(time.Minute, "the tablet is current", f.isCurrent)
		f.maintainUntil(time.Minute, "the relay has the files that it offers", func() bool {
			chain := relay.layers.GetCatalog().FromEmpty.ListChain()
			return len(chain) > 0 && !slices.ContainsFunc(chain, func(offered *layer.Layer) bool { return !relay.layers.GetFiles().Has(offered.File) })
		})
	}
}

// The plan lacks some of its headers, so it cannot tell that its layers are merged. No block follows its failure.
func TestTabletThatIsCurrentByBlocksRemovesItsFailedPlan(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	neighbour := f.addNode("neighbour", false)
	neighbour.copyLog(f.relays[0])
	link := f.connect(f.tablet, f.relays[0])
	link.bytesPerStep = 200
	f.maintainUntil(time.Minute, "the first bytes are saved", func() bool { return f.tablet.Status(0).SnapshotBytes > 0 })
	link.close(errors.New("cut"))
	link = f.connect(f.tablet, neighbour)
	f.maintainUntil(time.Minute, "the tablet has the blocks", func() bool { return f.tablet.store.View().Digest() == f.relays[0].store.View().Digest() })
	link.close(nil)
	f.relays[0].disconnect()
	f.relays[0].removeLayerFiles()
	f.connect(f.tablet, f.relays[0])
	f.maintainUntil(time.Minute, "the status has no saved bytes", f.isCurrent)
}

func TestInstalledPlanDoesNotResumeAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	disk := vfs.NewCrashableMem()
	f.tablet.close()
	f.tablet.fs, f.tablet.skipsGenesis = disk, true
	f.tablet.open()
	f.startDownload().bytesPerStep = 1 << 20
	f.finish(1)
	image := disk.CrashClone(vfs.CrashCloneCfg{})
	f.tablet.close()
	f.tablet.fs = image
	if f.tablet.open(); f.tablet.layerClient.GetStatus().HasPlan {
		t.Errorf("the status is %+v, expected no plan", f.tablet.layerClient.GetStatus())
	}
}

func TestErasureEndsOnlyAPlanWithBytesOfALayer(t *testing.T) {
	t.Parallel()
	for _, hasLayerBytes := range []bool{false, true} {
		f := newLayerFleet(t)
		if hasLayerBytes {
			f.startDownload()
		} else {
			f.connect(f.tablet, f.relays[0]).peer.holdsFrame = func(frame []byte) bool { return frame[0] == wire.GetKind(&wire.FileRequest{}) }
			f.maintainUntil(time.Minute, "the tablet has a plan", func() bool { return f.tablet.layerClient.GetStatus().HasPlan })
		}
		f.tablet.disconnect()
		f.maintainFor(time.Minute)
		f.tablet.layerClient.Expire()
		if f.maintainFor(time.Second); f.tablet.layerClient.GetStatus().HasFiles == hasLayerBytes {
			t.Errorf("hasLayerBytes %t: the status is %+v, expected files only without such bytes", hasLayerBytes, f.tablet.layerClient.GetStatus())
		}
	}
}
