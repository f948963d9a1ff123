package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/wire"
)

const libraryCutBlocks = 20

func (n *testNode) enableLibrary() {
	n.config.LayerDirectory, n.config.CutBlocks = "cuts", libraryCutBlocks
	n.openLibrary()
}

func (n *testNode) listLayerFiles() (refs []files.Ref) {
	for _, layer := range n.layers.GetCatalog().Starts {
		refs = append(refs, layer.File)
	}
	return refs
}

// writeCuts writes count intervals on writer, and waits after each until relays have the same layers up to it.
func (n *testNetwork) writeCuts(count int, writer *testNode, relays ...*testNode) {
	n.t.Helper()
	for range count {
		writer.write(fmt.Sprint("orders/", writer.store.View().End%3), libraryCutBlocks)
		requireNoError(n.t, writer.store.Sync())
		n.maintainUntil(time.Minute, "the relays have the same layers of all blocks", func() bool {
			return !slices.ContainsFunc(relays, func(relay *testNode) bool {
				return relay.layers.GetCatalog().Newest.BlockCount != writer.store.View().BlockCount || !slices.Equal(relay.listLayerFiles(), relays[0].listLayerFiles())
			})
		})
	}
}

func TestRelaysServeTheSameLayersAcrossAChangeOfRoot(t *testing.T) {
	network := newTestNetwork(t)
	relays := []*testNode{network.addNode("relay-0", true), network.addNode("relay-1", true), network.addNode("relay-2", true)}
	for i, relay := range relays {
		relay.enableLibrary()
		network.connect(relay, relays[(i+1)%len(relays)])
	}
	network.runFor(5 * time.Second)
	network.writeCuts(6, relays[1], relays...)

	index := slices.IndexFunc(relays, func(relay *testNode) bool { return relay.upstream == nil })
	root, others := relays[index], slices.Delete(slices.Clone(relays), index, index+1)
	lastCommon := root.layers.GetCatalog().Newest
	root.disconnect()
	network.writeCuts(3, others[0], others...)
	if !slices.ContainsFunc(others[1].layers.GetCatalog().Starts, func(l *layer.Layer) bool { return l.From.ID == lastCommon.ID }) {
		t.Fatal("the new root has not continued the layers of the previous one")
	}

	network.writeCuts(2, root, root)
	for _, other := range others {
		network.connect(root, other)
	}
	network.runFor(5 * time.Second)
	network.writeCuts(3, others[1], relays...)
	if !slices.ContainsFunc(root.layers.GetCatalog().Starts, func(l *layer.Layer) bool { return l.From.ID == lastCommon.ID }) {
		t.Fatal("the end of the partition has removed the layers from before it")
	}
}

func TestRelayRemovesItsLayersWhenItsDiskIsLow(t *testing.T) {
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	disk := relay.moveToSmallDisk()
	relay.enableLibrary()
	network.writeCuts(3, relay, relay)
	disk.fill(relay.store.MeasureSpace().ReserveBytes / 2)
	relay.expectsFullDisk = true
	network.maintainUntil(time.Minute, "the layers are removed", func() bool {
		entries, err := relay.layers.GetFiles().List()
		return err == nil && len(entries) == 0 && relay.layers.GetCatalog().FromEmpty == nil
	})
	disk.foreignBytes = 0
	network.writeCuts(1, relay, relay)
}

func TestOversizedLayerAnnouncementEndsTheSession(t *testing.T) {
	relay := newTestNetwork(t).addNode("relay", true)
	relay.enableLibrary()
	end := relay.addEnd(Peer{Name: "other", IsRelay: true})
	if err := end.handleLayerCatalog(&wire.LayerCatalog{Added: []wire.FileRef{{Size: files.MaxSize + 1}}}); err == nil {
		t.Fatal("a layer above files.MaxSize was accepted")
	}
}
