package syncer

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/wire"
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

// disableDownloads keeps the node from taking state for an hour.
func (n *testNode) disableDownloads() {
	n.snapshotClient.RecordFailure(n.network.now.Add(time.Hour))
}

func hasChunks(status Status) bool   { return status.SnapshotBytes > 0 }
func isInstalled(status Status) bool { return status.SnapshotsInstalled > 0 }

func TestDownloadStaysWithItsRelayThroughCuts(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	senderName := f.tablet.snapshotClient.GetSenderName()
	for cut := range 3 {
		f.relays[0].write(fmt.Sprint("live-", cut), 1)
		f.tablet.snapshotClient.GetSender().Abort(errors.New("cut"))
		if f.runTabletFor(1500 * time.Millisecond); f.tablet.snapshotClient.GetSenderName() != senderName {
			t.Fatalf("the download moved from %s to %s", senderName, f.tablet.snapshotClient.GetSenderName())
		}
	}
	f.runTabletUntil(time.Minute, "the snapshot is installed", isInstalled)
}

func TestDownloadOutlastsRefusals(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	f := newSnapshotFleet(t, 100)
	f.runTabletUntil(time.Minute, "a relay proposes a snapshot", func(Status) bool { return f.tablet.snapshotClient.GetSenderName() != "" })
	f.setRefusing(true)
	f.runTabletUntil(time.Minute, "blocks arrive instead", func(status Status) bool { return status.BlocksReceived > 0 })
	f.setRefusing(false)
	f.runTabletUntil(2*download.MaxRetryDelay, "a chunk arrives", hasChunks)
}

func TestDownloadThatNoRelayResumesIsDiscarded(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	f.setRefusing(true)
	f.runTabletUntil(3*time.Minute, "the tablet is current, without a download", func(status Status) bool {
		return !hasChunks(status) && f.tablet.store.View().End == f.relays[0].store.View().End
	})
}

// The installation leaves ancestors of the tablet's later writes, as blocks, on that relay's disk alone.
func TestWritesAboveACutOffRelaysSnapshotReachAnotherRelay(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	if f.relays[0].name == f.tablet.snapshotClient.GetSenderName() {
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
	t.Parallel()
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "a chunk arrives", hasChunks)
	f.tablet.write("local", int(f.relays[0].store.View().End)+100)
	f.runTabletUntil(time.Minute, "the snapshot is installed", isInstalled)
	f.runTabletUntil(time.Minute, "the tablet is current", func(Status) bool { return f.tablet.store.View().Digest() == f.relays[0].store.View().Digest() })
	requireNoDuplicates(t, f.tablet, 0)
}

func TestTabletRefillsTheOnlyRelay(t *testing.T) {
	t.Parallel()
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

func TestFreedDiskEndsTheSnapshotBackoffs(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	network.connect(tablet, relay)
	tablet.setAvailableBytes(100 << 20)
	network.maintainFor(time.Second)
	relay.write("pruned", 100)
	relay.pruneLog()
	for range 10 {
		tablet.snapshotClient.RecordFailure(network.now)
	}
	tablet.setAvailableBytes(1 << 30)
	network.converge(download.MaxRetryDelay/3, "pruned/99")
}

// A view that stays open counts against the sender's few pins for as long as the connection lasts.
func TestOutdatedInstallationReleasesTheSendersView(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, intact := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("intact", false)
	relay.write("pruned", 100)
	intact.copyLog(relay)
	relay.pruneLog()
	link := network.connect(tablet, relay)
	network.runUntil(time.Minute, "the download is complete", func() bool { return tablet.Status(0).IsInstallingSnapshot })
	tablet.copyLog(intact)
	link.bytesPerStep = -1
	tablet.Maintain(t.Context(), network.now)
	network.step()
	if requireSnapshotCount(t, tablet, 0); link.peer.countSent(&wire.SnapshotClose{}) != 1 {
		t.Errorf("the tablet sent %d SnapshotClose messages, expected 1", link.peer.countSent(&wire.SnapshotClose{}))
	}
}

// No remaining peer has the target, so the download never becomes obsolete.
func TestRootSuspendsAndThenRemovesADownloadWhoseSenderIsGone(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, sender, tablet := network.addNode("relay", true), network.addNode("sender", false), network.addNode("tablet", false)
	sender.write("pruned", 10_000)
	sender.pruneLog()
	network.connect(tablet, relay)
	link := network.connect(relay, sender)
	link.bytesPerStep = 200
	network.maintainUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(relay.Status(0)) })
	link.close(nil)
	if relay.Status(0).IsSnapshotSuspended {
		t.Fatal("the download is suspended while its sender may reconnect")
	}
	network.maintainFor(2 * download.SenderReturnTimeout)
	if status := relay.Status(0); !status.IsSnapshotSuspended || !hasChunks(status) {
		t.Fatalf("IsSnapshotSuspended = %v with %d bytes, expected true and the chunks", status.IsSnapshotSuspended, status.SnapshotBytes)
	}
	if relay.Maintain(t.Context(), network.now.Add(abandonedDownloadTimeout)); hasChunks(relay.Status(0)) {
		t.Error("the relay keeps the download after abandonedDownloadTimeout")
	}
}

// The node is current with its only remaining peer, which is empty.
func TestShortRetentionAgeKeepsADownloadForTheErasureGracePeriod(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, sender, tablet := network.addNode("relay", true), network.addNode("sender", false), network.addNode("tablet", false)
	relay.setRetentionAge()
	sender.write("pruned", 10_000)
	sender.pruneLog()
	network.connect(tablet, relay)
	link := network.connect(relay, sender)
	link.bytesPerStep = 200
	network.maintainUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(relay.Status(0)) })
	link.close(nil)
	disconnectedAt := network.now
	if network.maintainFor(2 * testRetentionAge); !hasChunks(relay.Status(0)) {
		t.Fatalf("the relay has discarded the download after %v, expected it to stay for %v", 2*testRetentionAge, erasureGracePeriod)
	}
	if relay.Maintain(t.Context(), disconnectedAt.Add(erasureGracePeriod+time.Second)); hasChunks(relay.Status(0)) {
		t.Error("the relay keeps the download after erasureGracePeriod")
	}
}

// An installation has a scanner, which pins memtables and index files.
func TestSuspendedDownloadReleasesItsInstallation(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 500)
	hasInstallation := func() bool {
		return !reflect.ValueOf(f.tablet.snapshotFiles.download).Elem().FieldByName("installation").IsNil()
	}
	f.runTabletUntil(time.Minute, "the installation is prepared", func(status Status) bool { return hasChunks(status) && hasInstallation() })
	for _, link := range f.links {
		link.close(nil)
	}
	if f.maintainFor(2 * download.SenderReturnTimeout); hasInstallation() {
		t.Error("the download keeps its installation without a sender")
	}
	f.runTabletUntil(3*time.Minute, "the resumed download is installed", isInstalled)
	if !f.tablet.hasKey("key/0") || !f.tablet.hasKey("key/23999") {
		t.Error("the tablet lacks the first or the last key of the snapshot")
	}
}

func TestCheaperSnapshotsLeaveALimitedNumberOfHoles(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay := network.addNode("tablet", false), network.addNode("relay", true)
	relay.config.SnapshotMinBytes = 1
	for range maxOptionalHoles + 4 {
		for range 4 {
			relay.write("key", 20)
		}
		end := network.connect(tablet, relay)
		isCurrent := func() bool { return tablet.store.View().Digest() == relay.store.View().Digest() }
		network.maintainUntil(time.Minute, "the tablet is current", isCurrent)
		end.close(errors.New("cut"))
	}
	if holeCount := len(tablet.store.View().Holes); holeCount != maxOptionalHoles {
		t.Errorf("the tablet has %d holes, expected %d", holeCount, maxOptionalHoles)
	}
}
