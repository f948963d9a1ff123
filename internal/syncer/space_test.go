package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/wire"
)

func (n *testNode) setAvailableBytes(availableBytes uint64) {
	n.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 1 << 40})
	for n.Maintain(n.network.t.Context(), n.network.now) {
	}
}

func TestFullRelayIsNoUpstreamAndFetchesNothing(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("first", true), network.addNode("second", true), network.addNode("tablet", false)
	network.connect(first, second)
	network.connect(tablet, first)
	network.connect(tablet, second)
	network.runFor(20 * time.Second)
	for range 2 {
		full, healthy := first, second
		if tablet.upstream.peer.Name == second.name {
			full, healthy = second, first
		}
		full.setAvailableBytes(100 << 20)
		network.runUntil(10*time.Second, "the tablet follows the other relay", func() bool {
			return tablet.upstream != nil && tablet.upstream.peer.Name == healthy.name && healthy.upstream == nil
		})
		receivedCount := full.Counters().BlocksReceived
		tablet.write(full.name, 10)
		network.runUntil(time.Second, "the write arrives at once", func() bool { return healthy.hasKey(full.name + "/9") })
		if network.runFor(30 * time.Second); full.Counters().BlocksReceived != receivedCount {
			t.Fatalf("a full relay has received %d blocks", full.Counters().BlocksReceived-receivedCount)
		}
		full.setAvailableBytes(1 << 30)
		network.runUntil(10*time.Second, "the relay resumes", func() bool { return full.hasKey(full.name + "/9") })
		network.runFor(20 * time.Second)
	}
}

func TestRelayConfirmsAPrefixWithMoreHeadsThanOneQuery(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	const headCount = wire.MaxQueryCount + 300
	for i := range headCount {
		writer := &testNode{network: network, name: "writer", fs: vfs.NewMem()}
		writer.open()
		writer.write(fmt.Sprint(i), 1)
		relay.copyLog(writer)
		writer.close()
	}
	network.connect(tablet, relay)
	network.runUntil(10*time.Second, "the tablet has all heads", func() bool { return len(tablet.store.View().Heads) == headCount })
	tablet.pruning.prefix.End, tablet.pruning.prefix.Heads = tablet.store.View().End, tablet.store.View().Heads
	network.runUntil(5*time.Second, "the relay confirms the prefix", func() bool { return tablet.pruning.isApproved })
}
