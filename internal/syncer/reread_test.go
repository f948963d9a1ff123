package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
)

func TestAbandonedPackReturnsToTheHistoryOnceItIsReadable(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		for _, prefix := range []string{"earlier", "unreadable", "later"} {
			relay.write(prefix, 1)
		}
		relay.restart()
		_, err := relay.store.Maintain()
		requireNoError(t, err)
		const path = "data/log/0000000001.log"
		intact, err := fileutil.ReadFile(relay.fs, path)
		requireNoError(t, err)
		relay.damageLog(2)
		network.connect(tablet, relay)
		network.maintainUntil(2*refusalGracePeriod, "the pack is a hole", func() bool { return relay.store.View().CountUnstored() > 0 })
		network.maintainFor(10 * time.Second)
		requireNoError(t, fileutil.WriteFile(relay.fs, path, intact))
		if restarts {
			relay.restart()
		}
		network.maintainUntil(time.Minute, "the history is complete", func() bool { return relay.store.View().CountUnstored() == 0 })
		if result, err := relay.store.Verify(t.Context()); err != nil || result.ProblemCount > 0 {
			t.Fatalf("Verify = %+v, %v, expected no problem", result, err)
		}
	}
}
