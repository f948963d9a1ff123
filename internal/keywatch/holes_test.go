package keywatch

import (
	"testing"

	"github.com/norvane/dagkv/internal/store"
)

// Damage has made a hole of the last local writes of a download, so the snapshot's versions have a position before that hole.
func TestAdjacentHolesHaveTheLeastStamp(t *testing.T) {
	view := new(store.View)
	view.Holes = []store.Hole{
		{Range: store.Range{First: 12, End: 15}, Stamp: 12}, {Range: store.Range{First: 15, End: 90}, Stamp: 10}, {Range: store.Range{First: 91, End: 99}, Stamp: 91},
	}
	if holes, _ := findAdjacentHoles(view, 12); holes.Range != (store.Range{First: 12, End: 90}) || holes.Stamp != 10 {
		t.Errorf("findAdjacentHoles = %+v, expected the positions 12 to 90 with Stamp 10", holes)
	}
}
