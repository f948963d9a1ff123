package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

// snapshotFleet has a tablet that is far behind two relays, on slow links that it dials again after each cut.
type snapshotFleet struct {
	*testNetwork
	tablet       *testNode
	relays       []*testNode
	links        []*testEnd
	bytesPerStep int
}

func newSnapshotFleet(t *testing.T, bytesPerStep int) *snapshotFleet {
	t.Helper()
	f := &snapshotFleet{testNetwork: newTestNetwork(t), bytesPerStep: bytesPerStep, links: make([]*testEnd, 2)}
	f.tablet, f.relays = f.addNode("tablet", false), []*testNode{f.addNode("relay-0", true), f.addNode("relay-1", true)}
	for _, relay := range f.relays {
		relay.config.SnapshotMinBytes = 100 << 10
	}
	for range 3 {
		f.relays[0].write("key", 24000)
	}
	f.connect(f.relays[0], f.relays[1])
	f.runUntil(time.Minute, "the relays converge", func() bool { return f.relays[1].store.View().End == f.relays[0].store.View().End })
	return f
}

func (f *snapshotFleet) runTabletUntil(timeout time.Duration, description string, holds func(Status) bool) {
	f.t.Helper()
	f.runUntil(timeout, description, func() bool {
		for i, link := range f.links {
			if (link == nil || link.isClosed) && f.now.UnixMilli()%500 == 0 {
				f.links[i] = f.connect(f.tablet, f.relays[i])
				f.links[i].bytesPerStep = f.bytesPerStep
			}
		}
		for _, node := range append(slices.Clone(f.relays), f.tablet) {
			node.Maintain(f.t.Context(), f.now)
		}
		return holds(f.tablet.Status(0))
	})
}

func (f *snapshotFleet) runTabletFor(duration time.Duration) {
	end := f.now.Add(duration)
	f.runTabletUntil(2*duration, "the time passes", func(Status) bool { return f.now.After(end) })
}

// setRefusing withholds an unknown block. A relay with any fault serves no snapshots.
func (f *snapshotFleet) setRefusing(isRefusing bool) {
	for _, relay := range f.relays {
		if relay.SetFaults(nil, false); isRefusing {
			relay.SetFaults([]block.Hash{{1}}, false)
		}
	}
}

func hasChunks(status Status) bool   { return status.SnapshotBytes > 0 }
func isInstalled(status Status) bool { return status.SnapshotsInstalled > 0 }

func TestDownloadStaysWithItsRelayThroughCuts(t *testing.T) {
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	senderName := f.tablet.snapshotClient.senderName
	for cut := range 3 {
		f.relays[0].write(fmt.Sprint("live-", cut), 1)
		f.tablet.snapshotClient.session.abort(errors.New("cut"))
		if f.runTabletFor(1500 * time.Millisecond); f.tablet.snapshotClient.senderName != senderName {
			t.Fatalf("the download moved from %s to %s", senderName, f.tablet.snapshotClient.senderName)
		}
	}
	f.runTabletUntil(time.Minute, "the snapshot is installed", isInstalled)
}

func TestDownloadOutlastsRefusals(t *testing.T) {
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	for range 2 {
		f.setRefusing(true)
		f.runTabletFor(10 * time.Second)
		f.setRefusing(false)
		before := f.tablet.Status(0)
		f.runTabletUntil(time.Minute, "the download goes on", func(status Status) bool { return status.SnapshotBytes != before.SnapshotBytes })
	}
	if f.runTabletUntil(time.Minute, "the snapshot is installed", isInstalled); f.tablet.Status(0).BlocksReceived > 0 {
		t.Fatalf("the tablet received %d blocks, expected none", f.tablet.Status(0).BlocksReceived)
	}
}

func TestCatchUpAsksForASnapshotAgainAfterTheBackoff(t *testing.T) {
	f := newSnapshotFleet(t, 100)
	f.runTabletUntil(time.Minute, "a relay proposes a snapshot", func(Status) bool { return f.tablet.snapshotClient.senderName != "" })
	f.setRefusing(true)
	f.runTabletUntil(time.Minute, "blocks arrive instead", func(status Status) bool { return status.BlocksReceived > 0 })
	f.setRefusing(false)
	f.runTabletUntil(2*maxSnapshotRetryDelay, "a chunk arrives", hasChunks)
}

func TestDownloadThatNoRelayResumesIsDiscarded(t *testing.T) {
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	f.setRefusing(true)
	f.runTabletUntil(3*maxSnapshotRetryDelay, "the tablet is current, without a download", func(status Status) bool {
		return !hasChunks(status) && f.tablet.store.View().End == f.relays[0].store.View().End
	})
}

// The installation leaves ancestors of the tablet's later writes, as blocks, on that relay's disk alone.
func TestWritesAboveACutOffRelaysSnapshotReachAnotherRelay(t *testing.T) {
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	if f.relays[0].name == f.tablet.snapshotClient.senderName {
		slices.Reverse(f.relays)
		slices.Reverse(f.links)
	}
	cutOff, unreachable := f.relays[0], f.relays[1]
	unreachable.close()
	unreachable.open()
	f.links = f.links[:1]
	cutOff.write("unconfirmed", 1)
	f.tablet.write("own", 1)
	f.runTabletUntil(5*time.Minute, "the tablet is current", func(Status) bool {
		return f.tablet.store.View().Digest() == cutOff.store.View().Digest()
	})

	f.tablet.write("later", 1)
	cutOff.close()
	cutOff.open()
	f.relays = []*testNode{unreachable}
	f.runTabletUntil(time.Minute, "the tablet's writes reach the other relay", func(Status) bool {
		return unreachable.hasKey("own/0") && unreachable.hasKey("later/0")
	})
}

func TestLocalWritesDoNotMakeADownloadObsolete(t *testing.T) {
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	f.tablet.write("local", int(f.relays[0].store.View().End)+100)
	f.runTabletUntil(time.Minute, "the snapshot is installed", isInstalled)
	f.runTabletUntil(time.Minute, "the tablet is current", func(Status) bool { return f.tablet.store.View().Digest() == f.relays[0].store.View().Digest() })
	requireNoDuplicates(t, f.tablet, 0)
}

func TestTabletRefillsTheOnlyRelay(t *testing.T) {
	f := &snapshotFleet{testNetwork: newTestNetwork(t), links: make([]*testEnd, 1)}
	f.tablet, f.relays = f.addNode("tablet", false), []*testNode{f.addNode("relay", true)}
	relay := f.relays[0]
	relay.config.SnapshotMinBytes = 1
	for range 5 {
		relay.write("key", 1000)
	}
	isEqual := func(Status) bool { return f.tablet.store.View().Digest() == relay.store.View().Digest() }
	f.runTabletUntil(time.Minute, "the tablet is current", isEqual)
	f.tablet.write("own", 1)
	relay.close()
	relay.fs = vfs.NewMem()
	relay.open()
	f.runTabletUntil(time.Minute, "the relay's new disk has every block", isEqual)
}
