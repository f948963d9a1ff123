package syncer

import (
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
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
	counts := []journal.Count{journal.MakeCount(clone.readLink(1).Ref())}
	for _, run := range tablet.store.GetJournal().ListRuns() {
		if run.GetWriter() != dot.Writer {
			counts = append(counts, journal.MakeCount(run.Last))
		}
	}
	unverifiable, err := tablet.store.Confirm(journal.Peer{Name: "relay", IsRelay: true}, counts)
	if requireNoError(t, err); !unverifiable.Contains(dot) || tablet.countUnreplicated() < 4 {
		t.Errorf("Confirm = %+v with %d unreplicated blocks, expected no confirmation of the 4 writes", unverifiable, tablet.countUnreplicated())
	}
}
