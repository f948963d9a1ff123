package dagkv_test

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// The writes take several windows of the sort, and every eighth block arrives after its descendants.
func TestStagedWritesAscendByVersion(t *testing.T) {
	const writeCount, valueBytes = 160, 64 << 10
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	withheld := []dagkv.BlockID{putValue(t, relay, "lost", "1").Block}
	var expected []dagkv.Record
	for index := range writeCount {
		key, value := fmt.Sprint("order/", index%3), makeRandomBytes(byte(index), valueBytes)
		written := putValue(t, relay, key, string(value))
		staged := &dagkv.StagedVersion{Version: written.Version}
		if index >= 3 {
			staged.Supersedes = []dagkv.Version{expected[index-3].Version}
		}
		if expected = append(expected, dagkv.Record{Key: key, Value: value, Version: written.Version, Staged: staged}); index%8 == 1 {
			withheld = append(withheld, written.Block)
		}
	}
	requireNoError(t, relay.SetFaults(dagkv.Faults{Withhold: withheld}))
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	waitUntil(t, "the readable blocks are staged", func() bool { return tablet.Status().StagedBlocks == writeCount-writeCount/8 })
	requireNoError(t, relay.SetFaults(dagkv.Faults{Withhold: withheld[:1]}))
	waitUntil(t, "the delayed blocks are staged", func() bool { return tablet.Status().StagedBlocks == writeCount })

	var actual []dagkv.Record
	for record, err := range tablet.StagedWrites(t.Context()) {
		requireNoError(t, err)
		actual = append(actual, record)
	}
	slices.SortFunc(expected, func(a, b dagkv.Record) int { return cmp.Compare(a.Version, b.Version) })
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("StagedWrites yielded %d writes, expected all %d in ascending order of versions", len(actual), len(expected))
	}
}
