package sim

import (
	"testing"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

func TestDownloadIsComparedWithTheHistoryAtItsFirstRequest(t *testing.T) {
	atOpen, later := bitset.New(2).Set(0), bitset.New(2).Set(0).Set(1)
	n := &node{}
	n.observed.visible = atOpen
	n.observeSnapshotOpen(wire.Encode(&wire.SnapshotOpen{}))
	n.observed.visible = later
	n.observeSnapshotOpen(wire.Encode(&wire.SnapshotOpen{Digest: block.ID{1}}))
	download := n.observed.download.addSample(0, later).addSample(10, later).addSample(20, later)
	if download.visible != atOpen {
		t.Errorf("the history of the first download is %v, expected %v", download.visible, atOpen)
	}
	if next := download.addSample(0, later).addSample(10, later); next.visible != later {
		t.Errorf("the history of the next download is %v, expected %v", next.visible, later)
	}
}
