package syncer

import (
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/causal"
)

func TestCountOfAMergedBlockOfACloneConfirmsNoWrite(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, clone := network.addNode("tablet", false), network.addNode("clone", false)
	tablet.write("own", 3)
	dot := block.Dot{Writer: tablet.readLink(1).Dot.Writer, Sequence: 2}
	clone.writeBlock(dot, 2, "cloned")
	tablet.copyLog(clone)
	tablet.write("later", 1)
	entry, _ := tablet.store.View().Replication.Outbox.Find(dot.Writer)
	confirmed, err := tablet.store.VerifyCount(entry, causal.NewEntry(dot, clone.readLink(1).Hash.ID().HashPrefix(), 0), true)
	if requireNoError(t, err); confirmed != entry {
		t.Errorf("VerifyCount = %+v, expected no confirmation", confirmed)
	}
}
