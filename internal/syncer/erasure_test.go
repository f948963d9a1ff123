package syncer

import (
	"math"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const testRetentionAge = 16 * time.Second

func (n *testNode) setRetentionAge() {
	n.config.RetentionAge, n.config.RetentionBytes = testRetentionAge, unlimitedRetentionBytes
}

func (n *testNode) expectPrunedEnd(expected uint64) {
	n.network.t.Helper()
	if end := n.store.View().GetPrunedEnd(); end != expected {
		n.network.t.Fatalf("%s has pruned %d blocks, expected %d", n.name, end, expected)
	}
}

func TestBlocksArePrunedAtTheirAgeAcrossARestart(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.setRetentionAge()
	network.connect(tablet, relay)
	tablet.write("old", 100)
	network.maintainFor(testRetentionAge / 2)
	tablet.write("new", 50)
	network.maintainFor(testRetentionAge / 4)
	relay.close()
	relay.open()
	relay.setRetentionAge()
	network.maintainFor(testRetentionAge/4 - time.Second)
	relay.expectPrunedEnd(0)
	network.maintainFor(testRetentionAge/boundariesPerAge + 2*time.Second)
	relay.expectPrunedEnd(101)
	network.maintainFor(testRetentionAge)
	relay.expectPrunedEnd(151)

	view := relay.store.View()
	network.maintainFor(2 * testRetentionAge)
	if len(relay.eraser.boundaries) > 0 || relay.store.View() != view || !relay.hasKey("old/0") {
		t.Fatalf("the idle relay has the boundaries %v, has committed, or has lost a key", relay.eraser.boundaries)
	}
}

func TestErasureWaitsForUnreplicatedWritesAndReportsThat(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	network.confirmGenesis(tablet, relay)
	tablet.setRetentionAge()
	tablet.write("offline", 10)
	network.maintainFor(2 * testRetentionAge)
	tablet.expectPrunedEnd(1)
	if later := network.now.Add(erasureGracePeriod); tablet.IsErasureOverdue(network.now) || !tablet.IsErasureOverdue(later) {
		t.Fatalf("the erasure is overdue at %d, expected between %v and %v", tablet.eraser.overdueAt.Load(), network.now, later)
	}
	network.connect(tablet, relay)
	network.maintainFor(5 * time.Second)
	tablet.expectPrunedEnd(11)
	if tablet.IsErasureOverdue(network.now.Add(time.Hour)) || relay.store.View().GetPrunedEnd() > 0 {
		t.Fatal("the erasure is still overdue, or the relay lacks the tablet's blocks")
	}
}

func TestErasedFillIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	author, carrier := network.addNode("author", false), network.addNode("carrier", false)
	// The hole of an empty store starts the log, so pruning does not change its range.
	carrier.skipsGenesis = true
	carrier.replaceDisk(StateJoining)
	carrier.setRetentionAge()
	author.write("pruned", 10)
	author.pruneLog()
	author.write("carried", 20)
	requireNoError(t, author.store.Sync())
	link := network.connect(carrier, author)
	network.maintainUntil(time.Minute, "the blocks are carried", func() bool { return carrier.store.View().CountFilledBytes(0) > 0 })
	network.maintainFor(testRetentionAge / 2)
	expectedCount := link.peer.countSent(&wire.Fill{})
	network.maintainFor(4 * testRetentionAge)
	requestCount, filledBytes := link.peer.countSent(&wire.Fill{}), carrier.store.View().CountFilledBytes(0)
	if requestCount != expectedCount || filledBytes > 0 {
		t.Fatalf("the carrier has %d filled bytes after %d fill requests, expected 0 and %d", filledBytes, requestCount, expectedCount)
	}
}

func TestDiskForecastWarnsTwoWeeksAhead(t *testing.T) {
	t.Parallel()
	const bytesPerHour, gigabyte = 1e9 / 24, 1e9
	start := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	var forecaster diskForecaster
	for hour := range 29 * 24 {
		usedBytes := float64(hour) * bytesPerHour
		daysLeft := 30 - usedBytes/gigabyte
		forecast := forecaster.addSample(sizeSample{start.Add(time.Duration(hour) * time.Hour), int64(usedBytes)}, int64(daysLeft*gigabyte))
		if hour > 0 && math.Abs(forecast.DaysLeft-daysLeft) > 0.01 || daysLeft != diskWarningDays && forecast.IsFilling != (daysLeft < diskWarningDays) {
			t.Fatalf("the forecast in hour %d is %+v, expected %.2f days", hour, forecast, daysLeft)
		}
	}
	if len(forecaster.samples) > 25 {
		t.Fatalf("the forecaster has %d samples, expected at most 25", len(forecaster.samples))
	}

	forecaster = diskForecaster{}
	forecaster.addSample(sizeSample{start, 0}, 100*gigabyte)
	if forecast := forecaster.addSample(sizeSample{start.Add(time.Minute), gigabyte}, 99*gigabyte); forecast != (DiskForecast{DaysLeft: -1}) {
		t.Fatalf("the forecast after a burst of 1%% of the disk is %+v, expected none", forecast)
	}
}

func TestOnlyARelayThatKeepsAllHistoryCountsItsLogAsGrowth(t *testing.T) {
	t.Parallel()
	for _, retentionBytes := range []int64{0, DefaultRetentionBytes} {
		network := newTestNetwork(t)
		relay := network.addNode("relay", true)
		relay.moveToSmallDisk()
		relay.config.RetentionBytes = retentionBytes
		network.maintainFor(time.Second)
		relay.writeLarge("large", smallDiskBytes/10)
		network.maintainFor(2 * time.Second)
		if forecast := relay.GetDiskForecast(); forecast.IsFilling != (retentionBytes == 0) || relay.space.level != store.SpaceAmple {
			t.Fatalf("the forecast with a retention of %d bytes is %+v at space level %d", retentionBytes, forecast, relay.space.level)
		}
	}
}
