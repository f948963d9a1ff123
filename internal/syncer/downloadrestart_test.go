package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/download"
)

const shortBacklogBlocks = minResumeBlocks - 24

// interruptDownload returns a disconnected tablet with a saved download from relay, which replaces blockCount blocks.
func interruptDownload(t *testing.T, blockCount int) (network *testNetwork, relay, tablet *testNode) {
	t.Helper()
	network = newTestNetwork(t)
	relay, tablet = network.addNode("relay", true), network.addNode("tablet", false)
	relay.config.SnapshotMinBytes = 1
	for range 4 {
		relay.write("key", blockCount/4)
	}
	link := network.connect(tablet, relay)
	network.runUntil(time.Minute, "the installation is due", func() bool { return tablet.snapshotClient.GetStep() >= download.StepDraining })
	link.close(nil)
	relay.config.SnapshotMinBytes = 1 << 40 // The relay proposes no second snapshot.
	return network, relay, tablet
}

// finishInterruptedDownload connects tablet to relay, and returns the tablet's status once that is current and has no download.
func finishInterruptedDownload(t *testing.T, network *testNetwork, relay, tablet *testNode) Status {
	t.Helper()
	if !hasChunks(tablet.Status(0)) {
		t.Fatal("the tablet has no saved download")
	}
	network.step()
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet is current, without a download", func() bool {
		return tablet.store.View().Digest() == relay.store.View().Digest() && !hasChunks(tablet.Status(0))
	})
	return tablet.Status(0)
}

func TestInterruptedDownloadContinuesBeforeAnyFetch(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		blockCount, restartCount int
		offlineDuration          time.Duration
	}{{shortBacklogBlocks, 0, 0}, {shortBacklogBlocks, 1, 0}, {shortBacklogBlocks, 2, time.Minute}, {64 * minResumeBlocks, 1, 0}} {
		network, relay, tablet := interruptDownload(t, test.blockCount)
		for range test.restartCount {
			tablet.close()
			tablet.open()
			network.maintainFor(test.offlineDuration)
		}
		if status := finishInterruptedDownload(t, network, relay, tablet); !isInstalled(status) || status.BlocksReceived > 0 {
			t.Errorf("%+v: installed = %t after %d blocks, expected true and 0", test, isInstalled(status), status.BlocksReceived)
		}
	}
}

// restartWithAnotherRelay returns the result of finishInterruptedDownload with a relay that is not the sender, and the time since the restart.
func restartWithAnotherRelay(t *testing.T) (Status, time.Duration) {
	t.Helper()
	network, relay, tablet := interruptDownload(t, shortBacklogBlocks)
	other := network.addNode("other", true)
	other.config.SnapshotMinBytes = 1 << 40
	network.connect(other, relay)
	network.runFor(time.Minute)
	tablet.close()
	tablet.open()
	start := network.now
	status := finishInterruptedDownload(t, network, other, tablet)
	return status, network.now.Sub(start)
}

func TestRestartedTabletConvergesWithoutItsSender(t *testing.T) {
	t.Parallel()
	const limit = 2 * download.SenderReturnTimeout
	if _, elapsed := restartWithAnotherRelay(t); elapsed > limit {
		t.Errorf("the tablet is current after %v, expected at most %v", elapsed, limit)
	}
}

func TestAnotherRelayContinuesAShortDownload(t *testing.T) {
	t.Parallel()
	if status, _ := restartWithAnotherRelay(t); !isInstalled(status) {
		t.Errorf("the tablet has discarded its download and received %d blocks", status.BlocksReceived)
	}
}

func TestRestartWithSnapshotsOffFetchesBlocks(t *testing.T) {
	t.Parallel()
	network, relay, tablet := interruptDownload(t, shortBacklogBlocks)
	tablet.close()
	tablet.disablesSnapshots = true
	tablet.open()
	if isInstalled(finishInterruptedDownload(t, network, relay, tablet)) {
		t.Error("the tablet has installed an optional snapshot with SnapshotMinBytes = 0")
	}
}

// restoreSender returns a disconnected tablet with a saved download, its sender after that has lost all but
// its first blocks, and another relay that has the download's target. No relay proposes a snapshot.
func restoreSender(t *testing.T) (network *testNetwork, restored, other, tablet *testNode) {
	t.Helper()
	network = newTestNetwork(t)
	sender, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	restored, other = network.addNode("relay", true), network.addNode("other", true)
	sender.write("old", 1)
	restored.copyLog(sender)
	for range 4 {
		sender.write("key", shortBacklogBlocks/4)
	}
	other.copyLog(sender)
	for _, relay := range []*testNode{restored, other} {
		requireNoError(t, relay.store.Sync())
		relay.config.SnapshotMinBytes = 1 << 40
	}
	sender.config.SnapshotMinBytes = 1
	link := network.connect(tablet, sender)
	network.runUntil(time.Minute, "the installation is due", func() bool { return tablet.snapshotClient.GetStep() >= download.StepDraining })
	link.close(nil)
	tablet.close()
	tablet.open()
	return network, restored, other, tablet
}

func TestRestoredSenderDoesNotReplaceASavedDownload(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ offlineDuration, otherRelayDelay time.Duration }{{0, 0}, {0, 2 * time.Second}, {time.Minute, 2 * time.Second}} {
		network, restored, other, tablet := restoreSender(t)
		network.maintainFor(test.offlineDuration)
		network.connect(tablet, restored)
		network.maintainFor(test.otherRelayDelay)
		if status := finishInterruptedDownload(t, network, other, tablet); !isInstalled(status) || status.BlocksReceived > 0 {
			t.Errorf("%+v: installed = %t after %d blocks, expected true and 0", test, isInstalled(status), status.BlocksReceived)
		}
	}
}

func TestReconnectsDoNotExtendTheWaitAfterARestoredSender(t *testing.T) {
	t.Parallel()
	network, restored, _, tablet := restoreSender(t)
	for range 4 {
		link := network.connect(tablet, restored)
		network.maintainFor(download.SenderReturnTimeout / 2)
		link.close(nil)
		network.step()
	}
	if !tablet.hasKey("old/0") {
		t.Errorf("the tablet lacks the state of its only peer after %v", 2*download.SenderReturnTimeout)
	}
}
