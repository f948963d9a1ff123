package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// One of the two tablets is the upstream of the other, and has no relay to forward a query to.
func TestLegacyWriteInquiryWithoutRelaysAsksTheUpstreamItself(t *testing.T) {
	t.Parallel()
	for _, isMerged := range []bool{true, false} {
		network := newTestNetwork(t)
		first, second := network.addNode("first", false), network.addNode("second", false)
		first.write("key", 1)
		network.connect(first, second)
		network.maintainUntil(time.Minute, "the tablets have the write and form a tree", func() bool {
			return second.hasKey("key/0") && (first.upstream != nil || second.upstream != nil)
		})
		ref := block.Ref{ID: first.readLink(1).Hash.ID()}
		if !isMerged {
			ref.ID[0]++
		}
		for _, tablet := range []*testNode{first, second} {
			var isOnPeer, isFinal bool
			network.maintainUntil(time.Minute, "the inquiry is final", func() bool {
				isOnPeer, isFinal = tablet.findLegacyWriteOnPeers(ref)
				return isFinal
			})
			if isOnPeer != isMerged {
				t.Errorf("findLegacyWriteOnPeers of %s = %t, expected %t", tablet.name, isOnPeer, isMerged)
			}
		}
	}
}
