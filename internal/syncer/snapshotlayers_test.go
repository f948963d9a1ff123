package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layersync"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const layerKeyCount, layerCutBlocks = 1000, 500

// layerFleet has two relays with the same layers, and a tablet that has left between two cuts.
type layerFleet struct {
	*testNetwork
	relays []*testNode
	tablet *testNode
	// fileBytes counts the data of files that the tablet has received.
	fileBytes int
}

// writeRecords overwrites count keys from first on with values that differ in one field from their predecessors.
func (n *testNode) writeRecords(first, count, revision int) {
	writes := make([]*store.Write, count)
	for i := range writes {
		key := fmt.Appendf(nil, "order/%04d", (first+i)%layerKeyCount)
		value := fmt.Appendf(nil, `{"id":"%x","site":"%x","revision":"%x"}`, digestPayload(key), digestPayload(key[1:]), digestPayload(fmt.Append(key, revision)))
		writes[i] = &store.Write{Author: n.name, Now: n.network.now, Operations: []store.Operation{{Key: key, Value: value}}}
	}
	requireNoError(n.network.t, n.store.Write(writes...))
}

func newLayerFleet(t *testing.T) *layerFleet {
	t.Helper()
	f := &layerFleet{testNetwork: newTestNetwork(t)}
	f.tablet, f.relays = f.addNode("tablet", false), []*testNode{f.addNode("relay-0", true), f.addNode("relay-1", true)}
	for _, relay := range f.relays {
		relay.config.LayerDirectory, relay.config.CutBlocks = "library", layerCutBlocks
		relay.openLibrary()
	}
	f.connect(f.relays[0], f.relays[1])
	f.relays[0].write("unchanged", 4*layerKeyCount)
	for cut := range 20 {
		f.relays[0].writeRecords(cut*layerCutBlocks, layerCutBlocks, cut)
		if f.maintainFor(2 * time.Second); cut == 4 {
			f.tablet.copyBlocks(f.relays[0], store.Range{End: f.relays[0].store.View().End - 100})
		}
	}
	f.relays[0].writeRecords(0, 10, 20)
	f.maintainUntil(time.Minute, "both relays have the same layers", func() bool {
		newest := f.relays[0].layers.GetCatalog().Newest
		return newest.BlockCount+layerCutBlocks > f.relays[0].store.View().BlockCount && f.relays[1].layers.GetCatalog().Newest.ID == newest.ID
	})
	f.onMessage = func(receiver *testEnd, m *Message) {
		if data, isData := m.control.(*wire.FileData); isData && receiver.node == f.tablet {
			f.fileBytes += len(data.Data)
		}
	}
	return f
}

func (n *testNode) listContents() (lines []string) {
	scanner, err := n.store.NewScanner(nil, nil)
	requireNoError(n.network.t, err)
	defer scanner.Close()
	for {
		key, live, err := scanner.Next()
		if requireNoError(n.network.t, err); key == nil {
			return lines
		}
		for _, entry := range live {
			content, err := scanner.ReadContent(entry)
			lines = append(lines, fmt.Sprintf("%s %s %s %s %v", key, entry.Version, content.Author, content.Value, err))
		}
	}
}

func (f *layerFleet) isCurrent() bool {
	return f.tablet.store.View().Digest() == f.relays[0].store.View().Digest() && f.tablet.Status(0).SnapshotBytes == 0
}

// finish requires the relay's state, after snapshotCount installations.
func (f *layerFleet) finish(snapshotCount uint64) {
	f.t.Helper()
	f.maintainUntil(time.Minute, "the tablet is current", f.isCurrent)
	if !slices.Equal(f.tablet.listContents(), f.relays[0].listContents()) {
		f.t.Error("the tablet has other versions or values than the relay")
	}
	if counters := f.tablet.Counters(); counters.SnapshotsInstalled != snapshotCount || snapshotCount > 0 && counters.BlocksReceived > 2*layerCutBlocks {
		f.t.Errorf("the tablet has the counters %+v, expected %d snapshots, and only the blocks around their cuts", counters, snapshotCount)
	}
}

// startDownload returns the slow link on which a third of the layers have arrived.
func (f *layerFleet) startDownload() *testEnd {
	f.t.Helper()
	link := f.connect(f.tablet, f.relays[0])
	link.bytesPerStep = 200
	f.maintainUntil(time.Minute, "a part of the layers has arrived", func() bool { return f.tablet.Status(0).SnapshotFraction > 0.3 })
	return link
}

func (f *layerFleet) requireFileBytes(limit int64) {
	f.t.Helper()
	if int64(f.fileBytes) > limit {
		f.t.Errorf("the tablet has received %d bytes of files, expected at most %d", f.fileBytes, limit)
	}
}

func TestTabletCatchesUpByLayers(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		f := newLayerFleet(t)
		if isEmpty {
			f.tablet.close()
			f.tablet.fs, f.tablet.skipsGenesis = vfs.NewMem(), true
			f.tablet.open()
		}
		link := f.connect(f.tablet, f.relays[1])
		f.finish(1)
		f.maintainFor(5 * time.Second)
		if count := link.peer.countSent(&wire.SnapshotOpen{}) + link.peer.countSent(&wire.ContentRequest{}); count > 0 || f.fileBytes == 0 {
			t.Errorf("isEmpty %t: %d requests for state or values beside %d bytes of layers, expected none", isEmpty, count, f.fileBytes)
		}
	}
}

func TestLayersResumeFromAnyRelayAfterEachCut(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	link := f.startDownload()
	status := f.tablet.layerClient.GetStatus()
	for cutCount := 1; !isInstalled(f.tablet.Status(0)); cutCount++ {
		if cutCount > 1000 {
			t.Fatal("the download does not end")
		}
		link.close(errors.New("cut"))
		link = f.connect(f.tablet, f.relays[cutCount%2])
		link.remainingBytes = 12_000
		f.maintainFor(100 * time.Millisecond)
	}
	f.connect(f.tablet, f.relays[0])
	f.finish(1)
	f.requireFileBytes(status.TotalBytes * 101 / 100)
}

func TestLayersResumeAfterARestart(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	f.startDownload()
	before := f.tablet.layerClient.GetStatus()
	f.tablet.close()
	f.tablet.open()
	if f.maintainFor(time.Minute); f.tablet.Status(0).SnapshotBytes < before.SavedBytes || !f.tablet.Status(0).IsSnapshotSuspended {
		t.Errorf("the status is %+v, expected a suspended download of %d bytes", f.tablet.Status(0), before.SavedBytes)
	}
	f.relays[0].writeRecords(0, 10, 21)
	f.connect(f.tablet, f.relays[1])
	f.finish(1)
	f.requireFileBytes(before.TotalBytes * 101 / 100)
}

func TestOwnWritesSurviveLayersAndUploadMeanwhile(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	f.tablet.writeRecords(0, 50, 100)
	link := f.startDownload()
	f.tablet.writeRecords(500, 50, 101)
	f.maintainUntil(2*time.Second, "the relay has the writes", func() bool { return f.relays[0].areMerged(store.ListRefs(f.tablet.store.View().Heads)) })
	if isInstalled(f.tablet.Status(0)) {
		t.Fatal("the layers are installed before the upload")
	}
	f.finish(1)
	if versions, _ := f.tablet.store.FindVersions([]byte("order/0000")); len(versions) != 2 || link.peer.countSent(&wire.ContentRequest{}) == 0 {
		t.Errorf("%d versions and %d requests, expected a conflict whose value was requested", len(versions), link.peer.countSent(&wire.ContentRequest{}))
	}
}

func TestMissingLayerCausesNoWait(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	entries, err := f.relays[0].layers.GetFiles().List()
	for _, entry := range entries {
		err = errors.Join(err, f.relays[0].layers.GetFiles().Remove(entry.Ref))
	}
	requireNoError(t, err)
	f.connect(f.tablet, f.relays[0])
	f.maintainUntil(time.Second, "blocks arrive instead", func() bool { return f.tablet.Counters().BlocksReceived > 2*layerCutBlocks })
	f.finish(0)
	f.maintainUntil(5*time.Second, "the tablet has no partial file", func() bool {
		names, _ := f.tablet.fs.List(f.tablet.store.GetLayerDirectory())
		return len(names) == 0
	})
}

func TestSuspendedLayersLetATabletFetchFromAnother(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	neighbour := f.addNode("neighbour", false)
	neighbour.copyLog(f.tablet)
	neighbour.writeRecords(0, 5, 100)
	neighbour.write("local", 1)
	f.startDownload().close(errors.New("cut"))
	totalBytes := f.tablet.layerClient.GetStatus().TotalBytes
	f.connect(f.tablet, neighbour)
	f.maintainUntil(download.SenderReturnTimeout+2*time.Second, "the neighbour's write arrives", func() bool { return f.tablet.hasKey("local/0") })
	neighbour.disconnect()
	f.connect(f.tablet, f.relays[0])
	f.finish(1)
	f.requireFileBytes(totalBytes * 101 / 100)
}

func TestRelayOffersNoLayersThatCostMoreThanBlocks(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	relay := f.relays[0]
	backlog := layersync.Backlog{Source: relay.store, Positions: store.Range{First: f.tablet.store.View().End, End: relay.store.View().End}, SnapshotMinBytes: 1 << 40}
	for _, test := range []struct {
		blockBytes, maxBytes int64
		isOffered            bool
	}{{200, 1 << 30, true}, {2, 1 << 30, false}, {200, 1000, false}} {
		request := &wire.Fetch{Have: []block.ID{f.tablet.store.View().Heads[0].Hash.ID()}, MaxLayerBytes: test.maxBytes}
		backlog.EstimatePack = func(positions store.Range, _ int) int64 { return test.blockBytes * int64(positions.Len()) }
		plan, _ := backlog.ChoosePlan(relay.layers.GetCatalog(), request)
		if (plan != nil) != test.isOffered {
			t.Errorf("%+v: the plan has %d layers", test, len(plan))
		}
	}
}

func TestRelayOffersSlightlyLargerLayersForManyBlocks(t *testing.T) {
	t.Parallel()
	const blockCount = 20_000
	f := newLayerFleet(t)
	relay := f.relays[0]
	start := relay.layers.GetCatalog().Newest
	relay.write("new", blockCount)
	f.maintainUntil(time.Minute, "a cut has the blocks", func() bool {
		return relay.layers.GetCatalog().Newest.BlockCount+layerCutBlocks > relay.store.View().BlockCount
	})
	choosePlan := func(backlogBytes int64) layersync.Plan {
		backlog := layersync.Backlog{Source: relay.store, Positions: store.Range{First: start.BlockCount, End: relay.store.View().End}, SnapshotMinBytes: 1 << 40}
		backlog.EstimatePack = func(positions store.Range, _ int) int64 { return backlogBytes * int64(positions.Len()) / blockCount }
		plan, _ := backlog.ChoosePlan(relay.layers.GetCatalog(), &wire.Fetch{Have: []block.ID{start.Heads[0].ID}, MaxLayerBytes: 1 << 30})
		return plan
	}
	var fileBytes int64
	for _, layer := range choosePlan(1 << 30) {
		fileBytes += layer.File.Size
	}
	if choosePlan(fileBytes*9/10) == nil {
		t.Errorf("no layers of %d bytes are offered for blocks that are a tenth smaller", fileBytes)
	}
	if choosePlan(fileBytes*6/10) != nil {
		t.Errorf("layers of %d bytes are offered for blocks that are 40%% smaller", fileBytes)
	}
}

func TestDamagedLayerOfATabletIsRepaired(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	f.connect(f.tablet, f.relays[0])
	f.finish(1)
	f.tablet.close()
	directory, err := files.OpenStore(f.tablet.fs, f.tablet.store.GetLayerDirectory(), nil)
	requireNoError(t, err)
	entries, err := directory.List()
	requireNoError(t, err)
	for _, entry := range entries {
		file, err := f.tablet.fs.OpenReadWrite(directory.GetPath(entry.Ref), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(make([]byte, 100), entry.Size/2)
		requireNoError(t, errors.Join(err, file.Close()))
	}
	f.tablet.open()
	expected := f.relays[0].listContents()
	if slices.Equal(f.tablet.listContents(), expected) {
		t.Fatal("the damage has hit no live value")
	}
	f.connect(f.tablet, f.relays[0])
	f.maintainUntil(time.Minute, "the tablet has a session", func() bool { return len(f.tablet.sessions) > 0 })
	if !f.tablet.sessions[0].needsMergedBlocks() {
		t.Error("needsMergedBlocks = false, although the relay has the only intact values")
	}
	f.maintainUntil(time.Minute, "every value is readable", func() bool { return f.now.UnixMilli()%1000 == 0 && slices.Equal(f.tablet.listContents(), expected) })
	f.maintainUntil(time.Minute, "the tablet needs no value", func() bool { return !f.tablet.sessions[0].needsMergedBlocks() })
}

func TestHoleOfARelayCausesNoOfferOfTheWholeState(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	relay, pruned := f.relays[0], f.addNode("pruned", false)
	f.tablet.copyLog(relay)
	relay.writeRecords(0, 10, 21)
	pruned.write("pruned", 2*layerCutBlocks)
	pruned.pruneLog()
	f.connect(pruned, relay)
	f.maintainUntil(time.Minute, "a cut follows the hole", func() bool {
		return relay.hasKey("pruned/0") && relay.layers.GetCatalog().Newest.BlockCount == relay.store.View().BlockCount
	})
	f.connect(f.tablet, relay)
	f.maintainUntil(time.Minute, "the tablet is current", f.isCurrent)
	f.requireFileBytes(relay.layers.GetCatalog().FromEmpty.ChainBytes / 2)
}
