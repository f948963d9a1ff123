package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// The peer ends every fetch with a report of a block that this node stores, as one with a false count does.
func TestRepeatedReportOfAStoredBlockKeepsTheBackoff(t *testing.T) {
	t.Parallel()
	const duration, maxFetchCount = 30 * time.Second, 12
	network := newTestNetwork(t)
	node := network.addNode("node", true)
	genesis, head := node.readLink(0), makeUnknownRef(7)
	end := node.addEnd(Peer{Name: "peer", IsRelay: true})
	end.receive(&wire.Hello{RunID: 1}, &wire.Route{Path: []uint64{1 << 63}, IsSubscribed: true})
	answeredCount := 0
	for range duration / stepInterval {
		end.receive(&wire.Announce{Digest: head.ID, State: StateReady, End: 2, HeadCount: 1, Heads: []block.Ref{head}})
		if network.step(); end.countSent(&wire.Fetch{}) > answeredCount {
			answeredCount++
			end.receive(&wire.Gaps{Refs: []block.Ref{genesis.Ref()}, IsPruned: true}, &wire.End{Reason: wire.EndPruned})
		}
	}
	if answeredCount < 3 || answeredCount > maxFetchCount || end.err != nil {
		t.Errorf("the node has sent %d fetches in %v with the error %v, expected 3 to %d and none", answeredCount, duration, end.err, maxFetchCount)
	}
}
