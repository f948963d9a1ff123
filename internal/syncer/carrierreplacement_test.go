package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// With isConcurrent the overwrites have not seen lostVersion, so it is a conflict.
func TestTabletTakesTheStateOfARelayThatGivesNoVerdict(t *testing.T) {
	t.Parallel()
	for expectedCount, isConcurrent := range map[int]bool{1: false, 2: true} {
		t.Run(fmt.Sprint(expectedCount), func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			relay, holder := network.addNode("relay", true), network.addNode("holder", false)
			relay.config.OmittedCapabilities = []wire.Capability{wire.CapabilityVerdicts}
			if !isConcurrent {
				relay.carryLostVersion()
			}
			relay.overwriteKey()
			tablet, holderEnd := network.addNodeFromState("tablet", relay), holder.store.View().End
			holder.carryLostVersion()
			relay.copyBlocks(holder, store.Range{First: holderEnd, End: holder.store.View().End})
			relay.write("later", 1)
			tablet.write("offline", 1)
			network.connect(tablet, relay)
			network.maintainUntil(time.Minute, "both have all writes", func() bool {
				if count := len(tablet.listVersions("key")); count > expectedCount {
					t.Fatalf("the tablet shows %d versions, expected at most %d", count, expectedCount)
				}
				return tablet.hasKey("later/0") && relay.hasKey("offline/0") && tablet.store.View().StagedCount == 0
			})
			if versions := tablet.listVersions("key"); len(versions) != expectedCount || !slices.Equal(versions, relay.listVersions("key")) {
				t.Errorf("the tablet has the versions %v, expected the relay's %d", versions, expectedCount)
			}
		})
	}
}

// The tablet always stores more blocks than the relay has last announced.
func TestTabletTakesStateInPlaceOfAVerdictWhileItWrites(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, holder := network.addNode("relay", true), network.addNode("holder", false)
	relay.config.OmittedCapabilities = []wire.Capability{wire.CapabilityVerdicts}
	relay.carryLostVersion()
	relay.overwriteKey()
	tablet, holderEnd := network.addNodeFromState("tablet", relay), holder.store.View().End
	holder.carryLostVersion()
	relay.copyBlocks(holder, store.Range{First: holderEnd, End: holder.store.View().End})
	relay.write("later", 1)
	network.connect(tablet, relay)
	var writeCount int
	network.maintainUntil(time.Minute, "the tablet has the relay's write", func() bool {
		writeCount++
		tablet.write(fmt.Sprint("live-", writeCount), 1)
		return tablet.hasKey("later/0")
	})
	if versions := tablet.listVersions("key"); len(versions) != 1 || !slices.Equal(versions, relay.listVersions("key")) {
		t.Errorf("the tablet has the versions %v, expected the relay's 1", versions)
	}
}
